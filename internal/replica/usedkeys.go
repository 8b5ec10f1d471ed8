package replica

import (
	"bytes"
	"encoding/binary"
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/storage/pebbledb"
)

// An outcome is stored under its key's ID, so the outcomes cannot tell which keys a session has
// used. A gateway that keeps a session's view must know that, to prove that a key is new. So each
// checkpoint also stores, for each session, the hashes of the keys that it has used since the last.
// Like tombstones they are never dropped, since keys outlive a reset and a session's record.
//
// The list is complete only in a partition that has had it from its founding, and has not been
// given the keys of a backup. Such a partition has a record in the table allKeysListed.

// A usedKey is one that is waiting for a checkpoint.
type usedKey struct {
	session readgate.ID
	at      readgate.Position
	hash    event.KeyHash
}

const (
	keyHashBytes = 4
	// maxListedKeys is the most keys that a gateway is sent. With more, each is looked up.
	maxListedKeys = 1 << 16
)

func (r *replica) listKey(e *event.Event, d *event.Decision) {
	if d.Keyed() {
		r.usedKeys = append(r.usedKeys, usedKey{e.Owner, e.Position, event.HashOfKey(d.Key)})
	}
}

func (r *replica) usedKeysKey(session readgate.ID, last readgate.Position) []byte {
	id := decisionOf(session) // which is what the filter has
	return binary.BigEndian.AppendUint64(r.key(usedKeys, id[:]...), uint64(last))
}

// saveUsedKeys puts the waiting keys in the batch.
func (r *replica) saveUsedKeys() {
	slices.SortFunc(r.usedKeys, func(a, b usedKey) int { return bytes.Compare(a.session[:], b.session[:]) })
	var hashes []byte
	var last readgate.Position
	for i, k := range r.usedKeys {
		hashes, last = binary.LittleEndian.AppendUint32(hashes, uint32(k.hash)), max(last, k.at)
		if i+1 == len(r.usedKeys) || r.usedKeys[i+1].session != k.session {
			r.tombstones.add(decisionOf(k.session))
			//sim:plant forgotten-keys skip
			r.set(r.usedKeysKey(k.session, last), hashes)
			hashes, last = hashes[:0], 0
		}
	}
	r.usedKeys = nil
}

// keysSince returns the keys that a session has used after a position, and perhaps some
// others, or reports that it cannot. The session's events must have been applied.
func (r *replica) keysSince(session readgate.ID, after readgate.Position) (hashes []event.KeyHash, complete bool) {
	if !r.allKeysListed {
		return nil, false
	}
	if r.tombstones.mayHave(decisionOf(session)) {
		// Only a checkpoint writes this table, so the batch has none of it.
		r.scan(r.store.db, r.usedKeysKey(session, after+1), r.usedKeysKey(session, 1<<63), func(_, value []byte) bool {
			for hash := range slices.Chunk(value, keyHashBytes) {
				hashes = append(hashes, event.KeyHash(binary.LittleEndian.Uint32(hash)))
			}
			return len(hashes) <= maxListedKeys
		})
	}
	if len(hashes) > maxListedKeys {
		return nil, false
	}
	for i := range r.usedKeys {
		if k := &r.usedKeys[i]; k.at > after && k.session == session {
			hashes = append(hashes, k.hash)
		}
	}
	return hashes, true
}

func (r *replica) loadAllKeysListed() {
	_, found, err := pebbledb.Get(r.reader(), r.key(allKeysListed))
	r.allKeysListed = r.check(err) && found
}

// noteUnlistedKeys records that the partition has keys whose sessions are unknown.
func (r *replica) noteUnlistedKeys() {
	r.allKeysListed = false
	r.delete(r.key(allKeysListed))
}
