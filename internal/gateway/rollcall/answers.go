package rollcall

import (
	"slices"
	"sync"
	"time"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// Only the node that served a fetch knows when its answer was written, and it is the first to know if the client dropped it.

// maxAnswers is about what a node writes in a second at the peak. A commit that asks later than that has only its session's renewal to go by.
const maxAnswers = 1 << 15

// An Answer is a fetch that some node has answered.
type Answer struct {
	Session readgate.ID
	// First and Last are the positions of its records.
	First, Last readgate.Position
	Renews      bool
	// ReplacesAll is set if it surely arrived after every decision that precedes its record, and so replaces all that those have decided.
	ReplacesAll bool
	// Written is when its last write began, at the earliest. It counts as arrival.Doubt.FirstByte does.
	Written time.Duration
}

// Fields implements wire.Message.
func (a *Answer) Fields(c *wire.Codec) {
	c.Array(a.Session[:])
	wire.Int(c, &a.First)
	wire.Int(c, &a.Last)
	c.Bool(&a.Renews)
	c.Bool(&a.ReplacesAll)
	wire.Int(c, &a.Written)
}

// answers is a ring of the node's latest.
type answers struct {
	mu     sync.Mutex
	ring   []notedAnswer
	count  int
	latest time.Duration
}

type notedAnswer struct {
	Answer
	noted time.Duration // which orders the ring, and is not before Written
}

// NoteAnswer says that the last write of a fetch's answer begins.
func (r *Roll) NoteAnswer(a Answer, now time.Time) {
	a.Written = r.table.Since(now)
	all := &r.answers
	all.mu.Lock()
	defer all.mu.Unlock()
	if len(all.ring) < maxAnswers {
		all.ring = append(all.ring, notedAnswer{})
	}
	all.latest = max(all.latest, a.Written)
	all.ring[all.count%maxAnswers] = notedAnswer{a, all.latest}
	all.count++
}

// writtenAfter returns some sessions' answers from after a time.
func (all *answers) writtenAfter(since time.Duration, sessions map[readgate.ID]bool) (found []Answer) {
	var wanted [256]bool // by a byte of the ID, which spares most answers the map
	for session := range sessions {
		wanted[session[len(session)/2]] = true
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	for back := range all.ring {
		a := &all.ring[(all.count-1-back)%maxAnswers]
		if a.noted <= since {
			break
		} else if wanted[a.Session[len(a.Session)/2]] && sessions[a.Session] {
			found = append(found, a.Answer)
		}
	}
	return found
}

// A TakeBack is the body of a KindBroken that a node has yet to see in the log. It does no harm to log it twice.
type TakeBack struct {
	Session readgate.ID
	Receipt event.Receipt
}

// Fields implements wire.Message.
func (t *TakeBack) Fields(c *wire.Codec) {
	c.Array(t.Session[:])
	c.Nested(&t.Receipt)
}

type takeBacks struct {
	mu        sync.Mutex
	bySession map[readgate.ID][]*TakeBack
}

// NoteTakeBack has a take-back shown to those who ask, until the result is called.
func (r *Roll) NoteTakeBack(t TakeBack) (logged func()) {
	all := &r.takeBacks
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.bySession == nil {
		all.bySession = map[readgate.ID][]*TakeBack{}
	}
	t.Receipt.Subject = t.Receipt.Subject.Clone()
	all.bySession[t.Session] = append(all.bySession[t.Session], &t)
	return func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		rest := slices.DeleteFunc(all.bySession[t.Session], func(other *TakeBack) bool { return other == &t })
		if all.bySession[t.Session] = rest; len(rest) == 0 {
			delete(all.bySession, t.Session)
		}
	}
}

func (all *takeBacks) appendOf(found []TakeBack, session readgate.ID) []TakeBack {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, t := range all.bySession[session] {
		found = append(found, *t)
	}
	return found
}
