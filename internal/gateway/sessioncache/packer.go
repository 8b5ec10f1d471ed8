package sessioncache

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"readgate"
	"readgate/internal/base/timing"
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

// pack packs what the node knows to be current. It asks replicas about the other reads from before its writes, and then packs these too.
func (p *packer) pack() {
	p.mu.Lock()
	wanted := p.wanted
	p.wanted = nil
	p.mu.Unlock()

	// again says of each session whether it has been given a pack that may lack some reads.
	again, unknown := map[readgate.ID]bool{}, map[readgate.ID]struct{}{}
	for _, session := range wanted {
		lacking := false
		repacked := p.repack(session, false, func(shard readgate.ID) { unknown[shard], lacking = struct{}{}, true })
		if lacking {
			again[session] = repacked
		}
	}
	if len(again) == 0 {
		return
	}
	//sim:probe old reads checked for a pack
	p.follower.RLock()
	after := p.follower.after // so a replica that lags can answer
	p.follower.RUnlock()
	ctx, cancel := context.WithTimeout(context.Background(), 2*timing.AskTimeout)
	defer cancel()
	p.follower.olderVersions(ctx, p.replicas, slices.Collect(maps.Keys(unknown)), after, func() {})
	for session, repacked := range again {
		p.repack(session, repacked, func(readgate.ID) {})
	}
}

// repack checks a session's pack. It makes a new one if it must or that is due, and reports whether it has tried. lacks is as in writes.isCurrent.
func (p *packer) repack(session readgate.ID, must bool, lacks func(shard readgate.ID)) (tried bool) {
	p.table.with(session, false, func(e *entry) {
		w := &p.follower.writes
		w.RLock()
		defer w.RUnlock()
		e.catchUp()
		if e.packing, e.unchecked = false, false; w.buckets == nil || !e.hasPast {
			return
		}
		if tried = w.checkAfresh(&e.state, lacks) && (must || e.wantsNewPack()); tried {
			e.state.Repack(w.through, func(shard readgate.ID, version, asOf readgate.Position) bool {
				return w.isCurrent(shard, version, asOf, lacks)
			})
		}
		e.measure()
	})
	return tried
}
