package admission

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A distant node has idle cores. Its requests share something else, such as a link or the leader, which
// serves them in order, whether or not they are still awaited.
type distant struct {
	*Controller
	mu    sync.Mutex
	free  time.Time    // when that has served all that it has been given
	delay atomic.Int64 // in nanoseconds, that each request takes besides

	commits, forks, slow, failed atomic.Int64
}

func withDistant(t *testing.T, test func(*distant, *sync.WaitGroup)) {
	synctest.Test(t, func(*testing.T) {
		var agents sync.WaitGroup
		test(&distant{Controller: New(Config{Cores: 2, Apart: func() bool { return true }, Saturated: func() bool { return false }})}, &agents)
		agents.Wait()
	})
}

// use reports whether the shared thing has been had for some time, by the request's deadline.
func (d *distant) use(ctx context.Context, takes time.Duration) bool {
	d.mu.Lock()
	d.free = time.Now().Add(max(0, time.Until(d.free)) + takes)
	done := time.Until(d.free) + time.Duration(d.delay.Load())
	d.mu.Unlock()
	deadline, _ := ctx.Deadline()
	time.Sleep(min(done, time.Until(deadline)))
	return time.Now().Before(deadline)
}

// The requests of the workload "fleet", at 45% of what the shared thing can do. A fork takes as long as four attempts.
const (
	fleetAgents, fleetReads, fleetBriefing = 2000, 7, 900
	fleetPeriod, fleetGiveUp               = 30 * time.Second, 20 * time.Second
	fleetReadTime, fleetCommitTime         = 750 * time.Microsecond, 1500 * time.Microsecond
	fleetForkTime                          = 27 * time.Millisecond
)

// try sends a request once, and returns how long to wait before the next try, or 0 if it has been done.
func (d *distant) try(session string, r role) time.Duration {
	ctx, cancel := context.WithTimeout(context.Background(), 3800*time.Millisecond)
	defer cancel()
	var p Pass
	d.Enter(&p, "", session)
	defer p.Leave()
	p.take(r)
	done := false
	switch r {
	case copying:
		done = p.Work(ctx, CommitWork, nil) == nil && p.Work(ctx, fleetBriefing*CopyWork, nil) == nil && d.use(ctx, fleetForkTime)
	case committing:
		done = p.Work(ctx, CommitWork, nil) == nil && d.use(ctx, fleetCommitTime)
	default:
		done = p.Work(ctx, ReadWork, nil) == nil && d.use(ctx, fleetReadTime)
	}
	if done {
		return 0
	}
	return time.Duration(p.RetryAfterSeconds()) * time.Second
}

// send reports false if the agent has given up.
func (d *distant) send(session string, r role) bool {
	began := time.Now()
	for pause := d.try(session, r); pause > 0; pause = d.try(session, r) {
		if time.Since(began) > fleetGiveUp {
			d.failed.Add(1)
			return false
		}
		time.Sleep(pause)
	}
	if time.Since(began) > time.Duration(d.delay.Load())+100*time.Millisecond {
		d.slow.Add(1)
	}
	return true
}

// agent keeps to a timetable, and skips no thought that it is not late for. If it gives up, it forks a new session.
func (d *distant) agent(number int, due, end time.Time) {
	random, session := rand.New(rand.NewPCG(1, uint64(number))), ""
	for sessions := 0; due.Before(end) && time.Now().Before(end); {
		time.Sleep(time.Until(due))
		gap := time.Duration(float64(fleetPeriod) * (0.5 + random.Float64()))
		commitDue, ok := due.Add(gap*3/4), true
		if due = due.Add(gap); session == "" {
			sessions++
			if session = fmt.Sprint(number, ".", sessions); d.send(session, copying) {
				d.forks.Add(1)
			} else {
				ok = false
			}
		}
		for i := 0; ok && i < fleetReads; i++ {
			ok = d.send(session, reading)
		}
		if ok {
			time.Sleep(time.Until(commitDue))
		}
		if ok && d.send(session, committing) {
			d.commits.Add(1)
		} else {
			session = ""
		}
	}
}

// startFleet returns once its agents have their sessions. They end after some more time.
func (d *distant) startFleet(agents *sync.WaitGroup, lasting time.Duration) {
	const warmUp = 4 * time.Minute
	for i, now := 0, time.Now(); i < fleetAgents; i++ {
		agents.Go(func() { d.agent(i, now.Add(warmUp*time.Duration(i)/fleetAgents), now.Add(warmUp+lasting)) })
	}
	time.Sleep(warmUp)
}

// watch returns the share of the timetable's commits that are made in the next ten seconds, and the requests that are slow or given up.
func (d *distant) watch(t *testing.T) (share float64, slow, failed int64) {
	const span = 10 * time.Second
	for _, count := range []*atomic.Int64{&d.commits, &d.forks, &d.slow, &d.failed} {
		count.Store(0)
	}
	time.Sleep(span)
	share = float64(d.commits.Load()) / fleetAgents * float64(fleetPeriod/span)
	t.Logf("%3.0f%% of the commits, %d forks, %d slow, %d given up, %+v", 100*share, d.forks.Load(), d.slow.Load(), d.failed.Load(), d.Load())
	return share, d.slow.Load(), d.failed.Load()
}

// In an outage most agents give up. Their forks are then several times what the cluster can do, for as long as agents go on giving up.
func TestAFleetComesBackAfterMostHaveGivenUp(t *testing.T) {
	const outage, recovery = 40 * time.Second, 200 * time.Second
	withDistant(t, func(d *distant, agents *sync.WaitGroup) {
		d.startFleet(agents, outage+recovery+fleetPeriod)
		d.setDelay(time.Hour)
		time.Sleep(outage)
		d.setDelay(0)
		for range recovery / (10 * time.Second) {
			d.watch(t)
		}
		if share, slow, failed := d.watch(t); share < 0.9 || slow+failed > 0 {
			t.Error("it has not come back")
		}
	})
}

func (d *distant) setDelay(delay time.Duration) { d.delay.Store(int64(delay)) }

func TestADiskThatTurnsSlowIsNotTakenForOverloadForLong(t *testing.T) {
	withDistant(t, func(d *distant, agents *sync.WaitGroup) {
		d.startFleet(agents, time.Minute)
		d.setDelay(600 * time.Millisecond)
		for i := range 4 {
			if _, slow, failed := d.watch(t); failed > 0 || i >= 2 && slow > 0 {
				t.Error("requests are held back")
			}
		}
	})
}

func TestAColdSessionsCommitStaysAtTheGate(t *testing.T) {
	withBusy(t, func(b *busy) {
		commit := b.attempt("cold", fleetReads)
		b.fill()
		before := b.Load().WorkBytes
		if !commit.TryWork(WithReads(CommitWork, fleetBriefing)) || b.Load().WorkBytes <= before {
			t.Errorf("with its view in hand it had to wait, or left the gate: %+v", b.Load())
		}
	})
}

func TestWaitersLeaveMostConnectionsFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connections = 4000
		b := &busy{Controller: New(Config{Cores: 1, Connections: connections}), t: t}
		b.fill()
		var asking sync.WaitGroup
		for i := range connections {
			asking.Go(func() { (&distant{Controller: b.Controller}).try(fmt.Sprint(i), copying) })
		}
		time.Sleep(time.Second)
		forks := b.Load().Newcomers
		if b.ask("known", ReadWork); forks > connections/2 || b.Load().Newcomers != forks+1 {
			t.Errorf("%d forks wait, and with a read the load is %+v", forks, b.Load())
		}
		time.Sleep(4 * time.Second)
		asking.Wait()
	})
}

// Stolen time and collections make a node's requests several times slower for seconds, though it keeps up.
func TestSpellsOfSlownessHoldNobodyBack(t *testing.T) {
	withDistant(t, func(d *distant, agents *sync.WaitGroup) {
		d.startFleet(agents, time.Minute)
		for i := range 300 {
			d.setDelay(time.Duration(i/30%2) * 200 * time.Millisecond)
			if time.Sleep(100 * time.Millisecond); d.Load().Newcomers > 0 {
				t.Errorf("after %d ms the load is %+v", 100*i, d.Load())
				return
			}
		}
	})
}

// After a stall most agents that think have places. If each came back a second after its refusal, the node would do little else.
func TestRefusedAttemptsComeBackAsFastAsTheyAreServed(t *testing.T) {
	withDistant(t, func(d *distant, agents *sync.WaitGroup) {
		var longest atomic.Int64
		for i := range 6000 {
			agents.Go(func() {
				if wait := d.try(fmt.Sprint(i), committing); wait > time.Second {
					longest.Store(int64(wait))
				}
			})
		}
		if agents.Wait(); longest.Load() == 0 {
			t.Error("all were told to come back after a second")
		}
	})
}
