package cores

import (
	"sync/atomic"
	"time"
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

// maxCollection is the longest that an idleness waits for a collection, which on a quiet node may be due for minutes.
const maxCollection = 5 * time.Second

// An idleness keeps Idle, Spare and Saturated up to date.
//
// It leaves out the time from when a collection is due to its end. That takes every idle core, also of a node
// that has plenty, and admission would cut its window each time. A heap that fills quickly is never due.
type idleness struct {
	limit    int // a quota may limit the process to fewer cores than it may run on
	readHost func() hostTimes

	// A stretch began at last, and is left out if a collection was due then.
	last     reading
	lastHost hostTimes
	due      bool
	// These add up the window's earlier stretches.
	took, cpu time.Duration
	host      hostTimes
}

func (w *idleness) observe(now reading, due bool) {
	took := now.at.Sub(w.last.at)
	if due == w.due && (due && took < maxCollection || !due && w.took+took < idleWindow) {
		return
	}
	host := w.readHost()
	if !w.due || took >= maxCollection {
		w.took, w.cpu = w.took+took, w.cpu+now.cpu-w.last.cpu
		w.host = hostTimes{idle: w.host.idle + host.idle - w.lastHost.idle, all: w.host.all + host.all - w.lastHost.all}
	}
	if w.last, w.lastHost, w.due = now, host, due; w.took >= idleWindow {
		used := float64(w.cpu) / float64(w.took)
		known := w.host.all > 0 // not every system tells
		setIdle(used, max(0, min(w.host.idleSince(hostTimes{}), 1-used/float64(w.limit))), known)
		w.took, w.cpu, w.host = 0, 0, hostTimes{}
	}
}

func setIdle(used, idle float64, known bool) {
	idlePercent.Store(int64(100 * idle))
	sparePercent.Store(int64(100 * spareOf(used, idle)))
	scarce.Store(known && idle < scarceBelow)
	saturated.Store(known && idle < saturatedBelow)
}

// hostTimes are totals, in seconds, of the cores on which the process may run.
type hostTimes struct{ idle, stolen, all float64 }

func (h hostTimes) idleSince(last hostTimes) float64 {
	if h.all <= last.all {
		return 0
	}
	return min(1, (h.idle-last.idle)/(h.all-last.all))
}
