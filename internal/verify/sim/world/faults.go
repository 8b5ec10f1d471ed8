package world

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/node"
)

// A fault does harm, and returns once it has stopped. Faults overlap freely, within
// one limit: only a minority of the replicas may lack data at a time.
type fault struct {
	name string
	do   func(*world)
}

func (f fault) String() string { return f.name }

func (f fault) losesAHost() bool {
	return f.name == "gone for good" || f.name == "replaced host comes back" || f.name == "replaced host lingers"
}

var faults = []fault{
	{"kill", func(w *world) { w.outage(w.victims(), (*host).kill) }},
	{"power loss", func(w *world) { w.outage(w.victims(), (*host).powerOff) }},
	{"power loss of all", func(w *world) { w.outage(w.hosts, (*host).powerOff) }},
	{"power loss at a write", (*world).tripDisk},
	{"shutdown", func(w *world) { w.outage([]*host{w.victim()}, (*host).shutDown) }},
	{"long absence of a partition", (*world).loseReplicas},
	{"pause", (*world).pause},
	{"stutter", (*world).stutter},
	{"lossy node", (*world).losePackets},
	{"pause or kill at an answer", (*world).tripAnswer},
	{"clock jump", (*world).jumpClock},
	{"partition", (*world).partition},
	{"bad network", (*world).degradeNetwork},
	{"slow disk", (*world).slowDisk},
	{"full disk", (*world).fillDisks},
	{"full disks and an empty one", (*world).loseOnlyRoom},
	{"failed sync", func(w *world) { w.victim().disk.failNextSync = true }},
	{"corrupt file", (*world).corruptFile},
	{"corrupt tombstones", (*world).corruptTombstones},
	{"starved holder", (*world).starveHolder},
	{"empty disk", func(w *world) { w.loseDisks((*host).wipe) }},
	{"old disk", func(w *world) { w.loseDisks((*host).rewind) }},
	{"old disk behind a partition", (*world).rewindUnseen},
	{"eviction", func(w *world) { w.outage(w.victims(), (*host).evict) }},
	{"eviction of several at once", (*world).evictTogether},
	{"old disk from a clean stop", (*world).rewindStopped},
	{"gone for good", (*world).loseHost},
	{"replaced host comes back", (*world).replaceHost},
	{"replaced host lingers", (*world).lingerHost},
	{"founder's first disk", (*world).rewindFounder},
	{"join", (*world).join},
	{"remove", (*world).remove},
	{"drain", (*world).drain},
	{"move of the lead", (*world).moveLead},
	{"candidate killed at a slow write", (*world).killCandidate},
	{"another build", func(w *world) { w.victim().changeBuild(pick(w.version, w.version+1)) }},
	{"upgrade", (*world).upgrade},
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
	w.tormented = true
}

// bide waits for the next fault's moment. That may be just after a node has logged
// something, as it does at each election and change of member ID.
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
// The copies serve for faults that go beyond one disk for one node: a twin, or a disaster.
// Those are survived only if some peer has heard, and stored, that the disk has moved on.
func (w *world) lull() {
	w.heal()
	if w.settings.Replicas == 3 && chance(0.25) { // its many steps seldom all come off beside other faults
		w.rewindStopped()
		return
	}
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

// loseReplicas stops as many of a partition's replicas as the sequencer can do without, until the log may have passed its budget.
func (w *world) loseReplicas() {
	var m *cluster.Map
	if w.victim().call(time.Second, func(_ context.Context, n *node.Node) { m = n.Map() }); m == nil {
		return
	}
	var down []*host
	partition, spareMembers := pick(m.Partitions...), (m.Settings.Replicas-1)/2
	for _, h := range some(len(w.hosts), w.hosts) {
		if !partition.Holds(h.id) || m.Node(h.id).MemberID != 0 && spareMembers == 0 {
			continue
		}
		if down = append(down, h); m.Node(h.id).MemberID != 0 {
			spareMembers--
		}
	}
	w.logf("%v go down for long", down)
	for _, h := range down {
		h.hold()
		h.stopSomehow()
	}
	time.Sleep(spread(5*time.Second, 20*time.Second))
	for _, h := range down {
		h.release()
		time.Sleep(span() / 4)
	}
}

func (w *world) pause() {
	h, d := w.victim(), span()
	if chance(0.02) {
		d = 35 * time.Second // longer than a commit may live
	}
	if l := h.incarnation; l != nil {
		w.logf("%v pauses for %v", h, d)
		w.pauseProcess(l, d)
		time.Sleep(d)
	}
}

// jumpClock sets a wall clock wrong. A time daemon may then put it right.
func (w *world) jumpClock() {
	if l := w.victim().incarnation; l != nil {
		l.WallOffsetNanos = int64(pick[time.Duration](-1, 1) * spread(time.Second, 10_000*time.Hour))
		if chance(0.5) {
			time.Sleep(span())
			l.WallOffsetNanos = 0
		}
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
	w.cut = true
	time.Sleep(span())
	w.logf("the network is whole")
	w.mendCuts()
}

func (w *world) mendCuts() {
	if w.net.Heal(); w.cut {
		w.apartFor(0)
	}
	w.cut = false
}

// maxStraggle is the longest that a message can be overtaken for.
const maxStraggle = 5 * time.Second

func (w *world) degradeNetwork() {
	c := memnet.Conditions{
		Delay: spread(100*time.Microsecond, 100*time.Millisecond), Jitter: spread(100*time.Microsecond, 100*time.Millisecond),
		Loss: pick(0, 0.02, 0.3), Duplicate: pick(0, 0.05, 0.5), Reorder: pick(0, 0.05, 0.5), Straggle: spread(time.Millisecond, maxStraggle),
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
	time.Sleep(w.apartFor(span()))
	w.net.SetConditions(w.network)
}
