package feed

import (
	"slices"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
)

// Unreached is a bundle that the log names, and that no holder gives. The node's replicas stop at its entry.
type Unreached struct {
	Group cluster.GroupID
	// Awaited are the holders that have not denied having it. Lost is set if all have.
	Awaited []cluster.NodeID
	Lost    bool
}

// Unreached returns the bundle that has held up the node's pushed feed for timing.LagAllowed, or nil.
func (p *Source) Unreached() *Unreached { return p.unreached.Load() }

// A holdup is a feed's wait for the parts of one entry.
type holdup struct {
	reviewed time.Time
	shown    *Unreached
	pause    time.Duration
}

// nextPause returns how long to leave the holders alone. Every node is asking them.
func (h *holdup) nextPause() time.Duration {
	h.pause = min(max(2*h.pause, retryAfter), timing.LagAllowed/5)
	return h.pause
}

// noteHoldup says what the feed is waiting for, once that has taken long.
func (f *Feed) noteHoldup(h *holdup) {
	if h.reviewed.IsZero() {
		h.reviewed = time.Now()
	}
	if f.pace == nil || time.Since(h.reviewed) < timing.LagAllowed {
		return
	}
	for _, p := range f.log.ahead.Entries[0].Parts {
		if name := p.Bundle.Name; name != nil && !f.streamOf(name.Group).complete(f.log.request, &p) {
			//sim:probe bundle out of reach
			h.shown = f.streamOf(name.Group).unreached()
			f.local.unreached.Store(h.shown)
			if m := f.local.Directory.Map(); m.Group(name.Group) == nil || m.Lost(p.Bundle.Through) {
				f.log.ahead = Stretch{} // a member may now say that the entry has been cut, or given up
			}
			break
		}
	}
	h.reviewed = time.Now()
}

func (s *stream) unreached() *Unreached {
	u := &Unreached{Group: s.group}
	for _, n := range s.local.Holders(s.group) {
		if !slices.Contains(s.lacking, n.Address) {
			u.Awaited = append(u.Awaited, n.ID)
		}
	}
	slices.Sort(u.Awaited)
	u.Lost = len(u.Awaited) == 0 && len(s.lacking) > 0
	s.lacking = nil // a holder may fetch it
	return u
}
