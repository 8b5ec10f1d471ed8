package merge

import (
	"bytes"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"readgate/internal/core/cluster"
)

// A Deal says how a list's open entries are marked, and how one is shown while it is on offer to another session.
type Deal struct {
	open, before, after string // the last two are around the entry's tag
	offered             *regexp.Regexp
}

func newDeal(spelled string) *Deal {
	open, before, after, _ := cluster.CutDeal(spelled)
	return &Deal{open, before, after, regexp.MustCompile(regexp.QuoteMeta(before) + `[^\n]{0,32}?` + regexp.QuoteMeta(after))}
}

// mark returns the text of an open entry as it is shown while on offer. The tag ties the mark to the entry.
func (d *Deal) mark(text []byte, key uint64) []byte {
	return bytes.Replace(text, []byte(d.open), fmt.Appendf(nil, "%s%04x%s", d.before, key&0xffff, d.after), 1)
}

func (t *Text) isOpen(s *span) bool {
	return !s.frame && bytes.Contains(t.textOf(s), []byte(t.Deal.open)) && !t.HasMarks(t.textOf(s))
}

// Open returns the keys of the open entries, in their order.
func (t *Text) Open() (keys []uint64) {
	for i := range t.parsed().spans {
		if t.isOpen(&t.spans[i]) {
			keys = append(keys, t.spans[i].key)
		}
	}
	return keys
}

// Marked returns the content as it is shown while some of its open entries are on offer to others.
func (t *Text) Marked(offered map[uint64]bool) []byte {
	p := newPlan(t)
	for i := range t.spans {
		if s := &t.spans[i]; offered[s.key] && t.isOpen(s) {
			p.rewritten[i] = t.Deal.mark(t.textOf(s), s.key)
		}
	}
	return p.rewrite().content
}

// HasMarks reports whether some content may have the marks of offers.
func (d *Declaration) HasMarks(content []byte) bool {
	return d.Deal != nil && bytes.Contains(content, []byte(d.Deal.before))
}

// Unmarked takes the marks of offers out of a PUT. It leaves the frame, and the entries that its base, which may be nil, has just so.
// It also returns a Refusal if a mark is on another entry than its own, as when a model imitates one.
func (t *Text) Unmarked(base *Text) (*Text, error) {
	if !t.HasMarks(t.content) {
		return t, nil
	}
	p := newPlan(t)
	for i := range t.spans {
		if s := &t.spans[i]; !s.frame && t.HasMarks(t.textOf(s)) && base.times(s.key) == 0 {
			if at := t.Deal.offered.FindIndex(t.textOf(s)); at != nil {
				p.rewritten[i] = slices.Concat(t.textOf(s)[:at[0]], []byte(t.Deal.open), t.textOf(s)[at[1]:])
			}
		}
	}
	plain := p.rewrite()
	fits := plain.sameFormat(t) && len(plain.spans) == len(t.spans)
	for i, text := range p.rewritten {
		fits = fits && bytes.Equal(t.textOf(&t.spans[i]), t.Deal.mark(text, plain.spans[i].key))
	}
	if !fits {
		return plain, Refusal(fmt.Sprintf("entries marked %s*%s are on offer to others; leave them as they are, and put that mark on no other", t.Deal.before, t.Deal.after))
	}
	return plain, nil
}

// rewrite makes a plan that only rewrites spans. Unlike render, it leaves every line break as it is.
func (p *plan) rewrite() *Text {
	t, w, kept := p.current, newWriter(p.current), 0
	if len(p.rewritten) == 0 {
		return t
	}
	for _, i := range slices.Sorted(maps.Keys(p.rewritten)) {
		w.keep(kept, t.spans[i].start)
		w.content, kept = append(w.content, p.rewritten[i]...), t.spans[i].end
	}
	w.keep(kept, len(t.content))
	return w.finish().Following(t)
}
