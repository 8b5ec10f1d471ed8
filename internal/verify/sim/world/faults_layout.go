package world

import (
	"context"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/node"
)

// drawLayout chooses a scenario's zones, and where its leader should be.
func (s *scenario) drawLayout() {
	s.zones, s.fewKeepers = pick([]string{""}, []string{""}, []string{"a", "b", "c"}, []string{"a", "b", "a", "c", "d"}), chance(0.2)
	s.config.Rules[cluster.LeaderZone] = pick("", pick(s.zones...))
	s.config.Rules[cluster.StopGrace] = "30s" // a host may be gone for good after a clean stop
}

// moveLead asks for the lead to go to any host, which may be down or no member.
func (w *world) moveLead() {
	to := pick(w.hosts...)
	pick(w.hosts...).call(time.Second, func(ctx context.Context, n *node.Node) {
		w.logf("%v is to lead: %v", to, n.MoveLead(ctx, to.id))
	})
}

// drain has an operator drain a node for a while, and perhaps restart one meanwhile.
func (w *world) drain() {
	h := w.victim()
	if w.draining {
		return
	}
	w.draining = true
	ended := false // a paused host may begin the drain long after it was asked
	set := func(drained bool) (done bool) {
		pick(w.hosts...).call(time.Second, func(ctx context.Context, n *node.Node) {
			done = n.SetDrained(ctx, h.id, drained) == nil
			ended = ended || drained
		})
		return done
	}
	w.logf("%v is to be drained: %t", h, set(true))
	if time.Sleep(span()); chance(0.3) {
		w.outage([]*host{w.victim()}, (*host).shutDown)
	}
	undo := func() {
		for !w.stopping && !h.removed && !set(false) {
			time.Sleep(200 * time.Millisecond)
		}
	}
	go func() {
		overlaps := !ended
		undo()
		w.reach("drain undone")
		w.draining = false
		if overlaps { // the drain may take effect last
			for !w.stopping && !ended {
				time.Sleep(200 * time.Millisecond)
			}
			undo()
		}
	}()
}
