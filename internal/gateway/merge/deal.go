package merge

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"readgate"
	"readgate/internal/core/cluster"
)

// A Deal says how a list's open entries are marked, and how one is shown while it is on offer to another session.
type Deal struct {
	open, before, after string // the last two are around the entry's tag
	// offered matches what looks like a mark, however it is spaced, and captures what stands for its tag. Every match has longest in it.
	offered *regexp.Regexp
	longest []byte
	// word is its first run of plain letters, in lower case. A mark without any can only be respelled by an escape, so it has the start of one.
	word []byte
}

// token matches a word or a sign of a mark. Tools that lay out JSON or a table change the white space between those.
var token = regexp.MustCompile(`[\pL\pN_]+|\S`)

var letters = regexp.MustCompile(`[A-Za-z]+`)

func newDeal(spelled string) *Deal {
	d := &Deal{}
	d.open, d.before, d.after, _ = cluster.CutDeal(spelled)
	d.word = []byte(cmp.Or(strings.ToLower(letters.FindString(d.before+" "+d.after)), `\u`))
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

const tagBytes = 4

var tagLike = regexp.MustCompile(`^[0-9a-f]{4}$`)

// openAt returns where a text first has the mark of an open entry, or -1. Part of a longer word is no mark.
func (d *Deal) openAt(text []byte) int {
	joins := func(before, after []byte) bool {
		last, _ := utf8.DecodeLastRune(before)
		first, _ := utf8.DecodeRune(after)
		return unicode.IsLetter(last) && unicode.IsLetter(first)
	}
	for from := 0; ; from++ {
		at := bytes.Index(text[from:], []byte(d.open))
		if at < 0 {
			return -1
		}
		from += at
		if end := from + len(d.open); !joins(text[:from], text[from:]) && !joins(text[:end], text[end:]) {
			return from
		}
	}
}

// mark returns the text of an open entry as it is shown while on offer.
func (d *Deal) mark(text []byte, key uint64) []byte {
	at := d.openAt(text)
	return slices.Concat(text[:at], []byte(d.before+tagOf(key)+d.after), text[at+len(d.open):])
}

// A lookAlike is a passage that has the form of a mark. It may be the author's own text, as "[offered rates](rates.md)" is.
type lookAlike struct {
	from, to int
	tag      string
}

func (d *Deal) lookAlikes(text []byte) (found []lookAlike) {
	for _, at := range d.offered.FindAllSubmatchIndex(text, -1) {
		found = append(found, lookAlike{at[0], at[1], string(bytes.ToLower(bytes.TrimSpace(text[at[2]:at[3]])))})
	}
	return found
}

// tags returns those of the look-alikes in some text.
func (d *Deal) tags(text []byte) (tags []string) {
	for _, l := range d.lookAlikes(text) {
		tags = append(tags, l.tag)
	}
	return tags
}

// leadUp returns the last few words and signs that a line has before some place in a text.
func leadUp(text []byte, at int) string {
	const tokens, nearBytes = 4, 256
	near := text[max(0, at-nearBytes):at]
	all := token.FindAll(near[bytes.LastIndexByte(near, '\n')+1:], -1)
	return string(bytes.Join(all[max(0, len(all)-tokens):], []byte(" ")))
}

func (t *Text) isOpen(s *span) bool { return !s.frame && t.Deal.openAt(t.textOf(s)) >= 0 }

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

func unspaced(text []byte) string { return string(bytes.Join(bytes.Fields(text), []byte(" "))) }

// openTexts has the texts of a list's open entries by their tags, without their layout.
type openTexts map[string][]string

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

// storedTags returns those of the look-alikes that a stored text has. They are its authors' own.
func (d *Deal) storedTags(stored []byte) map[string]bool {
	tags := map[string]bool{}
	if bytes.Contains(stored, d.longest) {
		for _, tag := range d.tags(stored) {
			tags[tag] = true
		}
	}
	return tags
}

// leadUps returns what comes before each mark of an open entry in a text.
func (d *Deal) leadUps(text []byte) map[string]bool {
	found := map[string]bool{}
	for from := 0; ; from += len(d.open) {
		at := d.openAt(text[from:])
		if at < 0 {
			return found
		}
		from += at
		found[leadUp(text, from)] = true
	}
}

// A markFinder tells the marks in a PUT from the text that only looks like one, by the PUT's base. Most PUTs need neither of its functions.
type markFinder struct {
	*Deal
	stored  map[string]bool
	open    func() openTexts
	leadUps func() map[string]bool
}

// finderFor takes nil too.
func (d *Deal) finderFor(base *Text) *markFinder {
	var content []byte
	if base != nil {
		content = base.content
	}
	return &markFinder{d, d.storedTags(content), sync.OnceValue(base.openTexts), sync.OnceValue(func() map[string]bool { return d.leadUps(content) })}
}

// marksIn returns those look-alikes in a piece of a PUT that are marks, or that a model has written in imitation of one.
func (f *markFinder) marksIn(text []byte, isFrame bool) []lookAlike {
	open := f.openAt(text)
	return slices.DeleteFunc(f.lookAlikes(text), func(l lookAlike) bool {
		followsOpen := !isFrame && open >= 0 && open < l.from // an offer takes the place of an entry's first such mark
		switch {
		case f.stored[l.tag] || followsOpen:
			return f.open()[l.tag] == nil
		case tagLike.MatchString(l.tag) && !isFrame:
			return false
		}
		return f.open()[l.tag] == nil && !f.leadUps()[leadUp(text, l.from)]
	})
}

// MayHaveMarks is WritesMarks, but also takes a Put whose marks may have been respelled.
func (d *Declaration) MayHaveMarks(w *readgate.Write) bool {
	return d.WritesMarks(w) || d.Deal != nil && w.Kind == readgate.Put && d.Deal.hasWord(w.Content)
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
		return t.Deal.Refusal()
	}
	return nil
}

// CheckFormerMarks returns a Refusal if a write has a mark of a deal that has ended, and the stored content does not have it.
// It goes by the form alone, since the list's entries, and so their tags, may have changed with its declaration.
func (d *Deal) CheckFormerMarks(w *readgate.Write, stored []byte) error {
	tags := d.tags(w.Content)
	for _, e := range w.Edits {
		tags = append(tags, d.tags([]byte(e.New))...)
	}
	known := d.storedTags(stored)
	if slices.ContainsFunc(tags, func(tag string) bool { return tagLike.MatchString(tag) && !known[tag] }) {
		return d.Refusal()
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

// Refusal is that of a write which would store a mark.
func (d *Deal) Refusal() Refusal {
	return Refusal(fmt.Sprintf("%s*%s marks an entry that is on offer to another, and cannot be stored; write %s in place of each such mark that you were shown, and claim your own entry with some other mark",
		d.before, d.after, d.open))
}

// Unmarked takes the marks of offers out of a PUT. It leaves the entries that its base, which may be nil, has just so.
// It also returns a Refusal if a mark is on another entry than its own, as when a model imitates one, has come to lie in the frame, or is spelled otherwise.
func (t *Text) Unmarked(base *Text) (*Text, error) {
	plain, err := t.withoutMarks(base)
	if err == nil && t.Deal != nil && base != nil && plain.hasStrayTag(base) {
		err = t.Deal.Refusal()
	}
	return plain, err
}

// hasStrayTag reports whether an open entry of a base has gone, and a new one has the deal's word and its tag, which the base has nowhere.
// A tool may have changed any other part of a mark, by escapes, quotes or padding.
func (t *Text) hasStrayTag(base *Text) bool {
	if !t.Deal.hasWord(t.content) {
		return false
	}
	gone := map[string]bool{}
	for s := range base.beyond(t) {
		if base.isOpen(s) {
			gone[tagOf(s.key)] = true
		}
	}
	stored := sync.OnceValue(func() map[string]bool { return tagWords(base.content) })
	for s := range t.beyond(base) {
		if text := t.textOf(s); t.Deal.hasWord(text) {
			for tag := range tagWords(text) {
				if gone[tag] && !stored()[tag] {
					return true
				}
			}
		}
	}
	return false
}

func (d *Deal) hasWord(text []byte) bool { return bytes.Contains(bytes.ToLower(text), d.word) }

// plainWord also matches an escape, which may be right before a word.
var plainWord = regexp.MustCompile(`\\u[0-9A-Fa-f]{4}|\\U[0-9A-Fa-f]{8}|[0-9A-Za-z]+`)

// tagWords returns the words of a text that have the form of a tag. Part of a hash is none.
func tagWords(text []byte) map[string]bool {
	words := map[string]bool{}
	for _, word := range plainWord.FindAll(text, -1) {
		if len(word) == tagBytes {
			words[string(bytes.ToLower(word))] = true
		}
	}
	return words
}

func (t *Text) withoutMarks(base *Text) (*Text, error) {
	if !t.HasMarks(t.content) {
		return t, nil
	}
	p, tags, finder := newPlan(t), map[int]string{}, t.Deal.finderFor(base)
	if t.tooLarge && len(finder.marksIn(t.content, false)) > 0 {
		return t, t.Deal.Refusal()
	}
	for i := range t.spans {
		s := &t.spans[i]
		text := t.textOf(s)
		if !t.HasMarks(text) || base.times(s.key) > 0 && bytes.Contains(base.content, text) { // a key leaves some lines out
			continue
		}
		switch marks := finder.marksIn(text, s.frame); {
		case len(marks) == 0:
		case len(marks) > 1 || s.frame:
			return t, t.Deal.Refusal()
		default:
			tags[i], p.rewritten[i] = marks[0].tag, slices.Concat(text[:marks[0].from], []byte(t.Deal.open), text[marks[0].to:])
		}
	}
	plain := p.rewrite()
	fits := plain.sameFormat(t) && len(plain.spans) == len(t.spans)
	for i, text := range p.rewritten {
		// An entry has another key if the PUT has changed what it lies under.
		fits = fits && (tags[i] == tagOf(plain.spans[i].key) || slices.Contains(finder.open()[tags[i]], unspaced(text)))
	}
	if !fits {
		return plain, t.Deal.Refusal()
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
