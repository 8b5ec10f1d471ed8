package cores

import (
	"context"
	"math"
	"sync/atomic"
	"time"
)

// stolenMemory is the time in which a measurement loses all but 1/e of its weight.
const stolenMemory = 3 * time.Second

// A Host measures how much of the time that the process's cores want their hypervisor gives to others.
// Unlike a share of all time, that is about the same whether the process is busy or not. The zero value is ready for use.
type Host struct {
	percent atomic.Int64

	last           hostTimes
	stolen, wanted float64 // seconds, which fade
}

// StolenPercent is 0 unless Watch is running, and the kernel tells.
func (h *Host) StolenPercent() int { return int(h.percent.Load()) }

// Watch measures until ctx ends.
func (h *Host) Watch(ctx context.Context) {
	ticker := time.NewTicker(idleWindow)
	defer ticker.Stop()
	for {
		h.observe(readHost())
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func (h *Host) observe(now hostTimes) {
	last := h.last
	if h.last = now; last.all == 0 || now.all <= last.all || now.stolen < last.stolen {
		return // there is nothing to compare, or the process has been moved
	}
	// Each wake-up of an idle core is a little late. So one core at least counts as wanted.
	wanted := max(now.all-now.idle-(last.all-last.idle), idleWindow.Seconds())
	kept := math.Exp(-idleWindow.Seconds() / stolenMemory.Seconds())
	h.stolen, h.wanted = h.stolen*kept+min(wanted, now.stolen-last.stolen), h.wanted*kept+wanted
	h.percent.Store(int64(math.Round(100 * h.stolen / h.wanted)))
}
