package rollcall

import (
	"encoding/binary"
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

// watched has each answer from before its last write until it has met its fate. Only those can be taken back.
// Every fetch comes here twice, so a session's answers are all in one line of the processor's cache.
type watched [1 << 14]watchedLine

type watchedLine struct {
	mu sync.Mutex
	// overflow counts the answers that found no room. It stands for every session of the line.
	overflow uint32
	prints   [13]uint32 // of sessions, or 0
}

// lock returns a session's line and its fingerprint.
func (w *watched) lock(session readgate.ID) (*watchedLine, uint32) {
	hash := binary.LittleEndian.Uint64(session[8:])
	line := &w[hash%uint64(len(w))]
	line.mu.Lock()
	return line, uint32(hash>>32) | 1
}

// BeginWatch comes before the last write of an answer to a session.
func (r *Roll) BeginWatch(session readgate.ID) {
	line, own := r.watched.lock(session)
	defer line.mu.Unlock()
	if i := slices.Index(line.prints[:], 0); i >= 0 {
		line.prints[i] = own
	} else {
		line.overflow++
	}
}

// EndWatch comes once that answer can no longer be taken back, or after NoteTakeBack.
func (r *Roll) EndWatch(session readgate.ID) {
	line, own := r.watched.lock(session)
	defer line.mu.Unlock()
	if i := slices.Index(line.prints[:], own); i >= 0 {
		line.prints[i] = 0
	} else {
		line.overflow--
	}
}

// MayTakeBack reports whether the node has a take-back for a session that may not be in the log, or may come to have one.
func (r *Roll) MayTakeBack(session readgate.ID) bool {
	line, own := r.watched.lock(session)
	isWatched := line.overflow > 0 || slices.Contains(line.prints[:], own)
	line.mu.Unlock()
	//sim:plant own-watch-is-not-asked false 1
	return isWatched || r.takeBacks.has(session)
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

// NoteTakeBack has a take-back shown to those who ask, until the result is called.
func (r *Roll) NoteTakeBack(t TakeBack) (logged func()) {
	t.Receipt.Subject = t.Receipt.Subject.Clone()
	return r.takeBacks.add(t.Session, t)
}

// NoteUnacknowledged has the session of an answer flagged, until the result is called. It is for one whose acknowledgement is overdue.
func (r *Roll) NoteUnacknowledged(a Answer) (forget func()) { return r.inFlight.add(a.Session, a) }

// bySession has the few things of some kind that a node holds for each session. The zero value has none.
type bySession[T any] struct {
	mu  sync.Mutex
	all map[readgate.ID][]*T
}

func (b *bySession[T]) add(session readgate.ID, item T) (remove func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.all == nil {
		b.all = map[readgate.ID][]*T{}
	}
	b.all[session] = append(b.all[session], &item)
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		rest := slices.DeleteFunc(b.all[session], func(other *T) bool { return other == &item })
		if b.all[session] = rest; len(rest) == 0 {
			delete(b.all, session)
		}
	}
}

func (b *bySession[T]) has(session readgate.ID) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.all[session]) > 0
}

func (b *bySession[T]) appendOf(found []T, session readgate.ID) []T {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, item := range b.all[session] {
		found = append(found, *item)
	}
	return found
}
