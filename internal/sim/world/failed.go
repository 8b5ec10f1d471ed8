package world

import (
	"context"
	"net/http"
	"slices"
	"time"

	"readgate/internal/check"
	"readgate/internal/gateway"
	"readgate/internal/history"
)

// A fetch entitles its session to write until the log hears that it failed, which
// a gateway that is dead or cut off cannot tell it; see docs/guarantees.md. The
// checks here excuse exactly the writes that came before that word.

// A fetch names a GET.
type fetch struct {
	session    string
	startNanos int64
}

// awaitWord notes when the gateway's word of a failed fetch has been placed.
func (w *world) awaitWord(g *gateway.Gateway, f fetch) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	// If the word was lost, the first barrier's result has it sent again.
	for range 2 {
		if _, err := g.Sequencer.Barrier(ctx); err != nil {
			return
		}
	}
	if w.reported == nil {
		w.reported = map[fetch]int64{}
	}
	w.reported[f] = w.clock.Nanos()
}

// outrun reports whether op is a GET whose session went on to write its shard
// before the log was known to have heard that it failed.
func (w *world) outrun(op *history.Op) bool {
	at, reported := w.reported[fetch{op.Session, op.StartNanos}]
	return op.Kind == history.Get && slices.ContainsFunc(w.ops, func(c history.Op) bool {
		return c.Kind == history.Commit && c.Session == op.Session &&
			(c.EndNanos > op.StartNanos || c.Status == history.NoAnswer || c.Status == http.StatusServiceUnavailable) &&
			(!reported || c.StartNanos < at) &&
			slices.ContainsFunc(c.Writes, func(write history.Write) bool { return write.Shard == op.Shard })
	})
}

// doubtUnreported has the checker treat a 503 that was outrun as a lost answer,
// which may or may not have arrived.
func (w *world) doubtUnreported() {
	for i := range w.ops {
		if op := &w.ops[i]; op.Status == http.StatusServiceUnavailable && w.outrun(op) {
			op.Status, op.Code = history.NoAnswer, ""
			w.reach("write sent before word of a failed fetch")
		}
	}
}

// checkUndelivered uses what a real client cannot know: here, a read with no answer
// was never settled as delivered, so it is held to the rules of one that got a 5xx.
func (w *world) checkUndelivered() {
	for i := range w.ops {
		if op := &w.ops[i]; op.Status == history.NoAnswer && op.Kind != history.Commit && op.Kind != history.Reset && !w.outrun(op) {
			op.Status = http.StatusBadGateway
		}
	}
	for _, v := range check.Ops(history.Header{Scope: w.scope}, w.ops, check.Options{}).Violations {
		if v.Kind == check.StaleAccepted || v.Kind == check.UnreadAccepted {
			w.failf("%v", v)
		}
	}
}
