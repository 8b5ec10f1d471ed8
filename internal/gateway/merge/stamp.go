package merge

// A stamp is one labelled value that says when a text was last written, or by whom. That value alone is not compared.
// Its label, the rest of its line or object, and whatever else has the declared text, are compared like all other text.

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"github.com/goccy/go-json/jsontext"
)

type stamp struct {
	label    string
	from, to int // its value
	depth    int // its indentation, or how many objects it is in
}

const (
	maxStamps = 4
	// maxLabels bounds the lines that are looked at, which take microseconds each. A text that has the label more often has no stamp.
	maxLabels = 5000
	// labelEnd may follow the declared text in a label, as in updated_at.
	labelEnd = `(?:[ _-]?(?:at|on|by|time|timestamp|date|ts)\b)?`

	// A line's stamp is a moment, a writer's name after "by" or "@", or both. It ends before any other word, since that may be a state.
	month   = `(?:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?|sept?(?:ember)?|oct(?:ober)?|(?:nov|dec)(?:ember)?)\b`
	weekday = `(?:mon|tues?|wed(?:nes)?|thu(?:rs)?|fri|sat(?:ur)?|sun)(?:day)?\b`
	day     = `\d\d?(?:st|nd|rd|th)?\b`
	date    = `\d{1,4}[-/.]\d\d?[-/.]\d{1,4}|20\d{6}|(?:` + day + `[ -]` + month + `|` + month + ` +` + day + `)(?:(?:,? |-)20\d\d\b)?|` + weekday
	zone    = `(?:utc|gmt|[ecmp][sd]?t|[cew]es?t|[bijk]st|ae[sd]t|msk|sgt|hkt)\b`
	clock   = `(?:\d\d?[:h]\d\d(?::\d\d(?:[.,]\d+)?)?)(?: ?[ap]m\b)?(?:z|[+-]\d\d(?::?\d\d)?| [+-]\d{4})?(?: ` + zone + `(?: 20\d\d\b)?| \(` + zone + `\)| 20\d\d$)?`
	count   = `(?:(?:turn|step|round|rev|revision|version) \d+|\d{10,}(?:\.\d+)?)`
	moment  = `(?:at |on )?\x60?(?:(?:` + date + `|` + clock + `)(?:(?:[T_]|,? (?:at |on )?)(?:` + date + `|` + clock + `)|[T_-]\d{6}z?)*|` + count + `)\x60?`
	word    = `[\pL\pN](?:[\pL\pN._@/-]*[\pL\pN])?`
	name    = `[*\x60@]*(?:(?:agent|worker|session) )?` + word + `[*\x60]*`
	who     = `(?:by:? |@)` + name
	// whenOrWho has the first group of afterLabel. The others are for a lone count or word, which no word may follow.
	whenOrWho = `(` + moment + `(?:(?:,| -)? ` + who + `)?|(?:at )?\d+,? ` + who + `|` + who + `,? ` + moment + `|` + who + `(?: at \d+\b)?)`
	colon     = labelEnd + `[*_"']*[ \t]*[:=][*_]*[ \t]*["']?`
	space     = `[*_]*[ \t]+`
)

var (
	// These match what comes before the declared text in a line or a member's name, and what comes after it.
	beforeLabel = regexp.MustCompile(`(?i)(?:^|[^\pL\pN\s_-]|\s-\s)[\s_]*(?:(?:last|date)[ _-]?)?$`)
	beforeLone  = regexp.MustCompile(`(?i)^[^\pL\pN]*(?:(?:last|date)[ _-]?)?$`)
	afterName   = regexp.MustCompile(`(?i)^` + labelEnd + `$`)
	afterLabel  = regexp.MustCompile(`(?i)^(?:(?:` + colon + `|` + space + `)` + whenOrWho + `|(?:` + colon + `(` + word + `)|` + space + `((?:at )?\d+))\s*(?:$|[^\pL\pN\s]))`)
)

// label returns the declared text without the quotes or the colon that an operator may have given it.
func (d *Declaration) label() string { return strings.Trim(d.Stamp, "\"':= \t") }

// findLineStamps follows parseLines, and marks the spans that have stamps.
func (t *Text) findLineStamps() {
	label := []byte(t.label())
	if len(label) == 0 {
		return
	}
	labels := 0
	for i := range t.spans {
		s := &t.spans[i]
		if s.stamp { // in a like text
			s.stamp, s.exact = false, 0
		}
		if t.Kind == List && !s.frame || s.code || !bytes.Contains(t.textOf(s), label) {
			continue
		}
		at := s.start
		for line := range bytes.Lines(t.textOf(s)) {
			if bytes.Contains(line, label) {
				if labels++; labels <= maxLabels {
					t.addLineStamp(at, line, label)
				}
			}
			at += len(line)
		}
	}
	if labels > maxLabels {
		t.stamps = nil
	}
	t.keepSingleStamps()
	for i := 0; i < len(t.spans) && t.stamps != nil; i++ {
		if s := &t.spans[i]; t.hasStampIn(s.start, s.end) {
			s.stamp, s.exact = true, 0
		}
	}
}

func (t *Text) addLineStamp(at int, line, label []byte) {
	before, after, found := bytes.Cut(line, label)
	if bare := trim(line); !found || markerLength(bare) > 0 || bare[0] == '|' || bare[0] == '{' || !beforeLabel.Match(before) || t.ID != nil && t.ID.Match(before) {
		return
	}
	after = bytes.TrimRight(after, "_* \t\r\n")
	m := afterLabel.FindSubmatchIndex(after)
	if m == nil || m[2] < 0 && !beforeLone.Match(before) {
		return
	}
	from, to, start := max(m[2], m[4], m[6]), max(m[3], m[5], m[7]), len(before)+len(label)
	depth := len(line) - len(bytes.TrimLeft(line, " \t"))
	t.stamps = append(t.stamps, stamp{label: string(trim(line[:start+from])), from: at + start + from, to: at + start + to, depth: depth})
}

// findJSONStamps looks at the members of a valid object, and of the objects in it. It does not look into arrays.
func (t *Text) findJSONStamps() {
	label := t.label()
	if label == "" || !t.isObject {
		return
	}
	decoder := jsontext.NewDecoder(bytes.NewBuffer(t.content[t.top:]))
	for _, _ = decoder.ReadToken(); decoder.StackDepth() > 0; {
		token, _ := decoder.ReadToken()
		if token.Kind() == '}' {
			continue
		}
		before, after, found := strings.Cut(token.String(), label)
		if decoder.PeekKind() == '{' {
			_, _ = decoder.ReadToken()
		} else if value, _ := decoder.ReadValue(); found && value.Kind() != '[' && beforeLabel.MatchString(before) && afterName.MatchString(after) {
			end := t.top + int(decoder.InputOffset())
			t.stamps = append(t.stamps, stamp{label: before + label + after, from: end - len(value), to: end, depth: decoder.StackDepth()})
		}
	}
	t.keepSingleStamps()
}

// keepSingleStamps keeps the outermost value of each label. Where there are several, they belong to entries, and none is the text's.
func (t *Text) keepSingleStamps() {
	least, times := map[string]int{}, map[string]int{}
	for _, s := range t.stamps {
		if depth, seen := least[s.label]; !seen || s.depth < depth {
			least[s.label], times[s.label] = s.depth, 1
		} else if s.depth == depth {
			times[s.label]++
		}
	}
	t.stamps = slices.DeleteFunc(t.stamps, func(s stamp) bool { return s.depth > least[s.label] || times[s.label] > 1 })
	if len(t.stamps) == 0 || len(t.stamps) > maxStamps {
		t.stamps = nil
	}
}

func (t *Text) hasStampIn(from, to int) bool {
	return slices.ContainsFunc(t.stamps, func(s stamp) bool { return from <= s.from && s.to <= to })
}

// stampValue returns nil if the text has no stamp with a label.
func (t *Text) stampValue(label string) []byte {
	if i := slices.IndexFunc(t.stamps, func(s stamp) bool { return s.label == label }); i >= 0 {
		return t.content[t.stamps[i].from:t.stamps[i].to]
	}
	return nil
}

// replaceStamps returns a range of the content with other values for the stamps in it.
func (t *Text) replaceStamps(from, to int, value func(stamp) []byte) (text []byte) {
	for _, s := range t.stamps {
		if from <= s.from && s.to <= to {
			text, from = slices.Concat(text, t.content[from:s.from], value(s)), s.to
		}
	}
	return append(text, t.content[from:to]...)
}

// restamped returns a merge's result with the stamps that the PUT has set, and the current text's others.
func (t *Text) restamped(base, sent, current *Text) *Text {
	if t.parsed().stamps == nil {
		return t
	}
	content := t.replaceStamps(0, len(t.content), func(s stamp) []byte {
		if mine := sent.stampValue(s.label); mine != nil && !bytes.Equal(mine, base.stampValue(s.label)) {
			return mine
		} else if theirs := current.stampValue(s.label); theirs != nil {
			return theirs
		}
		return t.content[s.from:s.to]
	})
	if bytes.Equal(content, t.content) {
		return t
	}
	return t.Parse(content).Following(t)
}
