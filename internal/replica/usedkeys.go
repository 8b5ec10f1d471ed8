package replica

import (
	"bytes"
	"encoding/binary"
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
	"readgate/internal/storage/pebbledb"
)

// An outcome is stored under its key's ID, so the outcomes cannot tell which keys a session has
// used. A gateway that keeps a session's view must know that, to prove that a key is new. So a
// session's record ends with the hashes of its latest keys. They move to a list in the table
// usedKeys when they are many, or when the record of an empty session goes.
//
// A pruned session makes no commits, so all of its hashes go when it gets its tombstone. A reset
// makes the name usable again, though its old keys are still refused. It therefore leaves an empty
// list, which says that the others are incomplete. Gateways then look up each key of that session.
//
// The lists are complete only in a partition that has had them from its founding, and has not been
// given the keys of a backup. Such a partition has a record in the table allKeysListed.

// latestKeys are those of a session that are in no list yet.
type latestKeys struct {
	hashes []byte
	last   readgate.Position // of the newest
	// listed is set if the session has been given a list since its record was made.
	listed bool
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
	if !c.Added(keysGroup, len(k.hashes) > 0 || k.listed) {
		return
	}
	c.Bytes(&k.hashes)
	wire.Int(c, &k.last)
	c.Bool(&k.listed)
	if c.Reading() {
		k.hashes = bytes.Clone(k.hashes)
	}
}

func (k *latestKeys) add(key readgate.ID, at readgate.Position) {
	k.hashes, k.last = binary.LittleEndian.AppendUint32(k.hashes, uint32(event.HashOfKey(key))), at
}

func (r *replica) usedKeysKey(session readgate.ID, last readgate.Position) []byte {
	id := decisionOf(session) // which is what the filter has
	return binary.BigEndian.AppendUint64(r.key(usedKeys, id[:]...), uint64(last))
}

func (r *replica) setList(session readgate.ID, last readgate.Position, hashes []byte) {
	r.tombstones.add(decisionOf(session))
	r.set(r.usedKeysKey(session, last), hashes)
}

// listKeys moves a session's latest keys to a list.
func (r *replica) listKeys(session readgate.ID, k *latestKeys) {
	if len(k.hashes) > 0 {
		r.setList(session, k.last, k.hashes)
		k.hashes, k.listed = k.hashes[:0], true
	}
}

// dropLists deletes the lists of a session that has been given a tombstone.
func (r *replica) dropLists(session readgate.ID, k *latestKeys) {
	if !k.listed {
		return
	}
	r.scan(r.reader(), r.usedKeysKey(session, 0), r.usedKeysKey(session, endOfLog), func(key, _ []byte) bool {
		r.delete(key)
		return true
	})
}

// noteDroppedKeys records that a session which has lost its tombstone has keys that are in no list.
func (r *replica) noteDroppedKeys(session readgate.ID, k *latestKeys) {
	r.setList(session, endOfLog-1, nil)
	k.listed = true
}

// keysSince returns the keys that a session has used after a position, and perhaps some
// others, or reports that it cannot. The session's events must have been applied.
func (r *replica) keysSince(session readgate.ID, k *latestKeys, after readgate.Position) (hashes []event.KeyHash, complete bool) {
	take := func(list []byte) {
		for hash := range slices.Chunk(list, keyHashBytes) {
			hashes = append(hashes, event.KeyHash(binary.LittleEndian.Uint32(hash)))
		}
	}
	complete = r.allKeysListed
	if complete && r.tombstones.mayHave(decisionOf(session)) {
		r.scan(r.reader(), r.usedKeysKey(session, after+1), r.usedKeysKey(session, endOfLog), func(_, list []byte) bool {
			take(list)
			complete = len(list) > 0 && len(hashes) <= maxListedKeys
			return complete
		})
	}
	if !complete {
		return nil, false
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
