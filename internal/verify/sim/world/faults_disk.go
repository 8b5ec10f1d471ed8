package world

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tripDisk cuts a host's power between two writes, which a timer would seldom hit.
func (w *world) tripDisk() {
	h, tripped := w.victim(), false
	h.disk.fuse, h.disk.trip = 1+rand.IntN(200), func() {
		defer enter(enter(nil))
		h.disk.trip, tripped = nil, true
		w.logf("%v loses power at a write", h)
		h.hold()
		h.powerOff()
	}
	time.Sleep(span())
	if h.disk.trip = nil; tripped {
		h.release()
	}
}

func (w *world) slowDisk() {
	h := w.victim()
	h.disk.slowBy = spread(5*time.Millisecond, 3*time.Second)
	w.logf("%v takes up to %v to sync", h, h.disk.slowBy)
	time.Sleep(span())
	h.disk.slowBy = 0
}

func (w *world) fillDisks() {
	hosts, full := w.victims(), chance(0.6)
	w.logf("%v have nearly full disks; quite full: %v", hosts, full)
	for _, h := range hosts {
		h.disk.nearlyFull, h.disk.full = true, full
	}
	time.Sleep(span())
	for _, h := range hosts {
		h.disk.nearlyFull, h.disk.full = false, false
	}
}

// loseOnlyRoom loses the one disk that has had room for bodies lately.
func (w *world) loseOnlyRoom() {
	loser, hosts := w.victim(), w.hosts
	for _, h := range hosts {
		h.disk.nearlyFull = h != loser
	}
	time.Sleep(span())
	if w.spare() > 0 {
		w.outage([]*host{loser}, func(h *host) {
			h.powerOff()
			h.wipe()
		})
	}
	for _, h := range hosts {
		h.disk.nearlyFull = false
	}
}

// spare returns how many more hosts may lose their data.
func (w *world) spare() int {
	spare := w.settings.Replicas/2 - w.missing // one of two may, as both have everything
	for _, h := range w.hosts {
		if h.lost || h.tainted {
			spare--
		}
	}
	return spare
}

// loser returns a host that may lose its data, or nil.
func (w *world) loser() *host {
	for _, h := range append([]*host{w.victim()}, w.hosts...) {
		if slices.Contains(w.hosts, h) && (w.spare() > 0 || h.lost || h.tainted) {
			return h
		}
	}
	return nil
}

func (w *world) corruptFile() {
	h := w.loser()
	if h == nil {
		return
	}
	h.tainted = true
	w.logf("%v has a corrupt %s", h, h.disk.corrupt())
	if chance(0.7) {
		w.outage([]*host{h}, (*host).kill)
	}
}

// loseDisks replaces a host's disk while it is down, alone or with all the others.
func (w *world) loseDisks(replace func(*host)) {
	loser := w.loser()
	if loser == nil {
		return
	}
	w.outage(pick([]*host{loser}, []*host{loser}, w.hosts), func(h *host) {
		if h.powerOff(); h == loser {
			replace(h)
		}
	})
}

// rewind gives the host an old copy of its disk.
func (h *host) rewind() {
	if h.images == nil {
		h.wipe()
		return
	}
	h.logf("%v gets an old disk", h)
	h.disk.files, h.lost, h.tainted = pick(h.images...).CrashClone(vfs.CrashCloneCfg{}), true, false
}

// disaster takes the data of all hosts but the leader, which is outside the promises.
func (w *world) disaster() {
	w.reach("fault: most disks lost")
	leader := w.hosts[0].status().Leader
	for _, h := range w.hosts {
		if h.id != leader || chance(0.5) {
			h.powerOff()
		}
		if h.id != leader {
			pick(h.wipe, h.rewind)()
		}
	}
	for _, h := range w.hosts {
		h.start()
	}
	time.Sleep(10 * time.Second)
}
