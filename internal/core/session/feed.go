package session

// A read of a folder's feed of changes is a search without an answer, so the oldest of those stands for the rest.
// A page does not show the folder afresh, but adds to the pages before it. So it replaces exactly the reads that
// it continues without a gap, and needs no decision for that. Its record's began is the first position that it
// covers, or 0 if that is not known.

import (
	"cmp"
	"slices"

	"readgate"
	"readgate/internal/net/wire"
)

// continues reports whether a page, once delivered, has shown every change from an older read up to its own version.
func (r *record) continues(old *record) bool {
	return r.fetched && r.began != 0 && r.began <= old.version+1 && old.version <= r.version && old.last < r.first
}

// awaitsEarlierPage reports whether there is a gap between a page and an older read, which a page that has yet to be settled may close.
// The pages between them must stay until then. That one's receipt resumes this one.
func (r *record) awaitsEarlierPage(records []record) bool {
	return r.feed && slices.ContainsFunc(records, func(old record) bool { return old.last < r.first && old.version+1 < r.began }) &&
		slices.ContainsFunc(records, func(page record) bool { return page.last < r.first && page.requestID != 0 })
}

// A FeedStake is what a page of the feed needs to know beyond its Stake.
type FeedStake struct {
	// Decided is set if the oldest read of that feed has had a decision.
	Decided bool
	// Pruned and Reset are as in a View.
	Pruned bool
	Reset  readgate.Position
}

func (s *State) feedStake(records []record) *FeedStake {
	stake := &FeedStake{Pruned: s.pruned, Reset: s.reset}
	if len(records) > 0 {
		stake.Decided = slices.MinFunc(records, func(a, b record) int { return cmp.Compare(a.version, b.version) }).decided != 0
	}
	return stake
}

// Fields implements wire.Message.
func (k *FeedStake) Fields(c *wire.Codec) {
	c.Bool(&k.Decided)
	c.Bool(&k.Pruned)
	wire.Int(c, &k.Reset)
}
