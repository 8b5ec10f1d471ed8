package gateway

import (
	"bytes"
	"fmt"
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/storage/delta"
)

// defaultContentType is that of a shard created without one.
const defaultContentType = "text/plain; charset=utf-8"

// A target is one write, and what has been worked out about it so far.
type target struct {
	*readgate.Write
	subject *subject
	base    *document // the version that it follows

	content  []byte // the shard's content after it
	revision *event.Revision
	lives    []uint64 // of the nodes that have its blob
}

// compose works out each shard's new content, or why there is none.
func (c *commit) compose() *readgate.Refusal {
	for _, t := range c.targets {
		if !holds(t.Condition, &t.base.Document) {
			return &readgate.Refusal{
				Code:   readgate.PreconditionFailed,
				Detail: fmt.Sprintf("The condition does not hold for %q, which is at version %d; read it again and decide afresh.", t.Shard, t.base.Version),
			}
		}
	}
	total := 0
	for _, t := range c.targets {
		var refusal *readgate.Refusal
		switch t.Kind {
		case readgate.Put:
			t.content = t.Content
		case readgate.Append:
			t.content, refusal = t.baseText()
			t.content = append(t.content, t.Content...)
		case readgate.Edit:
			t.content, refusal = t.baseText()
			if refusal == nil {
				t.content, refusal = edit(t.Shard, t.content, t.Edits)
			}
		case readgate.Delete:
		}
		switch total += len(t.content); {
		case refusal != nil:
			return refusal
		case len(t.content) > readgate.MaxShardBytes:
			return tooLarge("%q would be over the limit of %d bytes for a shard; split it.", t.Shard, readgate.MaxShardBytes)
		case total > readgate.MaxCommitBytes:
			return tooLarge("The shards written would be over %d bytes together; write fewer in one commit.", readgate.MaxCommitBytes)
		}
	}
	return nil
}

func tooLarge(format string, args ...any) *readgate.Refusal {
	return &readgate.Refusal{Code: readgate.TooLarge, Detail: fmt.Sprintf(format, args...)}
}

func holds(condition *readgate.Condition, doc *readgate.Document) bool {
	if condition == nil {
		return true
	}
	matches := func(v *readgate.Versions) bool { return doc.Exists && (v.Any || slices.Contains(v.List, doc.Version)) }
	return (condition.Match == nil || matches(condition.Match)) && (condition.NoneMatch == nil || !matches(condition.NoneMatch))
}

// edit changes content in place.
func edit(shard string, content []byte, edits []readgate.Replacement) ([]byte, *readgate.Refusal) {
	mismatch := func(i int, how string) *readgate.Refusal {
		return &readgate.Refusal{
			Code:   readgate.EditMismatch,
			Detail: fmt.Sprintf("The old text of edit %d %s in %q; quote a passage that occurs exactly once.", i+1, how, shard),
		}
	}
	for i, e := range edits {
		old := []byte(e.Old)
		at := bytes.Index(content, old)
		switch {
		case len(old) == 0:
			return nil, mismatch(i, "is empty, and so marks no place")
		case at < 0:
			refusal := mismatch(i, "does not occur")
			if near := describeNearMatch(content, old); near != "" {
				refusal.Detail = fmt.Sprintf("The old text of edit %d does not occur in %q, %s; quote the passage exactly as the shard has it.", i+1, shard, near)
			}
			return nil, refusal
		case bytes.Contains(content[at+1:], old): // overlaps count
			return nil, mismatch(i, "occurs more than once")
		}
		content = slices.Replace(content, at, at+len(old), []byte(e.New)...)
	}
	return content, nil
}

// written returns the version that the write made.
func (t *target) written(at readgate.Position) *document {
	if t.revision.Form == event.Delta {
		if body, err := t.base.body.Apply(t.revision.Data); err == nil {
			return newDocument(at, at, t.revision, body)
		}
	}
	if t.Kind == readgate.Put {
		t.content = bytes.Clone(t.content) // it is the request's memory
	}
	return newDocument(at, at, t.revision, delta.Whole(t.content))
}
