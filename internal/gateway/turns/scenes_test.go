package turns_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/gateway/turns"
	"readgate/internal/node/nodetest"
)

// A request is a turns.Requester, as the HTTP server's is.
type request struct {
	turns.Carrier
	began   time.Time
	givesUp time.Duration // or 0
	cancels []context.CancelFunc
}

func newRequest(givesUp time.Duration) *request {
	r := &request{began: time.Now(), givesUp: givesUp}
	r.Requester = r
	r.Extend(r.began.Add(timeout))
	return r
}

func (r *request) Patience(ofCluster time.Duration) (time.Time, string) {
	return r.began.Add(ofCluster - timing.PatienceMargin), ""
}

func (r *request) Extend(deadline time.Time) {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	r.Context, r.cancels = ctx, append(r.cancels, cancel)
}

func (r *request) AfterHangUp(f func()) func() {
	if r.givesUp == 0 {
		return func() {}
	}
	timer := time.AfterFunc(r.givesUp-time.Since(r.began), f)
	return func() { timer.Stop() }
}

func (r *request) end() {
	for _, cancel := range r.cancels {
		cancel()
	}
}

// A scene is agents who think for seconds, on three nodes in fake time. Each task has a session of its own.
type scene struct {
	agents         int
	task           func(*agent)
	patience       time.Duration
	race           bool
	warmup, length time.Duration
	// Every fifth agent hangs up after givesUp, if that is set.
	givesUp time.Duration
	// once ends each agent after one task.
	once bool
	// failover crashes the leader halfway.
	failover bool
	// roam sends each request to another node than the last.
	roam bool
}

// A score is what was done after the warm-up. longest counts unfinished tasks too.
type score struct {
	mu                              sync.Mutex
	attempts, accepts, tasks, calls float64
	longest                         time.Duration
}

type agent struct {
	*testing.T
	*rand.Rand
	*score
	gateways   []*gateway.Gateway
	session    string
	givesUp    time.Duration
	patience   time.Duration
	from, till time.Time
}

func (s scene) run(t *testing.T) *score {
	if testing.Short() && !s.failover {
		t.Skip("minutes of fake time take long under the race detector")
	}
	total := new(score)
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3, Found: func(settings *cluster.Settings) {
			*settings, _ = settings.With(cluster.Choices{cluster.Turns: fmt.Sprint(!s.race), cluster.Patience: max(s.patience, timing.AnswerWithin).String()})
		}})
		leader, from := c.Leader(), time.Now().Add(s.warmup)
		var agents sync.WaitGroup
		for i := range s.agents {
			a := &agent{
				T: t, Rand: rand.New(rand.NewPCG(3, uint64(i))), score: total, gateways: []*gateway.Gateway{c.Nodes[(leader+1+i%2)%3].Gateway()},
				patience: max(s.patience, timing.AnswerWithin), from: from, till: from.Add(s.length),
			}
			if s.roam {
				a.gateways = []*gateway.Gateway{c.Nodes[(leader+1)%3].Gateway(), c.Nodes[(leader+2)%3].Gateway()}
			}
			if i%5 == 0 {
				a.givesUp = s.givesUp
			}
			agents.Go(func() { a.work(i, s) })
		}
		if time.Sleep(s.warmup + s.length/2); s.failover {
			c.Crash(leader)
		}
		time.Sleep(s.length / 2)
		c.Nodes[(leader+1)%3].Gateway().Turns.Release()
		c.Nodes[(leader+2)%3].Gateway().Turns.Release()
		agents.Wait()
	})
	t.Logf("%v accepts, %v calls, %.2f attempts an accept, %.2f tasks a minute, %.0f calls a task, longest task %v",
		total.accepts, total.calls, total.attempts/total.accepts, total.tasks/s.length.Minutes(), total.calls/total.tasks, total.longest.Round(time.Second))
	return total
}

func (a *agent) work(i int, s scene) {
	time.Sleep(a.between(0, 5))
	for n := 0; !a.over() && (n == 0 || !s.once); n++ {
		began := time.Now()
		a.session = fmt.Sprint("agent", i, ".", n)
		s.task(a)
		a.count(&a.tasks)
		a.mu.Lock()
		a.longest = max(a.longest, min(time.Since(began), a.till.Sub(began)))
		a.mu.Unlock()
	}
}

func (a *agent) next() *gateway.Gateway {
	a.gateways = append(a.gateways[1:], a.gateways[0])
	return a.gateways[0]
}

func (a *agent) over() bool { return !time.Now().Before(a.till) || a.Failed() }

func (a *agent) count(n *float64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Now().After(a.from) && !a.over() {
		*n++
	}
}

func (a *agent) between(least, most float64) time.Duration {
	return time.Duration((least + (most-least)*a.Float64()) * float64(time.Second))
}

func (a *agent) model(d time.Duration) {
	time.Sleep(min(d, time.Until(a.till)))
	a.count(&a.calls)
}

// send makes a request, and reports whether its client was still there for the answer.
func (a *agent) send(f func(context.Context) error) bool {
	r := newRequest(a.givesUp)
	defer r.end()
	err := f(&r.Carrier)
	took := time.Since(r.began)
	if a.givesUp > 0 && took >= a.givesUp {
		return false
	}
	if err != nil || took > a.patience {
		a.Errorf("%s: %v after %v", a.session, err, took)
	}
	return true
}

// read fetches some shards in parallel.
func (a *agent) read(shards ...string) {
	var reads sync.WaitGroup
	for _, shard := range shards {
		g := a.next()
		fetch := func(ctx context.Context) error {
			_, receipt, err := g.Read(ctx, gateway.ReadRequest{Session: a.session, Shard: shard})
			if err == nil {
				g.Announce(receipt)
				g.Settle(receipt, true)
			}
			return err
		}
		reads.Go(func() {
			for answered := false; !answered; {
				answered = a.send(fetch)
			}
		})
	}
	reads.Wait()
}

// land thinks and commits until it is accepted. After a rejection it calls consider, and fetches what that names.
func (a *agent) land(think, consider func(), shards ...string) {
	for think(); !a.over(); think() {
		commit := gateway.CommitRequest{Session: a.session}
		for _, shard := range shards {
			commit.Writes = append(commit.Writes, readgate.Write{Shard: shard, Content: []byte(a.session)})
		}
		var outcome readgate.Outcome
		a.count(&a.attempts)
		a.send(func(ctx context.Context) (err error) { // one who hangs up gets the outcome again by its key
			outcome, err = a.next().Commit(ctx, commit)
			return err
		})
		if outcome.Verdict == readgate.Accepted {
			a.count(&a.accepts)
			return
		}
		named := outcome.Shards
		for _, stale := range outcome.Stale {
			named = append(named, stale.Name)
		}
		consider()
		a.read(named...)
	}
}

// board reads one shard, thinks for about 5 s and writes it, with no pause between tasks.
func board(a *agent) {
	a.read("board")
	a.land(func() { a.model(a.between(2.5, 7.5)) }, func() { time.Sleep(time.Millisecond) }, "board")
}

// logEvery is board with a pause of so many seconds, on average, before each task.
func logEvery(seconds float64) func(*agent) {
	return func(a *agent) {
		time.Sleep(min(a.between(0, 2*seconds), time.Until(a.till)))
		board(a)
	}
}

// team claims a task on the board, reads six of 400 specs, and writes a spec, the log, the board and at times the budget.
func team(a *agent) {
	short := func() { a.model(a.between(3, 6)) }
	long := func() {
		a.model(time.Duration(min(60, max(3, 15*math.Exp(0.6*a.NormFloat64()))) * float64(time.Second)))
	}
	spec := func() string { return fmt.Sprint("spec", int(400*math.Pow(a.Float64(), 1.5))) }
	short()
	a.read("board")
	a.land(short, short, "board")
	short()
	short()
	writes := []string{spec(), "log"}
	if a.Float64() < 0.3 {
		writes = append(writes, "budget")
	}
	a.read(append([]string{spec(), spec(), spec(), spec(), spec()}, writes...)...)
	a.land(long, short, append(writes, "board")...)
}
