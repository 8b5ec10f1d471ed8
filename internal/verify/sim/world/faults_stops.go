package world

import (
	"slices"
	"sync"
	"time"
)

// Faults around clean stops, which leave stop notes.

// evict stops the node cleanly. Its next process mostly starts in a new boot, as a pod's does.
func (h *host) evict() {
	if h.shutDown(); chance(0.7) {
		h.powerOff()
	}
}

// evictTogether stops some hosts at the same moment, and brings each back in its own time.
func (w *world) evictTogether() {
	hosts := pick(w.hosts, w.victims())
	var stopping sync.WaitGroup
	for _, h := range hosts {
		stopping.Go(func() { w.outage([]*host{h}, (*host).evict) })
	}
	stopping.Wait()
}

// rewindStopped puts back a copy that was taken just after a clean stop, while half of the other nodes were cut off.
// The copy is of the stopped disk, or of one whose node may then ask the deputy to answer for that.
// The stopped node runs again with one half, and the copy meets only the other.
func (w *world) rewindStopped() {
	stopped := w.victim()
	others := slices.DeleteFunc(some(len(w.hosts), w.hosts), func(other *host) bool { return other == stopped })
	if len(others) < 2 {
		return
	}
	missing, knowing := others[:len(others)/2], others[len(others)/2:]
	w.separate(missing, append([]*host{stopped}, knowing...))
	time.Sleep(spread(time.Millisecond, time.Second))
	stopped.hold()
	stopped.evict()
	if chance(0.5) {
		missing, knowing = knowing, missing
	}
	h := pick(stopped, stopped, knowing[0])
	image, sound := h.disk.image(), !h.tainted
	stopped.release()
	time.Sleep(pick(0, spread(50*time.Millisecond, 2*time.Second))) // in which it may hear from its deputy
	w.mendCuts()
	w.separate(missing, append([]*host{stopped}, knowing...))
	time.Sleep(spread(2*time.Second, 5*time.Second))
	if sound && slices.Contains(w.hosts, h) && w.mayLose(h) {
		w.logf("%v gets its disk from when %v had stopped, and %v do not know better", h, stopped, missing)
		w.reach("disk from a clean stop put back")
		h.powerOff()
		h.disk.files, h.lost, h.tainted = image, true, false
		w.mendCuts()
		w.separate(slices.DeleteFunc(append([]*host{stopped}, knowing...), func(other *host) bool { return other == h }), append([]*host{h}, missing...))
		h.start()
		time.Sleep(3*time.Second + span())
	}
	w.logf("the network is whole")
	w.mendCuts()
}
