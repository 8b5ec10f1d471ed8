package replica

import (
	"time"

	"readgate"
	"readgate/internal/core/cluster"
)

// A node fetches what it lacks in two stages, each with its own lists and its own worker. The first gives a
// partition its copy back. The second may have a thousand times as much to fetch, so it gives way to the first.
type stage int

const (
	// currentBlobs are those of current versions, and attachments.
	currentBlobs stage = iota
	oldBlobs
	stages
)

func (b *missingBlob) stage() stage {
	if b.ended == 0 || b.attachment {
		return currentBlobs
	}
	return oldBlobs
}

// complete reports whether the replica has every event up to a position, and their blobs of a stage and of those before it.
// It takes no lock, since Raft's goroutine calls it. It reads in the order in which a blob passes, and so overlooks none.
func (r *replica) complete(upTo stage, at readgate.Position) bool {
	if r.position() < at {
		return false
	}
	for st := range upTo + 1 {
		if earliest := r.missing[st].earliest.Load(); earliest != 0 && readgate.Position(earliest) <= at {
			return false
		}
	}
	return true
}

// whole reports whether the replica has every event and blob up to a position.
func (r *replica) whole(at readgate.Position) bool { return r.complete(oldBlobs, at) }

// stranded reports whether the replica misses blobs, and its sources have denied having any of them.
func (r *replica) stranded() (stranded bool) {
	for st := range stages {
		if m := &r.missing[st]; m.earliest.Load() != 0 {
			if stranded = m.denied.Load(); !stranded {
				break
			}
		}
	}
	return stranded
}

// inFirstStage reports whether a replica, which may be nil, lacks current blobs from before it was given its partition.
// Later ones do not count, since under load some are always on their way.
func inFirstStage(_ *cluster.Partition, r *replica) bool {
	if r == nil {
		return true
	}
	t := r.assignment.Load()
	return t == nil || !r.complete(currentBlobs, t.since)
}

// givesWayFor is how long a first stage may stand still before old versions stop waiting for it. It may never end.
const givesWayFor = stuckAfter / 2

func (s *Store) advanceFirstStage() { s.firstStageAdvanced.Store(new(time.Now())) }

// givesWay reports whether a stage must wait for an earlier one, of any partition.
func (s *Store) givesWay(st stage) bool {
	last := s.firstStageAdvanced.Load()
	return st == oldBlobs && last != nil && time.Since(*last) < givesWayFor && len(s.heldWhere(inFirstStage)) > 0
}
