// Package cores keeps Go's scheduler to the number of cores that the load needs.
//
// A node's work comes in bursts, one for each batch of the log. Go answers each
// burst by waking a thread for every idle core, and most of them find nothing
// left to do; on a large machine that costs more than the work. So a node starts
// with all of its cores, gives them up while it is idle enough, and
// takes them back at once when it is not.
package cores

import (
	"context"
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"
)

const (
	sampleEvery = 100 * time.Millisecond
	// calmSamples in a row must show a core to be spare before it is given up.
	calmSamples = 10
	// The garbage collector takes a quarter of the cores. With fewer than four that is
	// no whole one, so it takes turns on each, and holds up whatever is queued there.
	minCores = 4
	// Cores are added above busyShare of their time, and not cut back to more than calmShare.
	busyShare, calmShare = 0.8, 0.6
	// A goroutine that waits longWait for a core is delayed. That also shows a
	// shortage when other processes are taking the cores' time.
	longWait, delayedShare = 8 * time.Millisecond, 0.02
)

// Govern sets GOMAXPROCS, never above what it is now, until ctx ends.
func Govern(ctx context.Context) {
	g := governor{cores: runtime.GOMAXPROCS(0), limit: runtime.GOMAXPROCS(0)}
	ticker := time.NewTicker(sampleEvery)
	defer ticker.Stop()
	for last := measure(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		now, before := measure(), g.cores
		used := float64(now.cpu-last.cpu) / float64(now.at.Sub(last.at))
		delayed := float64(now.delayed-last.delayed) / float64(max(1, now.scheduled-last.scheduled))
		if last = now; g.observe(used, delayed) != before {
			runtime.GOMAXPROCS(g.cores)
		}
	}
}

type governor struct {
	cores, limit int
	calm         int     // samples in a row
	peak         float64 // the most cores used in them
}

// observe takes one sample, and returns the cores to use.
func (g *governor) observe(used, delayed float64) int {
	switch {
	case used > busyShare*float64(g.cores) || delayed > delayedShare:
		g.cores, g.calm, g.peak = min(g.limit, g.cores+(g.cores+1)/2), 0, 0
	case used > calmShare*float64(g.cores-1):
		g.calm, g.peak = 0, 0
	default:
		if g.calm, g.peak = g.calm+1, max(g.peak, used); g.calm == calmSamples {
			g.cores, g.calm, g.peak = min(g.cores, max(minCores, int(g.peak/calmShare)+1)), 0, 0
		}
	}
	return g.cores
}

// A reading is the process's totals so far.
type reading struct {
	at                 time.Time
	cpu                time.Duration
	scheduled, delayed uint64
}

func measure() reading {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only on bad arguments
	r := reading{at: time.Now(), cpu: time.Duration(usage.Utime.Nano() + usage.Stime.Nano())}
	sample := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(sample)
	waits := sample[0].Value.Float64Histogram()
	for i, count := range waits.Counts {
		if r.scheduled += count; waits.Buckets[i] >= longWait.Seconds() {
			r.delayed += count
		}
	}
	return r
}
