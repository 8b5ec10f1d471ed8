package sequencer

// A convoy is commits of which each was judged on the content that those before it leave. They come in one message, so
// none can name the versions that the others make. Each names the seat before it instead, which is a number that stands
// for one attempt with one content. It is placed only at the very next position, so its gateway knows every write since
// the convoy began, and claims nothing of a shard that an earlier rider has written.
//
// The log never shows a convoy, since its rulings say where it began, and so give each delta's base.

import (
	"math"

	"readgate"
)

// Claimed is the position in the check of a shard that an earlier rider of the convoy has checked and written.
const Claimed readgate.Position = math.MaxInt64

// A seat is a rider of a convoy that has been placed.
type seat struct {
	number          uint64
	first, position readgate.Position // of its convoy, and its own
}

// strays reports whether a commit was composed on a seat that does not have the last position.
func (s *Sequencer) strays(c *evidence) bool {
	//sim:plant convoy-skips-a-seat insert return false
	return c.follows != 0 && (c.follows != s.lastSeat.number || s.lastSeat.position != s.position)
}

// takeSeat notes a rider that is about to be accepted. It returns the position of the convoy's first rider, or 0 for that one itself.
func (s *Sequencer) takeSeat(c *evidence) (first readgate.Position) {
	if c.follows == 0 {
		s.lastSeat = seat{c.seat, s.position + 1, s.position + 1}
		return 0
	}
	//sim:probe commit placed behind another of its convoy
	s.lastSeat.number, s.lastSeat.position = c.seat, s.position+1
	return s.lastSeat.first
}
