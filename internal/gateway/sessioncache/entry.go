package sessioncache

import (
	"slices"
	"sync"
	"time"
	"unsafe"

	"readgate"
	"readgate/internal/base/prefetch"
	"readgate/internal/base/timing"
	"readgate/internal/core/event"
	"readgate/internal/core/record"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
	"readgate/internal/replica"
)

const (
	// A session that has just been served elsewhere must have eventsToSettle here in a row before its past is
	// fetched, and twice as many after each fetch that was of no use. An agent that wanders then costs few.
	eventsToSettle, maxSetbacks = 3, 5
	// maxPending is the most events that wait to be applied.
	maxPending = 128
	// maxShortReads is the most that a session may have in the budget for short ones.
	maxShortReads = 12
	// A larger baseline counts as a long session, also if the entry has no state.
	maxShortBaselineBytes = 2 << 10
	// maxKeys is as many as a replica lists. Each key of a session that has used more is looked up there.
	maxKeys = 1 << 16
)

// An entry is what a gateway knows of one session.
//
// Its events are applied only when a question needs them. A task's reads then cost one append each, and the memory of the
// state is touched once. That memory is borrowed: a session that has no reads gives it back, and so takes only its entry.
type entry struct {
	head
	// The state has no read that had ended by endedBy.
	endedBy readgate.Position
	// pastAt is where the state was last taken from a replica, and pastCame when, unless it was empty.
	pastAt   readgate.Position
	pastCame time.Time
	state    session.Compact
	baseline *record.Baseline // or nil
	// fork, unless it is nil, is the one that the session is about to begin with. Once it has forked, it keeps that for as long as its pack.
	fork   *fork
	forked bool
	// keptPack is the ID of the pack whose hashes the sequencer of the term keptIn keeps, or 0.
	keptPack, keptIn uint64
	// unchecked is set if the pack was last checked before the writes that the gateway has heard of, or never.
	unchecked bool
}

// A head is all of an entry that a read touches, unless that has something at stake.
type head struct {
	id readgate.ID
	// If hasPast, state and keys are as of at. Every event here up to last has been applied, is pending or has been dropped.
	at, last readgate.Position
	pending  pending
	keys     keys
	memory   *session.Memory // which the state has borrowed, or nil
	// untriedBefore is a position before which the session is known to be untried; see session.Stake.
	untriedBefore readgate.Position

	stateBytes, baselineBytes, countedBytes int
	// neededBytes, unless it is 0, is the room that the session needs, since it has been left out; see room.go.
	neededBytes int
	usedAt      time.Duration
	// untilFetch is the number of events that must still come before the past is wanted, or 0 if none is missing.
	untilFetch       int16
	setbacks         uint8 // fetches since the last view
	wanted, fetching bool
	hasPast          bool
	// due is set if the state should be packed again, and packing once the packer has been told.
	due, packing bool
	// length is as the state was last measured, and countedLength says which budget has countedBytes.
	length, countedLength length
	// isFirstTask is set if the session had no past, and has had no accept. isNew is set while its state is still that empty past.
	isFirstTask, isNew bool
}

// add takes an event that the gateway has had placed. It reports whether that has ended the session's first task, which is often its last.
func (e *entry) add(h *event.Header, ev *event.Event, link sequencer.Link) (done bool) {
	if ev.Position <= e.at {
		return false // the past had it
	}
	if link.Spared != 0 {
		//sim:plant shared-tag-spares-a-session true 2
		if e.catchUp(); e.hasPast && e.state.LastEvent() == link.Spared {
			//sim:probe kept view outlasted a cutoff
			link.Previous = link.Spared
		}
	}
	if link.Previous > e.last || !e.hasPast && e.last == 0 {
		e.noteGap(link)
	}
	e.pending.add(h, ev, link.Previous)
	if e.last = max(e.last, ev.Position); e.untilFetch > 0 {
		e.untilFetch--
		e.wanted = e.untilFetch == 0
	}
	if e.neededBytes > 0 && !e.wanted && !e.fetching {
		e.pending.drop() // any past will be later
	} else if len(e.pending.events) > maxPending {
		e.catchUp()
		e.pending.drop()
		e.wantPastIfBehind()
	} else if ev.Kind == event.KindDecision && (e.memory != nil || e.fork != nil) {
		// A commit has just brought the state into the processor's cache. A fork takes less memory once it has been applied.
		wasFirst := e.isFirstTask
		e.catchUp()
		return wasFirst && !e.isFirstTask
	}
	return false
}

// noteGap is for an event whose previous one has not been seen. Results are heard on several goroutines, so that may yet come.
func (e *entry) noteGap(link sequencer.Link) {
	if e.untilFetch > 0 && len(e.pending.events) > eventsToSettle { // an earlier gap is still open, or has only just closed
		e.catchUp()
		e.pending.drop()
	}
	if e.untilFetch = 1; link.Recent {
		e.untilFetch = eventsToSettle << e.setbacks
	}
}

func (e *entry) wantPastIfBehind() {
	if e.untilFetch == 0 && (!e.hasPast || e.at < e.last) {
		e.untilFetch = eventsToSettle << e.setbacks
	}
}

// wantsPast reports whether it is time to fetch the past. If so, pastRequest must follow.
func (e *entry) wantsPast() bool {
	if !e.wanted || e.fetching {
		return false
	}
	e.wanted, e.fetching = false, true
	return true
}

// pastRequest returns what to ask for, unless the missing events have come meanwhile. If so, endFetch must follow.
func (e *entry) pastRequest() (_ replica.PastRequest, ok bool) {
	if e.catchUp(); e.hasPast && e.at >= e.last {
		e.fetching = false
		return replica.PastRequest{}, false
	}
	return replica.PastRequest{Session: e.id, AtLeast: e.pending.lastGap(e.last), KeysAfter: e.at}, true
}

// endFetch takes a past, which is nil if the fetch has failed. The request may be that of an entry which has since been dropped.
func (e *entry) endFetch(request *replica.PastRequest, p *past) {
	e.fetching, e.setbacks = false, min(e.setbacks+1, maxSetbacks)
	if p != nil && request.KeysAfter <= e.at && (!e.hasPast || p.At > e.at) {
		e.takePast(p)
	}
	if !e.hasPast || e.pending.lastGap(e.last) > e.at {
		e.wantPastIfBehind()
	}
}

func (e *entry) takePast(p *past) {
	if e.giveBack(); e.forked || p.fork != nil {
		e.setFork(p.fork)
	}
	if e.forked, e.unchecked, e.keptPack = p.fork != nil, p.unchecked, 0; e.forked {
		e.baseline, e.baselineBytes = p.baseline, 0
	}
	e.state, e.isNew, e.hasPast, e.neededBytes = p.state, p.Empty(), true, 0
	e.at, e.pastAt, e.last, e.isFirstTask = p.At, p.At, max(e.last, p.At), e.isNew
	if e.keys.add(p.Past); !e.isNew {
		e.endedBy, e.pastCame = p.At, time.Now()
		e.measure()
	}
}

// measure follows any change of the state.
func (e *entry) measure() {
	if e.stateBytes, e.length = e.state.MemoryBytes(), short; e.state.Subjects() > maxShortReads {
		e.length = long
	}
	if e.forked && e.fork.isPackOf(&e.state) {
		e.stateBytes -= e.fork.pack.MemoryBytes()
	} else if e.forked {
		e.setFork(nil)
	}
	e.due = e.unchecked || e.wantsNewPack()
}

func (e *entry) wantsNewPack() bool {
	p := e.state.Packed()
	return e.state.WantsRepack(p != nil && e.baseline != nil && e.baseline.Pack == p.ID, session.Stagger(e.id))
}

// wantsRepack reports whether it is time to tell the packer.
func (e *entry) wantsRepack() bool {
	if !e.due || e.packing {
		return false
	}
	e.packing = true
	return true
}

// mayLackLateFetch reports whether a commit may have come before an answer whose second record is in the past. A past does not show those.
func (e *entry) mayLackLateFetch(firstByte time.Time) bool {
	return !e.pastCame.IsZero() && firstByte.Sub(e.pastCame) < timing.UnwrittenFor
}

var (
	spareEvents   = sync.Pool{New: func() any { return new(session.Event) }}
	spareMemories = sync.Pool{New: func() any { return new(session.Memory) }}
)

// catchUp applies the pending events, up to the first whose previous one is missing.
func (e *entry) catchUp() {
	if !e.hasPast || len(e.pending.events) == 0 {
		return
	}
	prefetch.Object(e.pending.room)
	decoded, taken := spareEvents.Get().(*session.Event), 0
	for i := range e.pending.events {
		p := &e.pending.events[i]
		//sim:plant kept-view-ignores-gaps false
		if p.previous > e.at {
			//sim:probe kept view missed an event
			break
		}
		if taken++; p.position > e.at {
			e.apply(p, decoded)
		}
	}
	spareEvents.Put(decoded)
	if taken == 0 {
		return
	} else if e.pending.events = slices.Delete(e.pending.events, 0, taken); len(e.pending.events) == 0 {
		e.pending.drop()
	}
	if e.measure(); e.state.Empty() {
		e.giveBack()
	}
}

func (e *entry) apply(p *pendingEvent, decoded *session.Event) {
	header, encoded := e.pending.open(p)
	if err := decoded.Decode(&encoded); err != nil {
		panic(err) // this gateway encoded it
	}
	if e.memory == nil {
		e.memory = spareMemories.Get().(*session.Memory)
		e.memory.LendTo(&e.state)
	}
	if p.kind == event.KindDecision && !e.forked {
		decoded.Pack = e.fork.packFor(decoded.Decision.Handoff)
	}
	e.state.Apply(&header, decoded)
	if e.at, e.isNew = p.position, false; p.kind == event.KindDecision {
		d := &decoded.Decision
		if e.isFirstTask = e.isFirstTask && d.Effect == event.Rejected; d.Keyed() {
			e.keys.use(d.Key)
		}
		if decoded.Pack != nil && e.fork.isPackOf(&e.state) {
			e.unchecked, e.forked = !e.fork.checked.Load().apply(&e.state), true
			e.baseline, e.baselineBytes = e.fork.baseline(&header, p.position), 0
		}
	}
}

// giveBack leaves the state no record, and so is for one that is empty or is not used again.
func (e *entry) giveBack() {
	if e.memory != nil {
		e.memory.TakeFrom(&e.state)
		spareMemories.Put(e.memory)
		e.memory, e.endedBy, e.stateBytes, e.length = nil, e.at, 0, short
	}
}

// bytes returns about the memory that the entry takes, without its fork.
func (e *entry) bytes() int {
	return int(unsafe.Sizeof(*e)) + e.stateBytes + e.baselineBytes + e.pending.bytes() + cap(e.keys.hashes)*int(unsafe.Sizeof(event.KeyHash(0)))
}

// keys has a sorted hash of each key that a session has used, unless some are unknown.
type keys struct {
	hashes  []event.KeyHash
	unknown bool
}

func (k *keys) add(past *replica.Past) {
	if k.unknown = k.unknown || !past.KeysListed; k.unknown {
		k.hashes = nil
	} else if len(past.Keys) > 0 {
		k.hashes = append(k.hashes, past.Keys...)
		slices.Sort(k.hashes)
		k.hashes = slices.Compact(k.hashes)
		k.bound()
	}
}

func (k *keys) use(key readgate.ID) {
	if i, found := slices.BinarySearch(k.hashes, event.HashOfKey(key)); !found && !k.unknown {
		k.hashes = slices.Insert(k.hashes, i, event.HashOfKey(key))
		k.bound()
	}
}

func (k *keys) bound() {
	if len(k.hashes) > maxKeys {
		*k = keys{unknown: true}
	}
}

// lack reports whether a key is sure not to have been used.
func (k *keys) lack(key readgate.ID) bool {
	_, found := slices.BinarySearch(k.hashes, event.HashOfKey(key))
	return !found && !k.unknown
}
