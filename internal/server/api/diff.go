package api

import (
	"bytes"
	"context"
	"fmt"
	"unicode/utf8"

	"github.com/aymanbagabas/go-udiff"

	"readgate"
	"readgate/internal/gateway/admission"
)

const (
	// These keep one diff to some tens of milliseconds of a core.
	maxDiffedBytes = 1 << 20
	maxDiffedLines = 50_000
	// diffWorkPerByte is what comparing costs, in the units of package admission.
	diffWorkPerByte = 2
	// diffOverheadBytes lets a short shard have a diff, for what it says has changed.
	diffOverheadBytes = 2048
)

// Diff reads the current version of a shard, exactly as Read does, and returns
// it with the unified diff to it from an earlier version.
//
// The diff is empty wherever the whole content must be served instead: the
// session does not hold that version, so that a diff would both show it old
// text and leave it ignorant of the new; the version is no longer kept; or the
// content is not text, is too long to compare, is unchanged, or is rewritten;
// or the node is too busy to compare it.
func (c *Caller) Diff(ctx context.Context, shard string, from readgate.Position) (doc readgate.Document, diff string, _ *Problem) {
	if p := c.mayRead(shard); p != nil {
		return doc, "", p
	}
	old, p := c.heldVersion(ctx, shard, from)
	if p != nil {
		return doc, "", p
	}
	if doc, p = c.Read(ctx, shard, false); p != nil {
		return doc, "", p
	}
	if !old.Exists || !doc.Exists {
		return doc, "", nil
	}
	if admission.From(ctx).Work(ctx, diffWorkPerByte*min(len(old.Content)+len(doc.Content), 2*maxDiffedBytes), nil) != nil {
		return doc, "", nil
	}
	if diff, _ = Unified(shard, old, doc); len(diff) > len(doc.Content)+diffOverheadBytes {
		return doc, "", nil
	}
	return doc, diff, nil
}

// Unified returns the diff between two versions of a shard. It reports false if
// either is not text, or is too long to compare.
func Unified(shard string, from, to readgate.Document) (diff string, ok bool) {
	if !diffable(from) || !diffable(to) {
		return "", false
	}
	label := func(d readgate.Document) string { return fmt.Sprintf("%q version %d", shard, d.Version) }
	return udiff.Unified(label(from), label(to), string(from.Content), string(to.Content)), true
}

func diffable(d readgate.Document) bool {
	return len(d.Content) <= maxDiffedBytes && bytes.Count(d.Content, []byte("\n")) <= maxDiffedLines && utf8.Valid(d.Content)
}

// heldVersion returns a version of a shard if the session was sent it, that read
// still counts and it is still kept, and otherwise a Document that does not exist.
func (c *Caller) heldVersion(ctx context.Context, shard string, version readgate.Position) (readgate.Document, *Problem) {
	held, err := c.Gateway.Holds(ctx, c.Session, shard, version)
	if err != nil {
		return readgate.Document{}, ProblemOf(err)
	}
	if !held || version == 0 {
		return readgate.Document{}, nil
	}
	old, err := c.Gateway.Peek(ctx, shard, version)
	if err != nil {
		return readgate.Document{}, nil
	}
	return old, nil
}
