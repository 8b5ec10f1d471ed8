package turns_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/gateway"
)

// A fleet is some models that write the plan. To plan takes one call, and to read again after a rejection a shorter one.
type fleet struct {
	echoes         bool
	calls, accepts int
	longestTask    time.Duration
}

func (w *world) launch(f *fleet, agents int, plan, length time.Duration) {
	end := time.Now().Add(length)
	for i := range agents {
		rng := rand.New(rand.NewPCG(2, uint64(i)))
		w.agents.Go(func() {
			for task := 0; time.Now().Before(end); task++ {
				w.work(f, fmt.Sprint(f.echoes, i, ".", task), func() time.Duration { return plan/2 + time.Duration(rng.Int64N(int64(plan))) })
			}
		})
	}
}

func (w *world) work(f *fleet, session string, plan func() time.Duration) {
	start, calls := time.Now(), 0
	for receipt, accepted := event.OfferID(0), false; !accepted && !w.Failed(); calls++ {
		if receipt == 0 {
			time.Sleep(plan() / 4)
			w.read(session, "plan")
			calls++
		}
		time.Sleep(plan())
		receipt, accepted = w.echo(session, receipt, f.echoes)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	f.calls, f.accepts, f.longestTask = f.calls+calls, f.accepts+1, max(f.longestTask, time.Since(start))
}

func (w *world) echo(session string, receipt event.OfferID, asks bool) (next event.OfferID, accepted bool) {
	ctx, cancel := context.WithTimeout(w.Context(), w.timeout)
	defer cancel()
	var round gateway.Round
	g := w.gateway(session)
	begun := g.BeginCommit(ctx, &round, gateway.CommitRequest{Session: session, Echo: receipt, Writes: []readgate.Write{{Shard: "plan", Content: []byte(session)}}})
	round.Submit(ctx, false)
	outcome, err := g.FinishCommit(ctx, begun)
	if err == nil && asks {
		next = g.Offer(ctx, begun, &outcome, gateway.OfferRequest{Render: func([]gateway.Change) bool { return true }})
	}
	if err != nil || ctx.Err() != nil {
		w.Errorf("%s commits: %v, %v", session, err, ctx.Err())
	}
	return next, outcome.Verdict == readgate.Accepted
}

func (f *fleet) callsPerAccept() float64 { return float64(f.calls) / float64(f.accepts) }

// With patience a task makes two attempts: the one that puts it in the queue, and the one that wins.
func TestAnEchoGetsItsTurnAndTakesNoOthers(t *testing.T) {
	inWorld(t, func(w *world) {
		const agents, plan = 4, 2 * time.Second
		w.timeout = time.Minute
		fetching, echoing := &fleet{}, &fleet{echoes: true}
		w.launch(fetching, agents, plan, 40*plan)
		w.launch(echoing, agents, plan, 40*plan)
		w.agents.Wait()
		if fetching.callsPerAccept() > 5 || echoing.callsPerAccept() > min(4, fetching.callsPerAccept()-0.3) ||
			min(fetching.accepts, echoing.accepts)*3 < max(fetching.accepts, echoing.accepts)*2 || max(fetching.longestTask, echoing.longestTask) > 3*2*agents*plan {
			w.Errorf("fetching: %+v, echoing: %+v", fetching, echoing)
		}
	})
}
