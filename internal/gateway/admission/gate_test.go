package admission

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/net/wire"
)

// A busy node has all the usual work in progress that it may have.
type busy struct {
	*Controller
	t       *testing.T
	working []*Pass
}

func withBusy(t *testing.T, test func(*busy)) {
	synctest.Test(t, func(t *testing.T) { test(&busy{Controller: New(Config{Cores: 1}), t: t}) })
}

// fill adds commits until no more fit.
func (b *busy) fill() {
	for i := len(b.working); ; i++ {
		p := b.enter(fmt.Sprint("filler", i))
		if p.Committing(); !p.TryWork(maxLightWork) && !p.TryWork(ReadWork) {
			p.Leave()
			return
		}
		b.working = append(b.working, p)
	}
}

func (b *busy) enter(session string) *Pass {
	p := new(Pass)
	b.Enter(p, "", session)
	return p
}

func (b *busy) read(session string) {
	p := b.enter(session)
	if !p.TryWork(ReadWork) {
		b.t.Fatalf("%s had to wait", session)
	}
	p.Leave()
}

// attempt makes one of so many reads, and returns the pass of its commit.
func (b *busy) attempt(session string, reads int) *Pass {
	for range reads {
		b.read(session)
	}
	p := b.enter(session)
	p.Committing()
	p.TryWork(CommitWork)
	time.Sleep(10 * tick)
	return p
}

// ask sends a request that may wait.
func (b *busy) ask(session string, cost int) {
	go func() {
		p := b.enter(session)
		defer p.Leave()
		ctx, cancel := context.WithTimeout(b.t.Context(), 3800*time.Millisecond)
		defer cancel()
		if err := p.Work(ctx, cost, nil); err != nil && !errors.Is(err, ErrOverloaded) {
			b.t.Error(err)
		}
	}()
	time.Sleep(10 * tick)
}

// line returns the sessions that wait, in the order in which they would be served.
func (b *busy) line(sessions ...string) (order []string) {
	pool, names := &b.work[light], map[uint64]string{}
	for _, session := range sessions {
		p := b.enter(session)
		names[p.key] = session
		p.Leave()
	}
	pool.mu.Lock()
	defer pool.mu.Unlock()
	for q := &pool.node; len(q.due) > 0; {
		w := q.next(q.due[0])
		order = append(order, names[w.key])
		pool.refuse(w)
	}
	return order
}

func (b *busy) expectLine(want ...string) {
	b.t.Helper()
	if got := b.line(want...); !slices.Equal(got, want) {
		b.t.Errorf("the line is %v, and not %v", got, want)
	}
	time.Sleep(time.Second)
}

func TestWorkThatHasBegunGoesFirstAndTheOldestOfIt(t *testing.T) {
	withBusy(t, func(b *busy) {
		b.attempt("accepted", 7).Leave()
		rejected := b.attempt("rejected", 7)
		b.read("thinker")
		time.Sleep(30 * time.Second)
		b.read("young")
		rejected.Rejected()
		rejected.Leave()
		b.fill()
		for _, session := range []string{"stranger", "accepted", "young", "thinker", "rejected"} {
			b.ask(session, ReadWork)
		}
		b.expectLine("rejected", "thinker", "young", "stranger", "accepted")
	})
}

func TestAPlaceExpiresAndIsUsedUp(t *testing.T) {
	withBusy(t, func(b *busy) {
		b.attempt("writer", 7).Leave()
		b.read("gone")
		time.Sleep(placeLife)
		for range maxPlaceReads {
			b.read("reader")
		}
		b.fill()
		for _, session := range []string{"stranger", "gone", "reader"} {
			b.ask(session, ReadWork)
		}
		b.expectLine("stranger", "gone", "reader")
	})
}

func TestARefusedAgentKeepsItsTimeInLine(t *testing.T) {
	withBusy(t, func(b *busy) {
		b.fill()
		b.ask("refused", ReadWork)
		time.Sleep(4 * time.Second)
		b.ask("stranger", ReadWork)
		b.ask("refused", ReadWork)
		b.expectLine("refused", "stranger")
	})
}

func TestAListingDoesNotBeginAnAttemptAheadOfTheLine(t *testing.T) {
	withBusy(t, func(b *busy) {
		b.fill()
		b.ask("stranger", ReadWork)
		b.ask("lister", maxMediumWork)
		watcher := b.enter("launcher")
		if watcher.Watching(); !watcher.TryWork(maxMediumWork) {
			t.Error("a look at a session had to wait")
		}
		b.expectLine("stranger", "lister")
	})
}

func TestAResetNeverWaitsForUsualWork(t *testing.T) {
	withBusy(t, func(b *busy) {
		b.fill()
		b.ask("stranger", ReadWork)
		for i := range 1000 {
			p := b.enter(fmt.Sprint(i))
			p.Resetting()
			if p.Committing(); !p.TryWork(CommitWork) {
				t.Fatalf("reset %d had to wait", i)
			}
		}
		b.expectLine("stranger")
	})
}

func TestAFloodOfCommitsDoesNotKeepNewcomersOut(t *testing.T) {
	var writers, bystander tally
	simulate(t, 2*time.Second, func(m *model) {
		m.agents(2000, func(i int) { m.request(&writers, "", fmt.Sprint(i), 5*ReadWork, true) })
		m.bystander(&bystander, "")
	}, func() {
		if bystander.refused > 0 || bystander.slowest > 500*time.Millisecond {
			t.Errorf("the bystander saw %+v", &bystander)
		}
	})
}

func FuzzNews(f *testing.F) {
	f.Add(wire.Marshal(&News{asks: true, changes: []change{{1 << 63, begun, 7}, {2, returning, 1 << 31}, {3, newcomer, 0}}}))
	c := New(Config{})
	f.Fuzz(func(_ *testing.T, message []byte) {
		if news := new(News); wire.Unmarshal(message, news) == nil {
			news.asks = false // this node has no peers
			c.hear("peer", news)
		}
	})
}
