package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/gateway/compose"
	"readgate/internal/gateway/content"
	"readgate/internal/gateway/edit"
)

// A target is one write, and what has been worked out about it so far.
type target struct {
	*readgate.Write
	subject *subject
	base    content.Document // the version that it follows
	// within, if not nil, are the parts that the write's edits must stay inside.
	within []readgate.Question
	blind  bool // it needs no read, and its session has no whole fetch of the shard

	// draft is where the write is made: own, or a convoy's. It is nil until the base has been looked at.
	draft *compose.Draft
	own   compose.Draft
	// made is set once the write has been composed, as madeAs.
	made         compose.Result
	madeAs       compose.Write
	blamed       *readgate.Refusal // see blame
	revision     *event.Revision
	incarnations []uint64 // of the nodes that have its blob
	trashed      *trashed // its base, once that has been staged for the trash
}

// compose works out each shard's new content, or why there is none.
func (c *commit) compose(ctx context.Context) (*readgate.Refusal, error) {
	if c.Take != nil && len(c.targets) > 0 {
		if err := c.confirmChoice(); err != nil {
			return nil, err
		}
	}
	for _, t := range c.targets {
		if refusal := c.unmet(t.Condition, t); refusal != nil {
			return t.blame(refusal), nil
		}
	}
	if refusal, err := c.carry(ctx); refusal != nil || err != nil {
		return refusal, err
	}
	if refusal, err := c.completeBases(ctx); refusal != nil || err != nil {
		return refusal, err
	}
	c.composeSlowest(ctx)
	total := 0
	for _, t := range c.targets {
		if t.subject.rides {
			continue
		}
		t.compose(ctx, c.Forced)
		if refusal, _ := errors.AsType[*readgate.Refusal](t.made.Mismatch); refusal != nil || t.made.Refusal != nil {
			return t.blame(cmp.Or(refusal, t.made.Refusal)), nil
		} else if err := t.made.Mismatch; errors.Is(err, compose.ErrOutOfBounds) || errors.Is(err, compose.ErrNoLine) {
			continue // a refusal of a later write outranks it
		} else if err != nil {
			return nil, err
		}
		if total += len(t.made.Content); total > readgate.MaxCommitBytes {
			return commitTooLarge(), nil
		}
	}
	if err := c.payForAdvances(ctx); err != nil {
		return nil, err
	}
	return c.checkFormats(ctx)
}

// composeSlowest composes the writes that have many edits side by side, since each may take half a second.
func (c *commit) composeSlowest(ctx context.Context) {
	var slow []*target
	for _, t := range c.targets {
		if _, indexed := edit.SearchedBytes(t.base.Size(), t.Edits); indexed {
			slow = append(slow, t)
		}
	}
	if len(slow) > 1 {
		_ = forEach(slow, func(t *target) error { // each keeps its own failure
			t.compose(ctx, c.Forced)
			return nil
		})
	}
}

// write returns the write with what its session has seen of the shard.
func (t *target) write(forced bool) compose.Write {
	return compose.Write{Write: t.Write, Blind: t.blind, Within: t.within, Verbatim: forced}
}

// openDraft gives the write a draft of its base, unless it has one.
func (t *target) openDraft() {
	if t.draft == nil {
		t.own, t.draft = compose.On(t.base.Document, t.base.Checksum), &t.own
	}
}

// compose works out the shard's new content, unless that has been done.
func (t *target) compose(ctx context.Context, forced bool) {
	if t.madeAs.Write == t.Write && t.madeAs.Blind == t.blind {
		return
	} else if t.madeAs.Write != nil {
		t.forget()
	}
	t.openDraft()
	if t.madeAs = t.write(forced); t.within != nil {
		t.madeAs.Asked = t.subject.questions()
	}
	switch parts := t.subject.parts; {
	case t.subject.rides:
	case parts != nil && parts.text != nil:
		t.draft.Share(parts.text)
	case t.within != nil:
		t.made.Mismatch = commitTooLarge() // see keepText
		return
	}
	t.made = t.draft.Apply(ctx, t.madeAs)
}

// forget drops all that has been made of the base.
func (t *target) forget() {
	t.own.Release()
	*t = target{Write: t.Write, subject: t.subject, base: t.base, blind: t.blind, within: t.within}
}

func commitTooLarge() *readgate.Refusal {
	return tooLarge("The shards written would be over %d bytes together; write fewer in one commit.", readgate.MaxCommitBytes)
}

func tooLarge(format string, args ...any) *readgate.Refusal {
	return &readgate.Refusal{Code: readgate.TooLarge, Detail: fmt.Sprintf(format, args...)}
}

// unmet returns the refusal for a condition that does not hold for a target's base, or nil.
func (c *commit) unmet(condition *readgate.Condition, t *target) *readgate.Refusal {
	shown := c.shown(t.base.Version)
	if holds(condition, &t.base.Document, shown) {
		return nil
	}
	return &readgate.Refusal{
		Code:   readgate.PreconditionFailed,
		Detail: fmt.Sprintf("The condition does not hold for %q, which is at version %d; read it again and decide afresh.", t.Shard, shown),
	}
}

// holds reports whether a document meets a condition. The condition may name the document's own
// version, or the one that agents are shown for it.
func holds(condition *readgate.Condition, doc *readgate.Document, shown readgate.Shown) bool {
	if condition == nil {
		return true
	}
	matches := func(v *readgate.Versions) bool {
		return (doc.Exists || v.Absent) && (v.Any || slices.Contains(v.List, doc.Version) || slices.Contains(v.List, readgate.Position(shown)))
	}
	return (condition.Match == nil || matches(condition.Match)) && (condition.NoneMatch == nil || !matches(condition.NoneMatch))
}

// release gives back the memory of the write's base and content.
func (t *target) release() {
	t.base.Release()
	t.own.Release()
}

func (c *commit) releaseTargets() {
	for _, t := range c.targets {
		t.release()
	}
}
