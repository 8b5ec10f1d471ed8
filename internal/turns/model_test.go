package turns

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sort"
	"strconv"
	"testing"
	"time"
)

type kind struct {
	n       int
	think   time.Duration
	walks   float64
	lognorm bool
}

type scenario struct {
	name         string
	kinds        []kind
	shards       int
	moving       bool
	warm, length time.Duration
}

type timed struct {
	at time.Duration
	do func()
}

// model runs agents against bare queues, with fixed delays for the rest of the cluster.
func model(c scenario, seed uint64, hop time.Duration, race bool) (rate, each, rounds float64, longest time.Duration) {
	var now time.Duration
	var events []timed // latest first
	after := func(d time.Duration, do func()) {
		i := sort.Search(len(events), func(i int) bool { return events[i].at <= now+d })
		events = slices.Insert(events, i, timed{now + d, do})
	}
	q, epoch, rng := NewQueues(), time.Unix(1e9, 0), rand.New(rand.NewPCG(seed, 7))
	var hot []string
	var review func()
	review = func() { hot = q.Review(epoch.Add(now)); after(reviewEvery, review) }
	review()
	ask := func(shard string, r Request, then func(Answer)) {
		if !slices.Contains(hot, shard) {
			if r.Step == Lost && !race || r.Step == Won && !race {
				after(hop, func() { q.Handle(epoch.Add(now), r, func(Answer) {}) })
			}
			then(Answer{})
			return
		}
		after(hop, func() { q.Handle(epoch.Add(now), r, func(a Answer) { after(hop, func() { then(a) }) }) })
	}
	const timeout = 3800 * time.Millisecond
	versions := map[string]int{}
	var attempts, accepts, all, passed, agents int
	for k, kind := range c.kinds {
		agents += kind.n
		for i := range kind.n {
			tasks := 0
			var task func()
			task = func() {
				tasks++
				session, began, before, n := fmt.Sprint(k, ".", i, ".", tasks), now, all, rng.IntN(c.shards)
				if c.moving {
					n += c.shards * int(now/(30*time.Second))
				}
				shard := fmt.Sprint("s", n)
				var attempt func()
				commit := func(read int) {
					at := now
					decide := func(a Answer) {
						after(hop, func() {
							won := versions[shard] == read && len(a.Reserved) == 0
							if won {
								versions[shard]++
								all++
							}
							if now > c.warm {
								if attempts++; won {
									accepts++
								}
							}
							longest, passed = max(longest, now-began), max(passed, all-before)
							after(3*hop, func() {
								if won {
									ask(shard, Request{Step: Won, Session: session, Writes: []string{shard}}, func(Answer) {})
									task()
								} else {
									ask(shard, Request{Step: Lost, Session: session, Writes: []string{shard}, Patience: timeout - answerMargin - overdue - (now - at)}, func(Answer) { attempt() })
								}
							})
						})
					}
					if versions[shard] != read {
						decide(Answer{})
					} else {
						ask(shard, Request{Step: Committing, Session: session, Writes: []string{shard}, Patience: timeout - workMargin - overdue}, decide)
					}
				}
				attempt = func() {
					ask(shard, Request{Step: Reading, Session: session, Reads: []string{shard}, Patience: timeout - workMargin - overdue}, func(Answer) {
						after(hop, func() {
							read, f := versions[shard], .5+rng.Float64()
							if kind.lognorm {
								f = math.Exp(.6*rng.NormFloat64()) * (.4 + float64(i%10)/10)
							}
							if rng.Float64() < kind.walks {
								after(3*hop, task)
								return
							}
							after(3*hop+time.Duration(f*float64(kind.think)), func() { commit(read) })
						})
					})
				}
				attempt()
			}
			after(time.Duration(rng.Int64N(int64(time.Second))), task)
		}
	}
	for now < c.warm+c.length {
		e := events[len(events)-1]
		events, now = events[:len(events)-1], e.at
		e.do()
	}
	return float64(accepts) / c.length.Seconds(), float64(attempts) / float64(accepts), float64(passed) / float64(agents), longest
}

// TestModel prints means over seeds: MODEL=6 HOP=700us go test -run Model.
func TestModel(t *testing.T) {
	seeds, _ := strconv.Atoi(os.Getenv("MODEL"))
	if seeds == 0 {
		t.Skip()
	}
	first, _ := strconv.Atoi(os.Getenv("SEED"))
	hop, _ := time.ParseDuration(os.Getenv("HOP"))
	const s = time.Second
	for _, c := range []scenario{
		{"hot", []kind{{300, think, 0, false}}, 1, false, 5 * s, 70 * s},
		{"short", []kind{{300, think, 0, false}}, 1, false, 5 * s, 15 * s},
		{"skewed", []kind{{300, think, 0, true}}, 1, false, 5 * s, 90 * s},
		{"mixed", []kind{{280, think, 0, false}, {10, 20 * think, 0, false}, {10, think, .3, false}}, 1, false, 10 * s, 120 * s},
		{"moving", []kind{{300, think, 0, false}}, 3, true, 5 * s, 90 * s},
		{"n100", []kind{{100, think, 0, false}}, 1, false, 5 * s, 60 * s},
		{"n200", []kind{{200, think, 0, false}}, 1, false, 5 * s, 60 * s},
		{"fourteen", []kind{{14, 100 * think, 0, false}}, 1, false, 30 * s, 400 * s},
		{"twenty", []kind{{20, think, 0, false}}, 1, false, 5 * s, 40 * s},
		{"slow", []kind{{40, 100 * think, 0, false}}, 1, false, 30 * s, 1500 * s},
	} {
		t.Run(c.name, func(t *testing.T) {
			var rate, each, most, rounds float64
			var longest time.Duration
			for seed := range seeds {
				r, e, n, l := model(c, uint64(first+seed), hop, os.Getenv("DESIGN") == "race")
				rate, each, most, rounds, longest = rate+r, each+e, max(most, e), max(rounds, n), max(longest, l)
			}
			fmt.Printf("%s %.2f/s %.2f(%.2f) %.1fr %.0fs | ", c.name, rate/float64(seeds), each/float64(seeds), most, rounds, longest.Seconds())
		})
	}
}
