// Package cores keeps Go's scheduler to the number of cores that the load needs.
//
// A node's work comes in bursts, one for each batch of the log. Go answers each
// burst by waking a thread for every idle core, and most of them find nothing
// left to do; on a large machine that costs more than the work. So a node starts
// with all of its cores, gives them up while it is idle enough, and
// takes them back at once when it is not. With three nodes on 8 cores that saves 11% of
// the CPU; see journal/cores.md.
package cores

import (
	"context"
	"runtime"
	"time"
)

const (
	sampleEvery = 100 * time.Millisecond
	// calmSamples in a row must show a core to be spare before it is given up.
	calmSamples = 10
	// busySamples in a row show a shortage even if there were collections in all of them.
	busySamples = 10
	// With one core, every request would wait behind a checkpoint or a compaction.
	minCores = 2
	// The garbage collector takes a quarter of the cores. With fewer than four that is
	// no whole one, so it takes turns on each, and holds up whatever is queued there.
	// Go changes the number only between collections, so it is raised just before one.
	collectorCores = 4
	// Requests are slow while it marks, so a collection whose start can be timed gets up to this many.
	// That saves no CPU. With full caches it left a ninth as many reads over 30 ms.
	sprintCores = 16
	// Cores are added above busyShare of their time, and not cut back to more than calmShare.
	busyShare, calmShare = 0.8, 0.6
	// A goroutine that waits longWait for a core is delayed, which shows a shortage too. But where the host's cores
	// are scarce, more threads only take them from each other. Three nodes that grew so spent a fifth more CPU on a read.
	longWait, delayedShare = 8 * time.Millisecond, 0.02
	// Threads that get less than starvedShare of their time are losing it to other programs, and more of them win some back.
	starvedShare = 0.25
)

// Govern sets GOMAXPROCS, never above what it is now, until ctx ends.
func Govern(ctx context.Context) {
	g := governor{cores: runtime.GOMAXPROCS(0), limit: runtime.GOMAXPROCS(0)}
	idle := idleness{limit: g.limit, readHost: readHost, last: measure(), lastHost: readHost()}
	defer setIdle(0, 0, false)
	ticker := time.NewTicker(sampleEvery)
	defer ticker.Stop()
	var long longWorkPeak
	for last := measure(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		now := measure()
		s := now.since(last)
		idle.observe(now, s.due)
		s.crowded = scarce.Load()
		cores := min(g.limit, long.widen(g.observe(s)))
		if sprint := min(g.limit, sprintCores); s.due && sprint > runtime.GOMAXPROCS(0) {
			collectOn(sprint, now)
		}
		runtime.GOMAXPROCS(cores)
		last = now
	}
}

// collectOn collects garbage on more cores, unless Go has done so since a reading.
func collectOn(cores int, since reading) {
	runtime.GOMAXPROCS(cores) // which waits for any collection to end
	if measure().collections == since.collections {
		runtime.GC()
	}
}

// A sample is what the process did between two readings.
type sample struct {
	used    float64 // cores
	delayed float64 // the share of goroutines that were
	crowded bool    // the host has few cores to spare
	// collected is set if a garbage collection ended, and collecting if one is running or about to.
	collected, collecting bool
	// due is set if it is time for one, and the heap fills slowly enough to tell.
	due bool
}

type governor struct {
	cores, limit int
	calm, busy   int     // samples in a row
	peak         float64 // the most cores used in the calm ones
}

// observe takes one sample, and returns the cores to use.
func (g *governor) observe(s sample) int {
	if g.busy++; s.used <= busyShare*float64(g.cores) {
		g.busy = 0
	}
	most := g.limit
	if s.crowded && s.used >= starvedShare*float64(g.cores) {
		most = min(most, max(collectorCores, int(s.used/calmShare)+1))
	}
	switch {
	case s.delayed > delayedShare && g.cores <= most, g.busy == busySamples:
		g.grow(most)
	case s.collected, s.collecting: // that takes every idle core, so their use says nothing of the load
	case g.busy > 0:
		g.grow(most)
	case s.used > calmShare*float64(g.cores-1):
		g.calm, g.peak = 0, 0
	default:
		if g.calm, g.peak = g.calm+1, max(g.peak, s.used); g.calm == calmSamples {
			g.set(min(g.cores, max(minCores, int(g.peak/calmShare)+1)))
		}
	}
	if s.collecting {
		return max(g.cores, min(g.limit, collectorCores))
	}
	return g.cores
}

func (g *governor) grow(most int) { g.set(min(most, g.cores+(g.cores+1)/2)) }

func (g *governor) set(cores int) { g.cores, g.calm, g.busy, g.peak = cores, 0, 0, 0 }
