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

// A Claim is what one commit needs of a declared shard that has moved on: that its session's
// reads still hold, and that its PUT of the shard, if it has one, can be merged.
type Claim struct {
	// Reads are the texts that count.
	Reads []*Text
	Own   Own

	// Sent is the PUT, or nil. Base, which is among the reads, is the latest text that the session has been sent or has written.
	// Before is the one that it had until a fetch showed it something new, or nil.
	Sent, Base, Before *Text

	change *Change // from Base to Sent
	// The result is remembered for one current text.
	current, result *Text
	err             error
}

// Declaration returns that of its texts.
func (c *Claim) Declaration() *Declaration { return c.Reads[0].Declaration }

// Check fails with a Refusal if the PUT may not have been made from Base. Call it once, before On.
func (c *Claim) Check() error {
	if c.Sent == nil {
		return nil
	}
	for _, other := range append(slices.Clip(c.Reads), c.Before) {
		if other == c.Base || !ShowsNews(other, c.Base) {
			continue
		} else if n := distance(c.Base, c.Sent); n == 0 || distance(other, c.Sent) <= n {
			return errEarlierText
		} else if other != c.Before && c.Base.Kind == Numbers && changesUnsettled(c.Base, c.Sent, other) {
			return errTwoValues
		}
	}
	return nil
}

// ShowsNews reports whether two texts differ in more than their layout. Either may be nil.
func ShowsNews(held, fetched *Text) bool {
	return held != nil && fetched != nil && distance(held, fetched) > 0
}

// On returns what the commit leaves in place of a current text: that text itself if it has no PUT. It fails with a Refusal.
func (c *Claim) On(current *Text) (*Text, error) {
	if current != c.current {
		c.current = current
		c.result, c.err = c.on(current)
	}
	return c.result, c.err
}

func (c *Claim) on(current *Text) (*Text, error) {
	held := c.Own.entries
	switch {
	case c.Own.lost:
		return nil, ErrMoved
	case c.Sent == nil && current.isList() && !c.Own.narrow:
		return nil, ErrMoved
	case c.Sent != nil && current.HasOwners() && len(c.Reads) > 1:
		if c.change == nil {
			c.change = new(Between(c.Base, c.Sent))
		}
		held = slices.Concat(held, c.change.Removed, c.change.Added)
	}
	for _, read := range c.Reads {
		if (c.Sent == nil || read != c.Base) && moved(read, current, held) {
			return nil, ErrMoved
		}
	}
	if c.Sent == nil {
		return current, nil
	}
	return Merge(c.Base, c.Sent, current, c.Own.entries)
}
