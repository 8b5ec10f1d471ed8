package part

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/goccy/go-json/jsontext"

	"readgate"
	"readgate/internal/gateway/edit"
)

// A region is a span of one part, in a text that is being edited.
type region struct {
	span
	part int // an index into the questions
	// outermost is set once an edit has been made in it, and in no larger region.
	outermost bool
}

// regionBytes is what a region costs an edit beyond its length, in bytes searched.
const regionBytes = 64

// A confined draft has passages only within its regions.
type confined struct {
	content  []byte
	regions  []region
	crossed  []bool // by part, whether an edit has crossed its border
	searched int
}

// Searched implements edit.Draft. An edit may add its text to many regions.
func (d *confined) Searched() int { return d.searched }

// Find implements edit.Draft. Regions may overlap, and a place counts once.
func (d *confined) Find(passage []byte) (places []int) {
	for _, r := range d.regions {
		d.searched += r.to - r.from
		for _, place := range edit.Search(nil, d.content[r.from:r.to], passage, r.from) {
			if places = slices.Compact(append(places, place)); len(places) > 1 {
				return places
			}
		}
	}
	return places
}

// Replace implements edit.Draft.
func (d *confined) Replace(from, to int, text []byte) {
	d.content = slices.Replace(d.content, from, to, text...)
	growth, kept, largest := len(text)-(to-from), d.regions[:0], -1
	for _, r := range d.regions {
		switch {
		case r.to <= from:
		case to <= r.from:
			r.from, r.to = r.from+growth, r.to+growth
		case r.from <= from && to <= r.to:
			if r.to += growth; largest < 0 || r.to-r.from > kept[largest].to-kept[largest].from {
				largest = len(kept)
			}
		default:
			d.crossed[r.part] = true
			continue
		}
		kept = append(kept, r)
	}
	kept[largest].outermost, d.regions = true, kept
}

// Bytes implements edit.Draft. It is what an error may quote, and so has only the regions.
func (d *confined) Bytes() (shown []byte) {
	end := 0
	for _, r := range slices.SortedFunc(slices.Values(d.regions), func(a, b region) int { return a.from - b.from }) {
		if r.from > end && len(shown) > 0 {
			shown = append(shown, "\n[...]\n"...)
		}
		shown, end = append(shown, d.content[max(end, r.from):max(end, r.to)]...), max(end, r.to)
	}
	return shown
}

// Edited is the result of some edits within parts.
type Edited struct {
	*Text
	// Intact are the questions whose new answer is the old one with the edits.
	Intact []readgate.Question
}

// Content returns the whole text, in UTF-8.
func (t *Text) Content() []byte { return t.content }

// Edit makes edits within the answers to some questions. Text outside them neither matches
// nor is quoted. It fails with a *readgate.Refusal, or when ctx ends.
func (t *Text) Edit(ctx context.Context, shard string, within []readgate.Question, edits []readgate.Replacement) (*Edited, error) {
	d, searched := &confined{content: bytes.Clone(t.content), crossed: make([]bool, len(within))}, 0
	for i, question := range within {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		answer := t.Ask(question)
		for _, s := range answer.spans {
			d.regions = append(d.regions, region{span: s, part: i})
		}
		if searched += answer.SearchedBytes(); searched > edit.MaxSearchedBytes/max(16, len(edits)) {
			return nil, &readgate.Refusal{Code: readgate.TooLarge, Detail: fmt.Sprintf(
				"The parts of %q that you have read are too many to search for these edits; send fewer edits in one commit, or read the whole shard.", shard)}
		}
	}
	if err := edit.ApplyTo(ctx, fmt.Sprintf("any one stretch of %q that you have read", shard), d, edits); err != nil {
		return nil, err
	}
	result, expected := &Edited{Text: newText(d.content).Expect(t.expected)}, make([][]span, len(within))
	for _, r := range d.regions {
		if r.outermost {
			if advice := result.breach(within[r.part], r.span); advice != "" {
				return nil, &readgate.Refusal{Code: readgate.EditMismatch, Detail: fmt.Sprintf(
					"The edits would reach beyond the part %.200q of %q; %s.", within[r.part], shard, advice)}
			}
		}
		expected[r.part] = append(expected[r.part], r.span)
	}
	for i, question := range within {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if answer := result.Ask(question); answer.Editable() && result.spells(expected[i], answer.Text) && !d.crossed[i] {
			result.Intact = append(result.Intact, question)
		}
	}
	return result, nil
}

// spells reports whether some spans, one after another, are a text.
func (t *Text) spells(spans []span, text []byte) (same bool) {
	for _, s := range spans {
		if text, same = bytes.CutPrefix(text, t.content[s.from:s.to]); !same {
			return false
		}
	}
	return len(text) == 0
}

// breach returns what to do about an edited span that changes the meaning of the text after it, or else "".
func (t *Text) breach(question readgate.Question, s span) (advice string) {
	text := t.content[s.from:s.to]
	switch kind, _ := question.Split(); {
	case kind == readgate.Pointer && !jsontext.Value(text).IsValid():
		return "keep it one valid JSON value, or read the value around it and edit that"
	case kind == readgate.Pointer:
	case s.to < len(t.content) && len(text) > 0 && !bytes.HasSuffix(text, []byte("\n")) && (kind != readgate.Section || !bytes.HasSuffix(text, []byte("\r"))):
		return "keep the line break at its end"
	case kind == readgate.Section && !t.endsSection(s.to):
		return "close any code fence or HTML that you open, and end with a blank line, so that the next heading stays one"
	}
	return ""
}

// TookInWork returns the most that TookIn costs for two texts, beyond the questions, in the units of WorkOn.
func (t *Text) TookInWork(earlier *Text) int {
	const passes, lineWork = 2, 64
	return passes*(len(t.content)+len(earlier.content)) + lineWork*(markdownLines(t.content)+markdownLines(earlier.content))
}

// TookIn reports whether a part may have text that stood outside it in an earlier version,
// as a section has once its heading is given a higher rank.
func (t *Text) TookIn(earlier *Text, question readgate.Question) bool {
	was, is := earlier.Ask(question), t.Ask(question)
	if !was.Editable() {
		return true
	}
	lost := surplus(earlier.without(was.spans), t.without(is.spans))
	for line := range surplus(is.Text, was.Text) {
		if lost[line] > 0 && strings.TrimSpace(line) != "" {
			return true
		}
	}
	return false
}

// surplus counts the lines that one text has more often than another.
func surplus(text, other []byte) map[string]int {
	lines := map[string]int{}
	if bytes.Equal(text, other) {
		return lines
	}
	for line := range strings.Lines(string(withLineFeeds(text))) {
		lines[line]++
	}
	for line := range strings.Lines(string(withLineFeeds(other))) {
		if lines[line]--; lines[line] <= 0 {
			delete(lines, line)
		}
	}
	return lines
}

// without returns the text outside some spans, which are in order.
func (t *Text) without(spans []span) (rest []byte) {
	at := t.start
	for _, s := range spans {
		rest, at = append(rest, t.content[at:s.from]...), s.to
	}
	return append(rest, t.content[at:]...)
}
