package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/net/wire"
	"readgate/internal/storage/pebbledb"
)

// All of a node's partitions share its room for history; see reach.go. Past that, whole chains are dropped, beginning with
// those that were superseded longest ago. The log must first have a horizon that allows it; see horizon.go.

// maxTrimmed bounds the chains that are dropped in one step.
const maxTrimmed = 16 << 10

// A trimming is one replica's part in a step.
type trimming struct {
	*replica
	next *pebble.Iterator // at its oldest chain that stays

	chosen []trimmedChain
}

type trimmedChain struct {
	key []byte
	oldChain
}

func (c *trimmedChain) end() cluster.Stamp {
	return cluster.Stamp{Position: endOf(c.key), Time: c.ended}
}

// horizonsFor returns the horizons that allow the chosen chains to be dropped.
func horizonsFor(trimmings []*trimming) (moves []horizonMove) {
	for _, t := range trimmings {
		if len(t.chosen) > 0 {
			moves = append(moves, horizonMove{t.replica, t.chosen[len(t.chosen)-1].end()})
		}
	}
	return moves
}

// trimHistory brings the node's history back within its budget, as far as checkpoints have saved it.
func (s *Store) trimHistory(ctx context.Context) error {
	for more := true; more && ctx.Err() == nil; {
		use := s.historyUse()
		room, limit := s.historyRoom(use)
		if use.bytes <= s.HistoryBytes {
			return nil
		}
		if use.bytes > room {
			s.historyLimit.Store(limit)
		}
		var trimmings []*trimming
		var err error
		for _, r := range s.replicas() {
			// The database has the chains that were dropped before, until the next checkpoint.
			from := r.key(superseded)
			if r.lastTrimmed != nil {
				from = append(bytes.Clone(r.lastTrimmed), 0)
			}
			next, openErr := s.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: r.key(superseded + 1)})
			if err = errors.Join(err, openErr); openErr == nil {
				next.First()
				trimmings = append(trimmings, &trimming{replica: r, next: next})
			}
		}
		if err == nil {
			more, err = s.chooseOldest(trimmings, use.bytes, room)
		}
		for _, t := range trimmings {
			err = errors.Join(err, pebbledb.Classify(t.next.Close()))
		}
		if err != nil {
			return err
		}
		if !s.moveHorizons(ctx, horizonsFor(trimmings)...) {
			return nil // without the log no history is added either
		}
		for _, t := range trimmings {
			t.drop()
		}
	}
	return nil
}

// chooseOldest chooses the chains that are too old or have no room, and reports whether it had to stop short at maxTrimmed.
func (s *Store) chooseOldest(trimmings []*trimming, keptBytes, room int64) (more bool, err error) {
	held := s.holds.oldest()
	left := slices.DeleteFunc(slices.Clone(trimmings), func(t *trimming) bool { return !t.next.Valid() })
	slices.SortFunc(left, byOldest)
	for chosen := 0; keptBytes > s.HistoryBytes && len(left) > 0; chosen++ {
		if chosen == maxTrimmed {
			return true, nil
		}
		t := left[0]
		key := t.next.Key()
		var chain oldChain
		value, err := t.next.ValueAndErr()
		if err != nil {
			return false, pebbledb.Classify(err)
		}
		if err := wire.Unmarshal(value, &chain); err != nil {
			return false, pebbledb.Damaged(err)
		}
		age := t.logTime() - chain.ended
		if age < timing.MinHistoryAge || endOf(key) > held && keptBytes-room <= heldBudgets*s.HistoryBytes {
			break
		}
		//sim:plant expired-history-kept true 2
		if keptBytes <= room && age < s.HistoryRetention {
			//sim:probe history kept for its age
			break
		}
		//sim:probe history trimmed
		t.chosen, keptBytes = append(t.chosen, trimmedChain{bytes.Clone(key), chain}), keptBytes-chain.bytes
		if left = slices.Delete(left, 0, 1); t.next.Next() {
			i, _ := slices.BinarySearchFunc(left, t, byOldest)
			left = slices.Insert(left, i, t)
		}
	}
	return false, nil
}

func byOldest(a, b *trimming) int { return cmp.Compare(endOf(a.next.Key()), endOf(b.next.Key())) }

// drop deletes the chosen chains, in the batch for the next checkpoint.
func (t *trimming) drop() {
	for chains := range slices.Chunk(t.chosen, revisionsPerLock) {
		t.lastTrimmed = chains[len(chains)-1].key
		_ = t.with(func() { // if it has gone, the sweep finds its blobs
			for i := range chains {
				t.dropChain(&chains[i])
			}
			t.trimmed = trimmed(chains[len(chains)-1].end())
			t.set(t.key(trimmedTo), wire.Marshal(&t.trimmed))
		})
	}
}

// dropChain deletes an old chain. Its revisions that are in pages stay until those pages are dropped.
func (r *replica) dropChain(old *trimmedChain) {
	shard := shardOf(old.key)
	h := r.head(shard)
	h.keptFrom = endOf(old.key)
	r.changeHead(shard, h)
	r.delete(old.key)
	r.delete(r.pastChainKey(shard, old.start()))
	for _, l := range old.links {
		if l.version <= r.at.pagedAfter && l.version < h.keptFrom {
			r.delete(r.revisionKey(shard, l.version))
		}
	}
	r.at.historyBytes, r.at.revisionBytes = r.at.historyBytes-old.bytes, r.at.revisionBytes-old.recordBytes
	if old.staged {
		r.doWithout(old.blob)
		r.store.blobs.Delete(old.blob)
	}
}
