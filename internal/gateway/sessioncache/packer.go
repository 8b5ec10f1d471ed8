package sessioncache

import (
	"context"
	"sync"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/event"
)

// A packer packs long sessions' reads while their agents think.
type packer struct {
	replicas Replicas
	table    *table
	follower *follower

	mu     sync.Mutex
	wanted []readgate.ID
}

func (p *packer) want(sessions ...readgate.ID) {
	p.follower.need()
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.wanted) == 0 {
		time.AfterFunc(fetchEvery, p.pack)
	}
	p.wanted = append(p.wanted, sessions...)
}

// versions are those of some shards, each as of a position or later.
type versions struct {
	of map[readgate.ID]readgate.Position
	at readgate.Position
}

// pack packs what the node's own writes show to be current. It asks replicas about the reads from before those, and then packs these too.
func (p *packer) pack() {
	p.mu.Lock()
	wanted := p.wanted
	p.wanted = nil
	p.mu.Unlock()

	known := versions{of: map[readgate.ID]readgate.Position{}}
	var again, unknown []readgate.ID
	for _, session := range wanted {
		lacking := false
		p.repack(session, versions{}, func(shard readgate.ID) {
			if _, listed := known.of[shard]; !listed {
				known.of[shard], unknown = 0, append(unknown, shard)
			}
			lacking = true
		})
		if lacking {
			again = append(again, session)
		}
	}
	if again == nil {
		return
	}
	//sim:probe old reads checked for a pack
	p.follower.RLock()
	known.at = p.follower.after // so a replica that lags can answer
	p.follower.RUnlock()
	ctx, cancel := context.WithTimeout(context.Background(), 2*timing.AskTimeout)
	defer cancel()
	for i, version := range p.replicas.Versions(ctx, unknown, known.at) {
		known.of[unknown[i]] = version
	}
	for _, session := range again {
		p.repack(session, known, func(readgate.ID) {})
	}
}

// repack makes a session's new pack. It calls lacks for each read that is too old for the node's writes, and whose version is not known.
func (p *packer) repack(session readgate.ID, known versions, lacks func(shard readgate.ID)) {
	p.table.with(session, false, func(e *entry) {
		w := &p.follower.writes
		w.RLock()
		defer w.RUnlock()
		if e.packing, e.unchecked = false, false; w.buckets == nil || !e.hasPast {
			return
		}
		if e.catchUp(); !w.check(&e.state) {
			e.state.UnpackAll()
		}
		e.state.Repack(w.through, func(shard readgate.ID, version, asOf readgate.Position) bool {
			if asOf < w.after {
				current, isKnown := known.of[shard]
				if !isKnown {
					lacks(shard)
				}
				//sim:plant old-read-packed-unchecked true 2
				if isKnown && current <= version {
					asOf = known.at
				}
			}
			return version <= w.through && w.spares(event.HashOfShard(shard), asOf)
		})
		e.measure()
	})
}
