package rollcall

import (
	"time"

	"readgate"
)

// tableSince returns a position from which the node's table has every copy and notice. Call it after the look at the table that it is to vouch for.
func (r *Roll) tableSince() readgate.Position {
	return r.table.KnowsSince(time.Now(), func(t time.Time) (readgate.Position, bool) {
		known := r.sequencer.KnowsUpTo(t) // or else the node may have been cut off, and know only an old position
		return max(r.sequencer.ReachedBy(t), r.directory.Stamp().Position) + 1, known
	})
}
