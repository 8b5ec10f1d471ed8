package gateway

// This file has the steps of a commit that concern its session's searches. The commit claims that nothing has been written
// in their folders since they were last checked. The sequencer says what has been, and the commit checks that and comes again.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"readgate"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
	"readgate/internal/replica"
)

// searching is what a commit knows of its searches. The zero value has none.
type searching struct {
	searches   []*searchRead
	unsearched []session.Counted // the other reads of its view
	// quickCheck is set if the gateway took less than sequencer.QuickCheck to check the shards that the leader last named.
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
		claim.Add(sequencer.Folder{Prefix: r.search.Folder, Since: r.through, NamesOnly: !r.search.ReadsContent() && r.Question != readgate.Feed})
	}
	return claim
}

func (s *searching) hasStaleSearch() bool {
	return slices.ContainsFunc(s.searches, func(r *searchRead) bool { return r.stale != nil })
}

// catchUpSearches checks the searches again, if the leader has sent the commit back for writes in their folders.
func (c *commit) catchUpSearches(ctx context.Context, answer *submit.Answer) error {
	if answer.Written == nil {
		return nil
	}
	//sim:probe search checked again
	c.beforeWaiting()
	began := time.Now()
	w := &searchWork{g: c.Gateway, session: c.session, large: c.largeChecks, pay: func(ctx context.Context, work int) error {
		c.bill.search = max(c.bill.search, work)
		return c.pay(ctx)
	}}
	err := w.check(ctx, c.searches, answer.Position, answer.Written.Shards)
	c.quickCheck = len(answer.Written.Shards) > 0 && time.Since(began) < sequencer.QuickCheck
	return c.bill.refusal(err)
}

// staleSearches returns the stale searches of a session, whose state is as of a position. It checks
// them as a commit would, and sees every commit that was answered before the call.
func (g *Gateway) staleSearches(ctx context.Context, name string, state *SessionState, at readgate.Position) ([]readgate.Stale, error) {
	s := searching{searches: g.searchesAmong(state.searches, at, func(r readgate.Read) replica.Asker { return askerOf(name, state.inherited, r, at) })}
	if claim := s.folders(); claim != nil {
		evidence := &sequencer.Commit{Began: g.Directory.Stamp().Time, Fenced: true, Key: sequencer.Check{AsOf: at}, Folders: claim}
		answer, err := g.Sequencer.Submit(ctx, &sequencer.Op{Commit: evidence}, nil)
		if err == nil && answer.Status != sequencer.Placed {
			w := &searchWork{g: g, session: readgate.SessionID(name), large: g.largeChecks, pay: charge}
			err = w.check(ctx, s.searches, answer.Position, cmp.Or(answer.Written, new(sequencer.Written)).Shards)
		}
		if err != nil {
			return nil, err
		}
		s.noteCurrent(g, answer.Position)
	}
	return appendStaleSearches(nil, s.searches), nil
}

// noteCurrent remembers that the searches were still current at a position. The next commit's claim
// can start there, so the leader's list of recent writes is likelier to reach back far enough.
func (s *searching) noteCurrent(g *Gateway, at readgate.Position) {
	for _, r := range s.searches {
		if r.stale == nil {
			g.checkedSearches.raise(r.key, at)
		}
	}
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
