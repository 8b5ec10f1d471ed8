package world

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/consensus"
	"readgate/internal/consensus/hosts"
	"readgate/internal/core/cluster"
	"readgate/internal/node"
)

// Faults in which a second host or an old disk could speak for a node.

// newKey returns a key for a host that joins, or 0 in a cluster that has none.
func (w *world) newKey() cluster.HostID {
	if !w.hasKeys {
		return 0
	}
	return cluster.HostID(rand.Uint64() | 1)
}

// barred reports whether a node has stopped as it should, for having been replaced or removed.
// If no other host is left with its number, an operator joins it again.
func (h *host) barred(err error) bool {
	if errors.Is(err, hosts.ErrRemoved) {
		return h.removed
	}
	if !errors.Is(err, hosts.ErrReplaced) || !h.mayBeReplaced() {
		return false
	}
	if slices.Contains(h.hosts, h) && !slices.ContainsFunc(h.hosts, func(other *host) bool { return other != h && other.id == h.id }) {
		h.logf("%v joins again", h)
		h.key, h.lost = h.newKey(), true
	}
	return true
}

// twinOf returns a second host for a node's number, with an empty disk.
func (w *world) twinOf(h *host) *host {
	return &host{
		world: w, id: h.id, name: w.unique(h.name + "-twin"), key: w.newKey(), build: h.build,
		disk: disk{files: vfs.NewCrashableMem()}, images: h.images, joined: h.joined, lost: true,
	}
}

// copyDisk gives a twin the disk of a host as it is now.
func (h *host) copyDisk(of *host) {
	h.logf("%v gets a copy of the disk of %v", h, of)
	h.reach("directory copied to a twin")
	h.disk.files, h.tainted = of.disk.image(), of.tainted
}

// lingerHost replaces a host that has lost power. Once the cluster is whole again, the old host
// boots, and its supervisor keeps starting it while other faults go on. No agent uses it, and
// it does not count as a lost disk.
func (w *world) lingerHost() {
	if !w.hasKeys || w.spare() <= 0 || w.twinned || w.leaving || w.settings.Replicas == 2 {
		return
	}
	w.twinned = true
	w.missing++
	h := pick(w.hosts...)
	successor := w.twinOf(h)
	w.logf("%v is replaced by %v", h, successor)
	known := h.ready() // or the map may never have had its key
	w.retire(h)
	w.hosts = append(w.hosts, successor)
	successor.start()
	go func() {
		for ; !successor.ready() && slices.Contains(w.hosts, successor); time.Sleep(200 * time.Millisecond) {
			w.vouchInPlaceOf(h)
		}
		w.twinned = false
		w.missing--
		if !known || w.stopping {
			return
		}
		w.logf("%v comes back", h)
		w.reach("replaced host lingered")
		h.holds, h.removed = 0, true // its number may be removed meanwhile
		h.start()
		for end := time.Now().Add(20 * time.Second); time.Now().Before(end) && !w.tormented; {
			time.Sleep(100 * time.Millisecond)
		}
		h.hold()
		h.powerOff()
	}()
}

// commandFounding gives the operator's command through any node, and reports whether the cluster has been founded.
func (w *world) commandFounding() (founded bool) {
	pick(w.hosts...).call(2*time.Second, func(ctx context.Context, n *node.Node) {
		err := n.Found(ctx, consensus.Founding{Settings: w.settings, Chosen: true, Partitions: w.partitions})
		founded = err == nil || errors.Is(err, consensus.ErrFounded)
	})
	return founded
}

// rewindFounder puts back the disk with which node 0 founded the cluster alone.
func (w *world) rewindFounder() {
	i := slices.IndexFunc(w.hosts, func(h *host) bool { return h.id == 0 })
	if w.firstDisk == nil || i < 0 || w.twinned || !w.mayLose(w.hosts[i]) {
		return
	}
	founder := w.hosts[i]
	w.reach("founder's first disk put back")
	if chance(0.5) { // it meets only nodes that have no log, and some that are new
		nodes, near, far := founder.status().Nodes, []*host{founder}, []*host(nil)
		for range pick(0, w.settings.Replicas-1) {
			w.join()
		}
		for _, h := range w.hosts {
			if !h.joined || slices.ContainsFunc(nodes, func(m node.Summary) bool { return m.ID == h.id && !m.Sequencer }) {
				near = append(near, h)
			} else if h != founder {
				far = append(far, h)
			}
		}
		w.separate(near, far)
		defer func() {
			time.Sleep(2*time.Second + span())
			w.logf("the network is whole")
			w.mendCuts()
		}()
	}
	if !slices.Contains(w.hosts, founder) || !w.mayLose(founder) {
		return // its status took time
	}
	w.outage(pick([]*host{founder}, w.hosts, w.hosts), func(h *host) {
		if h.stopSomehow(); h == founder {
			h.logf("%v gets its first disk", h)
			h.disk.files, h.lost, h.tainted = w.firstDisk.CrashClone(vfs.CrashCloneCfg{}), true, false
		}
	})
}
