package maker

// A dealt list is shown with the marks of offers. This file keeps those out of what is stored.

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"readgate"
	"readgate/internal/base/pure"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/gateway/merge"
)

// unmark takes the marks of offers out of the Puts that are no merges, and refuses any write that would store one.
func (c *comparer) unmark(ctx context.Context) (*readgate.Refusal, error) {
	for i := range c.writes {
		w := &c.writes[i]
		if w.asked.From != "" || c.forced() {
			continue
		}
		err := c.unmarkOne(ctx, w)
		if err == nil {
			err = c.checkFormerMarks(ctx, w)
		}
		if _, refused := errors.AsType[merge.Refusal](err); refused {
			c.Facts.Blamed = w.asked
			return &readgate.Refusal{Code: readgate.EditMismatch, Detail: "Nothing was written, because " + err.Error() + "."}, nil
		} else if err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// unmarkOne fails with a merge.Refusal if a write has marks that cannot be taken out.
func (c *comparer) unmarkOne(ctx context.Context, w *write) error {
	if !c.Facts.Rules.Merges.Deal(w.Shard) {
		return nil
	}
	s, d := c.subject(w), c.node.Merges.DeclarationOf(c.Facts.Rules, w.Shard)
	if !d.MayHaveMarks(w.asked) {
		return nil
	} else if !s.Holds {
		base, err := c.headOf(ctx, d, w)
		if err == nil {
			err = w.unmark(d, base)
		}
		if err != nil {
			return err
		}
	}
	if w.Exact && !bytes.Equal(w.Content, w.asked.Content) {
		return d.Deal.Refusal()
	}
	return w.sent.imitation
}

// checkFormerMarks fails with a merge.Refusal if a write still has marks from before the operator changed how its shard is dealt.
func (c *comparer) checkFormerMarks(ctx context.Context, w *write) error {
	unmarked := w.Write
	if c.subject(w).Holds {
		unmarked = &readgate.Write{Content: w.sent.text.Content()}
	}
	for _, deal := range c.Facts.Rules.Merges.FormerDeals(w.Shard) {
		d := c.node.Merges.Compiled(cluster.Declaration{Kind: "list", Deal: deal})
		if !d.WritesMarks(unmarked) {
			continue
		}
		head, err := c.headOf(ctx, d, w)
		if err != nil {
			return err
		}
		var stored []byte
		if head != nil {
			stored = head.Content()
		}
		panicked := pure.Do(func() { err = d.Deal.CheckFormerMarks(unmarked, stored) })
		if err = cmp.Or(panicked, err); err != nil {
			return err
		}
	}
	return nil
}

// headOf returns the text that a write follows, or nil if there is none or it cannot be had.
func (c *comparer) headOf(ctx context.Context, d *merge.Declaration, w *write) (*merge.Text, error) {
	s := c.subject(w)
	head, err := c.text(ctx, d, s.ID, event.Text{Version: s.Head.Version})
	if _, refused := errors.AsType[merge.Refusal](err); refused {
		return nil, nil
	}
	return head, err
}

// unmark takes the marks out of a Put, and those that edits quote, and checks what is left. base may be nil.
func (w *write) unmark(d *merge.Declaration, base *merge.Text) error {
	if w.Kind != readgate.Put {
		return pure.Do(func() {
			if w.sent.imitation = nil; base != nil {
				w.Write = base.UnmarkEdits(w.asked)
				w.sent.imitation = base.CheckUnmarked(w.Write)
			}
		})
	} else if err := w.parse(d, base); err != nil {
		return err
	}
	w.Write = new(*w.asked)
	w.Content = w.sent.text.Content()
	return nil
}
