package merge

import (
	"bytes"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"

	"readgate"
	"readgate/internal/core/cluster"
)

// A Deal says how a list's open entries are marked, and how one is shown while it is on offer to another session.
type Deal struct {
	open, before, after string // the last two are around the entry's tag
	// offered matches a mark, however it is spaced, and captures what stands for its tag. Every match has longest in it.
	offered *regexp.Regexp
	longest []byte
}

// token matches a word or a sign of a mark. Tools that lay out JSON or a table change the white space between those.
var token = regexp.MustCompile(`[\pL\pN_]+|\S`)

func newDeal(spelled string) *Deal {
	d := &Deal{}
	d.open, d.before, d.after, _ = cluster.CutDeal(spelled)
	pattern := func(text string) string {
		tokens := token.FindAllString(text, -1)
		for i, word := range tokens {
			if tokens[i] = regexp.QuoteMeta(word); len(word) > len(d.longest) {
				d.longest = []byte(word)
			}
		}
		from, to := len(text)-len(strings.TrimLeft(text, " ")), len(strings.TrimRight(text, " "))
		return text[:from] + strings.Join(tokens, `\s*`) + text[max(from, to):]
	}
	d.offered = regexp.MustCompile(pattern(d.before) + `([^\n]{0,32}?)` + pattern(d.after))
	return d
}

// tagOf returns the tag that ties a mark to its entry.
func tagOf(key uint64) string { return fmt.Sprintf("%04x", key&0xffff) }

// mark returns the text of an open entry as it is shown while on offer.
func (d *Deal) mark(text []byte, key uint64) []byte {
	return bytes.Replace(text, []byte(d.open), []byte(d.before+tagOf(key)+d.after), 1)
}

// tags returns those of the marks in some text.
func (d *Deal) tags(text []byte) (tags []string) {
	for _, found := range d.offered.FindAllSubmatch(text, -1) {
		tags = append(tags, string(bytes.TrimSpace(found[1])))
	}
	return tags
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

// HasMarks reports whether some content has what looks like the mark of an offer.
func (d *Declaration) HasMarks(content []byte) bool {
	return d.Deal != nil && bytes.Contains(content, d.Deal.longest) && d.Deal.offered.Match(content)
}

// openTexts has the texts of a list's open entries by their tags, without their layout.
type openTexts map[string][]string

func unspaced(text []byte) string { return string(bytes.Join(bytes.Fields(text), []byte(" "))) }

// openTexts may be called on nil.
func (t *Text) openTexts() openTexts {
	open := openTexts{}
	for i := 0; t != nil && i < len(t.parsed().spans); i++ {
		if s := &t.spans[i]; t.isOpen(s) {
			open[tagOf(s.key)] = append(open[tagOf(s.key)], unspaced(t.textOf(s)))
		}
	}
	return open
}

func (o openTexts) hasAny(tags []string) bool {
	return slices.ContainsFunc(tags, func(tag string) bool { return o[tag] != nil })
}

// WritesMarks is HasMarks for a write's content and its edits.
func (d *Declaration) WritesMarks(w *readgate.Write) bool {
	return d.HasMarks(w.Content) || slices.ContainsFunc(w.Edits, func(e readgate.Replacement) bool { return d.HasMarks([]byte(e.Old)) || d.HasMarks([]byte(e.New)) })
}

// CheckUnmarked returns a Refusal if a write whose marks are not taken out has that of one of the text's open entries.
func (t *Text) CheckUnmarked(w *readgate.Write) error {
	tags := t.Deal.tags(w.Content)
	for _, e := range w.Edits {
		tags = append(tags, t.Deal.tags([]byte(e.New))...)
	}
	if t.openTexts().hasAny(tags) {
		return t.Deal.refusal()
	}
	return nil
}

// UnmarkEdits returns a write without the marks that its edits quote from what its agent was shown.
func (t *Text) UnmarkEdits(w *readgate.Write) *readgate.Write {
	plain, open := new(*w), t.openTexts()
	plain.Edits = slices.Clone(w.Edits)
	for i := range plain.Edits {
		e, quoted := &plain.Edits[i], map[string]int{}
		e.Old = t.Deal.offered.ReplaceAllStringFunc(e.Old, func(mark string) string {
			if !open.hasAny(t.Deal.tags([]byte(mark))) {
				return mark
			}
			quoted[mark]++
			return t.Deal.open
		})
		e.New = t.Deal.offered.ReplaceAllStringFunc(e.New, func(mark string) string {
			if quoted[mark]--; quoted[mark] < 0 {
				return mark
			}
			return t.Deal.open
		})
	}
	return plain
}

func (d *Deal) refusal() Refusal {
	return Refusal(fmt.Sprintf("%s*%s marks an entry that is on offer to another, and cannot be stored; write %s in place of each such mark that you were shown, and claim your own entry with some other mark",
		d.before, d.after, d.open))
}

// Unmarked takes the marks of offers out of a PUT. It leaves the frame, and the entries that its base, which may be nil, has just so.
// It also returns a Refusal if a mark is on another entry than its own, as when a model imitates one, or has come to lie in the frame.
func (t *Text) Unmarked(base *Text) (*Text, error) {
	if !t.HasMarks(t.content) {
		return t, nil
	}
	p, tags, open := newPlan(t), map[int]string{}, sync.OnceValue(base.openTexts)
	for i := range t.spans {
		s := &t.spans[i]
		text := t.textOf(s)
		if !t.HasMarks(text) || base.times(s.key) > 0 {
			continue
		} else if !s.frame {
			at := t.Deal.offered.FindIndex(text)
			tags[i], text = t.Deal.tags(text)[0], slices.Concat(text[:at[0]], []byte(t.Deal.open), text[at[1]:])
			p.rewritten[i] = text
		}
		if left := t.Deal.tags(text); left != nil && open().hasAny(left) {
			return t, t.Deal.refusal()
		}
	}
	plain := p.rewrite()
	fits := plain.sameFormat(t) && len(plain.spans) == len(t.spans)
	for i, text := range p.rewritten {
		// An entry has another key if the PUT has changed what it lies under.
		fits = fits && (tags[i] == tagOf(plain.spans[i].key) || slices.Contains(open()[tags[i]], unspaced(text)))
	}
	if !fits {
		return plain, t.Deal.refusal()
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
