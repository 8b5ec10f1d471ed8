package cores

import (
	"runtime"
	"runtime/metrics"
	"sync/atomic"
)

const (
	// A collection is started when earlyShare of the room for garbage is used.
	earlyShare = 0.8
	// With less room than this, Go's own collections are short.
	minRoomBytes = 256 << 20
	// markSamples is about how long marking a few gigabytes takes.
	markSamples = 4
)

// A collector starts garbage collections a little before Go would.
//
// Go starts as late as it can, and then makes every goroutine that allocates help
// with the marking, so requests wait. Started early, the marking stays in the background.
type collector struct {
	running atomic.Bool
	marking int // samples left
}

// observe starts a collection if one is near, and reports whether one is marking.
func (c *collector) observe() (marking bool) {
	c.marking = max(0, c.marking-1)
	if !c.running.Load() && collectionIsNear() {
		c.running.Store(true)
		c.marking = markSamples
		go func() {
			defer c.running.Store(false)
			runtime.GC()
		}()
	}
	return c.marking > 0
}

func collectionIsNear() bool {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(samples)
	live, goal, used := float64(samples[0].Value.Uint64()), float64(samples[1].Value.Uint64()), float64(samples[2].Value.Uint64())
	return goal-live > minRoomBytes && used-live > earlyShare*(goal-live)
}
