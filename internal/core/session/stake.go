package session

import (
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// A Stake says what a fetch would replace if it were delivered. The gateway needs that before it
// answers, to decide whether to ask for proof of delivery.
type Stake struct {
	// Untried is set if the session has no read that any fetch could replace, and has had no take-back.
	// That stays so until its next decision, take-back or cancellation.
	Untried bool
	// Alone is set if the fetch replaces nothing, and need not be settled; see State.Alone.
	Alone bool
	// Replaces is set if it may replace some reads, and Oldest is then the least of their versions.
	Replaces bool
	Oldest   readgate.Position
	// Shields is set if one of them rests on a fetch whose undoing would bring back a stale read. It needs version 9.
	Shields bool
	// TakenBack is set if the session has had a take-back since its last reset.
	TakenBack bool
	// Inherited is as in a View.
	Inherited readgate.Position
	// OtherSearches is set for a search that is new to the session. It is how many different ones count.
	OtherSearches int
	// Feed is set for a page of the feed.
	Feed *FeedStake
}

// StakeOf returns the stake of a fetch that was recorded at a position. The state must
// have every earlier decision, take-back and cancellation. It need not have the fetch.
func (s *State) StakeOf(receipt *event.Receipt, at readgate.Position) Stake {
	stake := Stake{Untried: s.untried(), Alone: s.Alone(receipt), TakenBack: s.takenBack, Inherited: s.inherited}
	records := s.recordsOf(receipt.Subject)
	for i := range records {
		s.consider(&stake, &records[i], at)
	}
	for part := range s.partsOf(receipt.Subject) {
		s.consider(&stake, part, at)
	}
	if s.active.Position > at { // what has ended since the fetch still counts for a commit in flight
		for i := range s.endedAfter(at) {
			if old := &s.ended[i]; old.until > at && receipt.Subject.Covers(s.subject(&old.record)) {
				s.consider(&stake, &old.record, at)
			}
		}
	}
	if receipt.Subject.Question == readgate.Feed {
		stake.Feed = s.feedStake(records)
	}
	if stake.Alone = stake.Alone && !stake.Replaces; receipt.Subject.IsSearch() && len(records) == 0 {
		stake.OtherSearches = s.countSearches()
	}
	return stake
}

// consider adds a record, if a fetch at a position may replace it. It also adds those that a
// cancellation would bring back, since the fetch then ends them too.
func (a *annex) consider(k *Stake, old *record, at readgate.Position) {
	if (old.feed || old.decided != 0 && old.decided < at) && (!k.Replaces || old.version < k.Oldest) {
		k.Replaces, k.Oldest = true, old.version
	}
	for _, g := range a.grounds(old) {
		//sim:plant fetch-sheds-grounds false 2
		k.Shields = k.Shields || g.undoable && g.renews && g.server != event.UnnamedServer
	}
	replaced := a.replaced(old)
	for i := range replaced {
		a.consider(k, &replaced[i], at)
	}
}

// untried works out Stake.Untried. It reports false for a large session without looking, since most of those have had a decision.
func (s *State) untried() bool {
	return !s.takenBack && !s.pruned && len(s.ended) == 0 && len(s.pages.rest) == 0 &&
		!slices.ContainsFunc(s.pages.first.records, func(r record) bool { return r.decided != 0 || len(s.replaced(&r)) > 0 })
}

// Fields implements wire.Message.
func (k *Stake) Fields(c *wire.Codec) {
	c.Bool(&k.Untried)
	c.Bool(&k.Alone)
	c.Bool(&k.Replaces)
	wire.Int(c, &k.Oldest)
	c.Bool(&k.TakenBack)
	wire.Int(c, &k.Inherited)
	wire.Int(c, &k.OtherSearches)
	if c.Added(1, k.Feed != nil) {
		wire.Optional(c, &k.Feed)
	}
	if c.Added(2, k.Shields) {
		c.Bool(&k.Shields)
	}
}
