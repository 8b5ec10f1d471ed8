package world

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/node"
	"readgate/internal/transport/memnet"
)

// A fault does harm, and returns once it has stopped. Faults overlap freely, within
// one limit: only a minority of the replicas may lack data at a time.
type fault struct {
	name string
	do   func(*world)
}

func (f fault) String() string { return f.name }

var faults = []fault{
	{"kill", func(w *world) { w.outage(w.victims(), (*host).kill) }},
	{"power loss", func(w *world) { w.outage(w.victims(), (*host).powerOff) }},
	{"power loss of all", func(w *world) { w.outage(w.hosts, (*host).powerOff) }},
	{"power loss at a write", (*world).tripDisk},
	{"shutdown", func(w *world) { w.outage([]*host{w.victim()}, (*host).shutDown) }},
	{"pause", (*world).pause},
	{"clock jump", (*world).jumpClock},
	{"partition", (*world).partition},
	{"bad network", (*world).degradeNetwork},
	{"slow disk", (*world).slowDisk},
	{"full disk", (*world).fillDisks},
	{"full disks and an empty one", (*world).loseOnlyRoom},
	{"failed sync", func(w *world) { w.victim().disk.failNextSync = true }},
	{"corrupt file", (*world).corruptFile},
	{"empty disk", func(w *world) { w.loseDisks((*host).wipe) }},
	{"old disk", func(w *world) { w.loseDisks((*host).rewind) }},
	{"gone for good", (*world).loseHost},
	{"join", (*world).join},
	{"remove", (*world).remove},
}

const maxFaultsAtOnce = 3

// torment causes faults until the scenario's time is up, and waits for them to end.
func (w *world) torment() {
	running := 0
	for end := time.Now().Add(w.duration); time.Now().Before(end); w.bide() {
		switch {
		case w.faults == nil || running >= maxFaultsAtOnce:
		case running == 0 && chance(0.2):
			w.lull()
		default:
			f := pick(w.faults...)
			w.logf("fault: %s", f.name)
			w.reach("fault: " + f.name)
			running++
			go func() {
				f.do(w)
				running--
			}()
		}
	}
	w.await("the faults to end", func() bool { return running == 0 })
}

// bide waits for the next fault's moment. That may be just after a node has logged
// something, as it does at each election and change of seat.
func (w *world) bide() {
	var logged chan struct{}
	if chance(w.pounceChance) {
		logged = w.logged
	}
	select {
	case <-time.After(spread(w.faultEvery/10, 3*w.faultEvery)):
	case <-logged:
		time.Sleep(spread(100*time.Microsecond, 200*time.Millisecond))
	}
}

// lull lets the cluster recover, and takes copies of its disks.
//
// A node can be stopped from voting with an old disk only by a peer that is up and
// knows better. So a copy is either put back at once, with all peers up, or kept
// until they have all heard, and stored, that the disk has moved on.
func (w *world) lull() {
	w.heal()
	if w.spare() > 0 && chance(0.3) {
		w.reach("fault: slightly old disk")
		h := w.victim()
		image := h.disk.image()
		time.Sleep(spread(time.Millisecond, time.Second))
		w.logf("%v gets a slightly old disk", h)
		down := slices.Clone(pick([]*host{h}, w.hosts))
		for _, d := range down {
			d.powerOff()
		}
		h.disk.files, h.lost = image, true
		for _, d := range down {
			d.start()
		}
		w.heal()
		return
	}
	for _, h := range w.hosts {
		if !h.tainted {
			h.images = append(h.images, h.disk.image())
		}
	}
	time.Sleep(time.Second)
}

func span() time.Duration { return spread(10*time.Millisecond, 8*time.Second) }

// victim returns a host, and often the leader.
func (w *world) victim() *host {
	if chance(0.4) {
		leader := pick(w.hosts...).status().Leader
		if i := slices.IndexFunc(w.hosts, func(h *host) bool { return h.id == leader }); i >= 0 {
			return w.hosts[i]
		}
	}
	return pick(w.hosts...)
}

// victims returns one host, or sometimes more.
func (w *world) victims() []*host {
	if chance(0.3) {
		return some(1+rand.IntN(len(w.hosts)), w.hosts)
	}
	return []*host{w.victim()}
}

// outage stops some hosts at once, and brings each back in its own time.
func (w *world) outage(hosts []*host, stop func(*host)) {
	hosts = some(len(hosts), hosts)
	w.logf("%v go down", hosts)
	for _, h := range hosts {
		h.hold()
		stop(h)
	}
	for _, h := range hosts {
		time.Sleep(span() / time.Duration(len(hosts)))
		h.release()
	}
}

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

func (w *world) pause() {
	h, d := w.victim(), span()
	if chance(0.02) {
		d = 35 * time.Second // longer than a commit may live
	}
	if l := h.life; l != nil {
		w.logf("%v pauses for %v", h, d)
		l.HeldUntilNanos = max(l.HeldUntilNanos, time.Now().Add(d).UnixNano())
		time.Sleep(d)
	}
}

func (w *world) jumpClock() {
	if l := w.victim().life; l != nil {
		l.WallOffsetNanos = int64(pick[time.Duration](-1, 1) * spread(time.Second, 10_000*time.Hour))
	}
}

// partition cuts paths, one way or both. Its end mends those of any other partition too.
func (w *world) partition() {
	side, out, in, density := w.victims(), chance(0.75), chance(0.75), pick(1, 1, 0.5)
	for _, a := range side {
		for _, b := range w.hosts {
			if slices.Contains(side, b) || !chance(density) {
				continue
			}
			if out || !in {
				w.logf("%v cannot reach %v", a, b)
				w.net.Cut(a.name, b.name)
			}
			if in {
				w.logf("%v cannot reach %v", b, a)
				w.net.Cut(b.name, a.name)
			}
		}
	}
	time.Sleep(span())
	w.logf("the network is whole")
	w.net.Heal()
}

func (w *world) degradeNetwork() {
	c := memnet.Conditions{
		Delay: spread(100*time.Microsecond, 100*time.Millisecond), Jitter: spread(100*time.Microsecond, 100*time.Millisecond),
		Loss: pick(0, 0.02, 0.3), Duplicate: pick(0, 0.05, 0.5), Reorder: pick(0, 0.05, 0.5), Straggle: spread(time.Millisecond, 5*time.Second),
	}
	if h := w.victim(); chance(0.5) {
		w.logf("the network has %+v", c)
		w.net.SetConditions(c)
	} else {
		w.logf("%v sends with %+v", h, c)
		for _, to := range w.hosts {
			w.net.SetPath(h.name, to.name, c)
		}
	}
	time.Sleep(span())
	w.net.SetConditions(w.network)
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

// loseHost ends a host for good. The cluster has to do without it by itself.
func (w *world) loseHost() {
	h := w.loser()
	if h == nil || w.settings.Replicas == 2 {
		return
	}
	w.logf("%v is gone for good", h)
	w.retire(h)
	w.missing++
	if len(w.hosts) < w.settings.Replicas || chance(0.5) {
		w.addHost().start()
	}
	go func() {
		for !w.doesWithout(h) {
			time.Sleep(200 * time.Millisecond)
		}
		w.logf("%v has been replaced", h)
		w.missing--
	}()
}

func (w *world) retire(h *host) {
	h.hold()
	h.powerOff()
	w.hosts = slices.DeleteFunc(slices.Clone(w.hosts), func(other *host) bool { return other == h })
}

// doesWithout reports whether all hosts are ready and a node holds nothing any more.
func (w *world) doesWithout(h *host) bool {
	return w.allReady() && !slices.ContainsFunc(w.hosts, func(witness *host) bool {
		status := witness.status()
		return status.Nodes == nil || slices.ContainsFunc(status.Nodes, func(m node.Member) bool { return m.ID == h.id && (m.Sequencer || m.Partitions > 0) })
	})
}

const maxHosts = 8

func (w *world) join() {
	if len(w.hosts) < maxHosts && w.settings.Replicas != 2 {
		w.addHost().start()
	}
}

// remove takes a node out as an operator would, and turns it off once it has left.
func (w *world) remove() {
	h := w.victim()
	if w.leaving || len(w.hosts)-w.settings.Replicas/2 <= w.settings.Replicas {
		return // too few might be left to take its place
	}
	w.logf("%v is to be removed", h)
	w.leaving = true
	go func() {
		for left := false; !left; time.Sleep(200 * time.Millisecond) {
			pick(w.hosts...).call(time.Second, func(ctx context.Context, n *node.Node) {
				left = n.Remove(ctx, h.id) == nil && !slices.ContainsFunc(n.Status().Nodes, func(m node.Member) bool { return m.ID == h.id })
			})
		}
		w.logf("%v has been removed", h)
		w.reach("node removed")
		w.retire(h)
		w.leaving = false
	}()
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
