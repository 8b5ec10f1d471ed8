package cores

import (
	"context"
	"sync/atomic"
	"time"

	"readgate/internal/base/wait"
)

// idleWindow is long enough for the kernel's counts, which are in hundredths of a second.
const idleWindow = 500 * time.Millisecond

// The cores are saturated while less than this share of them is idle.
const saturatedBelow = 0.1

var (
	idlePercent, sparePercent atomic.Int64
	saturated                 atomic.Bool
)

// Saturated reports whether the process's cores have lately had no time to spare. It is false unless Govern is running.
func Saturated() bool { return saturated.Load() }

// Idle returns the share of the process's cores that neither it nor another process has used lately.
// It is 0 unless Govern is running.
func Idle() float64 { return float64(idlePercent.Load()) / 100 }

// Spare returns how many of those cores are this process's share, if each process may grow in the same proportion.
func Spare() float64 { return float64(sparePercent.Load()) / 100 }

func spareOf(used, idle float64) float64 { return used * idle / max(1-idle, 0.01) }

// watchIdleness keeps Idle and Spare up to date. A quota may limit the process to fewer cores than it may run on.
func watchIdleness(ctx context.Context, limit int) {
	defer idlePercent.Store(0)
	defer sparePercent.Store(0)
	defer scarce.Store(false)
	defer saturated.Store(false)
	for last, lastHost := measure(), readHost(); wait.For(ctx, idleWindow); {
		now, host := measure(), readHost()
		used := now.since(last).used
		idle := max(0, min(host.idleSince(lastHost), 1-used/float64(limit)))
		idlePercent.Store(int64(100 * idle))
		sparePercent.Store(int64(100 * spareOf(used, idle)))
		known := host.all > lastHost.all // not every system tells
		scarce.Store(known && idle < scarceBelow)
		saturated.Store(known && idle < saturatedBelow)
		last, lastHost = now, host
	}
}

// hostTimes are totals, in seconds, of the cores on which the process may run.
type hostTimes struct{ idle, all float64 }

func (h hostTimes) idleSince(last hostTimes) float64 {
	if h.all <= last.all {
		return 0
	}
	return min(1, (h.idle-last.idle)/(h.all-last.all))
}
