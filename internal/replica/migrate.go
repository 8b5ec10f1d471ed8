package replica

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
	"readgate/internal/storage/pebbledb"
	"readgate/internal/storage/tombstone"
)

// Up to format 6 each tombstone was a record in the database, and a key had none while it had an outcome.
// A node moves them to files when it starts. One checkpoint of each partition both names the files and
// deletes the records, so a node that is killed meanwhile has the one or the other, and goes on from there.

const (
	// maxMigrating bounds the memory, of which each partition takes about 60 MB.
	maxMigrating = 8
	// manyTombstones in a partition are worth a line in the log.
	manyTombstones = 1 << 20
	// someTombstones in a partition are worth a flush, so that they need not be moved again, and a compaction.
	// Pebble would leave their tables until as much had been written again.
	someTombstones = 16 << 10
)

// A migration is what a partition remembers of the move of its tombstones to files.
type migration struct {
	hadKeys     bool // that had expired
	uncompacted bool
}

func (m *migration) Fields(c *wire.Codec) {
	c.Bool(&m.hadKeys)
	c.Bool(&m.uncompacted)
}

// migrateTombstones moves the tombstones of the replicas that have no set on disk. Nothing else is running.
func (s *Store) migrateTombstones() error {
	makeRoom := sync.OnceValue(s.deleteAbandoned)
	var group errgroup.Group
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxMigrating, 1+int(s.MemoryBytes>>27)))
	for _, r := range s.replicas() {
		if !r.hadTombstones {
			group.Go(func() error { return r.migrateTombstones(makeRoom) })
		}
	}
	if err := group.Wait(); err != nil || !slices.ContainsFunc(s.replicas(), func(r *replica) bool { return r.migration.uncompacted }) {
		return err
	}
	s.Env.Logger.Info("compacting the database, from which tombstones have moved")
	if !s.flush() {
		return errNotSaved
	}
	if err := s.db.Compact(context.Background(), []byte{0}, []byte{0xff, 0xff}, true); err != nil {
		return pebbledb.Classify(err)
	}
	for _, r := range s.replicas() {
		if r.migration.uncompacted {
			r.migration.uncompacted = false
			_ = r.with(func() { r.set(r.key(migrations), r.encode(&r.migration)) }) // a failure has been reported
		}
	}
	return nil
}

var errNotSaved = errors.New("the moved tombstones could not be saved")

// deleteAbandoned deletes the files that no record names, as a move that was killed leaves them.
func (s *Store) deleteAbandoned() error {
	if !s.flush() {
		return errNotSaved
	}
	return s.tombstones.DeleteUnheld()
}

// migrateTombstones calls makeRoom before it moves the first.
func (r *replica) migrateTombstones(makeRoom func() error) error {
	moved := 0
	err := r.tombstones.Import(context.Background(), func(add func(readgate.ID, tombstone.Kind) error) error {
		return r.eachOldTombstone(func(id readgate.ID, kind tombstone.Kind) error {
			if err := makeRoom(); err != nil {
				return err
			}
			if moved++; moved == manyTombstones {
				r.store.Env.Logger.Info("moving a partition's tombstones out of the database, which is done once", "partition", r.number)
			}
			return add(id, kind)
		})
	})
	if err != nil || moved == 0 {
		return err
	}
	_ = r.with(func() { // the checkpoint reports a failure
		r.migration.uncompacted = moved >= someTombstones
		r.set(r.key(migrations), r.encode(&r.migration))
		for _, t := range []table{oldPrunedNames, oldExpiredKeys, usedKeys} {
			r.check(r.batch.DeleteRange(r.key(t), r.key(t+1), nil))
		}
	})
	if _, err := r.checkpoint(); err != nil {
		return err
	}
	if moved >= someTombstones && !r.store.flush() {
		return errNotSaved
	}
	return nil
}

func (r *replica) eachOldTombstone(visit func(readgate.ID, tombstone.Kind) error) error {
	for _, t := range []table{oldPrunedNames, oldExpiredKeys, usedKeys, outcomes} {
		var failure error
		err := pebbledb.Scan(r.store.db, r.key(t), r.key(t+1), func(key, value []byte) bool {
			var held heldOutcome
			r.migration.hadKeys = r.migration.hadKeys || t == oldExpiredKeys
			switch id := readgate.ID(key[2:]); {
			case t == oldPrunedNames:
				failure = errors.Join(visit(id, tombstone.PrunedName), r.keepOldState(id, value))
			case t == usedKeys: // those lists outlived their sessions' records
				failure = visit(decisionOf(id), tombstone.UnlistedKeys)
			case t == oldExpiredKeys || wire.Unmarshal(value, &held) != nil || (&event.Decision{Outcome: held.outcome}).Keyed():
				failure = visit(id, tombstone.UsedKey)
			}
			return failure == nil
		})
		if err = errors.Join(err, failure); err != nil {
			return err
		}
	}
	return nil
}

// keepOldState makes a session of a tombstone from before format 4. That was a whole state, whose last reset may be recent enough to refuse another.
func (r *replica) keepOldState(id readgate.ID, state []byte) error {
	if len(state) == 0 {
		return nil
	}
	return r.with(func() {
		if s := r.findSession(id, false, nil); s.storedBytes == 0 && r.decode(state, &s.State) {
			r.saveSession(id, s)
		}
	})
}
