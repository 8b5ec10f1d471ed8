package admission

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"
)

// A line of memory takes some 240 ns to pass from one core to another, and a usual request changes a node's counts five times.
// So each core changes a stripe of its own, and moves that into the count only now and then.

const stripes = 32

// A stripe is an index below stripes.
type stripe uint8

var (
	stripesMade atomic.Uint32
	// A sync.Pool mostly gives a core what that core last put in.
	stripeOfCore = sync.Pool{New: func() any { return stripe(stripesMade.Add(1) % stripes) }}
)

func ownStripe(cores int) stripe {
	if cores == 1 {
		return 0
	}
	s := stripeOfCore.Get()
	stripeOfCore.Put(s)
	return s.(stripe)
}

// A striped is a count that is compared with a limit. It is exact from half of the limit on. Below that it may be out by a quarter of the limit.
type striped struct {
	_     cpu.CacheLinePad
	sum   atomic.Int64
	parts [stripes]struct {
		_ cpu.CacheLinePad
		atomic.Int64
	}
	_ cpu.CacheLinePad
}

// add returns the count after a change.
func (c *striped) add(s stripe, n, limit int64) int64 {
	if part := &c.parts[s]; c.sum.Load() < limit/2 {
		kept := part.Add(n)
		// The sum is read again, so that either this sees a count that has become high, or whoever made it so sees this change.
		if sum := c.sum.Load(); sum < limit/2 && max(kept, -kept) < limit/4/stripes {
			return sum + kept
		}
		n = part.Swap(0)
	}
	if sum := c.sum.Add(n); sum < limit/2 {
		return sum
	}
	return c.gather()
}

// gather moves all stripes into the sum, and returns that.
func (c *striped) gather() int64 {
	for i := range c.parts {
		if c.parts[i].Load() != 0 {
			c.sum.Add(c.parts[i].Swap(0))
		}
	}
	return c.sum.Load()
}

// total is gather for a count that is only read, and leaves the stripes as they are.
func (c *striped) total() int64 {
	total := c.sum.Load()
	for i := range c.parts {
		total += c.parts[i].Load()
	}
	return total
}
