package maker

// A PUT of a declared shard that has not moved is stored as it is. This file finds those that were made from some other text than the last.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/base/pure"
	"readgate/internal/core/event"
	"readgate/internal/core/judge"
	"readgate/internal/core/record"
	"readgate/internal/gateway/merge"
)

const errFromSentText merge.Refusal = "it may have been made from the text that you last sent, which was merged with others' changes and lacks them"

// checkOrigin fails with a merge.Refusal if such a PUT may undo others' work by mistake.
func (c *comparer) checkOrigin(ctx context.Context, s *judge.Subject, w *write) error {
	d := c.node.Merges.DeclarationOf(c.Facts.Rules, s.Name)
	base, err := c.text(ctx, d, s.ID, event.Text{Version: s.Head.Version})
	if errors.Is(err, errGone) {
		return c.Overtake(ctx, c.Facts.Targets[w.index].Subject)
	} else if errors.Is(err, merge.ErrMoved) { // the commit has more text than can be compared
		base, err = nil, nil
	}
	if base != nil && err == nil {
		err = w.parse(d, base)
	}
	if base == nil || err != nil {
		return cmp.Or(err, c.checkAgainstSent(ctx, d, s, w, nil))
	}
	if err = c.checkOmission(ctx, s, w, base); err != nil {
		return err
	}
	return c.checkAgainstSent(ctx, d, s, w, base)
}

func checkKeepsMost(base, sent *merge.Text) (err error) {
	panicked := pure.Do(func() { err = merge.CheckKeepsMost(base, sent) })
	return cmp.Or(panicked, err)
}

// checkOmission refuses a PUT that leaves out most of its base, unless its agent has been warned of that, and has fetched the shard since.
// That fetch has shown a change, so a PUT that takes no note of it gets a second warning. It gets no third, since one that clears the shard never does.
func (c *comparer) checkOmission(ctx context.Context, s *judge.Subject, w *write, base *merge.Text) error {
	omission, h := checkKeepsMost(base, w.sent.text), s.MergeBase().Holding
	if _, refused := errors.AsType[merge.Refusal](omission); !refused {
		return omission
	}
	if s.Warnings = h.Warnings; h.Refused != 0 { // there has been no fetch
		return omission
	} else if h.Warnings >= event.MaxWarnings {
		return nil
	} else if h.Warnings > 0 {
		err := c.checkAgainstRefused(ctx, s, w, base)
		if _, refused := errors.AsType[merge.Refusal](err); !refused {
			return err
		}
	}
	s.Warnings++
	return omission
}

// checkAgainstRefused fails with a merge.Refusal if a PUT may have been made from the same text as the last one, which was refused.
func (c *comparer) checkAgainstRefused(ctx context.Context, s *judge.Subject, w *write, base *merge.Text) error {
	earlier := s.MergeBase().Holding.Earlier
	if len(earlier) == 0 || earlier[0].Refused == xxh3.Hash(w.asked.Content) {
		return merge.ErrMoved
	}
	before, err := c.text(ctx, base.Declaration, s.ID, earlier[0])
	if err != nil {
		return err
	}
	claim := merge.Claim{Sent: w.sent.text, Base: base, Before: before}
	panicked := pure.Do(func() { err = claim.Check() })
	return cmp.Or(panicked, err)
}

// keepWarnings lets a session keep its warnings if it has made the same kind of PUT again, but has lost the race for the shard.
func keepWarnings(s *judge.Subject, claim *merge.Claim) {
	if claim == nil || claim.Sent == nil {
		return
	}
	if warnings := s.MergeBase().Holding.Warnings; warnings > 0 && checkKeepsMost(claim.Base, claim.Sent) != nil {
		s.Warnings = warnings
	}
}

// checkAgainstSent is for a session that has merged a text into the shard, and then fetched the result. Its agent, or one of its
// sub-agents, may still have that text, and knows it by the position of its commit. So only a later version rules it out.
func (c *comparer) checkAgainstSent(ctx context.Context, d *merge.Declaration, s *judge.Subject, w *write, base *merge.Text) error {
	read := s.MergeBase()
	namesVersion := w.RestsOn != nil || w.Condition != nil && w.Condition.Match != nil && !w.Condition.Match.Any
	if slices.ContainsFunc(read.Holding.Earlier, func(t event.Text) bool { return w.followsRefusal(d, t) }) {
		return nil
	} else if base != nil && d.Kind == merge.Log && bytes.HasPrefix(w.sent.text.Content(), base.Content()) {
		return nil // it has all that a merge has brought
	}
	var before *merge.Text
	var err error
	switch earlier := read.Holding.SentText(); {
	case earlier == nil:
		before, err = c.forgottenSentText(ctx, s, base)
	case namesVersion && !read.SharesName():
	case earlier.Edits == "" || base == nil:
		return errFromSentText
	default:
		before, err = c.text(ctx, d, s.ID, *earlier)
	}
	if before != nil && err == nil {
		claim := merge.Claim{Sent: w.sent.text, Base: base, Before: before}
		panicked := pure.Do(func() { err = claim.Check() })
		err = cmp.Or(panicked, err)
	}
	if _, refused := errors.AsType[merge.Refusal](err); refused {
		return errFromSentText
	}
	return err
}

// forgottenSentText is for scope commit, in which an accept leaves its session nothing. If a base is the result of the session's
// own merge, it works out what was sent from the record of commits. Otherwise, or if base is nil, it returns nil.
func (c *comparer) forgottenSentText(ctx context.Context, s *judge.Subject, base *merge.Text) (sent *merge.Text, _ error) {
	version, view := s.MergeBase().Version, c.Facts.View
	if base == nil || c.Intent.ScopeUnder(c.Facts.Rules) != readgate.ScopeCommit || version > view.Progress || version <= view.Reset {
		return nil, nil
	}
	c.BeforeWaiting()
	found, err := c.node.FindCommits(ctx, []record.Ref{{Position: version, Session: c.Intent.Session}})
	if err != nil || found[0] == nil || found[0].Session != c.Intent.Session || found[0].ReadSet == nil {
		return nil, err
	}
	commit := found[0]
	read := slices.IndexFunc(commit.ReadSet.Reads, func(r record.Read) bool { return r.Subject == s.Subject })
	write := slices.IndexFunc(commit.Writes, func(w record.Write) bool { return w.Shard == s.Name })
	if read < 0 || write < 0 || commit.Observed != 0 && commit.Observed != readgate.Accepted || commit.ReadSet.Reads[read].Version >= commit.Writes[write].Before {
		return nil, nil
	}
	held, err := c.text(ctx, base.Declaration, s.ID, event.Text{Version: commit.ReadSet.Reads[read].Version})
	if held == nil || err != nil {
		return nil, err
	}
	followed, err := c.text(ctx, base.Declaration, s.ID, event.Text{Version: commit.Writes[write].Before})
	if followed == nil || err != nil {
		return nil, err
	}
	panicked := pure.Do(func() { sent, err = merge.Merge(followed, base, held, nil) })
	return sent, cmp.Or(panicked, err)
}
