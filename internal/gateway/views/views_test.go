package views

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
	"readgate/internal/net/wire"
	"readgate/internal/replica"
)

// replicas answers every request with one past.
type replicas struct {
	past  *replica.Past
	calls int
}

func (*replicas) HoldsAll() bool { return false }

func (r *replicas) Pasts(requests []replica.PastRequest, done func(int, *replica.Past)) {
	r.calls++
	for i := range requests {
		done(i, r.past)
	}
}

func emptyAt(at readgate.Position) *replicas {
	return &replicas{past: &replica.Past{At: at, State: wire.Marshal(new(session.State)), KeysListed: true}}
}

func placeRead(t *Table, id readgate.ID, at, previous readgate.Position) {
	e := event.New(event.KindRead, id, &event.Read{Receipt: event.Receipt{Subject: readgate.Subject{Name: fmt.Sprint(at)}, RequestID: event.RequestID(at)}})
	e.Position = at
	t.Placed(&event.Header{MaxReads: 10_000}, &e, sequencer.Link{Previous: previous})
}

func awaitFetch() {
	time.Sleep(fetchEvery)
	synctest.Wait()
}

var agent = readgate.SessionID("agent")

func TestPastFromBeforeAGapIsNotUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := New(emptyAt(10), 1<<20)
		placeRead(table, agent, 10, 0)
		placeRead(table, agent, 30, 20) // while the past is on its way
		awaitFetch()
		if view := table.View(nil, agent, readgate.ID{}, false, 0); view != nil {
			t.Errorf("it shows %+v without the event at 20", view)
		}
	})
}

func TestKeyIsNotCalledNewUnlessAllWereListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := emptyAt(10)
		r.past.KeysListed = false
		table := New(r, 1<<20)
		placeRead(table, agent, 10, 0)
		awaitFetch()
		key := readgate.KeyID(agent, "k")
		if table.View(nil, agent, key, true, 0) != nil || table.View(nil, agent, key, false, 0) == nil {
			t.Error("only a commit without a key should get the view")
		}
	})
}

func TestSessionsShareAFetchAndKeepToTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const budgetBytes, sessions = 1 << 20, 20_000
		r := emptyAt(sessions)
		table := New(r, budgetBytes)
		for i := range readgate.Position(sessions) {
			placeRead(table, readgate.SessionID(fmt.Sprint(i)), i+1, 0)
		}
		awaitFetch()
		if kept := len(table.young) + len(table.old); r.calls != 1 || kept*usualUnappliedBytes > budgetBytes {
			t.Errorf("it fetched %d times, and keeps %d sessions", r.calls, kept)
		}
		if table.View(nil, readgate.SessionID(fmt.Sprint(sessions-1)), readgate.ID{}, false, 0) == nil {
			t.Error("the latest session was dropped")
		}
	})
}
