package world

import (
	"context"
	"slices"
	"time"

	"readgate/internal/node"
)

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
