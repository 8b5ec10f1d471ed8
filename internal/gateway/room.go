package gateway

import (
	"sync"

	"readgate"
	"readgate/internal/base/slab"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/net/wire"
	"readgate/internal/replica"
)

// A room is the memory of one commit, which later commits use again. So the usual one allocates nothing.
// Nothing in it may be kept past Committing.Release, and an outcome never points into it. See journal/flat.md.
type room struct {
	commit     commit
	view       replica.ViewRoom
	subjects   slab.Slab[subject]
	targets    slab.Slab[target]
	lists      slab.Slab[*target]
	revisions  slab.Slab[event.Revision]
	judgements slab.Slab[judgement]
	attempts   slab.Slab[attempt]
	checks     slab.Slab[sequencer.Check]
	seen       slab.Slab[sequencer.Seen]
	fetches    slab.Slab[sequencer.Fetch]
	requestIDs slab.Slab[event.RequestID]
	events     slab.Slab[event.Event]
	bytes      slab.Slab[byte]
	// scratch is where something is encoded, before its size is known.
	scratch wire.Codec
	// lent is set once another goroutine may refer to the room. It is then left to the garbage collector.
	lent bool
}

var rooms = sync.Pool{New: func() any { return new(room) }}

// maxScratchBytes has room for any delta.
const maxScratchBytes = 4 * maxDeltaBytes

// Release lets a later commit use the memory of one that has been finished. The outcome stays good.
func (finished Committing) Release() {
	if finished.commit == nil || finished.commit.room.lent {
		return
	}
	r := finished.commit.room
	r.commit = commit{}
	r.view.Reset()
	r.subjects.Reset()
	r.targets.Reset()
	r.lists.Reset()
	r.revisions.Reset()
	r.judgements.Reset()
	r.attempts.Reset()
	r.checks.Reset()
	r.seen.Reset()
	r.fetches.Reset()
	r.requestIDs.Reset()
	r.events.Reset()
	r.bytes.Reset()
	if cap(r.scratch.Buffer()) > maxScratchBytes {
		r.scratch = wire.Codec{}
	}
	rooms.Put(r)
}

// spare returns empty memory to append to. Pass the result to keep.
func (r *room) spare() []byte { return r.scratch.Buffer()[:0] }

// keep returns a lasting copy of what has been appended to spare.
func (r *room) keep(appended []byte) []byte {
	r.scratch = wire.Writer(appended)
	return append(r.bytes.Make(len(appended))[:0], appended...)
}

// marshal is wire.Marshal.
func (r *room) marshal(m wire.Message) []byte {
	r.scratch = wire.Writer(r.spare())
	m.Fields(&r.scratch)
	return r.keep(r.scratch.Buffer())
}

// event is event.New.
func (r *room) event(kind event.Kind, owner readgate.ID, body wire.Message) event.Event {
	return event.Event{Kind: kind, Owner: owner, Body: r.marshal(body)}
}
