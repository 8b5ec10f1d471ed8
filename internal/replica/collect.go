package replica

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
	"readgate/internal/storage/blob"
	"readgate/internal/storage/pebbledb"
)

// collectAll collects each replica after each of its checkpoints, until ctx ends. That can
// take long, and checkpoints must not wait for it: they are what frees memory.
func (s *Store) collectAll(ctx context.Context) {
	for s.bells.collect.await(ctx) {
		for _, r := range s.live.Load() {
			if r != nil && r.untidy.Load() && ctx.Err() == nil {
				s.collect(r)
				_ = r.with(func() { r.untidy.Store(false) }) // so that only a later checkpoint sets it
			}
		}
	}
}

// collect brings a replica back within its budgets. It reads the database without the
// replica's lock, and leaves its changes in the batch for the next checkpoint.
func (s *Store) collect(r *replica) {
	var historyBytes int64
	if r.with(func() { historyBytes = r.at.historyBytes }) != nil {
		return
	}
	now := r.logTime()
	err := cmp.Or(s.collectFilters(r), s.trimHistory(r, historyBytes-s.share(s.HistoryBytes), now), s.collectSessions(r))
	if err == nil {
		err = s.collectKeys(r, now)
	}
	if err != nil {
		s.Env.Fatal(err)
	}
}

// collectKeys shrinks the outcomes that are past the cluster's retention, if it is the partition's turn.
func (s *Store) collectKeys(r *replica, now time.Duration) error {
	m := s.Directory.Map()
	if m == nil || m.Settings.Rules.KeyRetention == 0 {
		return nil
	}
	// Partitions take turns, so that the work is spread over the time between searches.
	retention := max(m.Settings.Rules.KeyRetention, 2*timing.CommitLifetime)
	every := retention / 4
	search := int64((now + every/cluster.MaxPartitions*time.Duration(r.number)) / every)
	if search == r.keySearch || now <= retention {
		return nil
	}
	r.keySearch = search
	return s.expireKeys(r, now-retention)
}

// each decodes the records of a range of keys, one after the other into the same
// place, until visit returns false.
func each[M any, P interface {
	*M
	wire.Message
}](s *Store, lower, upper []byte, visit func(key []byte, m *M) bool) error {
	var bad error
	m := new(M)
	err := pebbledb.Scan(s.db, lower, upper, func(key, value []byte) bool {
		bad = wire.Unmarshal(value, P(m))
		return bad == nil && visit(key, m)
	})
	if bad != nil {
		return pebbledb.Damaged(bad)
	}
	return err
}

// trimHistory drops the longest superseded chains, whole, until excess bytes are gone.
// Replicas need not agree on this: only operators, snapshots and diffs read history.
func (s *Store) trimHistory(r *replica, excess int64, now time.Duration) error {
	var keys [][]byte
	var blobs []blob.ID
	var freed int64
	var reached trimmed
	held := s.holds.oldest()
	err := each(s, r.key(superseded), r.key(superseded+1), func(key []byte, chain *oldChain) bool {
		ended := endOf(key)
		if freed >= excess || now-chain.ended < timing.MinHistoryAge || ended > held && excess-freed <= heldBudgets*s.share(s.HistoryBytes) {
			return false
		}
		reached.to = ended
		shard := readgate.ID(key[len(key)-len(readgate.ID{}):])
		keys, freed = append(keys, bytes.Clone(key)), freed+chain.bytes
		//sim:probe history trimmed
		for _, l := range chain.links {
			keys = append(keys, r.revisionKey(shard, l.version))
		}
		if chain.staged {
			blobs = append(blobs, chain.blob)
		}
		return true
	})
	if err != nil {
		return err
	}
	_ = r.with(func() { // if it has gone, the sweep finds its blobs
		for _, key := range keys {
			r.delete(key)
		}
		if r.at.historyBytes -= freed; reached.to != 0 {
			r.set(r.key(horizon), wire.Marshal(&reached))
		}
		for _, id := range blobs {
			delete(r.missing, id)
			s.blobs.Delete(id)
		}
	})
	return nil
}

// expireKeys shrinks the outcomes decided before a log time to tombstones.
// Replicas need not agree on when: with either, the key is never run again.
func (s *Store) expireKeys(r *replica, before time.Duration) error {
	type expiry struct {
		key      readgate.ID
		internal bool
	}
	var expired []expiry
	var outcome event.Outcome
	err := each(s, r.key(outcomes), r.key(outcomes+1), func(key []byte, held *heldOutcome) bool {
		if held.Time < before {
			expired = append(expired, expiry{readgate.ID(key[2:]), wire.Unmarshal(held.outcome, &outcome) == nil && outcome.Internal})
		}
		return true
	})
	for chunk := range slices.Chunk(expired, 512) {
		_ = r.with(func() { // a replica that has gone needs no collecting
			for _, e := range chunk {
				if r.delete(r.key(outcomes, e.key[:]...)); !e.internal {
					r.setTombstone(expiredKeys, e.key)
				}
			}
		})
	}
	return err
}
