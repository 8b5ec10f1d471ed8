package merge

import (
	"slices"

	"readgate/internal/net/wire"
)

// These bound the entries that a session keeps of one shard, and their encoding.
const maxOwn, maxOwnBytes = 512, 32 << 10

// Own is what a session has written to a declared shard, which decides how much of a read of it counts.
type Own struct {
	// entries must stay as they are. The session may also remove them, but for those that are marked as frame and are not.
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
	if anyTooLarge(sent, base) || changes(sent, base) > maxChanged {
		return Lost()
	}
	added, changesEntry := o.written(base, sent)
	mentioned, kept := idsOf(added), []Entry(nil)
	for _, e := range o.entries {
		if sent.Kind != Log && sent.times(e.Key) > 0 {
			kept = append(kept, e)
		} else if slices.ContainsFunc(e.IDs, func(id uint64) bool { return !mentioned[id] }) {
			e.Frame = e.Frame || sent.Kind != Log && base.times(e.Key) > 0 // it has removed that, and only its ids still count
			kept = append(kept, e)
		}
	}
	for _, e := range added {
		if len(e.IDs) > 0 || sent.Kind != Log {
			kept = append(kept, e)
		}
	}
	if o.entries, o.narrow = kept, o.narrow || changesEntry; o.lost || len(kept) > maxOwn {
		return Lost()
	} else if encoded := wire.Marshal(&o); len(encoded) <= maxOwnBytes {
		return string(encoded)
	}
	return Lost()
}

// written returns the entries that a write has made, and whether it has changed the words of any or what that lies under.
// Another's entry does not become the session's to remove by a new marker or number, or by a new line of the frame above it.
func (o Own) written(base, sent *Text) (added []Entry, changesEntry bool) {
	others := map[uint64]bool{} // by their words
	for s := range base.beyond(sent) {
		changesEntry = changesEntry || !s.frame && base.times(s.key) != sent.times(s.key)
		if !slices.ContainsFunc(o.entries, func(e Entry) bool { return e.Key == s.key && !e.Frame }) {
			others[base.wording(s)] = true
		}
	}
	for s := range sent.beyond(base) {
		e, isNew := sent.entryOf(s), base.times(s.key) != sent.times(s.key)
		changesEntry = changesEntry || !s.frame && isNew
		e.Frame = e.Frame || len(others) > 0 && (!isNew || base.frame != sent.frame) && others[sent.wording(s)]
		added = append(added, e)
	}
	return added, changesEntry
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
