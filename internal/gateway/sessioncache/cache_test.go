package sessioncache

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"pgregory.net/rapid"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
	"readgate/internal/net/wire"
	"readgate/internal/replica"
)

// replicas answers every request with one past.
type replicas struct {
	past   *replica.Past
	calls  int
	atHand bool
	order
	meanwhile func() // is called while a view is on its way
}

func (r *replicas) EmptyPast(replica.PastRequest) (replica.Past, bool) { return *r.past, r.atHand }

func (*replicas) AskIfEmpty(readgate.ID, func(*replica.Past)) {}

func (r *replicas) cache(budgetBytes int64) *Cache {
	return New(Config{Replicas: r, AtHand: r, Floor: func() readgate.Position { return 0 }, Writes: r.writesAfter,
		Term: func() uint64 { return 1 }, ShortBytes: budgetBytes, LongBytes: budgetBytes})
}

func viewOf(c *Cache, id, key readgate.ID) *replica.View {
	view, _, _ := c.View(&replica.ViewRequest{Session: id, Key: key, FirstByte: time.Now()})
	return view
}

func (r *replicas) Pasts(requests []replica.PastRequest, done func(int, *replica.Past)) {
	r.calls++
	for i := range requests {
		done(i, r.past)
	}
}

func emptyAt(at readgate.Position) *replicas {
	return &replicas{past: &replica.Past{At: at, State: wire.Marshal(new(session.State)), KeysListed: true}}
}

func placeRead(t *Cache, id readgate.ID, at, previous readgate.Position) {
	e := event.New(event.KindRead, id, &event.Read{Receipt: event.Receipt{Subject: readgate.Subject{Name: fmt.Sprint(at)}, RequestID: event.RequestID(at)}})
	e.Position = at
	t.Placed(&event.Header{MaxReads: 10_000}, &e, sequencer.Link{Previous: previous, Recent: previous != 0})
}

func awaitFetch() {
	time.Sleep(fetchEvery)
	synctest.Wait()
}

var agent = readgate.SessionID("agent")

func TestPastFromBeforeAGapIsNotUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := emptyAt(10).cache(1 << 20)
		placeRead(table, agent, 10, 0)
		placeRead(table, agent, 30, 20) // while the past is on its way
		awaitFetch()
		if view := viewOf(table, agent, readgate.ID{}); view != nil {
			t.Errorf("it shows %+v without the event at 20", view)
		}
	})
}

func TestKeyIsNotCalledNewUnlessAllWereListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := emptyAt(10)
		r.past.KeysListed = false
		table := r.cache(1 << 20)
		placeRead(table, agent, 10, 0)
		awaitFetch()
		key := readgate.KeyID(agent, "k")
		if viewOf(table, agent, key) != nil || viewOf(table, agent, readgate.ID{}) == nil {
			t.Error("only a commit without a key should get the view")
		}
	})
}

func TestASessionsKeysAreGivenUpAtTheirLimit(t *testing.T) {
	listed := &replica.Past{KeysListed: true}
	for hash := range event.KeyHash(maxKeys) {
		listed.Keys = append(listed.Keys, hash)
	}
	key := readgate.KeyID(agent, "one more")
	for how, addKey := range map[string]func(*keys){
		"used":   func(k *keys) { k.use(key) },
		"listed": func(k *keys) { k.add(&replica.Past{KeysListed: true, Keys: []event.KeyHash{event.HashOfKey(key)}}) },
	} {
		var k keys
		if k.add(listed); !k.lack(key) {
			t.Fatal("the key is not new at the limit")
		}
		if addKey(&k); cap(k.hashes) > 0 || k.lack(key) {
			t.Errorf("with one more key %s, it has %d hashes, and calls that key new: %v", how, len(k.hashes), k.lack(key))
		}
	}
}

func TestSessionsShareAFetchAndKeepToTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const budgetBytes, sessions = 1 << 20, 20_000
		r := emptyAt(sessions)
		table := r.cache(budgetBytes)
		for i := range readgate.Position(sessions) {
			placeRead(table, readgate.SessionID(fmt.Sprint(i)), i+1, 0)
		}
		awaitFetch()
		if kept := entriesOf(table); r.calls != 1 || kept*int(unsafe.Sizeof(entry{})+unsafe.Sizeof(pendingRoom{})) > budgetBytes {
			t.Errorf("it fetched %d times, and keeps %d sessions", r.calls, kept)
		}
		if viewOf(table, readgate.SessionID(fmt.Sprint(sessions-1)), readgate.ID{}) == nil {
			t.Error("the latest session was dropped")
		}
	})
}

func entriesOf(c *Cache) (n int) {
	for i := range c.table.buckets {
		for _, e := range c.table.buckets[i].entries {
			if e != nil {
				n++
			}
		}
	}
	return n
}

func placeAccept(c *Cache, id readgate.ID, at, previous readgate.Position) {
	e := event.New(event.KindDecision, id, &event.Decision{Effect: event.AcceptedOnly, View: previous, Key: readgate.KeyID(id, fmt.Sprint(at))})
	e.Position = at
	c.Placed(&event.Header{MaxReads: 10_000}, &e, sequencer.Link{Previous: previous, Recent: true})
}

func TestEventsMayBeHeardInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := emptyAt(0)
		r.atHand = true
		c := r.cache(1 << 20)
		placeRead(c, agent, 1, 0)
		order := rapid.Permutation([]readgate.Position{2, 3, 4}).Draw(t, "order")
		for heard, at := range order {
			placeRead(c, agent, at, at-1)
			complete := int(slices.Max(order[:heard+1])) == heard+2
			if view := viewOf(c, agent, readgate.ID{}); complete != (view != nil) || complete && len(view.Reads) != heard+2 {
				t.Fatalf("after %v it shows %+v", order[:heard+1], view)
			}
		}
	})
}

func TestFinishedTasksDoNotCrowdOutAnAgentThatThinks(t *testing.T) {
	r := emptyAt(0)
	r.atHand = true
	c := r.cache(4 << 20)
	placeRead(c, agent, 1, 0)
	for task := range readgate.Position(20_000) {
		id := readgate.SessionID(fmt.Sprint(task))
		placeRead(c, id, 2*task+2, 0)
		viewOf(c, id, readgate.ID{})
		placeAccept(c, id, 2*task+3, 2*task+2)
	}
	if view := viewOf(c, agent, readgate.ID{}); view == nil || len(view.Reads) != 1 || entriesOf(c) > 1+keptWhenDone {
		t.Errorf("it keeps %d sessions, and shows %+v", entriesOf(c), view)
	}
}

func TestSessionsThatAreTooLargeAreNotFetchedAgainAndAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var large session.State
		for at := range readgate.Position(2000) {
			large.Read(&event.Header{MaxReads: 10_000}, at+1, 0, &event.Read{Receipt: event.Receipt{Subject: readgate.Subject{Name: fmt.Sprint(at)}}})
		}
		r := &replicas{past: &replica.Past{At: 2000, State: wire.Marshal(&large)}}
		c := r.cache(int64(4 * large.MemoryBytes()))
		for i := range readgate.Position(500) {
			placeRead(c, readgate.SessionID(fmt.Sprint(i%20)), 3000+i, 0)
			awaitFetch()
		}
		if r.calls > 20 {
			t.Errorf("it fetched %d times", r.calls)
		}
	})
}

func TestAnEntryOutlastsACutoffOnlyIfItsOwnEventWasSpared(t *testing.T) {
	// The past is as of 15, where another session with the same tag may have had an event.
	for spared, wantView := range map[readgate.Position]bool{10: true, 15: false, 0: false} {
		synctest.Test(t, func(t *testing.T) {
			r, state := emptyAt(15), new(session.State)
			state.Read(&event.Header{MaxReads: 10}, 10, 0, &event.Read{Receipt: event.Receipt{Subject: readgate.Subject{Name: "plan"}}})
			r.past.State = wire.Marshal(state)
			cache := r.cache(1 << 20)
			placeRead(cache, agent, 10, 0)
			awaitFetch()
			time.Sleep(time.Minute)
			e := event.New(event.KindRead, agent, &event.Read{Receipt: event.Receipt{Subject: readgate.Subject{Name: "spec"}}})
			e.Position = 30
			cache.Placed(&event.Header{MaxReads: 10}, &e, sequencer.Link{Previous: 20, Recent: true, Spared: spared})
			if view := viewOf(cache, agent, readgate.ID{}); (view != nil) != wantView {
				t.Errorf("with the event at %d spared, it shows %+v", spared, view)
			}
		})
	}
}
