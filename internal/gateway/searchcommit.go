package gateway

// This file has the steps of a commit that concern its session's searches. The commit claims that nothing has been written
// in their folders since they were last checked. The sequencer says what has been, and the commit checks that and comes again.

import (
	"context"
	"slices"
	"time"

	"readgate"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
)

// searching is what a commit knows of its searches. The zero value has none.
type searching struct {
	searches   []*searchRead
	unsearched []session.Counted // the other reads of its view
	// quickCheck is set if the last check of what the sequencer had named was.
	quickCheck bool
}

// setAsideSearches tells the searches of a new view from its other reads.
func (c *commit) setAsideSearches() {
	isSearch := func(r session.Counted) bool { return r.IsSearch() }
	if c.searches, c.unsearched = nil, c.view.Reads; slices.ContainsFunc(c.view.Reads, isSearch) {
		c.searches, c.unsearched = c.searchesAmong(c.view.Reads, c.view.At, c.asker), slices.DeleteFunc(slices.Clone(c.view.Reads), isSearch)
	}
}

// folders returns the claim that the searches which are not stale rest on, or nil.
func (s *searching) folders() (claim *sequencer.Folders) {
	for _, r := range s.searches {
		if r.stale != nil {
			continue
		} else if claim == nil {
			claim = &sequencer.Folders{Quick: s.quickCheck}
		}
		claim.Add(sequencer.Folder{Prefix: r.search.Folder, Since: r.through, NamesOnly: !r.search.ReadsContent()})
	}
	return claim
}

func (s *searching) hasStaleSearch() bool {
	return slices.ContainsFunc(s.searches, func(r *searchRead) bool { return r.stale != nil })
}

// catchUpSearches checks the writes for which the sequencer has refused that claim, if it has.
func (c *commit) catchUpSearches(ctx context.Context, answer *submit.Answer) error {
	if answer.Written == nil {
		return nil
	}
	//sim:probe search checked again
	c.beforeWaiting()
	began := time.Now()
	err := c.checkSearches(ctx, c.searches, answer.Position, answer.Written.Shards, func(ctx context.Context, work int) error {
		c.bill.search = max(c.bill.search, work)
		return c.pay(ctx)
	})
	c.quickCheck = len(answer.Written.Shards) > 0 && time.Since(began) < sequencer.QuickCheck
	return c.bill.refusal(err)
}

// uncarriedSearches returns those that came after the session's last accepted commit.
func (s *searching) uncarriedSearches() []*searchRead {
	return slices.DeleteFunc(slices.Clone(s.searches), func(r *searchRead) bool { return r.Carried })
}

// readsOf returns the reads of one search.
func (s *searching) readsOf(search readgate.Subject) (reads []session.Counted) {
	for _, r := range s.searches {
		if r.Subject == search {
			reads = append(reads, *r.Counted)
		}
	}
	return reads
}
