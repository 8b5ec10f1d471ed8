package gateway

// Rule 12 lets a commit build on what its session's parallel commits have written, since the session composed that
// text. A take is the exception: it puts another's text under a new name, and shows it only in its own answer.
// A commit that arrived before then has not seen that text, even if it had fetched the name's absence.

import (
	"context"
	"errors"
	"slices"

	"readgate"
	"readgate/internal/core/record"
)

// findUnseen sets unseen in each subject whose text the commit would keep or copy.
func (c *commit) findUnseen(ctx context.Context) (err error) {
	for _, t := range c.targets {
		if s := t.subject; err == nil && !s.replaced && (!c.needsNoRead(t) || s.counted) {
			s.unseen, err = c.mayHaveTaken(ctx, s)
		}
	}
	for _, from := range c.sources {
		if err == nil {
			from.subject.unseen, err = c.mayHaveTaken(ctx, from.subject)
		}
	}
	return err
}

// mayHaveTaken reports whether a parallel commit may have moved text to a subject that the session had not fetched.
func (c *commit) mayHaveTaken(ctx context.Context, s *subject) (bool, error) {
	own := s.head.OwnWrites
	if !s.head.Own || c.Take != nil || c.Forced || s.head.Existed && len(own) == 1 { // a take overwrites nothing
		return false, nil
	}
	c.beforeAsking()
	harmless := 0
	err := c.findIn(ctx, c.partitionOfSession(c.CommitRequest.Session), slices.Clone(own), func(sibling *record.Commit) {
		if from := movedTo(s.Name, sibling); from == nil || c.hadFetched(from.Shard, from.Before) {
			harmless++
		}
	})
	if errors.Is(err, errChangesGone) {
		err = nil
	}
	return harmless < len(own), err
}

// movedTo returns the other write of a commit that has the shape of a take to a shard, or nil.
func movedTo(shard string, c *record.Commit) *record.Write {
	to := slices.IndexFunc(c.Writes, func(w record.Write) bool { return w.Shard == shard && !w.Existed })
	if len(c.Writes) != 2 || to < 0 || !c.Writes[1-to].Deleted || !c.Writes[1-to].Existed {
		return nil
	}
	return &c.Writes[1-to]
}

// hadFetched reports whether the session had been sent a version of a shard when the commit arrived.
func (c *commit) hadFetched(shard string, version readgate.Position) bool {
	newest, fetches := newestFetches(c.view.Reads, shard, version)
	return newest == version && c.claimFetch(fetches)
}
