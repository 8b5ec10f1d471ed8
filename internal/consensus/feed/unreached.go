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
	// Awaited are the holders that have not denied having it. If there are none, it is lost.
	Awaited []cluster.NodeID
}

// Unreached returns the bundle that has held up one of the node's feeds for timing.LagAllowed, or nil.
func (p *Source) Unreached() *Unreached { return p.unreached.Load() }

// A holdup is a feed's wait for the parts of one entry.
type holdup struct {
	reviewed time.Time
	shown    *Unreached
}

// noteHoldup says what the feed is waiting for, once that has taken long.
func (f *Feed) noteHoldup(h *holdup) {
	if h.reviewed.IsZero() {
		h.reviewed = time.Now()
	}
	if time.Since(h.reviewed) < timing.LagAllowed {
		return
	}
	for _, p := range f.log.ahead.Entries[0].Parts {
		if name := p.Bundle.Name; name != nil && !f.streamOf(name.Group).complete(f.log.request, &p) {
			//sim:probe bundle out of reach
			h.shown = f.streamOf(name.Group).unreached()
			f.local.unreached.Store(h.shown)
			break
		}
	}
	// The members are asked again, since the log may have been cut and the group removed meanwhile.
	f.log.ahead, h.reviewed = Stretch{}, time.Now()
}

func (s *stream) unreached() *Unreached {
	u := &Unreached{Group: s.group}
	for _, n := range s.local.Holders(s.group) {
		if !slices.Contains(s.lacking, n.Address) {
			u.Awaited = append(u.Awaited, n.ID)
		}
	}
	slices.Sort(u.Awaited)
	return u
}
