package turns_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
)

// onDeclared runs a test on a world with a log, and a budget that reads as a Unix time. So no two spends are merged.
func onDeclared(t *testing.T, version cluster.Version, test func(w *world)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorldOf(t, nodetest.Options{Nodes: 3, Version: version})
		defer w.agents.Wait()
		if _, err := w.Nodes[0].Choose(t.Context(), cluster.Choices{cluster.Merge: "budget=numbers:1%\nlog=log"}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		w.rewrite(w.gateways[0], "owner", "budget", 0, func(string) string { return fmt.Sprintf(budget, firstBalance) })
		w.rewrite(w.gateways[0], "owner", "log", 0, addLine)
		test(w)
	})
}

const budget, firstBalance = `{"left":%d}`, 2_000_000_000

func spend(text string) string {
	var left int
	_, _ = fmt.Sscanf(text, budget, &left)
	return fmt.Sprintf(budget, left-1)
}

func addLine(text string) string { return text + "a line\n" }

// rewrite makes one attempt, and reports whether it is accepted.
func (w *world) rewrite(g *gateway.Gateway, session, shard string, think time.Duration, change func(string) string) bool {
	ctx, cancel := context.WithTimeout(w.Context(), w.timeout)
	defer cancel()
	doc, receipt, err := g.Read(ctx, gateway.ReadRequest{Session: session, Shard: shard})
	if err != nil {
		w.Errorf("%s reads %s: %v", session, shard, err)
		return false
	}
	write := readgate.Write{Shard: shard, Content: []byte(change(string(doc.Content)))}
	g.Announce(receipt)
	g.Settle(receipt, true)
	time.Sleep(think)
	ctx, cancel = context.WithTimeout(w.Context(), w.timeout)
	defer cancel()
	outcome, err := g.Commit(ctx, gateway.CommitRequest{Session: session, Writes: []readgate.Write{write}})
	if err != nil {
		w.Errorf("%s commits: %v", session, err)
	}
	return outcome.Verdict == readgate.Accepted
}

func TestNoWriterStarvesOnADeclaredShardWhoseMergesAreRefused(t *testing.T) {
	many := func(n int, think, slowest time.Duration) (all []time.Duration) {
		for range n {
			all = append(all, think)
		}
		return append(all, slowest)
	}
	const mostAttempts = 40
	for name, c := range map[string]struct {
		version cluster.Version
		thinks  []time.Duration
	}{
		"four speeds":     {0, []time.Duration{think, 3 * think, 5 * think, 8 * think}},
		"before finalize": {9, []time.Duration{think, 3 * think, 5 * think, 8 * think}},
		"models":          {0, []time.Duration{2 * time.Second, 4 * time.Second, 5 * time.Second, 7 * time.Second}},
		"a few quick":     {0, many(7, think, 10*think)},
		"many quick":      {0, many(20, think, 10*think)},
	} {
		t.Run(name, func(t *testing.T) {
			onDeclared(t, c.version, func(w *world) {
				end, longest := time.Now().Add(mostAttempts*3/2*c.thinks[len(c.thinks)-1]), 0
				for i, think := range c.thinks {
					rng := rand.New(rand.NewPCG(1, uint64(i)))
					w.agents.Go(func() {
						for attempts := 1; time.Now().Before(end) && !w.Failed(); attempts++ {
							g := w.gateways[rng.IntN(len(w.gateways))]
							won := w.rewrite(g, fmt.Sprint("spender", i), "budget", think*3/4+time.Duration(rng.Int64N(int64(think/2))), spend)
							w.mu.Lock()
							if longest = max(longest, attempts); won {
								w.accepts, attempts = w.accepts+1, 0
							} else if attempts == mostAttempts {
								w.Errorf("a writer who thinks for %v has lost %d times in a row", think, attempts)
							}
							w.mu.Unlock()
						}
					})
				}
				w.agents.Wait()
				w.Logf("%d accepts, and %d attempts at most", w.accepts, longest)
				if doc, _, err := w.gateways[0].Latest(w.Context(), "budget"); err != nil || string(doc.Content) != fmt.Sprintf(budget, firstBalance-w.accepts) {
					w.Errorf("%d spends have left %s: %v", w.accepts, doc.Content, err)
				}
			})
		})
	}
}

func TestSlipsOnADeclaredShardHoldUpNobody(t *testing.T) {
	onDeclared(t, 0, func(w *world) {
		const think = 5 * time.Second
		for i := range 12 {
			w.agents.Go(func() {
				for attempt := range 16 {
					began, change := time.Now(), addLine
					if i > 0 && attempt%8 < 7 {
						change = func(text string) string { return "not " + text }
					}
					won := w.rewrite(w.gateways[0], fmt.Sprint("writer", i), "log", think+time.Duration(min(i, 1))*time.Second, change)
					if took := time.Since(began); took > think+time.Second+prompt || !won && (i == 0 || attempt%8 == 7) {
						w.Errorf("attempt %d of writer %d took %v, and won: %t", attempt, i, took, won)
					}
				}
			})
		}
		w.agents.Go(func() {
			for range 100 {
				w.rewrite(w.gateways[1], "steady", "log", time.Second, addLine)
			}
		})
	})
}

func TestStarvingWritersLeaveMergesTwoThirdsOfTheTime(t *testing.T) {
	onDeclared(t, 0, func(w *world) {
		const length = time.Minute
		end, held := time.Now().Add(length), time.Duration(0)
		for i := range 12 {
			w.agents.Go(func() {
				for n := 0; time.Now().Before(end); n++ {
					w.rewrite(w.gateways[0], fmt.Sprint("corrector", i), "log", 5*think, func(text string) string { return fmt.Sprint(i, n, text) })
				}
			})
		}
		for time.Now().Before(end) {
			began := time.Now()
			w.rewrite(w.gateways[1], "writer", "log", think/2, addLine)
			held += time.Since(began) - think/2
		}
		if w.Logf("it waited for %v", held); held < length/10 || held > length*2/5 {
			w.Errorf("a writer whose PUTs merge waited for %v of %v", held, length)
		}
	})
}
