// Package compose makes a shard's new content from a write and the version that it follows, its base.
//
// It is pure: it has no network, disk or session, and the same write on the same base gives the same result. It lies outside
// internal/core only because it uses parsers, and gives up when its context ends. A panic in it costs only the write.
package compose

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"readgate"
	"readgate/internal/base/pure"
	"readgate/internal/core/event"
	"readgate/internal/gateway/merge"
)

// A Write is a write, with what its session has seen of the shard.
type Write struct {
	*readgate.Write
	// Blind is set if the session has not fetched the shard.
	Blind bool
	// Within, if not nil, are the parts that an edit must stay inside.
	Within []readgate.Question
	// Asked may list the questions that will be asked of the shard, so that one walk answers them all.
	Asked []readgate.Question
	// Verbatim is set if a type that the write names is to be stored as it is, as for a restore.
	Verbatim bool
	// Claim is set if the write is a Put that is to be merged.
	Claim *merge.Claim
}

// A Result is what a write comes to. Its content is good until the draft's next write.
type Result struct {
	Content     []byte
	ContentType string
	// Delta leads from the base to the content. If it is nil, the write has left the base's memory as it was.
	Delta []byte
	// Line is the line that a take has made. With a mismatch it is the lines that this follows from, if any.
	Line *event.Fact
	// Intact are the parts, of those in Write.Within, whose new text is the old one with the edits.
	Intact []readgate.Question

	// Mismatch says why the write does not fit its base: ErrOutOfBounds, ErrNoLine, a *readgate.Refusal or the context's error.
	Mismatch error
	// Refusal is set if the write may mean something else, or if what it makes cannot be stored.
	Refusal *readgate.Refusal
}

// Made reports whether the write has made content that may be stored.
func (r *Result) Made() bool { return r.Mismatch == nil && r.Refusal == nil }

// These are the mismatches that are verdicts, and no refusals.
var (
	ErrOutOfBounds = errors.New("the sum breaks a bound")
	ErrNoLine      = errors.New("no line has the text")
)

// Apply makes a write on the draft, which then is the write's result.
// One that is not made leaves the draft as it was, unless Changes has gone up. The draft is then of no more use.
func (d *Draft) Apply(ctx context.Context, w Write) (r Result) {
	base := d.doc
	if pure.Do(func() {
		if r.Refusal = d.ambiguity(w); r.Refusal != nil {
			return
		} else if r = d.change(ctx, w); r.Mismatch != nil || w.Kind == readgate.Delete {
			return
		}
		d.doc.ContentType = d.label(w, &base)
		r.Content, r.ContentType, r.Refusal = d.doc.Content, d.doc.ContentType, d.unstorable(w, &base)
	}) != nil {
		d.changes++ // it may be half changed
		return Result{Mismatch: pure.ErrPanicked}
	}
	return r
}

// change leaves the write's content in the draft.
func (d *Draft) change(ctx context.Context, w Write) Result {
	switch w.Kind {
	case readgate.Put:
		if w.Claim != nil {
			return d.merge(w)
		}
		return d.replace(w.Content)
	case readgate.Delete:
		return d.delete()
	case readgate.Append:
		return d.append(w)
	case readgate.Insert:
		return d.insert(w)
	case readgate.Add:
		return d.add(w)
	case readgate.TakeLine:
		return d.takeLine(w)
	case readgate.Merge, readgate.Patch:
		return d.patch(ctx, w)
	}
	if w.Within != nil {
		return d.editParts(ctx, w)
	}
	return d.edit(ctx, w)
}

// Copy returns the Put that copies a version of a write's source. It keeps none of that version's memory.
func Copy(w *readgate.Write, source *readgate.Document) *readgate.Write {
	put := *w
	put.Content, put.ContentType = slices.Clone(source.Content), cmp.Or(w.ContentType, source.ContentType)
	return &put
}

func refusal(code readgate.Code, format string, args ...any) *readgate.Refusal {
	return &readgate.Refusal{Code: code, Detail: fmt.Sprintf(format, args...)}
}
