package api

import (
	"bytes"
	"context"
	"fmt"

	"github.com/aymanbagabas/go-udiff"

	"readgate"
	"readgate/internal/base/charset"
	"readgate/internal/base/pure"
	"readgate/internal/gateway"
	"readgate/internal/gateway/admission"
)

const (
	// These keep one diff to some tens of milliseconds of a core.
	maxDiffedBytes = gateway.MaxComparedBytes
	maxDiffedLines = 50_000
	// diffOverheadBytes lets a short shard have a diff, for what it says has changed.
	diffOverheadBytes = 2048
)

// Diff reads the current version of a shard, like any other read, and returns
// it with the unified diff to it from an earlier version.
//
// The diff is empty wherever the whole content must be served instead: the
// session does not hold that version, so that a diff would both show it old
// text and leave it ignorant of the new; the version is no longer kept; or the
// content is not text, is too long to compare, is unchanged, or is rewritten;
// or the node is too busy to compare it.
func (c *Caller) Diff(ctx context.Context, shard string, from readgate.Shown) (doc readgate.ShownDocument, diff string, _ *Problem) {
	if p := c.mayRead(shard); p != nil {
		return doc, "", p
	}
	old, p := c.heldVersion(ctx, shard, from)
	if p != nil {
		return doc, "", p
	}
	if doc, p = c.read(ctx, shard, old.Version); p != nil {
		return doc, "", p
	}
	if !old.Exists || !doc.Exists {
		return doc, "", nil
	}
	if admission.From(ctx).Work(ctx, gateway.CompareWorkPerByte*min(len(old.Content)+len(doc.Content), 2*maxDiffedBytes), nil) != nil {
		return doc, "", nil
	}
	if diff, _ = Unified(shard, old, doc); len(diff) > len(doc.Content)+diffOverheadBytes {
		return doc, "", nil
	}
	return doc, diff, nil
}

// Unified returns the diff between two versions of a shard. It reports false if
// either is not text, or is too long to compare.
func Unified(shard string, from, to readgate.ShownDocument) (diff string, ok bool) {
	if !diffable(from) || !diffable(to) {
		return "", false
	}
	label := func(d readgate.ShownDocument) string { return fmt.Sprintf("%q version %d", shard, d.Version) }
	_ = pure.Do(func() { // there is then no diff
		unified, err := diffLines(label(from), label(to), from.Content, to.Content)
		diff, ok = unified.String(), err == nil
	})
	return diff, ok
}

// diffLines gives the library only the lines that differ, and their context. Most changes
// are small, and it would copy and split all of both texts, which takes three times as long.
func diffLines(labelA, labelB string, a, b []byte) (udiff.UnifiedDiff, error) {
	head, tail := commonLines(a, b)
	edits := udiff.Lines(string(a[len(head):len(a)-len(tail)]), string(b[len(head):len(b)-len(tail)]))
	skipped := head
	for range udiff.DefaultContextLines {
		skipped = wholeLines(bytes.TrimSuffix(skipped, newline))
		_, tail, _ = bytes.Cut(tail, newline)
	}
	for i := range edits {
		edits[i].Start += len(head) - len(skipped)
		edits[i].End += len(head) - len(skipped)
	}
	unified, err := udiff.ToUnifiedDiff(labelA, labelB, string(a[len(skipped):len(a)-len(tail)]), edits, udiff.DefaultContextLines)
	skippedLines := bytes.Count(skipped, newline)
	for _, hunk := range unified.Hunks {
		hunk.FromLine += skippedLines
		hunk.ToLine += skippedLines
	}
	return unified, err
}

var newline = []byte("\n")

// commonLines returns most of the lines with which both texts begin, and of those with which they end.
func commonLines(a, b []byte) (head, tail []byte) {
	const block = 64 // bytes, which are compared at once
	start, end, shorter := 0, 0, min(len(a), len(b))
	for start+block <= shorter && bytes.Equal(a[start:][:block], b[start:][:block]) {
		start += block
	}
	for start+end+block <= shorter && bytes.Equal(a[len(a)-end-block:][:block], b[len(b)-end-block:][:block]) {
		end += block
	}
	_, tail, _ = bytes.Cut(a[len(a)-end:], newline)
	return wholeLines(a[:start]), tail
}

func wholeLines(text []byte) []byte { return text[:bytes.LastIndexByte(text, '\n')+1] }

func diffable(d readgate.ShownDocument) bool {
	if len(d.Content) > maxDiffedBytes || bytes.Count(d.Content, newline) > maxDiffedLines {
		return false
	}
	text, isText := charset.Decode(d.ContentType, d.Content)
	return isText && bytes.Equal(text, d.Content) // a diff is of the stored bytes, and is shown as UTF-8
}

// heldVersion returns a version of a shard if the session was sent it, that read
// still counts and it is still kept, and otherwise a Document that does not exist.
func (c *Caller) heldVersion(ctx context.Context, shard string, version readgate.Shown) (readgate.ShownDocument, *Problem) {
	held, err := c.Gateway.Holds(ctx, c.Session, shard, version, c.Call)
	if err != nil {
		return readgate.ShownDocument{}, ProblemOf(err)
	}
	if !held || version == 0 {
		return readgate.ShownDocument{}, nil
	}
	old, err := c.Gateway.PeekShown(ctx, shard, version)
	if err != nil {
		return readgate.ShownDocument{}, nil
	}
	return old, nil
}
