package views

import (
	"slices"
	"sync"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
	"readgate/internal/net/wire"
	"readgate/internal/replica"
)

const (
	// A session that has just been served elsewhere must have this many events here in a row
	// before its past is fetched. Otherwise an agent that wanders would cost a fetch for each read.
	eventsToSettle = 3
	// eventsToRetry is how many more it must have after a fetch has failed.
	eventsToRetry = 8
	// Past maxUnappliedBytes the events that are waiting are applied, or dropped if they cannot be.
	maxUnappliedBytes = 16 << 10
	// The unapplied events start with room for a usual task.
	usualUnappliedBytes = 768
	// copyBytes is roughly what an empty copy takes, with its place in the table.
	copyBytes = 256
)

// A sessionCopy is what a gateway knows of one session.
type sessionCopy struct {
	mu sync.Mutex
	// The gateway has seen all the session's events from since to through.
	since, through readgate.Position
	// If hasPast, state and then unapplied make up the session as of through.
	// Otherwise unapplied has the events from since on.
	hasPast   bool
	state     session.State
	unapplied []byte

	// keys is sorted, and has all that the session used up to keysThrough, unless keysUnknown.
	// It outlasts a fresh start, so that only later keys have to be fetched.
	keys        []event.KeyHash
	keysThrough readgate.Position
	keysUnknown bool

	// untriedBefore is a position before which the session is known to be untried; see session.Stake.
	untriedBefore readgate.Position

	// untilFetch is the number of events that must still come before the past is fetched.
	untilFetch int
	fetching   bool

	stateBytes, countedBytes int
}

// add takes the next event that the gateway has had placed.
func (c *sessionCopy) add(h *event.Header, e *event.Event, link sequencer.Link) {
	if e.Position <= c.through {
		return // the past had it
	}
	//sim:plant kept-view-ignores-gaps false
	missed := link.Previous > c.through
	if missed || c.through == 0 || !c.hasPast && len(c.unapplied) > maxUnappliedBytes {
		c.startAgain(e.Position, link.Recent)
	}
	if c.unapplied == nil {
		c.unapplied = make([]byte, 0, usualUnappliedBytes)
	}
	unapplied := wire.Writer(c.unapplied)
	h.Fields(&unapplied)
	e.Fields(&unapplied)
	c.unapplied, c.through = unapplied.Buffer(), e.Position
	c.untilFetch--
	if c.hasPast && len(c.unapplied) > maxUnappliedBytes {
		c.catchUp()
	}
}

// startAgain forgets the session's state, and keeps its events from a position on.
func (c *sessionCopy) startAgain(since readgate.Position, servedElsewhere bool) {
	if c.hasPast {
		//sim:probe kept view missed an event
		c.catchUp() // for the keys
	}
	c.hasPast, c.state, c.stateBytes, c.unapplied = false, session.State{}, 0, c.unapplied[:0]
	c.since, c.untilFetch = since, 1
	if servedElsewhere {
		c.untilFetch = eventsToSettle
	}
}

// wantsPast reports whether it is time to fetch the past. If so, takePast must follow.
func (c *sessionCopy) wantsPast(id readgate.ID) (replica.PastRequest, bool) {
	if c.hasPast || c.fetching || c.untilFetch > 0 {
		return replica.PastRequest{}, false
	}
	c.fetching = true
	return replica.PastRequest{Session: id, AtLeast: c.since, KeysAfter: c.keysThrough}, true
}

// takePast ends a fetch, which has failed if past is nil.
func (c *sessionCopy) takePast(past *replica.Past) {
	c.fetching = false
	var state session.State
	if past == nil || wire.Unmarshal(past.State, &state) != nil {
		c.untilFetch = eventsToRetry
		return
	}
	if past.At < c.since {
		return // the copy has started again meanwhile, and lacks the events in between
	}
	c.hasPast, c.state, c.through = true, state, max(c.through, past.At)
	if c.keysUnknown = c.keysUnknown || !past.KeysListed; c.keysUnknown {
		c.keys = nil
	} else {
		c.keys = append(c.keys, past.Keys...)
		slices.Sort(c.keys)
		c.keys = slices.Compact(c.keys)
	}
	c.applyAfter(past.At)
}

// reaches reports whether the copy has come as far as a position. If so, its state is up to date.
func (c *sessionCopy) reaches(atLeast readgate.Position) bool {
	if !c.hasPast || c.through < atLeast {
		return false
	}
	c.catchUp()
	return true
}

// catchUp applies the waiting events of a copy that has its past. Events wait there so that the
// connection that brings their results does little for each, and a task's are applied together.
func (c *sessionCopy) catchUp() {
	if len(c.unapplied) > 0 {
		c.applyAfter(0)
	}
}

// scratch is room to decode unapplied events in.
type scratch struct {
	header  event.Header
	encoded event.Event
	decoded session.Event
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func (c *sessionCopy) applyAfter(applied readgate.Position) {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	for unapplied := wire.Reader(c.unapplied); len(unapplied.Buffer()) > 0; {
		s.header.Fields(&unapplied)
		s.encoded.Fields(&unapplied)
		if s.encoded.Position <= applied {
			continue
		}
		if err := s.decoded.Decode(&s.encoded); err != nil {
			panic(err) // this gateway encoded it
		}
		c.state.Apply(&s.header, &s.decoded)
		if d := &s.decoded.Decision; s.encoded.Kind == event.KindDecision && d.Keyed() {
			c.useKey(d.Key)
		}
	}
	c.unapplied, c.keysThrough, c.stateBytes = c.unapplied[:0], c.through, c.state.MemoryBytes()
}

func (c *sessionCopy) useKey(key readgate.ID) {
	i, found := slices.BinarySearch(c.keys, event.HashOfKey(key))
	if !found && !c.keysUnknown {
		c.keys = slices.Insert(c.keys, i, event.HashOfKey(key))
	}
}

// isNew reports whether a key is sure not to have been used. No event may be unapplied.
func (c *sessionCopy) isNew(key readgate.ID) bool {
	_, found := slices.BinarySearch(c.keys, event.HashOfKey(key))
	return !found && !c.keysUnknown
}

// growth returns the memory that the copy takes beyond what it has been charged for.
func (c *sessionCopy) growth() int {
	const hashBytes = 4
	grown := max(0, copyBytes+c.stateBytes+cap(c.unapplied)+hashBytes*cap(c.keys)-c.countedBytes)
	c.countedBytes += grown
	return grown
}
