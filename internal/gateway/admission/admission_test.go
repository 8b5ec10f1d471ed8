package admission

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A model is a node that does 20,000 reads a second, one at a time and in order, on a fake clock.
type model struct {
	*Controller
	t    *testing.T
	core chan struct{}
	wg   sync.WaitGroup
	end  time.Time
}

const readTime, readsPerSecond = 50 * time.Microsecond, 20_000

func simulate(t *testing.T, lasting time.Duration, start func(*model), check func()) {
	synctest.Test(t, func(t *testing.T) {
		m := &model{Controller: New(Config{Cores: 4, MemoryBytes: 8 << 30}), t: t, core: make(chan struct{}, 1), end: time.Now().Add(lasting)}
		start(m)
		m.wg.Wait()
		check()
		for _, p := range []*pool{&m.present, &m.buffers, &m.work[light], &m.work[medium], &m.work[heavy]} {
			if p.demand.total() != 0 || len(p.sessions)+len(p.node.lines) != 0 {
				t.Errorf("a pool ends with a demand of %d, and %d queues of sessions", p.demand.total(), len(p.sessions))
			}
		}
	})
}

// A tally is what some agents saw.
type tally struct {
	mu                       sync.Mutex
	served, refused          int
	slowest, slowestRefusals time.Duration
}

func (m *model) request(seen *tally, holder, session string, cost int, commit bool) bool {
	began := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), 3800*time.Millisecond)
	defer cancel()
	var p Pass
	defer p.Leave()
	err := error(ErrOverloaded)
	if m.Enter(&p, holder, session) {
		if commit {
			p.Committing()
		}
		err = p.Work(ctx, cost, nil)
	} else {
		time.Sleep(time.Millisecond) // or the fake clock would never move
	}
	for left := cost; err == nil && left > 0; left -= maxLightWork { // a long request shares the core
		m.core <- struct{}{}
		time.Sleep(readTime * time.Duration(min(left, maxLightWork)) / ReadWork)
		<-m.core
	}
	seen.mu.Lock()
	defer seen.mu.Unlock()
	if err == nil {
		seen.served, seen.slowest = seen.served+1, max(seen.slowest, time.Since(began))
	} else {
		seen.refused, seen.slowestRefusals = seen.refused+1, max(seen.slowestRefusals, time.Since(began))
	}
	return err == nil
}

// agents starts agents that repeat a step until the end.
func (m *model) agents(n int, step func(agent int)) {
	for i := range n {
		m.wg.Go(func() {
			for time.Now().Before(m.end) {
				step(i)
			}
		})
	}
}

// names returns sessions no two of which share a slot.
func (m *model) names(n int) (names []string) {
	taken := map[uint64]bool{}
	for i := 0; len(names) < n; i++ {
		if slot := maphash.String(m.seed, fmt.Sprint(i)) % sessionSlots; !taken[slot] {
			taken[slot], names = true, append(names, fmt.Sprint(i))
		}
	}
	return names
}

func (m *model) bystander(seen *tally, holder string) {
	m.agents(1, func(int) {
		time.Sleep(20 * time.Millisecond)
		m.request(seen, holder, "bystander", ReadWork, false)
	})
}

func TestFloodOfCostlyRequestsIsRefusedAtOnceAndTheNodeStaysBusy(t *testing.T) {
	const cost, capacity = 32 * ReadWork, readsPerSecond / 32
	var seen tally
	simulate(t, 5*time.Second, func(m *model) {
		m.wg.Go(func() {
			for i := 0; time.Now().Before(m.end); i++ {
				m.wg.Go(func() { m.request(&seen, "", fmt.Sprint(i), cost, false) })
				time.Sleep(time.Second / (3 * capacity))
			}
		})
	}, func() {
		if seen.served < 5*capacity || seen.refused < 5*capacity || seen.slowestRefusals > 100*time.Millisecond || seen.slowest > 2*time.Second {
			t.Errorf("%+v", &seen)
		}
	})
}

func TestSaturationAndAStallRefuseNobody(t *testing.T) {
	var seen tally
	simulate(t, 4*time.Second, func(m *model) {
		names := m.names(5000)
		m.agents(5000, func(i int) { m.request(&seen, "", names[i], 4*ReadWork, false) }) // each waits a second
		m.wg.Go(func() {
			time.Sleep(time.Second)
			m.core <- struct{}{}
			time.Sleep(700 * time.Millisecond)
			<-m.core
		})
	}, func() {
		if seen.refused > 0 || seen.slowest < 1500*time.Millisecond {
			t.Errorf("%+v", &seen)
		}
	})
}

func TestBystanderIsServedDuringAFlood(t *testing.T) {
	for name, flood := range map[string]struct {
		agents, cost int
		holder       string
		session      func(agent int) string
		limit        time.Duration
	}{
		"of one session":    {3000, 4 * ReadWork, "", func(int) string { return "hog" }, 10 * time.Millisecond},
		"of heavy requests": {200, 4 << 20, "", func(i int) string { return fmt.Sprint(i) }, 10 * time.Millisecond},
		"of another holder": {5000, 4 * ReadWork, "hog", func(i int) string { return fmt.Sprint(i) }, 110 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			var hogs, bystander tally
			simulate(t, 2*time.Second, func(m *model) {
				m.agents(flood.agents, func(i int) { m.request(&hogs, flood.holder, flood.session(i), flood.cost, false) })
				m.bystander(&bystander, "")
			}, func() {
				if bystander.refused > 0 || bystander.slowest > flood.limit || hogs.served == 0 {
					t.Errorf("the bystander saw %+v, and the flood %+v", &bystander, &hogs)
				}
			})
		})
	}
}

func TestHoldersGetEqualShares(t *testing.T) {
	var many, few tally
	simulate(t, 10*time.Second, func(m *model) {
		m.agents(1500, func(i int) { m.request(&many, "many", fmt.Sprint("m", i), 16*ReadWork, false) })
		m.agents(300, func(i int) { m.request(&few, "few", fmt.Sprint("f", i), 16*ReadWork, false) })
	}, func() {
		if few.served < many.served*3/4 {
			t.Errorf("one holder had %d served, and the other %d", many.served, few.served)
		}
	})
}

func TestAttemptsUnderWayGoFirst(t *testing.T) {
	var first, later tally
	simulate(t, 8*time.Second, func(m *model) {
		names := m.names(2000)
		m.agents(2000, func(i int) {
			session := names[i]
			time.Sleep(time.Until(m.end.Add(time.Duration(i-4000) * 2 * time.Millisecond))) // they come over 4 s
			if !m.request(&first, "", session, 16*ReadWork, false) {
				time.Sleep(time.Second)
				return
			}
			for step := range 3 {
				m.request(&later, "", session, 16*ReadWork, step == 2)
			}
		})
	}, func() {
		if first.refused == 0 || later.refused > 0 || later.slowest > 500*time.Millisecond {
			t.Errorf("first reads saw %+v, and later steps %+v", &first, &later)
		}
	})
}

func TestWithoutALeaderAWaitEndsAsUnavailable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(Config{Serving: func() bool { return false }})
		var holder, waiter Pass
		c.Enter(&holder, "", "a")
		c.Enter(&waiter, "", "a")
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		told := false
		if err := holder.Work(ctx, heavyWork, nil); err != nil {
			t.Fatal(err)
		}
		if err := waiter.Work(ctx, heavyWork, func() { told = true }); !errors.Is(err, errNoLeader) || !told || ctx.Err() != nil {
			t.Errorf("got %v; told of the wait: %v; context: %v", err, told, ctx.Err())
		}
	})
}

func TestStoppedClientIsCutOnlyWhenItsMemoryIsWanted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(Config{MemoryBytes: 256 << 20})
		hold := func(session string) (*Pass, error) {
			p := new(Pass)
			c.Enter(p, "", session)
			return p, p.Hold(t.Context(), 16<<20, nil)
		}
		stopped, _ := hold("stopped")
		_, _ = hold("steady")
		var cuts atomic.Int32
		defer c.Transfer(func() { cuts.Add(1); stopped.Leave() }).End()
		steady := c.Transfer(func() { t.Error("a client that makes progress was cut") })
		defer steady.End()
		for range 20 {
			time.Sleep(500 * time.Millisecond)
			steady.Step()
		}
		if cuts.Load() != 0 {
			t.Fatal("it was cut with nobody waiting")
		}
		if _, err := hold("new"); err != nil || cuts.Load() != 1 {
			t.Errorf("got %v after %d cuts", err, cuts.Load())
		}
	})
}

func TestConcurrentRequestsStayWithinTheLimit(t *testing.T) {
	c := New(Config{MaxWait: time.Hour})
	var working atomic.Int64
	var wg sync.WaitGroup
	for i := range 32 {
		wg.Go(func() {
			for round := range 300 {
				var p Pass
				cost := (2 + (i+round)%3) << 20
				c.Enter(&p, fmt.Sprint(i%3), fmt.Sprint(i%5))
				if err := p.Work(t.Context(), cost, nil); err != nil || working.Add(int64(cost)) > heavyWork {
					t.Errorf("got %v with %d at work", err, working.Load())
				}
				working.Add(-int64(cost))
				p.Leave()
			}
		})
	}
	wg.Wait()
}

func TestSessionPaysForTheLogWithTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(Config{})
		wait := func(session string, logged ...int) (time.Duration, error) {
			var p Pass
			c.Enter(&p, "", session)
			defer p.Leave()
			for _, bytes := range logged {
				p.Logged(bytes)
			}
			began := time.Now()
			err := p.AwaitDebt(t.Context(), func() {})
			return time.Since(began), err
		}
		for logged, want := range map[int]time.Duration{freeLogBytes: 0, freeLogBytes + logBytesPerSecond/2: time.Second / 2, 8 << 20: time.Second} {
			if got, err := wait("a", logged); got != want || err != nil {
				t.Errorf("after %d bytes it waited %v and got %v", logged, got, err)
			}
		}
		if got, err := wait("a", 8<<20, 8<<20); got != RefusalDelay || !errors.Is(err, ErrOverloaded) {
			t.Errorf("after parallel commits it waited %v and got %v", got, err)
		}
	})
}

func TestReadsAreRememberedForTheirSessionAlone(t *testing.T) {
	c := New(Config{})
	var first, later Pass
	c.Enter(&first, "", "a")
	first.NoteReads(9000)
	c.Enter(&later, "", "a")
	if later.Reads() != 9000 {
		t.Errorf("it remembers %d", later.Reads())
	}
	later.hash ^= 1 << 40 // another session in the same slot
	if later.Reads() != 0 {
		t.Errorf("another session has %d", later.Reads())
	}
}

func usualRead(c *Controller, p *Pass) {
	c.Enter(p, "holder", "holder/agent-1234")
	ctx := p.In(context.Background())
	_ = From(ctx).Work(ctx, ReadWork, nil)
	p.Leave()
}

func TestUsualReadAllocatesNothing(t *testing.T) {
	c, p := New(Config{}), new(Pass)
	if n := testing.AllocsPerRun(100, func() { usualRead(c, p) }); n != 0 {
		t.Errorf("%v allocations", n)
	}
}

func BenchmarkUsualRead(b *testing.B) {
	c, p := New(Config{}), new(Pass)
	for b.Loop() {
		usualRead(c, p)
	}
}

// BenchmarkUsualReadsOnAllCores has each core take its requests in batches, as a server does.
func BenchmarkUsualReadsOnAllCores(b *testing.B) {
	const sessions, batch = 4096, 16
	c := New(Config{MemoryBytes: 8 << 30, Saturated: func() bool { return false }})
	c.work[light].node.gate.window.size.Store(maxLightWorkInAll)
	b.RunParallel(func(pb *testing.PB) {
		var passes [batch]Pass
		var names [sessions]string
		for i := range names {
			names[i] = fmt.Sprintf("%p/%d", pb, i)
		}
		for i := 0; pb.Next(); i++ {
			p := &passes[i%batch]
			p.Leave()
			c.Enter(p, "", names[i%sessions])
			p.TryWork(ReadWork)
		}
	})
}

func BenchmarkUsualCommit(b *testing.B) {
	c, p, ctx := New(Config{}), new(Pass), b.Context()
	for b.Loop() {
		c.Enter(p, "holder", "holder/agent-1234")
		p.Committing()
		err := errors.Join(p.Hold(ctx, 16<<10, nil), p.Reserve(ctx, p.Reads()*ReadBytes), p.AwaitDebt(ctx, nil), p.WorkWithReads(ctx, 2*CommitWork, nil))
		if p.NoteReads(0); err != nil {
			b.Fatal(err)
		}
		p.Leave()
	}
}

func TestSessionsFloodOfCostlyRequestsIsRefusedAtOnce(t *testing.T) {
	var seen tally
	simulate(t, 3*time.Second, func(m *model) {
		m.agents(1000, func(int) { m.request(&seen, "", "hog", 2<<20, false) })
	}, func() {
		if seen.served == 0 || seen.refused == 0 || seen.slowestRefusals > RefusalDelay {
			t.Errorf("%+v", &seen)
		}
	})
}

func TestReservedMemoryIsChargedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(Config{})
		bytes := int(c.present.share/2) - 2*requestBytes
		var first, second, third Pass
		for _, p := range []*Pass{&first, &second, &third} {
			c.Enter(p, "", "a")
			if err := p.Reserve(t.Context(), bytes); (err != nil) != (p == &third) {
				t.Fatalf("Reserve: %v", err)
			}
		}
		if err := errors.Join(first.Keep(bytes), second.Keep(bytes)); err != nil {
			t.Error(err)
		}
	})
}

func TestFirstCommitIsChargedForTheReadsThatTheNodeServed(t *testing.T) {
	c, p := New(Config{}), new(Pass)
	for range 7000 {
		usualRead(c, p)
	}
	c.Enter(p, "holder", "holder/agent-1234")
	if p.Reads() != 7000-FreeReads {
		t.Errorf("it expects %d reads", p.Reads())
	}
	p.NoteReads(0) // they were all of one shard
	if p.Reads() != 0 {
		t.Errorf("it expects %d reads", p.Reads())
	}
}

func TestFloodOfUsualRequestsIsAnsweredInTimeAndTheNodeStaysBusy(t *testing.T) {
	const cost, capacity = 16 * ReadWork, readsPerSecond / 16
	var seen tally
	simulate(t, 5*time.Second, func(m *model) {
		m.wg.Go(func() {
			for i := 0; time.Now().Before(m.end); i++ {
				m.wg.Go(func() { m.request(&seen, "", fmt.Sprint(i), cost, false) })
				time.Sleep(time.Second / (3 * capacity))
			}
		})
	}, func() {
		if seen.served < 5*capacity || seen.refused < capacity || max(seen.slowestRefusals, seen.slowest) > 3800*time.Millisecond {
			t.Errorf("%+v", &seen)
		}
	})
}
