package replica

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/net/wire"
	"readgate/internal/storage/paged"
	"readgate/internal/storage/pebbledb"
)

// reviewsPerCycle is how often the node's budgets are looked at, at most, in the longest cycle of checkpoints.
const reviewsPerCycle = 10

// collectAll collects each replica after each of its checkpoints, and keeps the node within its budgets, until ctx
// ends. That can take long, and checkpoints must not wait for it: they are what frees memory.
func (s *Store) collectAll(ctx context.Context) {
	var reviewed time.Time
	review := func() {
		if time.Since(reviewed) < s.CheckpointEvery/reviewsPerCycle {
			return
		}
		if err := errors.Join(s.trimHistory(ctx), s.planPruning()); err != nil {
			s.Env.Fatal(err)
		}
		s.trimRecord(ctx)
		reviewed = time.Now()
	}
	for s.bells.collect.await(ctx) {
		for _, r := range s.live.Load() {
			if r != nil && r.untidy.Load() && ctx.Err() == nil {
				review()
				s.collect(r)
				_ = r.with(func() { r.untidy.Store(false) }) // so that only a later checkpoint sets it
			}
		}
	}
}

// collect forgets what a replica no longer has to keep. It reads the database without the
// replica's lock, and leaves its changes in the batch for the next checkpoint.
func (s *Store) collect(r *replica) {
	if r.with(func() {}) != nil {
		return
	}
	r.checkRevivals()
	err := cmp.Or(s.collectFilters(r), s.collectSessions(r))
	if err == nil {
		err = s.collectKeys(r, r.logTime())
	}
	if err != nil {
		s.Env.Fatal(err)
	}
	r.dropRevisionPages()
	erasePurged(r) // last, since the database has what this rewrites only after the next checkpoint
	r.mergeIndex(&r.pages.sessions)
	r.mergeIndex(&r.pages.outcomes)
}

// collectKeys drops the outcomes that are past the cluster's retention. Replicas need not
// agree on when: with an outcome or with only its tombstone, a key is never run again.
func (s *Store) collectKeys(r *replica, now time.Duration) error {
	retention := s.keyRetention()
	if retention == 0 {
		return nil
	}
	r.dropOutcomes(now - retention)
	// The tables have to be searched. Partitions take turns, so that the work is spread out.
	every := retention / 4
	search := int64((now + every/cluster.MaxPartitions*time.Duration(r.number)) / every)
	if search == r.keySearch || now <= retention {
		return nil
	}
	r.keySearch = search
	return errors.Join(s.expireKeys(r, now-retention), s.expireAttachments(r, now-retention))
}

// keyRetention returns how long outcomes are kept, or 0 if none may be dropped.
func (s *Store) keyRetention() time.Duration {
	m := s.Directory.Map()
	if m == nil || m.Settings.Rules.KeyRetention == 0 {
		return 0
	}
	return max(m.Settings.Rules.KeyRetention, 2*timing.CommitLifetime)
}

// dropOutcomes drops the pages whose outcomes were all decided before a log time. The caller does not hold mu.
func (r *replica) dropOutcomes(before time.Duration) {
	r.dropPages(&r.pages.outcomes, func(_ uint64, page paged.Page) bool {
		//sim:plant outcome-dropped-early true
		return time.Duration(page.Mark()) < before
	})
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

// expireKeys drops the table's outcomes that were decided before a log time. Their keys have tombstones.
func (s *Store) expireKeys(r *replica, before time.Duration) error {
	var expired []readgate.ID
	err := each(s, r.key(outcomes), r.key(outcomes+1), func(key []byte, held *heldOutcome) bool {
		if held.Time < before {
			expired = append(expired, readgate.ID(key[2:]))
		}
		return true
	})
	for chunk := range slices.Chunk(expired, 512) {
		_ = r.with(func() { // a replica that has gone needs no collecting
			for _, key := range chunk {
				r.delete(r.key(outcomes, key[:]...))
			}
		})
	}
	return err
}
