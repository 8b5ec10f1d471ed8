package former

// A convoy is commits that write one shard, each on the content that the one before it leaves. They come in one
// message, so only the first can name the version that it follows. Each of the others names a seat instead, which
// is a number that stands for one attempt with one content. It is placed only if that seat made the shard's last write.
//
// The shard's revision is each member's first event. The log never
// shows a convoy, since the sequencer fills in each delta's base. Only the first member waits for tickets.

import (
	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// A seat is a member of a convoy that has been placed.
type seat struct {
	number   uint64
	position readgate.Position
}

// follows reports whether a commit was composed on the last seat.
func (s *Sequencer) follows(c *Commit) bool {
	return c.Follows != 0 && c.Follows == s.lastSeat.number && uint(c.Convoyed) < uint(len(c.Checks))
}

// advanceClaim has a member claim that its shard is unchanged since the seat before it.
func (s *Sequencer) advanceClaim(c *Commit) {
	if s.follows(c) {
		c.Checks[c.Convoyed].AsOf = s.lastSeat.position
	}
}

// admitToConvoy completes a member whose checks have passed, or sends it back if the one before it was not placed.
func (s *Sequencer) admitToConvoy(op *Op, r *Result) {
	c := op.Commit
	if r.Status != Placed || r.Rejection != nil {
		return
	}
	if c.Follows != 0 {
		var revision event.Revision
		if !s.follows(c) || len(op.Events) == 0 || wire.Unmarshal(op.Events[0].Body, &revision) != nil {
			*r = Result{Status: Moved, Moved: []int{c.Convoyed}}
			return
		}
		revision.Base = s.lastSeat.position
		op.Events[0].Body = wire.Marshal(&revision)
	}
	s.lastSeat = seat{c.Seat, s.position + 1}
}
