package sequencer

// A convoy is commits that write one shard, each on the content that the one before it leaves. They come in one
// message, so only the first can name the version that it follows. Each of the others names a seat instead, which
// is a number that stands for one attempt with one content. It is placed only if that seat made the shard's last write.
//
// The shard's revision is each member's first event. The log never
// shows a convoy, since its rulings give each delta's base. Only the first member waits for tickets.

import (
	"readgate"
	"readgate/internal/core/event"
)

// A seat is a member of a convoy that has been placed.
type seat struct {
	number   uint64
	position readgate.Position
}

// follows reports whether a commit was composed on the last seat.
func (s *Sequencer) follows(c *evidence) bool {
	//sim:plant convoy-skips-a-seat insert return c.follows != 0
	return c.follows != 0 && c.follows == s.lastSeat.number && uint(c.convoyed) < uint(len(c.checks))
}

// advanceClaim has a member claim that its shard is unchanged since the seat before it.
func (s *Sequencer) advanceClaim(c *evidence) {
	if s.follows(c) {
		c.checks[c.convoyed].asOf = s.lastSeat.position
	}
}

// admitToConvoy returns the base of a member whose checks have passed, or sends it back if the one before it was not placed.
func (s *Sequencer) admitToConvoy(o *claims, r *Result) (base readgate.Position) {
	c := o.commit
	if r.Status != Placed || r.stale != nil {
		return 0
	}
	if c.follows != 0 {
		if !s.follows(c) || len(o.marks) == 0 || o.marks[0].kind != event.KindRevision {
			*r = Result{Status: Moved, Moved: []int{c.convoyed}}
			return 0
		}
		//sim:probe commit placed behind another of its convoy
		base = s.lastSeat.position
	}
	s.lastSeat = seat{c.seat, s.position + 1}
	return base
}
