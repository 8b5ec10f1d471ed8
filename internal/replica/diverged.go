package replica

import (
	"context"
	"errors"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
	"readgate/internal/net/wire"
	"readgate/internal/storage/pebbledb"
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

// dropGivenUp withdraws a replica, and sets its checkpoint aside unless that is from before the loss.
func (s *Store) dropGivenUp(r *replica, m *cluster.Map) {
	s.membership.Lock() // no new copy can begin while it is live
	if r.close(); s.live.Load()[r.number] == r && m.GaveUp(r.at.stamp.Position) {
		s.setAside(r)
	}
	s.membership.Unlock()
	s.withdraw(r)
}

// setAside keeps a closed replica from being loaded again. Its records stay until a peer offers a copy,
// since the replica that stopped in time may have been lost meanwhile.
func (s *Store) setAside(r *replica) {
	batch := s.db.NewBatch()
	err := pebbledb.Commit(batch, errors.Join(batch.Delete(r.key(checkpoints), nil), batch.Set(r.key(givenUp), wire.Marshal(&r.at), nil)))
	if err != nil {
		s.Env.Fatal(err)
	}
}
