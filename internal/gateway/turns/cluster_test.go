package turns_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
)

const (
	timeout = 3800 * time.Millisecond
	think   = 100 * time.Millisecond
	prompt  = 50 * time.Millisecond
)

// A world is a cluster in fake time, and agents who work on it.
type world struct {
	*testing.T
	*nodetest.Cluster
	gateways []*gateway.Gateway // that the agents use
	timeout  time.Duration
	agents   sync.WaitGroup

	mu                sync.Mutex
	attempts, accepts int
	longestTask       time.Duration
	longestGap        time.Duration
	began, lastAccept time.Time
}

func newWorld(t *testing.T) *world { return newWorldOf(t, nodetest.Options{Nodes: 3}) }

func newWorldOf(t *testing.T, options nodetest.Options) *world {
	w := &world{T: t, Cluster: nodetest.Start(t, options), timeout: timeout}
	for i, n := range w.Nodes {
		if i != w.Leader() { // so that the leader can be crashed
			w.gateways = append(w.gateways, n.Gateway())
		}
	}
	w.began, w.lastAccept = time.Now(), time.Now()
	return w
}

func inWorld(t *testing.T, test func(w *world)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		defer w.agents.Wait()
		test(w)
	})
}

func (w *world) gateway(session string) *gateway.Gateway {
	return w.gateways[int(readgate.SessionID(session)[5])%len(w.gateways)]
}

// read returns how long the read took.
func (w *world) read(session, shard string) time.Duration {
	ctx, cancel := context.WithTimeout(w.Context(), w.timeout)
	defer cancel()
	start, g := time.Now(), w.gateway(session)
	if _, receipt, err := g.Read(ctx, gateway.ReadRequest{Session: session, Shard: shard}); err != nil {
		w.Errorf("%s reads %s: %v", session, shard, err)
	} else {
		g.Announce(receipt)
		g.Settle(receipt, true)
	}
	return time.Since(start)
}

func (w *world) commit(session string, shards ...string) (readgate.Verdict, time.Duration) {
	ctx, cancel := context.WithTimeout(w.Context(), w.timeout)
	defer cancel()
	request, start := gateway.CommitRequest{Session: session}, time.Now()
	for _, shard := range shards {
		request.Writes = append(request.Writes, readgate.Write{Shard: shard, Content: []byte(session)})
	}
	outcome, err := w.gateway(session).Commit(ctx, request)
	if took := time.Since(start); err != nil || took >= w.timeout {
		w.Errorf("%s commits: %v after %v", session, err, took)
	}
	return outcome.Verdict, time.Since(start)
}

// overwrite has a new session change a shard.
func (w *world) overwrite(shard string) (readgate.Verdict, time.Duration) {
	session := fmt.Sprint("outsider", rand.Uint64())
	w.read(session, shard)
	return w.commit(session, shard)
}

// task reads, thinks and commits until it is accepted.
func (w *world) task(session string, think func() time.Duration, shards ...string) {
	start, attempts := time.Now(), 0
	for verdict := readgate.StaleRead; verdict != readgate.Accepted && !w.Failed(); attempts++ {
		for _, shard := range shards {
			w.read(session, shard)
		}
		time.Sleep(think())
		verdict, _ = w.commit(session, shards...)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.attempts, w.accepts = w.attempts+attempts, w.accepts+1
	w.longestTask, w.longestGap, w.lastAccept = max(w.longestTask, time.Since(start)), max(w.longestGap, time.Since(w.lastAccept)), time.Now()
}

// writers starts agents who each take on tasks for a time, under a new name for each.
func (w *world) writers(name string, n int, think, length time.Duration, shards func(*rand.Rand) []string) {
	end := time.Now().Add(length)
	for i := range n {
		rng := rand.New(rand.NewPCG(1, uint64(i)))
		w.agents.Go(func() {
			for task := 0; time.Now().Before(end); task++ {
				w.task(fmt.Sprint(name, i, ".", task), func() time.Duration { return think/2 + time.Duration(rng.Int64N(int64(think))) }, shards(rng)...)
			}
		})
	}
}

func thePlan(*rand.Rand) []string { return []string{"plan"} }

// expect waits for the agents and holds them to the targets.
func (w *world) expect(attemptsPerAccept float64, perAccept, longestTask time.Duration) {
	w.Helper()
	w.agents.Wait()
	attempts, each := float64(w.attempts)/float64(w.accepts), time.Since(w.began)/time.Duration(w.accepts)
	w.Logf("%.2f of %.1f attempts, %v of %v for each accept, longest task %v of %v", attempts, attemptsPerAccept,
		each.Round(time.Millisecond), perAccept.Round(time.Millisecond), w.longestTask.Round(time.Millisecond), longestTask)
	if attempts > attemptsPerAccept || each > perAccept || w.longestTask > longestTask {
		w.Errorf("%.1f attempts and %v for each accept, and a task of %v; want at most %.1f, %v and %v",
			attempts, each, w.longestTask, attemptsPerAccept, perAccept, longestTask)
	}
}

func TestThreeHundredWriters(t *testing.T) {
	inWorld(t, func(w *world) {
		w.writers("writer", 300, think, 40*time.Second, thePlan)
		w.agents.Go(func() {
			for range 40 {
				time.Sleep(time.Second)
				if took := w.read("watcher", "plan"); took > prompt {
					w.Errorf("a watcher waited %v", took)
				}
			}
			for _, g := range w.gateways {
				if g.Turns.MayHold("watcher", "plan") {
					w.Error("the keeper is asked about a session that has never lost")
				}
			}
			if hot, err := w.gateways[0].HotShards(w.Context()); err != nil || len(hot) != 1 || hot[0].Shard != "plan" || hot[0].Waiting < 250 {
				w.Errorf("hot shards: %+v, %v", hot, err)
			}
		})
		w.expect(7, think, 2*300*think)

		time.Sleep(5 * time.Second)
		if hot, err := w.gateways[1].HotShards(w.Context()); err != nil || len(hot) != 0 {
			w.Errorf("hot shards after the writers have left: %+v, %v", hot, err)
		}
	})
}

func TestPatientWriters(t *testing.T) {
	inWorld(t, func(w *world) {
		w.timeout = time.Minute
		w.writers("writer", 100, think, 50*time.Second, thePlan)
		w.expect(2.5, think*10/7, 2*100*think)
	})
}

func TestASlowThinkerGetsThroughWithinTwoRounds(t *testing.T) {
	inWorld(t, func(w *world) {
		w.writers("quick", 100, think, 25*time.Second, thePlan)
		time.Sleep(time.Second)
		w.writers("slow", 1, 20*think, time.Nanosecond, thePlan)
		w.expect(8, think*10/7, 2*(100*think+20*think))
	})
}

func TestSlowThinkersAmongThreeHundredWriters(t *testing.T) {
	inWorld(t, func(w *world) {
		w.writers("quick", 290, think, time.Minute, thePlan)
		w.writers("slow", 10, 20*think, time.Minute, thePlan)
		w.expect(8, think*10/7, 2*(290*think+10*20*think))
	})
}

func TestWritersWhoThinkForSecondsKeepMoving(t *testing.T) {
	inWorld(t, func(w *world) {
		const think = 10 * time.Second
		w.writers("writer", 14, think, 40*think, thePlan)
		w.expect(14, think*10/7, 14*think*5/2)
	})
}

func TestCommitsOfSeveralHotShardsNeverDeadlock(t *testing.T) {
	inWorld(t, func(w *world) {
		w.writers("writer", 60, think, 15*time.Second, func(rng *rand.Rand) []string {
			shards := []string{"a", "b", "c", "d"}
			rng.Shuffle(len(shards), func(i, j int) { shards[i], shards[j] = shards[j], shards[i] })
			return shards[:1+rng.IntN(3)]
		})
		w.expect(8, think*10/7, 2*60*think)
	})
}

func TestAFailoverLosesOnlyTheOrder(t *testing.T) {
	for _, fault := range []string{"crash", "pause"} {
		t.Run(fault, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.writers("writer", 100, think, 15*time.Second, thePlan)
				time.Sleep(5 * time.Second)
				if leader := w.Leader(); fault == "crash" {
					w.Crash(leader)
				} else {
					w.Net.Pause(nodetest.Address(leader))
				}
				if w.expect(10, think*10/7, 2*100*think); w.longestGap > time.Second {
					w.Errorf("no accept for %v", w.longestGap)
				}
			})
		})
	}
}

func TestOrdinaryLossesWaitForNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		var sessions []string
		for i := range 30 {
			sessions = append(sessions, fmt.Sprint("racer", i))
			w.read(sessions[i], "plan")
		}
		w.overwrite("plan")
		for _, session := range sessions {
			if verdict, took := w.commit(session, "plan"); verdict != readgate.StaleRead || took > prompt {
				w.Fatalf("%s got verdict %d after %v", session, verdict, took)
			}
		}
		time.Sleep(think)
		w.read(sessions[0], "plan") // and walks away, like most of the others
		for _, session := range sessions[25:] {
			read := w.read(session, "plan")
			if verdict, took := w.commit(session, "plan"); verdict != readgate.Accepted || read+took > prompt {
				w.Fatalf("%s got verdict %d after %v", session, verdict, read+took)
			}
		}
	})
}

func TestBlindRetriesSlowDownUntilTheyRead(t *testing.T) {
	inWorld(t, func(w *world) {
		w.read("blind", "plan")
		w.overwrite("plan")
		var waits []time.Duration
		for range 12 {
			_, took := w.commit("blind", "plan")
			waits = append(waits, took)
		}
		if slices.Max(waits[:3]) > prompt || waits[11] < time.Second {
			w.Errorf("waits: %v", waits)
		}
		read := w.read("blind", "plan")
		if verdict, took := w.commit("blind", "plan"); verdict != readgate.Accepted || read+took > prompt {
			w.Errorf("got verdict %d after %v", verdict, read+took)
		}
	})
}

// starve has a session lose on a shard until its read of it begins a turn.
func (w *world) starve(session string, think time.Duration, reads, writes string) {
	for range 20 {
		w.read(session, reads)
		if hot, _ := w.gateways[0].HotShards(w.Context()); len(hot) > 0 && hot[0].Turns > 0 {
			return
		}
		w.overwrite(reads)
		time.Sleep(think)
		w.commit(session, writes)
		time.Sleep(2 * prompt) // for the gateways to hear
	}
	w.Fatalf("%s was never given a turn", session)
}

func TestACommitDuringAnothersTurn(t *testing.T) {
	for name, c := range map[string]struct {
		think  time.Duration
		writes string
		want   readgate.Verdict
	}{
		"goes after a reader":           {time.Second, "notes", readgate.Accepted},
		"is stale after a writer":       {time.Second, "plan", readgate.StaleRead},
		"cannot wait for a slow writer": {8 * time.Second, "plan", readgate.NotYourTurn},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.starve("loser", c.think, "plan", c.writes)
				w.agents.Go(func() {
					if verdict, _ := w.overwrite("plan"); verdict != c.want {
						w.Errorf("the outsider got verdict %d, want %d", verdict, c.want)
					}
				})
				time.Sleep(c.think)
				if verdict, _ := w.commit("loser", c.writes); verdict != readgate.Accepted {
					w.Errorf("the chronic loser got verdict %d", verdict)
				}
			})
		})
	}
}

func TestATurnEndsWithACommitThatComesToNothing(t *testing.T) {
	for name, writes := range map[string][]readgate.Write{
		"refused":       {{Shard: "plan", Kind: readgate.Edit, Edits: []readgate.Replacement{{Old: "not in it"}}}},
		"unread_target": {{Shard: "plan"}, {Shard: "unread"}},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.overwrite("unread")
				w.starve("loser", 8*time.Second, "plan", "plan")
				outcome, err := w.gateway("loser").Commit(w.Context(), gateway.CommitRequest{Session: "loser", Writes: writes})
				if err == nil && outcome.Verdict != readgate.UnreadTarget {
					w.Fatalf("it got verdict %d", outcome.Verdict)
				}
				if verdict, took := w.overwrite("plan"); verdict != readgate.Accepted || took > prompt {
					w.Errorf("the outsider got verdict %d after %v", verdict, took)
				}
			})
		})
	}
}

// A held commit's session goes on: it is rejected, and reads the new version. The
// held commit's plan is still stale, whatever its session now knows.
func TestAHeldCommitIsJudgedByTheReadsAtItsArrival(t *testing.T) {
	inWorld(t, func(w *world) {
		w.starve("reader", time.Second, "news", "notes")
		w.read("planner", "budget")
		w.read("planner", "news")
		w.agents.Go(func() {
			if verdict, took := w.commit("planner", "news"); verdict != readgate.StaleRead || took < prompt {
				w.Errorf("the held commit got verdict %d after %v", verdict, took)
			}
		})
		time.Sleep(prompt)
		w.overwrite("budget")
		w.commit("planner", "scrap")
		w.read("planner", "budget")
	})
}
