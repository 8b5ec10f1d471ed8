package replica

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
	"readgate/internal/net/wire"
)

// A follower gives each event to a store, and at once to a plain state of its session.
type follower struct {
	*loneStore
	header event.Header
	states map[readgate.ID]*session.State
}

func newFollower(t rapid.TB, memoryBytes int64, maxReads int) *follower {
	s := newStoreOf(t, 1, Budgets{MemoryBytes: memoryBytes, DatabaseBytes: 4 << 20, SessionBytes: 1 << 30})
	return &follower{s, event.Header{MaxReads: maxReads}, map[readgate.ID]*session.State{}}
}

func (f *follower) next(kind event.Kind, id readgate.ID, body wire.Message) {
	f.header.Barrier, f.header.Position = f.header.Position, f.header.Position+1
	e := event.New(kind, id, body)
	e.Position, e.Version = f.header.Position, f.header.Position/4
	f.happen(&f.header, e)
	if f.states[id] == nil {
		f.states[id] = new(session.State)
	}
	var decoded session.Event
	f.must(decoded.Decode(&e))
	f.states[id].Apply(&f.header, &decoded)
}

func (f *follower) fetch(id readgate.ID, shard string) *event.Read {
	read := readOf(shard, f.header.Position+1)
	read.Fetch = true
	f.next(event.KindRead, id, read)
	return read
}

func (f *follower) decide(id readgate.ID, effect event.Effect, view readgate.Position) readgate.ID {
	key := readgate.KeyID(id, fmt.Sprint(f.header.Position))
	d := &event.Decision{Effect: effect, View: view, Written: []string{"0"}, Key: key, Outcome: wire.Marshal(new(event.Outcome))}
	if effect == event.AcceptedOnly {
		d.Refetched = event.FilterOf(key)
	}
	f.next(event.KindDecision, id, d)
	return key
}

func (f *follower) fork(id readgate.ID, reads int) {
	var copies []event.Copy
	for i := range reads {
		copies = append(copies, event.Copy{Subject: readgate.Subject{Name: fmt.Sprint(i)}, AsOf: f.header.Position + 1})
	}
	slices.SortFunc(copies, func(a, b event.Copy) int { return a.Subject.Compare(b.Subject) })
	plain, _ := event.SplitCopies(copies)
	f.next(event.KindDecision, id, &event.Decision{Effect: event.Copied, Handoff: &event.Handoff{Plain: plain}, Outcome: wire.Marshal(new(event.Outcome))})
}

func TestAThinkingForkIsNeitherLoadedNorReadAgain(t *testing.T) {
	f, id := newFollower(t, 256<<20, 10_000), readgate.SessionID("agent")
	defer func() { f.must(f.Close()) }()
	f.Directory.Speak(9)
	f.fork(id, 1000)
	for i := range 2 * maxParts {
		f.header.Time += 30 * time.Second
		f.fetch(readgate.SessionID("clock"), "time")
		for _, step := range []func(){f.replica().catchUpAll, f.audit} {
			if step(); f.replica().cachedSession(id) == nil || f.replica().cachedSession(id).loaded() {
				t.Fatalf("after %d reads it is in memory whole, or not at all", i)
			}
		}
		f.fetch(id, fmt.Sprint("new", i))
	}
	if plain := int64(len(wire.Marshal(f.states[id]))); f.replica().cachedSession(id).parts.firstBytes > plain/2 {
		t.Errorf("its first part is over half of %d bytes", plain)
	}
	f.compare(id)
}

// compare holds the replica's stored form of a session to the plain state's, which is stricter than comparing views.
func (f *follower) compare(id readgate.ID) {
	f.comparePast(id)
	got, want := wire.Marshal(&f.replica().session(id, false).State), wire.Marshal(f.states[id])
	if !reflect.DeepEqual(got, want) {
		f.t.Fatalf("the replica has\n%+v, not\n%+v", f.replica().session(id, false).State, *f.states[id])
	}
}

// However late events are applied, and whichever are skipped or stored in parts, the state comes out the same.
func TestPostponedEventsGiveTheSameState(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFollower(t, rapid.SampledFrom([]int64{4 << 10, 1 << 20, 256 << 20}).Draw(t, "memory"), rapid.SampledFrom([]int{4, 100}).Draw(t, "limit"))
		defer func() { f.must(f.Close()) }()
		ids := []readgate.ID{{2: 1}, {2: 2}} // they share a bucket
		if rapid.Bool().Draw(t, "forks") {
			f.Directory.Speak(rapid.SampledFrom([]cluster.Version{9, 10}).Draw(t, "version"))
			f.fork(ids[0], rapid.IntRange(1, 50).Draw(t, "copies"))
		}
		var keys [][2]readgate.ID
		effects := []event.Effect{event.AcceptedOnly, event.AcceptedOnly, event.AcceptedOnly, event.Rejected, event.Accepted, event.Reset}
		effects = effects[rapid.SampledFrom([]int{0, 3}).Draw(t, "scope"):]
		for range rapid.IntRange(1, 60).Draw(t, "tasks") {
			id := rapid.SampledFrom(ids).Draw(t, "session")
			for range rapid.IntRange(0, 5).Draw(t, "reads") {
				read := readOf(fmt.Sprint(rapid.IntRange(0, 6).Draw(t, "shard")), f.header.Position+1)
				read.Fetch, read.Call.ID = true, event.CallID(rapid.IntRange(0, 2).Draw(t, "call"))
				f.next(event.KindRead, id, read)
				if kind := rapid.SampledFrom([]event.Kind{0, event.KindDelivered, event.KindBroken, event.KindWithdrawn}).Draw(t, "end"); kind != 0 {
					f.next(kind, id, &read.Receipt)
				}
			}
			lag := readgate.Position(rapid.SampledFrom([]int{0, 0, 0, 1, 3}).Draw(t, "lag"))
			key := f.decide(id, rapid.SampledFrom(effects).Draw(t, "effect"), f.header.Position-min(lag, f.header.Position))
			keys = append(keys, [2]readgate.ID{id, key})
			f.header.Time += rapid.SampledFrom([]time.Duration{0, timing.KeepEnded * 2 / 3, 2 * timing.IdleSessionAge}).Draw(t, "wait")
			switch rapid.IntRange(0, 19).Draw(t, "then") {
			case 10:
				f.next(event.KindCancel, id, new(event.CallID(1)))
			case 11, 12, 13:
				f.audit()
			case 14:
				f.must(f.Close())
				f.open()
			case 15:
				f.compare(id)
			}
		}
		for id := range f.states {
			f.compare(id)
		}
		for _, k := range keys {
			v, err := (&viewQuery{ViewRequest: ViewRequest{Session: k[0], Key: k[1]}}).answer(f.replica())
			if f.must(err); v.Outcome == nil {
				t.Fatal("a key has lost its outcome")
			}
		}
	})
}

func TestOnlyReadsThatWereRetiredAWhileAgoAreSkipped(t *testing.T) {
	f, id := newFollower(t, 256<<20, 100), readgate.SessionID("agent")
	defer func() { f.must(f.Close()) }()
	var arrivals []readgate.Position
	for range 10 {
		f.header.Time += timing.KeepEnded * 2 / 5
		f.fetch(id, "plan")
		arrivals = append(arrivals, f.header.Position)
		f.decide(id, event.AcceptedOnly, f.header.Position)
	}
	for i, at := range arrivals {
		v, err := (&viewQuery{ViewRequest: ViewRequest{Session: id, Key: readgate.ID{1}, Fenced: true, At: at}}).answer(f.replica())
		if recent := i >= len(arrivals)-3; recent && (err != nil || len(v.Reads) != 1) || !recent && !errors.Is(err, ErrGone) {
			t.Errorf("commit %d sees %+v, %v", i, v, err)
		}
	}
}

func TestACheckpointWritesOnlyWhatIsNewOfALargeSession(t *testing.T) {
	const reads = 7000
	f, id := newFollower(t, 256<<20, 10_000), readgate.SessionID("agent")
	defer func() { f.must(f.Close()) }()
	for i := range reads {
		f.fetch(id, fmt.Sprint(i))
	}
	f.must(f.Close())
	f.open()
	whole := f.Usage().SessionBytes
	f.next(event.KindDelivered, id, &f.fetch(id, "new").Receipt)
	f.decide(id, event.Accepted, f.header.Position)
	r := f.replica()
	r.catchUpAll()
	if r.saveSessions(); r.cachedSession(id).loaded() || int64(len(r.fresh.data)) > whole/100 {
		t.Errorf("it wrote %d bytes of %d, or read them", len(r.fresh.data), whole)
	}
	f.compare(id)

	// The parts do not pile up, and go when the session does.
	for i := range 3 * maxParts {
		f.fetch(id, fmt.Sprint(i))
		if f.audit(); f.Usage().SessionBytes > 2*whole {
			t.Fatalf("it takes %d bytes, where %d would do", f.Usage().SessionBytes, whole)
		}
	}
	f.compare(id)
	f.header.Position, f.header.Time = f.header.Position+1, f.header.Time+2*timing.CommitLifetime
	f.happen(&f.header, event.New(event.KindPrune, readgate.ID{}, &event.Prune{Idle: f.header.Position - 1}))
	f.save()
	if f.audit(); f.Usage().SessionBytes != 0 || !f.view(id, false).Pruned {
		t.Errorf("%d bytes are left of a pruned session", f.Usage().SessionBytes)
	}
}

func TestALargeSessionKeepsWhatItsRejectionNamed(t *testing.T) {
	f, id := newFollower(t, 256<<20, 10_000), readgate.SessionID("agent")
	defer func() { f.must(f.Close()) }()
	for i := range 1000 {
		f.fetch(id, fmt.Sprint(i))
	}
	f.must(f.Close())
	f.open()
	outcome := event.Outcome{Verdict: readgate.UnreadTarget, Shards: []string{"7"}}
	f.next(event.KindDecision, id, &event.Decision{Effect: event.Rejected, View: f.header.Position, Key: id, Outcome: wire.Marshal(&outcome), Remembered: true, Version: 9})
	f.must(f.Close())
	f.open()
	f.compare(id)
}

func TestASessionIsAloneOnlyUntilItsFirstDecision(t *testing.T) {
	f, id := newFollower(t, 256<<20, 100), readgate.SessionID("task")
	defer func() { f.must(f.Close()) }()
	f.save()
	f.fetch(id, "plan")
	alone := func() bool {
		at := f.header.Position
		stake, _ := AtHandIn(f.Store).Stake(&StakeRequest{Session: id, Subject: readgate.Subject{Name: "plan"}, RequestID: 1 << 60, At: at + 1, Decided: at})
		return stake.Alone && stake.Untried
	}
	if !alone() {
		t.Error("a new session's read has nothing to replace")
	}
	f.decide(id, event.Rejected, f.header.Position)
	for where, move := range []func(){func() {}, f.replica().catchUpAll, f.save, func() { f.must(f.Close()); f.open(); f.save() }} {
		if move(); alone() {
			t.Errorf("the decision is overlooked at step %d", where)
		}
	}
}
