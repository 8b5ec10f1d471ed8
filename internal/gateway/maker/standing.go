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

// SpareDeclared takes out of some moved subjects the declared shards with whose reads some commit of a session could still pass.
// The view must have been taken after their heads were seen.
func (n *Node) SpareDeclared(ctx context.Context, pay func(context.Context, int) error, rules *cluster.Rules, view *session.View, moved map[readgate.Subject]replica.Head) error {
	var m Maker
	m.Begin(n, Commit{Caller: onlooker(pay), Facts: &judge.Facts{Rules: rules, Testimony: judge.Testimony{View: view}}})
	goesByVersion := func(r session.Counted) bool { return !r.Whole() || r.Holding == nil || r.Holding.Void }
	for reads := range judge.ByShard(view.Reads) {
		head, hasMoved := moved[reads[0].Subject]
		if !hasMoved || slices.ContainsFunc(reads, goesByVersion) || !rules.Merges.Declare(reads[0].Name) {
			continue
		}
		holds, err := m.comparer.mayHold(ctx, &judge.Subject{Read: reads[0].Read, ID: reads[0].ID(), Reads: reads, Head: judge.Head{Version: head.Version}})
		if _, refused := errors.AsType[merge.Refusal](err); err != nil && !refused {
			return err
		} else if holds {
			delete(moved, reads[0].Subject)
		}
	}
	return nil
}

func (c *comparer) mayHold(ctx context.Context, s *judge.Subject) (holds bool, _ error) {
	if slices.ContainsFunc(s.Reads, func(r session.Counted) bool { return max(r.Version, r.Holding.Wrote) > s.Head.Version }) {
		return true, nil // the session has a later text, so this head shows nothing
	}
	d := c.node.Merges.DeclarationOf(c.Facts.Rules, s.Name)
	current, err := c.text(ctx, d, s.ID, event.Text{Version: s.Head.Version})
	if err != nil || current == nil {
		return false, err
	}
	claim, err := c.recall(ctx, d, s)
	if err == nil {
		err = pure.Do(func() { holds = claim.MayHold(current) })
	}
	return holds, err
}
