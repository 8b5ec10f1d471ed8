package monitor

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/node/nodetest"
)

// watchThree returns a cluster on which a commit takes a few milliseconds.
func watchThree(t *testing.T) *watched {
	w := watch(t, nodetest.Options{Nodes: 3})
	w.Net.SetConditions(memnet.Conditions{Delay: time.Millisecond, Jitter: time.Millisecond})
	w.put(0, "owner", "counter", "0")
	return w
}

// increment has ten agents under one name each add to a counter some number of times.
func (w *watched) increment(times int, think time.Duration) {
	var agents sync.WaitGroup
	for agent := range 10 {
		agents.Go(func() {
			random := rand.New(rand.NewPCG(1, uint64(agent)))
			for done := 0; done < times; {
				n, _ := strconv.Atoi(w.get(agent%3, "team", "counter"))
				time.Sleep(time.Duration((0.5 + random.Float64()) * float64(think)))
				if w.put(agent%3, "team", "counter", strconv.Itoa(n+1)) == "" {
					done++
				}
			}
		})
	}
	agents.Wait()
}

func TestTenAgentsUnderOneNameLookShared(t *testing.T) {
	for name, work := range map[string]func(*watched){
		"in a tight loop":         func(w *watched) { w.increment(10, 0) },
		"thinking briefly":        func(w *watched) { w.increment(10, 20*time.Millisecond) },
		"once, thinking for long": func(w *watched) { w.increment(1, 10*time.Second) },
		"in observe mode": func(w *watched) {
			w.grant.Observe = true
			w.increment(10, 0)
		},
		"once, after another commit": func(w *watched) {
			w.put(0, "team", "earlier", "")
			w.increment(1, 10*time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := watchThree(t)
				work(w)
				if listed := w.troubles(); !strings.Contains(listed, "team shared_name") {
					t.Errorf("the troubles are %q", listed)
				}
			})
		})
	}
}

func TestOneAgentDoesNotLookShared(t *testing.T) {
	// Each letter is a call through the next node: g fetches the counter, p replaces it and
	// a appends to it; G is six fetches at once, A six appends, and P six writes of six shards.
	for _, calls := range []string{"gp", "gpp", "gpppppppp", "ggpp", "ggppppp", "ggggggggp", "ggggggggpp", "Gp", "Gpp", "Gaaaaaa", "GA", "GP"} {
		synctest.Test(t, func(t *testing.T) {
			w := watchThree(t)
			call := func(letter rune, node, nth int) {
				var code readgate.Code
				switch letter {
				case 'g', 'G':
					w.get(node, "agent", "counter")
				case 'p':
					code = w.put(node, "agent", "counter", "1")
				case 'P':
					code = w.put(node, "agent", fmt.Sprint(nth), "1")
				default:
					code = w.commit(node, "agent", "", readgate.Write{Shard: "counter", Kind: readgate.Append, Content: []byte("1")})
				}
				equal(t, "an answer in "+calls, code, "")
			}
			for i, letter := range strings.Repeat(calls, 15) {
				var together sync.WaitGroup
				for nth := range 6 {
					if nth == 0 || letter < 'a' {
						together.Go(func() { call(letter, (i+nth)%3, nth) })
					}
				}
				together.Wait()
			}
			equal(t, "the troubles after "+calls, w.troubles(), "")
		})
	}
}
