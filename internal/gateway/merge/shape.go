package merge

// This file says how a PUT's shard could be declared. That is only evidence for an operator, and no verdict rests on it.

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"github.com/goccy/go-json/jsontext"
)

// A Shape is the declaration under which one PUT could be merged. Its texts are spelled as in the flags, and are empty where they do not apply.
type Shape struct {
	Kind      Kind
	ID, Stamp string
	// Deal is set if the PUT claims one of several entries that have the same mark, and First if that was the first of them.
	Deal  string
	First bool
}

var stampWords = regexp.MustCompile(`(?i)(last[ _]?)?(updated|modified|edited)`)

// findStamp returns the first match of those. A search for the plain words is fifty times as quick, and most texts have none.
func findStamp(text []byte) []byte {
	lower := bytes.ToLower(text)
	if bytes.Contains(lower, []byte("updated")) || bytes.Contains(lower, []byte("modified")) || bytes.Contains(lower, []byte("edited")) {
		return stampWords.Find(text)
	}
	return nil
}

// ShapeOf compares a PUT with its own base.
func ShapeOf(base, sent []byte) Shape {
	stamps := []string{""}
	if found := findStamp(base); found != nil && bytes.Count(base, found) == 1 {
		stamps = append(stamps, string(found))
	}
	kinds := []Kind{Numbers, Log, List, Sections}
	if jsontext.Value(base).IsValid() && jsontext.Value(sent).IsValid() { // whose lines are no log's
		kinds = []Kind{Numbers, List}
	}
	for _, stamp := range stamps {
		for _, kind := range kinds {
			d := &Declaration{Kind: kind, Stamp: stamp}
			b, s := d.Parse(base), d.Parse(sent)
			if _, err := Merge(b, s, b, nil); err != nil || distance(b, s) == 0 || Between(b, s).touches(true) {
				continue
			}
			shape := Shape{Kind: kind, Stamp: stamp, ID: b.likelyID()}
			if d.isList() {
				shape.Deal, shape.First = b.claimIn(s)
			}
			return shape
		}
	}
	return Shape{}
}

// HoldsUnder returns the kind under which a read would have stayed current though its session wrote nothing, or 0.
func HoldsUnder(read, current []byte, slack float64) Kind {
	for _, kind := range []Kind{Numbers, Log} {
		d := &Declaration{Kind: kind, Slack: slack}
		if r, c := d.Parse(read), d.Parse(current); (kind != Log || c.extends(r)) && !moved(r, c, nil) {
			return kind
		}
	}
	return 0
}

// minAlike is how many entries must share a mark, or the form of an id.
const minAlike = 3

var idLike = regexp.MustCompile(`(\b[A-Z]+-?|#)[0-9]+\b`)

// likelyID returns the pattern of the ids, if each entry begins with one of its own.
func (t *Text) likelyID() string {
	prefix, seen := "", map[string]bool{}
	for i := range t.spans {
		if s := &t.spans[i]; !s.frame {
			found := idLike.FindSubmatch(t.textOf(s))
			if found == nil || seen[string(found[0])] || prefix != "" && prefix != string(found[1]) {
				return ""
			}
			prefix, seen[string(found[0])] = string(found[1]), true
		}
	}
	if len(seen) < minAlike {
		return ""
	}
	return prefix + "[0-9]+"
}

// markLike matches an empty checkbox, or a short word with any signs around it.
var markLike = regexp.MustCompile(`(\[) (\])|([\[(":|] ?)?[A-Za-z]{2,16}( ?[\])";,|])?`)

// claimIn returns the Deal and First of a PUT that changes one entry.
func (t *Text) claimIn(sent *Text) (deal string, first bool) {
	gone, added := slices.Collect(t.beyond(sent)), slices.Collect(sent.beyond(t))
	if len(gone) != 1 || len(added) != 1 {
		return "", false
	}
	was, is := string(t.textOf(gone[0])), string(sent.textOf(added[0]))
	marks := slices.DeleteFunc(markLike.FindAllStringSubmatch(was, -1), func(mark []string) bool { return strings.Contains(is, mark[0]) })
	if len(marks) != 1 {
		return "", false
	}
	open, before, after := marks[0][0], marks[0][1]+marks[0][3], marks[0][2]+marks[0][4]
	if before == "" || after == "" {
		open, before, after = strings.TrimSuffix(strings.TrimPrefix(open, before), after), "(", ")"
	}
	alike := slices.DeleteFunc(slices.Clone(t.spans), func(s span) bool { return s.frame || !bytes.Contains(t.textOf(&s), []byte(open)) })
	if len(alike) < minAlike {
		return "", false
	}
	return open + "=>" + before + "offered *" + after, alike[0].start == gone[0].start
}
