// Package convoy lets commits that do not depend on a shard's exact version write it together.
//
// Each write is composed on the version before it, so a shard could take only one write in each round of Raft. But any version will
// do for a commit that writes the shard blindly, or that has read only parts of it, as long as the write fits and the parts are the
// same. So it is in observe mode, once a write is known to rest on a stale read or on none.
//
// If such a shard is contended or large, the commit is judged without its write to that shard, and waits as a [Rider]. A convoy is a
// goroutine that composes each rider's write on the result of the one before, has judge.Decide judge a copy of the rider's facts with
// that base, and submits all the accepts together; see the sequencer's convoy.go. Riders that share a shard share a convoy.
//
// A convoy tries a rider again only if that has lost a race for a shard that it left to the convoy. A rider that
// does not fit, or that gets any other answer, goes back to its own commit. The convoy never changes that commit.
package convoy

import (
	"iter"
	"slices"
	"sync"

	"readgate"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway/maker"
	"readgate/internal/gateway/queues"
)

// A Station has one gateway's running convoys. Set its exported fields before its first use.
type Station struct {
	*maker.Node
	Sequencer *submit.Client
	Directory *cluster.Directory

	// lines are for the commits that lose races and cannot ride.
	lines queues.ByShard

	mu      sync.Mutex
	byShard map[readgate.ID]*convoy // which has claimed it
}

func (s *Station) hasConvoy(shard readgate.ID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byShard[shard] != nil
}

// join adds a ride to the convoy of the first of its shards that has one, or starts a convoy.
// That convoy takes over the claims on its other shards. Two that shared a shard would each need a turn.
func (s *Station) join(r *ride) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var v *convoy
	for i := 0; i < len(r.legs) && v == nil; i++ {
		v = s.byShard[r.legs[i].id]
	}
	if v == nil {
		v = &convoy{station: s, byShard: map[readgate.ID]*lane{}}
		go v.run()
	}
	v.waiting = append(v.waiting, r)
	for id := range r.claims {
		if s.byShard[id] != v {
			delete(s.byShard, id)
		}
	}
	s.claim(v, r.claims)
}

// claim gives a convoy those of some shards that no other has.
func (s *Station) claim(v *convoy, shards iter.Seq[readgate.ID]) {
	if s.byShard == nil {
		s.byShard = map[readgate.ID]*convoy{}
	}
	for id := range shards {
		if s.byShard[id] == nil {
			s.byShard[id], v.claimed = v, append(v.claimed, id)
		}
	}
}

// board takes a convoy's waiting rides aboard, and leaves it only their shards and those of its last turn. If it then has none, it must end.
func (s *Station) board(v *convoy) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range v.claimed {
		if s.byShard[id] == v {
			delete(s.byShard, id)
		}
	}
	v.rides, v.waiting, v.claimed = append(v.rides, v.waiting...), nil, v.claimed[:0]
	for _, r := range v.rides {
		s.claim(v, r.claims)
	}
	if len(v.rides) > 0 {
		s.claim(v, slices.Values(v.lastTurn))
	}
}
