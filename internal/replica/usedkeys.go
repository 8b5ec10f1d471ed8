package replica

import (
	"bytes"
	"encoding/binary"
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
	"readgate/internal/storage/pebbledb"
	"readgate/internal/storage/tombstone"
)

// An outcome is stored under its key's ID, so the outcomes cannot tell which keys a session has
// used. A gateway that keeps a session's view must know that, to prove that a key is new. So a
// session's record ends with the hashes of its latest keys. They move to a list in the table
// usedKeys when they are many.
//
// All of a session's hashes go with its record, or once there are too many to send. Its name then has a
// tombstone, as pruned or for its unlisted keys, which says that any later ones are incomplete.
// Each key of that session is then looked up.
//
// The lists are complete only in a partition that has had them from its founding, and has not been
// given the keys of a backup. Such a partition has a record in the table allKeysListed.

// latestKeys are those of a session that are in no list yet.
type latestKeys struct {
	hashes []byte
	last   readgate.Position // of the newest
	// listed counts the keys that have moved to lists since the record was made. Up to format 6 it was at most 1.
	listed int
}

const (
	keyHashBytes = 4
	// maxLatestKeys is the most keys that are saved in a session's record.
	maxLatestKeys = 32
	// maxListedKeys is the most keys that a gateway is sent. With more, each is looked up.
	maxListedKeys = 1 << 16
	// keysGroup is the group of added fields that ends a session's record.
	keysGroup = partsGroup + 1
	// endOfLog is after every position.
	endOfLog readgate.Position = 1 << 63
)

// Fields implements wire.Message.
func (k *latestKeys) Fields(c *wire.Codec) {
	if !c.Added(keysGroup, k.any()) {
		return
	}
	c.Bytes(&k.hashes)
	wire.Int(c, &k.last)
	wire.Int(c, &k.listed)
	if c.Reading() {
		k.hashes = bytes.Clone(k.hashes)
	}
}

func (k *latestKeys) any() bool { return len(k.hashes) > 0 || k.listed > 0 }

// ruleOut reports whether the session has surely not used a key since its record was made.
func (k *latestKeys) ruleOut(key event.KeyHash) bool {
	for hash := range slices.Chunk(k.hashes, keyHashBytes) {
		if event.KeyHash(binary.LittleEndian.Uint32(hash)) == key {
			return false
		}
	}
	return k.listed == 0
}

func (k *latestKeys) add(key readgate.ID, at readgate.Position) {
	k.hashes, k.last = binary.LittleEndian.AppendUint32(k.hashes, uint32(event.HashOfKey(key))), at
}

func (r *replica) usedKeysKey(session readgate.ID, last readgate.Position) []byte {
	id := decisionOf(session)
	return binary.BigEndian.AppendUint64(r.key(usedKeys, id[:]...), uint64(last))
}

// listKeys moves a session's latest keys to a list, or gives up listing them.
func (r *replica) listKeys(session readgate.ID, s *cachedSession) {
	k := &s.keys
	switch listed := k.listed + len(k.hashes)/keyHashBytes; {
	case listed <= maxListedKeys:
		r.set(r.usedKeysKey(session, k.last), k.hashes)
		k.listed = listed
	case k.listed <= maxListedKeys:
		r.mark(session, s, tombstone.UnlistedKeys)
		r.dropLists(session, k)
		k.listed = listed
	}
	k.hashes = k.hashes[:0]
}

func (r *replica) dropLists(session readgate.ID, k *latestKeys) {
	if k.listed == 0 {
		return
	}
	r.scan(r.reader(), r.usedKeysKey(session, 0), r.usedKeysKey(session, endOfLog), func(key, _ []byte) bool {
		r.delete(key)
		return true
	})
}

// keysSince returns the keys that a session has used after a position, and perhaps some
// others, or reports that it cannot. The session's events must have been applied. Its standing may tell of more.
func (r *replica) keysSince(session readgate.ID, k *latestKeys, after readgate.Position) (hashes []event.KeyHash, complete bool) {
	take := func(list []byte) {
		for hash := range slices.Chunk(list, keyHashBytes) {
			hashes = append(hashes, event.KeyHash(binary.LittleEndian.Uint32(hash)))
		}
	}
	if !r.listsAllKeys(session) {
		return nil, false
	}
	if k.listed > 0 {
		r.scan(r.reader(), r.usedKeysKey(session, after+1), r.usedKeysKey(session, endOfLog), func(_, list []byte) bool {
			take(list)
			return true
		})
	}
	if k.last > after {
		take(k.hashes)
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
