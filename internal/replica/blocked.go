package replica

import (
	"slices"

	"readgate"
	"readgate/internal/core/cluster"
)

// reportBlocked says in a report whether the node's replicas are stuck at a bundle that every holder has lost, and where.
// The earliest is just before that bundle's entry. After a restart some may be further on, since each begins at its own checkpoint.
//
// It says so only once the disk has them there. The log may then be cut, and the replicas that are further may be erased.
func (s *Store) reportBlocked(report *cluster.Report) {
	if u := s.Peer.Feeds().Unreached(); u == nil || !u.Lost {
		return
	}
	var positions []readgate.Position
	replicas := s.replicas()
	for _, r := range replicas {
		positions = append(positions, r.position())
	}
	if len(positions) == 0 {
		return
	}
	if slices.ContainsFunc(replicas, (*replica).unsaved) {
		s.saveNow.Store(true)
		s.bells.keep.ring()
		return
	}
	report.Blocked, report.BlockedAt, report.Furthest = true, slices.Min(positions), slices.Max(positions)
	for i, r := range replicas {
		if positions[i] == report.BlockedAt {
			report.Stopped.Add(r.number)
		}
	}
}

// unsaved reports whether the replica has applied an entry that its checkpoint on disk lacks. It takes no lock.
func (r *replica) unsaved() bool { return r.saved.Load() < r.progress.Load().applied.Load() }
