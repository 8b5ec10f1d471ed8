package replica

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"readgate"
	"readgate/internal/net/wire"
	"readgate/internal/storage/tombstone"
)

// A reset makes a pruned name usable again. It cannot remove the name's tombstone, which another name may share.
// So it leaves a revival: the name's whole ID, which overrides the tombstone until the name is next pruned.
//
// Applying a reset reads no file, so it does not know whether there is a tombstone. Every reset therefore
// revives its name at first. The collector then looks, and keeps only the revivals that override something.

type revival struct {
	name readgate.ID
	at   readgate.Position
}

func (v *revival) Fields(c *wire.Codec) {
	c.Array(v.name[:])
	wire.Int(c, &v.at)
}

type revivalList []revival

func (l *revivalList) Fields(c *wire.Codec) { wire.Slice(c, (*[]revival)(l)) }

type revivals struct {
	// unchecked are those that the collector has yet to look at. Each checkpoint stores them as one record.
	unchecked map[readgate.ID]readgate.Position
	changed   bool
	// kept is a Bloom filter of the others, which have a record each. It is nil while there are none.
	kept bitmap
}

const (
	// keptWords gives the filter room for some 10,000 names. Past that, pruning a session more and more often takes a lookup.
	keptWords = 1024
	// maxChecked bounds the lookups of one collection.
	maxChecked = 4096
)

// revivalKey begins with the epoch, so that an epoch's revivals can be dropped together.
func (r *replica) revivalKey(id readgate.ID) []byte {
	return append(r.revivalsOf(id.Epoch()), id[:]...)
}

func (r *replica) revivalsOf(epoch readgate.Epoch) []byte {
	return binary.BigEndian.AppendUint16(r.key(revivedNames), uint16(epoch))
}

// revive is called for each reset, before it is applied.
func (r *replica) revive(id readgate.ID, s *cachedSession, at readgate.Position) {
	if r.revivedAt(id) == 0 && !r.tombstones.IsRetired(id.Epoch()) {
		r.revivals.unchecked[id], r.revivals.changed = at, true
		r.noteChangedName(s)
	}
}

// revivedAt returns the position of the reset that made a name's revival, or 0 if it has none.
func (r *replica) revivedAt(id readgate.ID) readgate.Position {
	if at, unchecked := r.revivals.unchecked[id]; unchecked {
		return at
	}
	return r.keptRevival(id)
}

func (r *replica) keptRevival(id readgate.ID) readgate.Position {
	var kept revival
	if filter := r.revivals.kept; filter != nil && filter.has(id) {
		r.get(r.revivalKey(id), &kept)
	}
	return kept.at
}

func (r *replica) endRevival(id readgate.ID) {
	if r.revivals.uncheck(id); r.keptRevival(id) != 0 {
		r.delete(r.revivalKey(id))
	}
}

func (r *replica) dropRevivals(epoch readgate.Epoch) {
	for id := range r.revivals.unchecked {
		if id.Epoch() == epoch {
			r.revivals.uncheck(id)
		}
	}
	if r.revivals.kept != nil {
		r.reader()
		r.check(r.batch.DeleteRange(r.revivalsOf(epoch), append(r.revivalsOf(epoch), bytes.Repeat([]byte{0xff}, len(readgate.ID{})+1)...), nil))
	}
}

func (v *revivals) uncheck(id readgate.ID) {
	_, found := v.unchecked[id]
	delete(v.unchecked, id)
	v.changed = v.changed || found
}

func (v *revivals) keep(id readgate.ID) {
	if v.kept == nil {
		v.kept = make(bitmap, keptWords)
	}
	v.kept.set(id)
}

// list returns the unchecked, oldest first.
func (v *revivals) list() (list revivalList) {
	for name, at := range v.unchecked {
		list = append(list, revival{name, at})
	}
	slices.SortFunc(list, func(a, b revival) int { return cmp.Compare(a.at, b.at) })
	return list
}

// checkRevivals drops the unchecked revivals of names that have no tombstone, and keeps the others.
func (r *replica) checkRevivals() {
	var list revivalList
	_ = r.with(func() { list = r.revivals.list() }) // a replica that has gone needs no collecting
	for _, v := range list[:min(len(list), maxChecked)] {
		probe := r.tombstones.Probe(v.name)
		kinds, err := probe.Finish()
		_ = r.with(func() {
			// Had the name been pruned since the list was made, it would have no revival or a later one.
			if err != nil || r.revivals.unchecked[v.name] != v.at {
				return
			}
			if r.revivals.uncheck(v.name); kinds.Has(tombstone.PrunedName) {
				//sim:probe fingerprint reset
				r.revivals.keep(v.name)
				//sim:plant revival-dropped skip
				r.set(r.revivalKey(v.name), r.encode(&v))
			}
		})
	}
}

func (r *replica) saveRevivals() {
	v := &r.revivals
	if !v.changed {
		return
	}
	if list := v.list(); list == nil {
		r.delete(r.key(uncheckedResets))
	} else {
		r.set(r.key(uncheckedResets), r.encode(&list))
	}
	v.changed = false
}

// loadRevivals reads no more of those that are kept than it takes to fill the filter.
func (r *replica) loadRevivals() {
	v := &r.revivals
	var list revivalList
	r.get(r.key(uncheckedResets), &list)
	v.unchecked = map[readgate.ID]readgate.Position{}
	for _, unchecked := range list {
		v.unchecked[unchecked.name] = unchecked.at
	}
	room := uselessPerWord * keptWords
	r.scan(r.store.db, r.key(revivedNames), r.key(revivedNames+1), func(key, _ []byte) bool {
		v.keep(readgate.ID(key[len(key)-len(readgate.ID{}):]))
		room--
		return room > 0
	})
	for i := 0; room == 0 && i < keptWords; i++ {
		v.kept[i] = ^uint64(0)
	}
}
