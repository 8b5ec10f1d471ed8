package world

import (
	"slices"

	"readgate/internal/base/timing"
	"readgate/internal/verify/history"
)

// A node asks for a commit's barrier once it has the whole head. If that comes over timing.MaxBlindSpell after the first byte, the
// span is vague. That needs no fault: a slow head is enough, and so is a change of leader or of groups.

// markVague marks the commits whose barriers the traces do not show to have come in time. They show that by the commit's
// own answer, or by that of a fetch which its process began on later, since the leader answers a process in order.
func (w *world) markVague(all []*exchange) {
	for i, x := range all {
		if x.Kind != history.Commit || x.opened.IsZero() {
			continue
		}
		by := x.StartNanos + int64(timing.MaxBlindSpell)
		inTime := func(x *exchange) bool { return !x.written.IsZero() && w.nanosOf(x.written) <= by }
		x.Vague = !inTime(x) && !slices.ContainsFunc(all[i:], func(g *exchange) bool {
			return g.Kind == history.Get && g.conn.process == x.conn.process && shows(g.Op) && g.begun.After(x.opened) && inTime(g)
		})
	}
}
