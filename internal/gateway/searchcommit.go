package gateway

// This file has the steps of a commit that concern its session's searches. The commit claims that nothing has been written
// in their folders since they were last checked. The sequencer says what has been, and the commit checks that and comes again.

import (
	"cmp"
	"context"
	"time"

	"readgate"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/sequencer"
	"readgate/internal/replica"
)

// searching is what a commit knows of its searches. The zero value has none.
type searching struct {
	searches []*searchRead
	// quickCheck is set if the gateway took less than sequencer.QuickCheck to check the shards that the leader last named.
	quickCheck bool
}

// folders returns the claim that the searches which are not stale rest on, or nil.
func (s *searching) folders() (claim *sequencer.Folders) {
	for _, r := range s.searches {
		if r.Stale != nil {
			continue
		} else if claim == nil {
			claim = &sequencer.Folders{Quick: s.quickCheck}
		}
		claim.Add(sequencer.Folder{Prefix: r.search.Folder, Since: r.through, NamesOnly: !r.search.ReadsContent() && r.Question != readgate.Feed})
	}
	return claim
}

// findSearches gives the facts those of a new view.
func (v *surveyor) findSearches() {
	v.searches, v.f.Searches = v.g.searchesAmong(v.f.View.Reads, v.f.At, v.request.asker), nil
	for _, r := range v.searches {
		v.f.Searches = append(v.f.Searches, &r.Search)
	}
	v.f.Folders = v.folders()
}

// catchUpSearches checks the searches again, if the leader has sent the commit back for writes in their folders.
func (v *surveyor) catchUpSearches(ctx context.Context, answer *submit.Answer) error {
	if answer.Written == nil {
		return nil
	}
	//sim:probe search checked again
	v.request.beforeWaiting()
	began := time.Now()
	w := &searchWork{g: v.g, session: v.in.SessionID, large: v.g.largeChecks, pay: func(ctx context.Context, work int) error {
		v.request.bill.search = max(v.request.bill.search, work)
		return v.request.pay(ctx)
	}}
	err := w.check(ctx, v.searches, answer.Position, answer.Written.Shards)
	v.quickCheck = len(answer.Written.Shards) > 0 && time.Since(began) < sequencer.QuickCheck
	v.f.Folders = v.folders()
	return v.request.bill.refusal(err)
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
	var stale []readgate.Stale
	for _, r := range s.searches {
		stale = r.AppendStale(stale)
	}
	return stale, nil
}

// noteCurrent remembers that the searches were still current at a position. The next commit's claim
// can start there, so the leader's list of recent writes is likelier to reach back far enough.
func (s *searching) noteCurrent(g *Gateway, at readgate.Position) {
	for _, r := range s.searches {
		if r.Stale == nil {
			g.checkedSearches.raise(r.key, at)
		}
	}
}
