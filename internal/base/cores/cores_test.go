package cores

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"
)

func steady(g *governor, s sample, samples int) (cores int) {
	for range samples {
		cores = g.observe(s)
	}
	return cores
}

func TestCoresFollowTheLoad(t *testing.T) {
	g := &governor{cores: 32, limit: 32}
	for _, step := range []struct {
		why string
		sample
		samples, want int
	}{
		{"a moment's calm changes nothing", sample{used: 2.5}, calmSamples - 1, 32},
		{"a second's does", sample{used: 2.5}, 1, 5},
		{"a steady load keeps its cores", sample{used: 2.5}, 100, 5},
		{"a rise is met in one sample", sample{used: 4.9}, 1, 8},
		{"waiting goroutines count though the process gets little time", sample{used: 0.5, delayed: 0.5}, 1, 12},
		{"the limit holds", sample{used: 100, delayed: 1}, 100, 32},
		{"on a full host it gives up what it cannot use, though goroutines wait", sample{used: 9.5, delayed: 1, crowded: true}, calmSamples, 16},
		{"and takes no more for their sake", sample{used: 9.5, delayed: 1, crowded: true}, 100, 16},
		{"but does for its own use", sample{used: 13, crowded: true}, 1, 22},
		{"and if other programs leave it next to nothing", sample{used: 0.5, delayed: 1, crowded: true}, 1, 32},
		{"an idle node keeps two", sample{}, 100, minCores},
		{"a collection gets four", sample{used: 4, collecting: true}, 5, collectorCores},
		{"which go back at its end", sample{used: 4, collected: true}, 1, minCores},
		{"one that never ends gets more if goroutines wait", sample{used: 4, delayed: 0.5, collecting: true}, 3, 8},
	} {
		if got := steady(g, step.sample, step.samples); got != step.want {
			t.Fatalf("%s: %d cores, want %d", step.why, got, step.want)
		}
	}
}

// A heap that fills its room within a few samples is always near a collection.
func TestFrequentCollectionsDoNotHideAShortage(t *testing.T) {
	g := &governor{cores: minCores, limit: 8}
	cores := minCores
	for range 5 * calmSamples {
		cores = g.observe(sample{used: float64(cores), collecting: true})
	}
	if cores != g.limit {
		t.Fatalf("after five seconds with every core busy it has %d of %d", cores, g.limit)
	}
}

func TestOneCoreStaysOne(t *testing.T) {
	if got := steady(&governor{cores: 1, limit: 1}, sample{collecting: true}, 100); got != 1 {
		t.Fatalf("%d cores", got)
	}
}

func TestACollectionIsExpectedSoonerTheFasterTheHeapGrows(t *testing.T) {
	const mib = 1 << 20
	for grown, want := range map[int64]bool{0: false, 10 * mib: false, 50 * mib: true} {
		now := reading{at: time.Now(), allocatedBytes: grown, liveBytes: 1000 * mib, heapBytes: 1670 * mib, goalBytes: 2000 * mib}
		if got := now.since(reading{}).collecting; got != want {
			t.Errorf("330 MiB short of the goal, after %d bytes in one sample: %v", grown, got)
		}
	}
}

func TestACollectionIsBegunJustBeforeGoWouldIfThatCanBeTimed(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		why                      string
		heap, grown, collections int64
		want                     bool
	}{
		{"there is room", 1800 * mib, 10 * mib, 0, false},
		{"there will be little at the next sample", 1870 * mib, 10 * mib, 0, true},
		{"the heap fills within a few samples", 1870 * mib, 200 * mib, 0, false},
		{"the last one's garbage is still being swept", 1870 * mib, 10 * mib, 1, false},
	} {
		now := reading{at: time.Now(), collections: c.collections, allocatedBytes: c.grown, liveBytes: 1000 * mib, heapBytes: c.heap, goalBytes: 2000 * mib}
		if got := now.since(reading{}).due; got != c.want {
			t.Errorf("%s: %v", c.why, got)
		}
	}
}

func TestGarbageIsNotCollectedTwice(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	before := measure()
	for range 2 {
		collectOn(runtime.GOMAXPROCS(0), before)
	}
	if n := measure().collections - before.collections; n != 1 {
		t.Errorf("%d collections", n)
	}
}
