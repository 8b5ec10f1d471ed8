//go:build !race

package admission_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

// usualFleet has as many agents as ten seconds of capacity, and 25 shards for each commit a second at the usual load.
var usualFleet = fleet{reads: 7, think: 20 * time.Millisecond, nodes: 3, agents: 15_000, shards: 22_500}

// usualLoad is a share of the capacity.
const usualLoad = 0.6

// fleets has the changes that make other fleets of the usual one.
var fleets = map[string]func(*fleet){
	"usual":               func(*fleet) {},
	"few":                 func(f *fleet) { f.agents = 4_000 },
	"named":               func(f *fleet) { f.named = true },
	"roaming":             func(f *fleet) { f.roams = true },
	"roaming named":       func(f *fleet) { f.roams, f.named, f.nodes = true, true, 6 },
	"many nodes":          func(f *fleet) { f.nodes = 24 },
	"many nodes, roaming": func(f *fleet) { f.nodes, f.roams = 24, true },
	"readers":             func(f *fleet) { f.readOnly = true },
	"named readers":       func(f *fleet) { f.readOnly, f.named = true, true },
	"long attempts":       func(f *fleet) { f.reads, f.agents, f.shards = 100, 1_700, 200_000 },
	"slow link":           func(f *fleet) { f.link, f.shards = 100*time.Millisecond, 200_000 },
	"thinkers":            func(f *fleet) { f.think, f.agents, f.shards = 30*time.Second, 55_000, 10_000_000 },
}

func forFleets(t *testing.T, names []string, test func(*testing.T, *world)) {
	if testing.Short() {
		names = names[:1]
	}
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := usualFleet
				fleets[name](&f)
				w := newWorld(f)
				w.run(usualLoad/10, 2*time.Second)
				if before := w.run(usualLoad, 5*time.Second+2*f.think); before.queued+before.refused > 0 {
					t.Errorf("below capacity %d requests waited: %v", before.queued, before)
				}
				test(t, w)
			})
		})
	}
}

// recovers offers the usual load until the backlog must have been worked off, at 80% of capacity.
func recovers(t *testing.T, w *world, backlog int) {
	t.Helper()
	const settling = 10 * time.Second
	w.run(usualLoad, settling)
	next := w.run(usualLoad, 2*time.Second)
	if t.Logf("10 s later: %v", next); p99(next.newer) > 100*time.Millisecond+6*w.link || p99(next.commits) > 250*time.Millisecond+4*w.link {
		t.Error("new work still waits for the backlog")
	}
	w.run(usualLoad, time.Duration(float64(backlog)/((0.8-usualLoad)*w.capacity())*float64(time.Second))-settling)
	last := w.run(usualLoad, 2*time.Second)
	if t.Logf("at the end: %v", last); last.queued+last.refused > 0 || p99(last.reads) > 100*time.Millisecond+w.link {
		t.Error("the cluster has not recovered")
	}
}

func TestFiveTimesTheLoadIsCarriedAndLeftBehind(t *testing.T) {
	names := []string{"usual", "few", "named", "roaming", "roaming named", "readers", "named readers", "long attempts", "slow link", "thinkers"}
	forFleets(t, names, func(t *testing.T, w *world) {
		burst := w.run(5, 5*time.Second)
		flood := w.run(5, 10*time.Second+2*w.think)
		if t.Logf("flood: %v", flood); flood.share() < 0.8 {
			t.Error("that is under 80%")
		}
		if slowest := max(burst.slowestAnswer, flood.slowestAnswer); slowest > 4*time.Second {
			t.Errorf("an answer took %v", slowest)
		}
		recovers(t, w, w.agents-int(usualLoad*w.capacity()*w.think.Seconds()))
	})
}

func TestAnOutageIsLeftBehind(t *testing.T) {
	forFleets(t, []string{"usual", "roaming named", "long attempts"}, func(t *testing.T, w *world) {
		w.down = true
		outage := w.run(usualLoad, 15*time.Second)
		w.start()
		w.down = false
		recovers(t, w, outage.busy)
	})
}

func TestManyNodesSendNewsOnlyIfAgentsRoam(t *testing.T) {
	forFleets(t, []string{"many nodes", "many nodes, roaming"}, func(t *testing.T, w *world) {
		w.run(5, 5*time.Second)
		t.Logf("flood: %v", w.run(5, 10*time.Second))
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.news > 0 != w.roams {
			t.Errorf("the nodes have sent %d messages", w.news)
		}
	})
}

// largeFleet shares a bottleneck that no node sees. At its capacity, with no queue, 12% of its attempts would be rejected.
var largeFleet = fleet{reads: 7, think: 500 * time.Millisecond, link: 30 * time.Millisecond, nodes: 6, large: true, named: true, agents: 30_000, shards: 100_000}

func TestNodesThatShareABottleneckKeepTheirAttemptsQuick(t *testing.T) {
	for _, load := range []float64{2, 5} {
		t.Run(fmt.Sprint(load, " times"), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(largeFleet)
				w.run(usualLoad/10, 2*time.Second)
				if before := w.run(usualLoad, 5*time.Second); before.refused > 0 {
					t.Errorf("below capacity: %v", before)
				}
				w.run(load, 15*time.Second)
				flood := w.run(load, 10*time.Second)
				if t.Logf("flood: %v", flood); flood.share() < 0.85 || flood.rejected*3 > flood.done || p99(flood.commits) > 400*time.Millisecond {
					t.Error("too much work is in progress")
				}
			})
		})
	}
}

// Its slow requests look like a queue's, until holding work back has made them no quicker.
func TestLinksThatTurnSlowAreNotTakenForOverloadForLong(t *testing.T) {
	for _, link := range []time.Duration{150 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(link.String(), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := largeFleet
				f.shards *= 10
				w := newWorld(f)
				w.run(usualLoad/10, 2*time.Second)
				w.run(usualLoad, 5*time.Second)
				w.link = link
				t.Logf("at first: %v", w.run(usualLoad, 5*time.Second))
				t.Logf("then: %v", w.run(usualLoad, 15*time.Second))
				if last := w.run(usualLoad, 5*time.Second); last.queued+last.refused > 0 {
					t.Errorf("%d requests are held back: %v", last.queued, last)
				}
			})
		})
	}
}

// A leader whose host steals its time is slow by fits, however little it is given. Its quick moments are not the usual time.
func TestALeaderThatIsSlowByFitsDoesNotShutTheGates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := largeFleet
		f.link, f.shards = 10*time.Millisecond, 10*f.shards
		w := newWorld(f)
		w.run(usualLoad, 3*time.Second)
		w.link = 200 * time.Millisecond
		w.run(usualLoad, time.Second)
		var done, seconds float64
		for i := range 60 {
			w.link = []time.Duration{20, 20, 180, 180, 180}[i%5] * time.Millisecond
			if p := w.run(usualLoad, 300*time.Millisecond); i >= 30 {
				done, seconds = done+p.share()*p.seconds, seconds+p.seconds
			}
		}
		if t.Logf("%.0f%% of capacity", 100*done/seconds); done/seconds < 0.95*usualLoad {
			t.Error("the load is not carried")
		}
	})
}
