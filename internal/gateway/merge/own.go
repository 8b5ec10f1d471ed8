package merge

import (
	"slices"

	"readgate/internal/net/wire"
)

// maxOwn bounds the entries that a session keeps of one shard.
const maxOwn = 512

// Own is what a session has written to a declared shard, which decides how much of a read of it counts.
type Own struct {
	entries []Entry
	// narrow is set once it has changed an entry. Until then a list is something that it has only read, and all of it counts.
	narrow bool
	// lost is set if its entries are not all known. The shard is then judged like any other.
	lost bool
	// under stands for the declaration that the entries were found by.
	under uint64
}

// Fields implements wire.Message.
func (o *Own) Fields(c *wire.Codec) {
	wire.Int(c, &o.under)
	c.Bool(&o.narrow)
	c.Bool(&o.lost)
	for i := range wire.Len(c, &o.entries) {
		e := &o.entries[i]
		wire.Int(c, &e.Key)
		wire.Ints(c, &e.IDs)
		c.Bool(&e.Frame)
	}
}

// Recall decodes what Wrote returned, or nothing. afterReset is set if the agent may not be the one that wrote it.
func (d *Declaration) Recall(encoded string, afterReset bool) (o Own) {
	if encoded != "" && wire.Unmarshal([]byte(encoded), &o) != nil {
		o = Own{lost: true}
	}
	o.narrow, o.lost, o.under = o.narrow && !afterReset && o.under == d.digest, o.lost && !afterReset, d.digest
	return o
}

// HasOwners reports whether any rule asks what a session has written to such a shard.
func (d *Declaration) HasOwners() bool { return d.Kind != Numbers && (d.Kind != Log || d.ID != nil) }

// Lost returns what Wrote would, for a write whose texts are not known.
func Lost() string { return string(wire.Marshal(&Own{lost: true})) }

// Wrote returns the encoding of o after an accepted write, merged or not. A nil base is a shard that did not exist.
func (o Own) Wrote(base, sent *Text) string {
	if distance(sent, base) > maxChanged {
		return Lost()
	}
	change := Between(base, sent)
	mentioned := idsOf(change.Added)
	isCovered := func(e Entry) bool { return !slices.ContainsFunc(e.IDs, func(id uint64) bool { return !mentioned[id] }) }
	o.entries = slices.DeleteFunc(slices.Clone(o.entries), func(e Entry) bool { return (sent.Kind == Log || sent.times(e.Key) == 0) && isCovered(e) })
	for _, e := range change.Added {
		if len(e.IDs) > 0 || sent.Kind != Log {
			o.entries = append(o.entries, e)
		}
	}
	if o.narrow = o.narrow || change.touches(false); o.lost || len(o.entries) > maxOwn {
		return Lost()
	}
	return string(wire.Marshal(&o))
}

// Fetched takes a text that the session has been shown. If another has changed an own entry there,
// and no id says which entry that has become, it may be any.
func (o *Own) Fetched(text *Text) {
	isLost := func(e Entry) bool { return len(e.IDs) == 0 && text.times(e.Key) == 0 }
	if slices.ContainsFunc(o.entries, isLost) {
		o.entries, o.narrow = slices.DeleteFunc(slices.Clone(o.entries), isLost), false
	}
}

func idsOf(entries []Entry) map[uint64]bool {
	ids := map[uint64]bool{}
	for _, e := range entries {
		for _, id := range e.IDs {
			ids[id] = true
		}
	}
	return ids
}
