package maker

import (
	"context"
	"errors"
	"slices"

	"readgate"
	"readgate/internal/base/pure"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/judge"
	"readgate/internal/core/session"
	"readgate/internal/gateway/merge"
	"readgate/internal/replica"
)

// An onlooker is the Caller of work that belongs to no commit. It pays with its own function.
type onlooker func(ctx context.Context, work int) error

func (onlooker) BeforeWaiting()                            {}
func (onlooker) BeforeAsking()                             {}
func (onlooker) Park() func()                              { return nil }
func (o onlooker) Pay(ctx context.Context, work int) error { return o(ctx, work) }
func (onlooker) Overtake(context.Context, int) error       { return errGone }

// A Leeway says which of a session's commits its reads of a declared shard would let pass, though that has moved.
type Leeway uint8

// The leeways.
const (
	NoCommit Leeway = iota
	// OnlyMerge is for a list that the session has only read. A merge into it may pass.
	OnlyMerge
	AnyCommit
)

// Leeways returns those of a session's declared shards among some moved subjects. The view must have been taken after their heads were seen.
func (n *Node) Leeways(ctx context.Context, pay func(context.Context, int) error, rules *cluster.Rules, name string, view *session.View,
	moved map[readgate.Subject]replica.Head) (map[readgate.Subject]Leeway, error) {
	var m Maker
	m.Begin(n, Commit{Caller: onlooker(pay), Intent: &judge.Intent{Session: name}, Facts: &judge.Facts{Rules: rules, Testimony: judge.Testimony{View: view}}})
	leeways := map[readgate.Subject]Leeway{}
	for reads := range judge.ByShard(view.Reads) {
		head, hasMoved := moved[reads[0].Subject]
		if !hasMoved || reads[0].Listing {
			continue
		}
		s := judge.NewSubject(reads, reads[0].ID())
		if s.Head.Version = head.Version; s.GoesByVersion(rules) {
			continue
		}
		leeway, err := m.comparer.leewayOf(ctx, &s)
		if _, refused := errors.AsType[merge.Refusal](err); err != nil && !refused {
			return nil, err
		}
		leeways[s.Subject] = leeway
	}
	return leeways, nil
}

func (c *comparer) leewayOf(ctx context.Context, s *judge.Subject) (leeway Leeway, _ error) {
	if slices.ContainsFunc(s.Reads, func(r session.Counted) bool { return max(r.Version, r.Holding.Wrote) > s.Head.Version }) {
		return AnyCommit, nil // the session has a later text, so this head shows nothing
	}
	head, err := c.text(ctx, c.node.Merges.DeclarationOf(c.Facts.Rules, s.Name), s.ID, event.Text{Version: s.Head.Version})
	if err != nil || head == nil {
		return NoCommit, err
	}
	claim, err := c.claimOn(ctx, head, s, -1)
	if err == nil {
		return AnyCommit, nil
	} else if claim == nil {
		return NoCommit, err
	}
	err = pure.Do(func() {
		if claim.MayHold(head) {
			leeway = OnlyMerge
		}
	})
	return leeway, err
}
