package turns_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/transport/memnet"
)

type kind struct {
	n       int
	think   time.Duration
	walks   float64
	lognorm bool
}

// TestExplore prints figures in fake time: EXPLORE=1 SEED=1 HOP=500us go test -run Explore -v.
func TestExplore(t *testing.T) {
	if os.Getenv("EXPLORE") == "" {
		t.Skip()
	}
	seed, _ := strconv.Atoi(os.Getenv("SEED"))
	hop, _ := time.ParseDuration(os.Getenv("HOP"))
	for name, c := range map[string]struct {
		kinds        []kind
		shards       int
		moving       bool
		warm, length time.Duration
	}{
		"hot":    {[]kind{{300, think, 0, false}}, 1, false, 5 * time.Second, 70 * time.Second},
		"short":  {[]kind{{300, think, 0, false}}, 1, false, 5 * time.Second, 15 * time.Second},
		"skewed": {[]kind{{300, think, 0, true}}, 1, false, 5 * time.Second, 90 * time.Second},
		"mixed":  {[]kind{{280, think, 0, false}, {10, 20 * think, 0, false}, {10, think, .3, false}}, 1, false, 10 * time.Second, 150 * time.Second},
		"moving": {[]kind{{300, think, 0, false}}, 3, true, 5 * time.Second, 90 * time.Second},
		"twenty": {[]kind{{20, think, 0, false}}, 1, false, 5 * time.Second, 40 * time.Second},
		"slow":   {[]kind{{40, 100 * think, 0, false}}, 1, false, 30 * time.Second, 1500 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				for _, a := range []string{"n0", "n1", "n2"} {
					for _, b := range []string{"n0", "n1", "n2"} {
						if a != b {
							w.Net.SetPath(a, b, memnet.Conditions{Delay: hop, Jitter: hop / 2})
						}
					}
				}
				for _, g := range w.gateways {
					g.NoTurns = os.Getenv("DESIGN") == "race"
				}
				start := time.Now()
				end := start.Add(c.warm + c.length)
				var attempts, accepts, all, passed int
				longest := make([]time.Duration, len(c.kinds))
				for k, kind := range c.kinds {
					for i := range kind.n {
						rng := rand.New(rand.NewPCG(uint64(seed), uint64(k*1000+i)))
						w.agents.Go(func() {
							time.Sleep(time.Duration(rng.Int64N(int64(c.warm))))
							for task := 0; time.Now().Before(end); task++ {
								session, began, n := fmt.Sprint(k, ".", i, ".", task), time.Now(), rng.IntN(c.shards)
								if c.moving {
									n += 3 * int(time.Since(start)/(30*time.Second))
								}
								w.mu.Lock()
								before := all
								w.mu.Unlock()
								shard := fmt.Sprint("s", n)
								for won := false; !won && time.Now().Before(end); {
									w.read(session, shard)
									if rng.Float64() < kind.walks {
										break
									}
									f := .5 + rng.Float64()
									if kind.lognorm {
										f = math.Exp(.6*rng.NormFloat64()) * (.4 + float64(i%10)/10)
									}
									time.Sleep(time.Duration(f * float64(kind.think)))
									ctx, cancel := context.WithTimeout(w.Context(), w.timeout)
									at := time.Now()
									o, err := w.gateway(session).Commit(ctx, gateway.CommitRequest{Session: session, Writes: []readgate.Write{{Shard: shard, Content: []byte(session)}}})
									cancel()
									if err != nil {
										w.Error(err)
									}
									won = o.Verdict == readgate.Accepted
									w.mu.Lock()
									if won {
										all++
									}
									if at.Sub(start) > c.warm && at.Before(end) {
										if attempts++; won {
											accepts++
										}
									}
									if time.Now().Before(end) {
										longest[k], passed = max(longest[k], time.Since(began).Round(time.Second/10)), max(passed, all-before)
									}
									w.mu.Unlock()
								}
							}
						})
					}
				}
				w.agents.Wait()
				n := 0
				for _, k := range c.kinds {
					n += k.n
				}
				fmt.Printf("= %-7s %6.3f/s  %5.2f attempts  %.2f rounds  longest %s\n", name, float64(accepts)/c.length.Seconds(), float64(attempts)/float64(accepts), float64(passed)/float64(n), strings.Trim(fmt.Sprint(longest), "[]"))
			})
		})
	}
}
