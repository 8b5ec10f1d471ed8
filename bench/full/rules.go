//go:build linux && amd64

package main

import (
	"time"
	"unsafe"

	"readgate"
	"readgate/internal/core/event"
	rules "readgate/internal/core/session"
)

// A shadow gives every event to the product's own rules as well, on all three nodes, and takes their view for each commit.
// That prices them. The verdict is still the flat record's, so the price is on top of that record's.
type shadow struct {
	header   event.Header
	read     event.Read
	decision event.Decision
	view     rules.View
	room     []rules.Counted
	written  [1]string
}

func (w *shadow) tellRules(x *session, position uint64, name []byte, version uint64, renews bool) {
	at := readgate.Position(position)
	if x.rules == nil {
		x.rules = new(rules.State)
	}
	w.header.Position, w.header.Barrier, w.header.Time, w.header.MaxReads = at, at-1, time.Duration(position)*10*time.Microsecond, 10_000
	w.read = event.Read{Fetch: true}
	w.read.Subject.Name, w.read.RequestID = unsafe.String(&name[0], len(name)), event.RequestID(position)
	if x.rules.Read(&w.header, at, readgate.Position(version), &w.read); renews {
		x.rules.Settle(&w.header, at, event.KindDelivered, &w.read.Receipt)
	}
}

func (w *shadow) takeView(x *session, position uint64) {
	at := readgate.Position(position)
	if x.rules == nil {
		x.rules = new(rules.State)
	}
	x.rules.Fill(&w.view, at, at, func(n int) []rules.Counted {
		if n > cap(w.room) {
			w.room = make([]rules.Counted, 2*n)
		}
		return w.room[:n]
	})
}

func (w *shadow) decideByRules(x *session, position uint64, name []byte, accepted bool) {
	at := readgate.Position(position)
	if x.rules == nil {
		x.rules = new(rules.State)
	}
	w.header.Position, w.header.Barrier, w.header.Time, w.header.MaxReads = at, at-1, time.Duration(position)*10*time.Microsecond, 10_000
	switch w.decision = (event.Decision{View: at - 1, Effect: event.Rejected, Remembered: true}); {
	case accepted && *scope == "commit":
		w.decision.Effect = event.AcceptedOnly
	case accepted:
		w.written[0] = string(name)
		w.decision.Effect, w.decision.Written = event.Accepted, w.written[:]
	}
	x.rules.Decide(&w.header, at, &w.decision)
}
