package replica

import (
	"bytes"
	"context"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/replica/route"
	"readgate/internal/storage/tombstone"
)

// A key gets its tombstone when it is decided, so that its outcome can later be dropped unread. A session's name
// gets one when its record goes: see prune.go. No tombstone is ever removed: see revive.go.
//
// There is no bound on their number, so applying an event never looks for one. Only a question does, and it
// reads files after it has let go of the replica's lock. Events are applied to a new state regardless, and
// that state does not count while its name has a tombstone.

// TombstonesDir is the store's subdirectory for their files.
const TombstonesDir = "tombstones"

// tombstoneShare is Store.MemoryBytes over the memory for them.
const tombstoneShare = 12

func (s *Store) openTombstones() (err error) {
	s.tombstones, err = tombstone.Open(tombstone.Options{Env: s.Env.In(TombstonesDir), MemoryBytes: s.MemoryBytes / tombstoneShare})
	return err
}

// keepTombstones merges, scrubs and mends them, until ctx ends.
func (s *Store) keepTombstones(ctx context.Context) {
	damaged := newBell()
	s.workers.Go(func() { s.mendTombstones(ctx, damaged) })
	s.tombstones.Run(ctx, damaged.ring)
}

// TombstoneUsage returns what the store has of them.
func (s *Store) TombstoneUsage() tombstone.Usage { return s.tombstones.Usage() }

// loadTombstones opens the replica's set, which has no records yet if the partition is new or of an earlier format.
func (r *replica) loadTombstones() (hadRecords bool) {
	var records []tombstone.Record
	r.scan(r.store.db, r.key(tombstoneRecords), r.key(tombstoneRecords+1), func(key, value []byte) bool {
		records = append(records, tombstone.Record{Key: bytes.Clone(key[2:]), Value: bytes.Clone(value)})
		return true
	})
	if r.err != nil {
		return false
	}
	var err error
	r.tombstones, err = r.store.tombstones.Load(r.number, records)
	r.checkDecoded(err)
	r.loadRevivals()
	r.get(r.key(migrations), &r.migration)
	return len(records) > 0
}

// saveTombstones adds the set's changes to a checkpoint, which commit then hands to the database.
func (r *replica) saveTombstones(commit func() error) error {
	r.saveRevivals()
	return r.tombstones.Save(func(records []tombstone.Record) error {
		for _, record := range records {
			if key := r.key(tombstoneRecords, record.Key...); record.Value == nil {
				r.delete(key)
			} else {
				r.set(key, record.Value)
			}
		}
		return commit()
	})
}

// bury makes the tombstone of a session whose record is about to go, if it needs one.
func (r *replica) bury(id readgate.ID, s *cachedSession) {
	if s.Pruned() {
		r.markPruned(id, s)
	} else if s.keys.any() {
		//sim:plant forgotten-session-has-no-keys skip
		r.mark(id, s, tombstone.UnlistedKeys)
	}
	r.dropLists(id, &s.keys)
}

func (r *replica) markPruned(id readgate.ID, s *cachedSession) {
	//sim:probe fingerprint of a session made
	r.mark(id, s, tombstone.PrunedName)
	//sim:plant revival-outlasts-pruning skip
	r.endRevival(id)
}

func (r *replica) mark(id readgate.ID, s *cachedSession, kind tombstone.Kind) {
	r.tombstones.Add(id, kind)
	r.noteChangedName(s)
}

// A standing is what the tombstones say of a session's name.
type standing struct {
	known bool
	// pruned is set if it has a tombstone that counts. If it has one that a reset has overridden, that was at revivedAt.
	pruned    bool
	revivedAt readgate.Position
	// unlistedKeys is set if the name may have used keys that its session does not list.
	unlistedKeys bool
	// repeatable is set if a key of its may count as new once its outcome has gone.
	repeatable bool
}

// noteChangedName drops what has been found out about a name, also by a lookup that is under way.
func (r *replica) noteChangedName(s *cachedSession) {
	s.standing = standing{}
	r.changedNames++
}

// A nameProbe is a lookup of a session's standing. It begins under the replica's lock, and answers as of then.
type nameProbe struct {
	standing
	id           readgate.ID
	probe        tombstone.Probe
	revival      readgate.Position
	changedNames uint64
}

// tokensSession is never looked up: it has no reads to lose, and none of its commits can be applied twice.
// So tokens can be revoked, and epochs retired, also when tombstones have been lost.
var tokensSession = readgate.SessionID(readgate.TokensSession)

func (r *replica) probeName(id readgate.ID, s *cachedSession) nameProbe {
	if id == tokensSession {
		return nameProbe{standing: standing{known: true, unlistedKeys: true, repeatable: true}}
	}
	if s.standing.known {
		return nameProbe{standing: s.standing}
	}
	p := nameProbe{id: id, probe: r.tombstones.Probe(id), revival: r.revivedAt(id), changedNames: r.changedNames}
	if !p.probe.NeedsDisk() && p.finish() == nil {
		s.standing = p.standing
	}
	return p
}

func (p *nameProbe) finish() error {
	kinds, err := p.probe.Finish()
	if err != nil {
		return err
	}
	p.known, p.unlistedKeys = true, kinds.Has(tombstone.UnlistedKeys)
	if kinds.Has(tombstone.PrunedName) {
		p.pruned, p.revivedAt, p.unlistedKeys = p.revival == 0, p.revival, true
	}
	return nil
}

// standingOf ends a probe. The caller does not hold the lock. If this replica cannot tell, another is to be asked.
func (r *replica) standingOf(p *nameProbe) (standing, error) {
	if p.known {
		return p.standing, nil
	}
	if p.finish() != nil {
		return standing{}, route.ErrNotHere
	}
	return p.standing, r.with(func() {
		if s := r.cachedSession(p.id); s != nil && r.changedNames == p.changedNames {
			s.standing = p.standing
		}
	})
}

// ReadsTombstones reports whether views may have to read files.
func (s *Store) ReadsTombstones() bool { return s.tombstones.ReadsFiles() }

// A keyProbe is a lookup of whether a key has been used. Like a nameProbe it begins under the replica's lock.
type keyProbe struct {
	probe tombstone.Probe
	// listedAsNew is set if the session's record lists all the keys that it has used, and not this one.
	// That settles it, unless the name's standing has unlistedKeys.
	listedAsNew bool
}

// listsAllKeys reports whether a session's list of keys and its standing can prove a key to be new. Earlier formats
// kept such lists too, but a small cluster never relied on them. So they are not trusted, and their keys are looked up.
func (r *replica) listsAllKeys(key readgate.ID) bool {
	return r.allKeysListed && (!r.migration.hadKeys || key.Epoch() != 0)
}

func (r *replica) probeKey(key readgate.ID, s *cachedSession) keyProbe {
	return keyProbe{r.tombstones.Probe(key), r.listsAllKeys(key) && s.keys.ruleOut(event.HashOfKey(key))}
}

// used ends a probe. With a name for each task, the name's lookup answers for the key too.
func (p *keyProbe) used(name standing) (bool, error) {
	if name.repeatable {
		return false, nil
	}
	//sim:plant unlisted-key-taken-for-new true 2
	if p.listedAsNew && !name.unlistedKeys {
		return false, nil
	}
	kinds, err := p.probe.Finish()
	if err != nil {
		return false, route.ErrNotHere
	}
	return kinds.Has(tombstone.UsedKey), nil
}
