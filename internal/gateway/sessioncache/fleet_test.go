package sessioncache

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/record"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
	"readgate/internal/net/wire"
	"readgate/internal/replica"
)

// A fleet is forks of one parent, with one gateway's cache and the replicas of their sessions.
type fleet struct {
	*replicas
	t      *testing.T
	cache  *Cache
	began  time.Time
	copies event.PlainCopies
	states map[readgate.ID]*session.State
	// loads counts the pasts that replicas have given.
	loads int
}

func runFleet(t *testing.T, briefing int, longBytes int64, test func(*fleet)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fleet{replicas: emptyAt(0), t: t, began: time.Now(), states: map[readgate.ID]*session.State{}}
		f.atHand = true
		f.elect(1)
		f.cache = New(Config{Replicas: f, AtHand: f, Floor: func() readgate.Position { return 0 }, Writes: f.writesAfter,
			Term: func() uint64 { return 1 }, ShortBytes: 1 << 20, LongBytes: longBytes})
		var copies []event.Copy
		for n := range briefing {
			copies = append(copies, event.Copy{Subject: readgate.Subject{Name: fmt.Sprintf("library/%04d", n)}, AsOf: 1})
		}
		f.copies, _ = event.SplitCopies(copies)
		test(f)
		time.Sleep(2 * followFor) // so that the follower ends
	})
}

func (f *fleet) Pasts(requests []replica.PastRequest, done func(int, *replica.Past)) {
	for i, q := range requests {
		f.mu.Lock()
		past := &replica.Past{At: f.leader.Position(), State: wire.Marshal(f.states[q.Session]), KeysListed: true}
		f.loads++
		f.mu.Unlock()
		done(i, past)
	}
}

// place gives a session an event, which the cache hears of if it was made here.
func (f *fleet) place(id readgate.ID, kind event.Kind, body wire.Message, here bool) {
	e, h := event.New(kind, id, body), event.Header{Stamp: cluster.Stamp{Time: time.Since(f.began)}, MaxReads: 10_000}
	e.Position = f.write("elsewhere")
	h.Barrier = e.Position - 1
	var decoded session.Event
	if err := decoded.Decode(&e); err != nil {
		f.t.Fatal(err)
	}
	f.mu.Lock()
	previous := f.states[id].Active().Position
	f.states[id].Apply(&h, &decoded)
	if f.mu.Unlock(); here {
		f.cache.Placed(&h, &e, sequencer.Link{Previous: previous, Recent: previous != 0})
	}
}

// fork begins some sessions, here or at another gateway.
func (f *fleet) fork(sessions int, here bool) (ids []readgate.ID) {
	for range sessions {
		id := readgate.SessionID(fmt.Sprint(len(f.states)))
		f.mu.Lock()
		f.states[id], ids = new(session.State), append(ids, id)
		if f.mu.Unlock(); here {
			f.cache.Foresee([]readgate.ID{id})
			f.cache.ExpectFork(id, f.copies)
		}
		f.place(id, event.KindDecision, &event.Decision{Effect: event.Copied, Handoff: &event.Handoff{Plain: f.copies, IsBaseline: true}}, here)
	}
	return ids
}

// work has each session make one attempt in the time of a think. It returns how many of their commits the cache could judge.
func (f *fleet) work(ids []readgate.ID, think time.Duration) (hits int) {
	for _, id := range ids {
		view, _, _ := f.cache.View(&replica.ViewRequest{Session: id, FirstByte: time.Now(), Packed: true})
		if view != nil && view.Len() != f.copies.Len() {
			f.t.Fatalf("a view has %d reads", view.Len())
		} else if view != nil {
			hits++
		}
		f.place(id, event.KindDecision, &event.Decision{Effect: event.Accepted, View: f.states[id].Active().Position}, true)
		for shard := range slices.Values([]string{"library/0001", "library/0002", "library/0003"}) {
			receipt := event.Receipt{Subject: readgate.Subject{Name: shard}, RequestID: event.RequestID(f.states[id].Active().Position)}
			f.place(id, event.KindRead, &event.Read{Receipt: receipt, Fetch: true}, true)
			f.place(id, event.KindDelivered, &receipt, true)
		}
		time.Sleep(think / time.Duration(len(ids)))
		synctest.Wait()
	}
	return hits
}

func (f *fleet) longBytes() int64 { return f.cache.table.budgets[long].bytes.Load() }

func TestAPackThatForksShareIsChargedOnce(t *testing.T) {
	runFleet(t, 4000, 64<<20, func(f *fleet) {
		ids := f.fork(100, true)
		taken := f.longBytes() + f.cache.table.budgets[short].bytes.Load()
		if private := int64(len(ids) * session.PackOf(f.copies).MemoryBytes()); taken > private/2 {
			t.Errorf("they take %d bytes, and would take %d with a pack each", taken, private)
		}
		if hits := f.work(ids, 10*time.Second); hits != len(ids) {
			t.Errorf("%d are in the cache", hits)
		}
		for now := time.Duration(0); now < 3*idleFor; now += 50 * time.Millisecond {
			f.cache.table.sweep(now)
		}
		if f.longBytes() != 0 || len(f.cache.forks.byHash) != 0 {
			t.Errorf("once they have ended, %d bytes are left", f.longBytes())
		}
	})
}

// This is fleet-stays-collapsed: the agents of a lost gateway come to one whose cache is nearly full.
func TestAFullCacheCostsOnlyTheSessionsThatDoNotFit(t *testing.T) {
	const budgetBytes, rounds = 1 << 20, 10
	for _, think := range []time.Duration{10 * time.Second, time.Minute} {
		runFleet(t, 300, budgetBytes, func(f *fleet) {
			own := f.fork(100, true)
			f.work(own, think)
			if hits := f.work(own, think); hits != len(own) {
				t.Fatalf("only %d fit to begin with", hits)
			}
			moved, lost := f.fork(200, false), 0
			for range rounds {
				lost += len(own) - f.work(own, think/2)
				if f.work(moved, think/2); f.longBytes() > budgetBytes {
					t.Fatalf("they take %d bytes", f.longBytes())
				}
			}
			if lost > rounds*len(own)/10 || f.loads > len(moved)*5/4 {
				t.Errorf("with thinks of %v, %d commits of its own sessions missed the cache, and it fetched %d pasts", think, lost, f.loads)
			}

			// Once its own sessions have ended, others get their room.
			for range rounds {
				f.work(moved[:50], think)
			}
			if hits := f.work(moved[:50], think); hits < 50 {
				t.Errorf("with thinks of %v, only %d of those that are left have found room", think, hits)
			}
		})
	}
}

func TestTheBaselinesOfSessionsThatAreLeftOutDropNoOthers(t *testing.T) {
	runFleet(t, 300, 1<<20, func(f *fleet) {
		placeRead(f.cache, agent, 1, 0)
		for _, id := range f.fork(300, false) {
			f.place(id, event.KindDecision, &event.Decision{Effect: event.Rejected}, true)
			f.cache.KeepBaseline(id, &record.Baseline{Encoded: make([]byte, 10<<10)})
		}
		if viewOf(f.cache, agent, readgate.ID{}) == nil {
			t.Error("a short session was dropped")
		}
	})
}
