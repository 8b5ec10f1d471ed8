package sequencer

// A convoy is a series of commits, its riders, each composed on the content that those before it leave.
// They come in one message, so none can name the versions that the others make. Instead each has a seat,
// which is a number that stands for one attempt with one content, and names the seat that it follows.
//
// A rider is placed only at the position right after that seat's. Its gateway then knows of every write
// since the convoy began, so the rider needs no claim on a shard that an earlier rider has written.
//
// Replicas see no convoy. Each ruling has the position of the first rider, from which each delta's base is worked out.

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

// strays reports whether a rider cannot be placed because the seat that it follows does not have the last position.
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
