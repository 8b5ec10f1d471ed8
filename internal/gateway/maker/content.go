package maker

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"readgate"
	"readgate/internal/base/parallel"
	"readgate/internal/base/pure"
	"readgate/internal/core/judge"
	"readgate/internal/gateway/compose"
	"readgate/internal/gateway/content"
	"readgate/internal/gateway/edit"
	"readgate/internal/gateway/part"
)

// makeContent works out each shard's new content, or why there is none.
func (m *Maker) makeContent(ctx context.Context, permits []judge.Permit) (err error) {
	f := m.Facts
	f.Unfit, f.Blamed = nil, nil
	if err = m.describeBases(ctx); err == nil { // the facts may have gone back to version 0, for which they need no base
		f.Unfit, err = m.loadSources(ctx)
	}
	if f.Unfit == nil && err == nil && f.Rules.Merges.EverDealt() {
		f.Unfit, err = m.comparer.unmark(ctx)
	}
	if f.Unfit == nil && err == nil {
		f.Unfit, err = m.completeBases(ctx, permits)
	}
	if f.Unfit == nil && err == nil {
		f.Unfit, err = m.composeAll(ctx, permits)
	}
	if f.Unfit == nil && err == nil {
		f.Unfit, err = m.checkFormats(ctx)
	}
	if err == nil && (f.Unfit != nil || slices.ContainsFunc(f.Targets, hasFinding)) && f.SetDown() {
		return m.makeContent(ctx, permits)
	}
	return err
}

func hasFinding(t judge.Target) bool { return t.Made.Verdict != 0 }

// composeAll composes the writes in order, until one is refused. A finding is outranked by the refusal of a later write.
func (m *Maker) composeAll(ctx context.Context, permits []judge.Permit) (*readgate.Refusal, error) {
	m.composeSlowest(ctx, permits)
	total := 0
	for i := range m.writes {
		w, target := &m.writes[i], &m.Facts.Targets[i]
		if target.Made = (judge.Made{}); m.subject(w).Rides {
			continue
		}
		m.compose(ctx, w, permits[i])
		mismatch, _ := errors.AsType[*readgate.Refusal](w.made.Mismatch)
		switch target.Made = (judge.Made{Fact: w.made.Line, Misfit: mismatch != nil}); {
		case mismatch != nil || w.made.Refusal != nil:
			m.Facts.Blamed = w.asked
			return cmp.Or(mismatch, w.made.Refusal), nil
		case errors.Is(w.made.Mismatch, compose.ErrOutOfBounds):
			target.Made = w.finding(readgate.OutOfBounds, (&part.Answer{Status: part.OutOfBounds}).Digest())
		case errors.Is(w.made.Mismatch, compose.ErrNoLine):
			target.Made = w.finding(readgate.NothingToTake, readgate.NoLineToTake)
		case w.made.Mismatch != nil && m.comparer.refuse(target.Subject, w.made.Mismatch): // the commit is judged again, and is stale
			m.Facts.Met &^= judge.NeedContent
			return nil, nil
		case w.made.Mismatch != nil:
			return nil, w.made.Mismatch
		}
		if total += len(w.made.Content); total > readgate.MaxCommitBytes {
			return commitTooLarge(), nil
		}
	}
	return nil, nil
}

// composeSlowest composes the writes that have many edits side by side, since each may take half a second.
func (m *Maker) composeSlowest(ctx context.Context, permits []judge.Permit) {
	var slow []*write
	for i := range m.writes {
		if w := &m.writes[i]; w.Edits != nil && !m.subject(w).Rides {
			if _, indexed := edit.SearchedBytes(w.base.Size(), w.Edits); indexed {
				slow = append(slow, w)
			}
		}
	}
	if len(slow) > 1 {
		_ = parallel.Each(slow, func(w *write) error { // each keeps its own mismatch
			m.compose(ctx, w, permits[w.index])
			return nil
		})
	}
}

// compose makes a write within its permit, unless that has been done.
func (m *Maker) compose(ctx context.Context, w *write, permit judge.Permit) {
	s, claim := m.subject(w), m.comparer.claimOf(m.Facts.Targets[w.index].Subject)
	if w.madeAs.Write == w.Write && w.madeAs.Claim == claim && w.madeAs.Blind == permit.Blind && slices.Equal(w.madeAs.Within, permit.Within) {
		return
	} else if w.madeAs.Write != nil {
		w.forget()
	}
	if !w.probed {
		w.draft = compose.On(w.base.Document, w.base.Checksum)
	}
	if w.madeAs = Terms(m.Intent, w.Write, s, permit); permit.Within != nil || w.Kind == readgate.TakeLine {
		if w.made.Mismatch = m.node.ShareText(&w.draft, s.ID, &w.base); w.made.Mismatch != nil {
			return
		}
	}
	if w.madeAs.Claim = claim; claim != nil {
		w.draft.ShareDeclared(m.comparer.heads[m.Facts.Targets[w.index].Subject])
	}
	w.made = w.draft.Apply(ctx, w.madeAs)
}

// ShareText gives a new draft the node's parsed text of its base, which others have mostly asked about already.
func (n *Node) ShareText(d *compose.Draft, shard readgate.ID, base *content.Document) error {
	return pure.Do(func() { d.Share(n.Texts.Of(shard, base.Document)) })
}

// findStrays composes some edits within their parts, to see whether they fit there. It gives up on those that would make the commit too large.
func (m *Maker) findStrays(ctx context.Context, j *judge.Judgement) error {
	kept := 0
	for _, i := range j.Of {
		w, target := &m.writes[i], &m.Facts.Targets[i]
		if kept += compose.LeastLeft(w.Write, w.base.Size()); kept > readgate.MaxCommitBytes {
			target.Strays = true
			continue
		}
		if w.base.Withheld() { // checking its parts has paid for as much
			m.BeforeWaiting()
			if err := m.loadBase(ctx, w, content.AnySize); err != nil {
				return err
			}
		}
		m.compose(ctx, w, j.Permits[i])
		target.Strays = w.made.Mismatch != nil
	}
	return nil
}
