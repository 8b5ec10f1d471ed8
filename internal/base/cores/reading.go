package cores

import (
	"runtime/metrics"
	"syscall"
	"time"
)

// A reading is the process's totals so far, and the state of its heap.
type reading struct {
	at                                                           time.Time
	cpu                                                          time.Duration
	scheduled, delayed                                           uint64
	collections, allocatedBytes, heapBytes, liveBytes, goalBytes int64
}

func measure() reading {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only on bad arguments
	r := reading{at: time.Now(), cpu: time.Duration(usage.Utime.Nano() + usage.Stime.Nano())}
	samples := []metrics.Sample{
		{Name: "/sched/latencies:seconds"},
		{Name: "/gc/cycles/total:gc-cycles"},
		{Name: "/gc/heap/allocs:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/gc/heap/live:bytes"},
		{Name: "/gc/heap/goal:bytes"},
	}
	metrics.Read(samples)
	waits := samples[0].Value.Float64Histogram()
	for i, count := range waits.Counts {
		if r.scheduled += count; waits.Buckets[i] >= longWait.Seconds() {
			r.delayed += count
		}
	}
	for i, n := range []*int64{&r.collections, &r.allocatedBytes, &r.heapBytes, &r.liveBytes, &r.goalBytes} {
		*n = int64(samples[1+i].Value.Uint64())
	}
	return r
}

// since returns what has happened after an earlier reading.
func (r reading) since(last reading) sample {
	// Of the room for garbage, this much will be left at the next reading.
	room, step := r.goalBytes-r.liveBytes, r.allocatedBytes-last.allocatedBytes
	left := r.goalBytes - r.heapBytes - step
	collected := r.collections != last.collections
	return sample{
		used:       float64(r.cpu-last.cpu) / float64(r.at.Sub(last.at)),
		delayed:    float64(r.delayed-last.delayed) / float64(max(1, r.scheduled-last.scheduled)),
		collected:  collected,
		collecting: left < room*3/10, // Go may begin then, though it mostly waits until a twentieth is left
		due:        left < room/8 && step < room/8 && !collected,
	}
}
