package replica

import (
	"readgate"
	"readgate/internal/core/session"
)

// AtHand answers those questions to a store that its own replicas can answer at once. It waits
// for no other node and no entry of the log, so a goroutine that serves many requests may ask it.
type AtHand struct{ store *Store }

// AtHandIn returns that of a store.
func AtHandIn(s *Store) AtHand { return AtHand{s} }

// current returns the replica of an owner's partition, if that has applied a position and keeps up with the log.
func (a AtHand) current(owner readgate.ID, atLeast readgate.Position) *replica {
	if a.store.lagging() {
		return nil
	}
	return a.store.local(owner, atLeast)
}

// View is Store.View, or returns nil. It does so too if it might have to read a file of tombstones.
func (a AtHand) View(request ViewRequest) *View {
	r := a.current(request.Session, request.AtLeast)
	if r == nil || a.store.ReadsTombstones() {
		return nil
	}
	q := request.Room.newQuery()
	q.ViewRequest = request
	if view, err := q.answer(r); err == nil {
		return view
	}
	return nil
}

// Head is Store.HeadOf, or returns nil.
func (a AtHand) Head(shard readgate.ID, asking Asker, atLeast readgate.Position) *Head {
	if r := a.current(shard, atLeast); r != nil {
		if head, err := (&headQuery{subject: shard, asking: asking}).answer(r); err == nil {
			return head
		}
	}
	return nil
}

// Applied returns how far the node has applied the log, and whether Store.Versions answers at once for that position.
func (a AtHand) Applied() (_ readgate.Position, answers bool) {
	return readgate.Position(a.store.applied.Get()), a.store.HoldsAll()
}

// Stake is Store.Stake, or reports false.
func (a AtHand) Stake(request *StakeRequest) (stake session.Stake, ok bool) {
	r := a.store.local(request.Session, request.Decided)
	if r == nil {
		return stake, false
	}
	stake, err := r.stake(request)
	return stake, err == nil
}
