package cores

import (
	"context"
	"sync/atomic"
	"time"

	"readgate/internal/base/wait"
)

// idleWindow is long enough for the kernel's counts, which are in hundredths of a second.
const idleWindow = 500 * time.Millisecond

var idlePercent, sparePercent atomic.Int64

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
	for last, lastHost := measure(), readHost(); wait.For(ctx, idleWindow); {
		now, host := measure(), readHost()
		used := now.since(last).used
		idle := max(0, min(host.idleSince(lastHost), 1-used/float64(limit)))
		idlePercent.Store(int64(100 * idle))
		sparePercent.Store(int64(100 * spareOf(used, idle)))
		scarce.Store(idle < scarceBelow && host.all > lastHost.all) // not where the system does not tell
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
