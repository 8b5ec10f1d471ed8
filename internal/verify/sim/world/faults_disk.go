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

// roomForCommitsBytes is free space at which a node refuses bodies. With roomForReadsBytes it refuses all commits, and with none reads too.
const roomForCommitsBytes, roomForReadsBytes = 300 << 20, 200 << 20

func (w *world) fillDisks() {
	hosts, full := w.victims(), chance(0.6)
	leftBytes := pick[uint64](0, roomForReadsBytes, roomForCommitsBytes)
	w.logf("%v show %d bytes free; writes fail: %v", hosts, leftBytes, full)
	for _, h := range hosts {
		h.disk.nearlyFull, h.disk.full, h.disk.leftBytes = true, full, leftBytes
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
		h.disk.nearlyFull, h.disk.leftBytes = h != loser, roomForCommitsBytes
	}
	time.Sleep(span())
	if w.spare() > 0 {
		w.outage([]*host{loser}, func(h *host) {
			h.powerOff()
			h.wipe()
		})
	}
	for _, h := range hosts {
		h.disk.nearlyFull, h.disk.leftBytes = false, 0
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

func (w *world) mayLose(h *host) bool { return w.spare() > 0 || h.lost || h.tainted }

// loser returns a host that may lose its data, or nil.
func (w *world) loser() *host {
	for _, h := range append([]*host{w.victim()}, w.hosts...) {
		if slices.Contains(w.hosts, h) && w.mayLose(h) {
			return h
		}
	}
	return nil
}

func (w *world) corruptFile() { w.corruptFileIn(dataDir) }

func (w *world) corruptFileIn(dir string) {
	h := w.loser()
	if h == nil {
		return
	}
	h.tainted, w.corrupted = true, true
	w.logf("%v has a corrupt %s", h, h.disk.corrupt(dir))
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
		h.stopSomehow()
		if h == loser {
			replace(h)
		}
	})
}

// stopSomehow cuts the power, or kills the process and so leaves its note.
func (h *host) stopSomehow() { pick(h.powerOff, h.powerOff, h.kill)() }

// rewindUnseen puts back a copy of a disk that only some nodes can know to be old, and keeps
// those away. First the other nodes are cut off, the copy is taken, and commits go on. Then the
// copy is put back, and the partition changes sides.
func (w *world) rewindUnseen() {
	h := w.victim()
	others := slices.DeleteFunc(some(len(w.hosts), w.hosts), func(other *host) bool { return other == h })
	missing, knowing := others[:len(others)/2], others[len(others)/2:]
	w.separate(missing, append([]*host{h}, knowing...))
	time.Sleep(spread(time.Millisecond, time.Second))
	image, sound := h.disk.image(), !h.tainted
	time.Sleep(spread(time.Millisecond, 3*time.Second))
	if sound && slices.Contains(w.hosts, h) && w.mayLose(h) {
		w.logf("%v gets an old disk that %v do not know of", h, missing)
		w.reach("old disk put back unseen")
		down := pick([]*host{h}, []*host{h}, w.hosts)
		for _, d := range down {
			d.stopSomehow()
		}
		h.disk.files, h.lost, h.tainted = image, true, false
		w.mendCuts()
		if chance(0.7) {
			w.separate(knowing, append([]*host{h}, missing...))
		} else {
			w.slowDisks(knowing) // all are heard from, but those who know best are the last to be elected
		}
		for _, d := range down {
			d.start()
		}
		time.Sleep(2*time.Second + span())
	}
	w.logf("the network is whole")
	w.mendCuts()
}

// slowDisks slows some hosts' syncs for a while, and returns at once.
func (w *world) slowDisks(hosts []*host) {
	for _, h := range hosts {
		h.disk.slowBy = spread(5*time.Millisecond, 500*time.Millisecond)
		time.AfterFunc(5*time.Second, func() { h.disk.slowBy = 0 })
	}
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
			h.stopSomehow()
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
