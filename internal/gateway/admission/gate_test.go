package admission

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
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

func TestAForkWaitsAsANewcomer(t *testing.T) {
	withBusy(t, func(b *busy) {
		b.fill()
		b.ask("stranger", ReadWork)
		b.working[0].Leave() // which leaves room for work that has begun
		fork, commit := b.enter("child"), b.enter("writer")
		fork.Copying()
		fork.Committing()
		if commit.Committing(); fork.TryWork(ReadWork) || !commit.TryWork(ReadWork) {
			t.Error("a fork went ahead of the line, or a commit did not")
		}
		b.expectLine("stranger")
	})
}

func TestAForkKeepsItsRoomAtTheGateWhileItCopies(t *testing.T) {
	withBusy(t, func(b *busy) {
		fork := b.enter("child")
		fork.Copying()
		if !fork.TryWork(CommitWork) || !fork.TryWork(1000*CopyWork) || b.Load().WorkBytes != CommitWork {
			t.Errorf("the load is %+v", b.Load())
		}
		if fork.Leave(); b.Load().WorkBytes != 0 {
			t.Errorf("after it the load is %+v", b.Load())
		}
	})
}

func TestNewcomersTrickleInWhileTheReplicasLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lagging atomic.Bool
		b := &busy{Controller: New(Config{Cores: 1, Lagging: lagging.Load, Saturated: func() bool { return false }}), t: t}
		b.attempt("writer", 7).Leave()
		b.read("thinker")
		lagging.Store(true)
		for i := range lookEvery / ReadWork { // one at a time they go on
			b.read(fmt.Sprint(i))
		}
		commit := b.enter("committer")
		commit.Committing()
		commit.TryWork(trickle)
		b.ask("stranger", ReadWork)
		if b.read("thinker"); b.Load().Newcomers != 1 {
			t.Errorf("the load is %+v", b.Load())
		}
		lagging.Store(false)
		if b.ask("another", ReadWork); b.Load().Newcomers != 0 {
			t.Errorf("after the lag the load is %+v", b.Load())
		}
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
