package replica

import (
	"context"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
)

// diverged returns why the node must stop, now that some replicas have applied entries that the log lacks.
//
// If an operator has given those up, the replicas are dropped, since every partition had one that stopped in time.
// The node then only has to start again, to forget its caches, and keeps its log, its vote and its other replicas.
// After any other loss they may be the last copies, and are left as they are.
func (s *Store) diverged(ctx context.Context, at *cursor, logShowsLoss bool) error {
	// Only the map says which loss it is. Meanwhile they answer nothing new, since they are below its floor.
	for began := time.Now(); logShowsLoss && !at.hasLost(s.Directory.Map()) && time.Since(began) < timing.GoneAfter; {
		if !wait.For(ctx, reviewEvery) {
			break
		}
	}
	m, dropped := s.Directory.Map(), false
	for _, r := range at.replicas {
		if r != nil && m.GaveUp(r.position()) {
			s.dropGivenUp(r, m)
			dropped = true
		}
	}
	if !dropped {
		return consensus.ErrDiverged
	}
	s.flush()
	return consensus.ErrServedLost
}

// dropGivenUp withdraws a replica, and erases its checkpoint unless that is from before the loss.
func (s *Store) dropGivenUp(r *replica, m *cluster.Map) {
	s.membership.Lock() // no new copy can begin while it is live
	if r.close(); s.live.Load()[r.number] == r && m.GaveUp(r.at.stamp.Position) {
		s.erase(r.number)
	}
	s.membership.Unlock()
	s.withdraw(r)
}
