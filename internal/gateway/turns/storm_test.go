package turns_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/verify/knownbug"
)

func TestSlowThinkersWasteNoMoreAttemptsThanQuickOnes(t *testing.T) {
	inWorld(t, func(w *world) {
		const think, target = 20 * time.Second, 8
		w.writers("writer", 30, think, time.Nanosecond, thePlan)
		w.agents.Wait()
		if w.accepts != 30 {
			w.Fatalf("%d of 30 writers got through", w.accepts)
		}
		knownbug.Open(w, "KB22", w.attempts <= target*w.accepts, "%d attempts for %d accepts", w.attempts, w.accepts)
	})
}

func TestPatientSlowThinkersWasteNoMoreAttemptsThanQuickOnes(t *testing.T) {
	t.Parallel()
	got := scene{agents: 30, once: true, patience: 30 * time.Second, length: 10 * time.Minute, task: func(a *agent) {
		a.read("plan")
		a.land(func() { a.model(a.between(10, 30)) }, func() { time.Sleep(time.Millisecond) }, "plan")
	}}.run(t)
	if got.accepts != 30 || got.attempts > 8*got.accepts {
		t.Errorf("%v attempts for %v accepts", got.attempts, got.accepts)
	}
}

func TestPatientSlowThinkers(t *testing.T) {
	const round = 5 * time.Second // for each writer
	for name, c := range map[string]struct {
		scene
		attempts float64
	}{
		"wait as long as it takes, through a failover": {scene{agents: 20, task: board, patience: time.Hour, failover: true}, 2.2},
		"read at one node, and lose at another":        {scene{agents: 20, task: board, patience: time.Hour, roam: true}, 2.2},
		"wait for 30 s, or hang up after 10":           {scene{agents: 20, task: board, patience: 30 * time.Second, givesUp: 10 * time.Second}, 5},
		"are few, and rest between tasks":              {scene{agents: 8, task: logEvery(25), patience: 30 * time.Second}, 2.1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.warmup, c.length = 30*time.Second, 5*time.Minute
			got, longest := c.run(t), time.Duration(c.agents)*round*5/2
			if got.attempts > c.attempts*got.accepts || got.longest > longest || got.accepts < float64(c.length/round)*3/4 {
				t.Errorf("want at most %v attempts an accept, no task over %v, and no idle shard", c.attempts, longest)
			}
		})
	}
}

func TestByDefaultTurnsSaveTheTeamCalls(t *testing.T) {
	t.Parallel()
	s := scene{agents: 20, task: team, length: 6 * time.Minute}
	inTurns := s.run(t)
	s.race = true
	if racing := s.run(t); inTurns.calls > racing.calls*0.95 || inTurns.accepts < racing.accepts*2/3 {
		t.Errorf("%v calls for %v accepts, and in a race %v for %v", inTurns.calls, inTurns.accepts, racing.calls, racing.accepts)
	}
}

func TestASlowWriterOfTheWholeGetsThroughAmongLightWrites(t *testing.T) {
	inWorld(t, func(w *world) {
		const think, mostAttempts = 8 * time.Second, 24
		var appending sync.WaitGroup
		var stop atomic.Bool
		var refused atomic.Int64
		var lastRefusal time.Time
		var crossings, firmTurns int
		appending.Go(func() {
			for ; !stop.Load(); time.Sleep(time.Second) {
				sent := time.Now()
				outcome, err := w.gateway("appender").Commit(w.Context(), gateway.CommitRequest{
					Session: "appender", Writes: []readgate.Write{{Shard: "plan", Kind: readgate.Append, Content: []byte("a line")}},
				})
				if refusal, ok := errors.AsType[*readgate.Refusal](err); ok && refusal.Code == readgate.Overloaded {
					refused.Add(int64(time.Since(sent)))
					if rest := sent.Sub(lastRefusal); rest > think {
						if firmTurns++; crossings < 2 || rest < 19*think {
							w.Errorf("firm turn %d came after %d crossed ones, and a rest of %v", firmTurns, crossings, rest)
						}
					}
					lastRefusal, crossings = time.Now(), 0
				} else if err != nil || outcome.Verdict != readgate.Accepted {
					w.Errorf("an append got verdict %d and %v", outcome.Verdict, err)
				} else if time.Since(sent) > time.Second && sent.Sub(lastRefusal) > think {
					crossings++
				}
			}
		})
		task := func() {
			for range mostAttempts {
				w.read("slow", "plan")
				time.Sleep(think)
				if verdict, _ := w.commit("slow", "plan"); verdict == readgate.Accepted {
					return
				}
			}
			w.Error("the slow writer starved")
		}
		task()
		first, cost := time.Now(), time.Duration(refused.Load())
		if task(); cost > time.Since(first)/20 {
			w.Errorf("appends were refused for %v, and again within %v", cost, time.Since(first))
		}
		stop.Store(true)
		if appending.Wait(); firmTurns != 2 {
			w.Errorf("two tasks took %d firm turns", firmTurns)
		}
	})
}

func TestALightWriteWaitsForATurnAndThenGoesAhead(t *testing.T) {
	inWorld(t, func(w *world) {
		w.starve("loser", 8*time.Second, "plan", "plan")
		began := time.Now()
		outcome, err := w.gateway("appender").Commit(w.Context(), gateway.CommitRequest{
			Session: "appender", Writes: []readgate.Write{{Shard: "plan", Kind: readgate.Append, Content: []byte("a line")}},
		})
		if took := time.Since(began); err != nil || outcome.Verdict != readgate.Accepted || took < time.Second || took > timeout {
			w.Errorf("verdict %d and %v after %v", outcome.Verdict, err, took)
		}
	})
}
