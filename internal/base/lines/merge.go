package lines

import (
	"bytes"
	"slices"
	"strings"
)

// MaxMerged is the most lines that Merge takes in a text.
const MaxMerged = 20_000

// Merge returns a text with both sides' changes of a base, as git merge-file does.
// It fails if the changes could overlap or touch, or a text has a zero byte.
func Merge(base, ours, theirs []byte) (merged []byte, ok bool) {
	for _, text := range [][]byte{base, ours, theirs} {
		if slices.Contains(text, 0) || bytes.Count(text, []byte("\n")) > MaxMerged {
			return nil, false
		}
	}
	old := split(base)
	edits := slices.Concat(editsOf(old, split(ours)), editsOf(old, split(theirs)))
	slices.SortStableFunc(edits, func(x, y edit) int { return x.from - y.from })
	done := edit{to: -1}
	for _, e := range edits {
		if e == done { // both sides have made it
			continue
		} else if e.from <= done.to {
			return nil, false
		}
		merged = append(merged, strings.Join(old[max(done.to, 0):e.from], "")+e.text...)
		done = e
	}
	return append(merged, strings.Join(old[max(done.to, 0):], "")...), true
}

// An edit puts a text in the place of the base's lines from..to.
type edit struct {
	from, to int
	text     string
}

// editsOf returns one side's edits. Each covers every place where a diff might put it, and no two touch.
func editsOf(a, b []string) (edits []edit) {
	var wide []hunk
	hunks := slices.Concat([]hunk{{}}, diff(a, b), []hunk{{from: len(a)}})
	for i := 1; i < len(hunks)-1; i++ {
		h := widen(a, b, hunks[i], hunks[i-1].to, hunks[i+1].from)
		if n := len(wide) - 1; n >= 0 && h.from <= wide[n].to {
			wide[n].to, wide[n].end = h.to, h.end
		} else {
			wide = append(wide, h)
		}
	}
	for _, h := range wide {
		edits = append(edits, edit{h.from, h.to, strings.Join(b[h.start:h.end], "")})
	}
	return edits
}

// widen adds the unchanged lines around a hunk along which some of it could slide. Those are within a[first:end].
func widen(a, b []string, h hunk, first, end int) hunk {
	inA, inB := map[string]bool{}, map[string]bool{}
	for _, line := range a[h.from:h.to] {
		inA[line] = true
	}
	shared := false
	for _, line := range b[h.start:h.end] {
		inB[line], shared = true, shared || inA[line]
	}
	if !shared && len(inA) > 0 && len(inB) > 0 { // a plain replacement stays together
		return h
	}
	slides := func(i int) bool { return inA[a[i]] || inB[a[i]] }
	for h.from > first && slides(h.from-1) {
		h.from, h.start = h.from-1, h.start-1
	}
	for h.to < end && slides(h.to) {
		h.to, h.end = h.to+1, h.end+1
	}
	return h
}
