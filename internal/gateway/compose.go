package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"readgate"
	"readgate/internal/base/pure"
	"readgate/internal/core/event"
	"readgate/internal/gateway/content"
	"readgate/internal/gateway/edit"
	"readgate/internal/gateway/part"
)

// defaultContentType is that of a shard created without one.
const defaultContentType = "text/plain; charset=utf-8"

// A target is one write, and what has been worked out about it so far.
type target struct {
	*readgate.Write
	subject *subject
	base    content.Document // the version that it follows
	draft   *draft           // of a write that changes its base
	buffer  buffer           // the draft's memory
	// within, if not nil, are the parts that the write's edits must stay inside. edited is then their result.
	within []readgate.Question
	edited *part.Edited
	blind  bool // it needs no read, and its session has no whole fetch of the shard
	// probed is set once it is known whether the base is text, which outlasts its content.
	probed, isText bool

	content      []byte            // the shard's content after it
	delta        []byte            // from the base to that, if it came about by a splice
	failure      error             // in place of content
	blamed       *readgate.Refusal // see blame
	line         *event.Fact       // the line that it takes, if any
	passedOver   *event.Fact       // the lines that the failure of its take follows from, if any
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
		if refusal := t.settleDoubts(); refusal != nil {
			return t.blame(refusal), nil
		}
		t.compose(ctx)
		if refusal, ok := errors.AsType[*readgate.Refusal](t.failure); ok {
			return t.blame(refusal), nil
		}
		if errors.Is(t.failure, errOutOfBounds) || errors.Is(t.failure, errNoLine) {
			continue // a refusal of a later write outranks it
		} else if t.failure != nil {
			return nil, t.failure
		}
		if refusal := t.judgeResult(c.Forced); refusal != nil {
			return t.blame(refusal), nil
		}
		if total += len(t.content); total > readgate.MaxCommitBytes {
			return commitTooLarge(), nil
		}
	}
	if err := c.payForAdvances(ctx); err != nil {
		return nil, err
	}
	return c.checkFormats(ctx)
}

// judgeResult refuses a composed write for what it would leave in its shard, whatever its verb, protocol or mode. A convoy's writes pass here too.
func (t *target) judgeResult(forced bool) (refusal *readgate.Refusal) {
	overflows := false
	switch err := pure.Do(func() { refusal, overflows = t.spoilsJSON(), t.labelOverflows(forced) }); {
	case err != nil:
		return pure.ErrPanicked
	case refusal != nil:
		return refusal
	case len(t.content) > readgate.MaxShardBytes:
		return shardTooLarge(t.Shard)
	case overflows:
		return tooLarge("With its charset added, the content type of %q would be over %d bytes; write the shard with a shorter one.", t.Shard, readgate.MaxContentTypeBytes)
	}
	return nil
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
			t.compose(ctx)
			return nil
		})
	}
}

// compose works out the shard's new content, unless that has been done.
func (t *target) compose(ctx context.Context) {
	if t.Kind == readgate.Put {
		t.content = t.Content
	}
	if t.content != nil || t.failure != nil || !t.changesBase() {
		return
	}
	if err := pure.Do(func() { t.change(ctx) }); err != nil {
		if t.content, t.failure = nil, err; t.draft != nil {
			t.draft.changes++ // it may be half changed, so a convoy must drop it
		}
	}
}

// change makes the write on its base.
func (t *target) change(ctx context.Context) {
	switch {
	case t.within != nil:
		t.editParts(ctx)
	case t.Kind == readgate.Add:
		t.add()
	case t.Kind == readgate.TakeLine:
		t.takeLine()
	case t.Kind == readgate.Append:
		t.append()
	case t.Kind == readgate.Insert:
		t.insert()
	case t.isPatch():
		t.content, t.failure = t.patch(ctx)
	default:
		t.edit(ctx)
	}
}

func (t *target) edit(ctx context.Context) {
	if text, _, refusal := t.baseText(); refusal != nil {
		t.failure = refusal
	} else {
		t.content, t.failure = edit.Apply(ctx, t.Shard, text, t.Edits)
	}
}

func shardTooLarge(shard string) *readgate.Refusal {
	return tooLarge("%q would be over the limit of %d bytes for a shard; split it.", shard, readgate.MaxShardBytes)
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
	t.buffer.release()
}

func (c *commit) releaseTargets() {
	for _, t := range c.targets {
		t.release()
	}
}
