package check

import (
	"encoding/json"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"readgate/internal/verify/history"
)

// This file answers questions about a text, with none of the server's parsers. It knows only plain
// Markdown and JSON. Of any other text it says that it cannot tell, which convicts nobody.

// An answer is what a question gets. Two are the same exactly if they are equal.
type answer struct {
	outcome outcome
	content history.Digest // if found
}

type outcome uint8

const (
	untold outcome = iota // the checker cannot tell
	found
	missing // the shard or the part; an answer's code does not tell them apart
	ambiguous
	wrongFormat
)

// differs reports whether the two are surely different.
func (a answer) differs(b answer) bool {
	unknown := history.Digest{}
	return a.outcome != untold && b.outcome != untold &&
		(a.outcome != b.outcome || a.content != b.content && a.content != unknown && b.content != unknown)
}

// An extent is a range of a text's bytes.
type extent struct{ from, to int }

// ask answers a question. That of an add is found if the add would break a bound.
func ask(text string, q history.Question) answer {
	switch q.Kind {
	case history.Outline:
		return outline(text)
	case history.Bound:
		if _, fit := addTo(text, q.Add()); fit == untoldFit {
			return answer{}
		} else if fit == breaksBound {
			return answer{outcome: found}
		}
		return answer{outcome: missing}
	}
	extents, result := locate(text, q)
	if result != found {
		return answer{outcome: result}
	}
	var content []byte
	for _, e := range extents {
		content = append(content, text[e.from:e.to]...)
	}
	return answer{found, history.Sum(content)}
}

// locate returns where a part lies.
func locate(text string, q history.Question) (extents []extent, result outcome) {
	if byLine := q.Kind == history.Lines || q.Kind == history.Line; !unmarkedUTF8(text) || !byLine && !plain(text) {
		return nil, untold
	}
	switch q.Kind {
	case history.Section:
		return locateSection(text, q.Text)
	case history.Pointer:
		e, result := locateValue(text, q.Text)
		return []extent{e}, result
	case history.Lines, history.Line:
		at := 0
		for line := range strings.Lines(text) {
			if strings.TrimRight(line, "\r\n") == q.Text || q.Kind == history.Lines && strings.Contains(line, q.Text) {
				extents = append(extents, extent{at, at + len(line)})
			}
			at += len(line)
		}
		if len(extents) == 0 {
			return nil, missing
		}
		return extents, found
	}
	return nil, untold
}

func plain(text string) bool { return unmarkedUTF8(text) && !strings.Contains(text, "\r") }

func unmarkedUTF8(text string) bool {
	return utf8.ValidString(text) && !strings.HasPrefix(text, "\ufeff")
}

type heading struct {
	at           int
	marks, title string
}

var (
	plainHeading = regexp.MustCompile(`^(#{1,6}) ([^#\s](?:[^#\n]*[^#\s])?)\n?$`)
	// A subtle line may be another form of heading, or begin a block that hides headings.
	subtleLine = regexp.MustCompile("^\\s*(#|<|```|~~~|[-=]+\\s*$)")
)

// headings returns a text's headings, and false if it cannot be sure of them.
func headings(text string) (all []heading, sure bool) {
	at := 0
	for line := range strings.Lines(text) {
		if match := plainHeading.FindStringSubmatch(line); match != nil {
			all = append(all, heading{at, match[1], match[2]})
		} else if subtleLine.MatchString(line) {
			return nil, false
		}
		at += len(line)
	}
	return all, true
}

func locateSection(text, name string) ([]extent, outcome) {
	all, sure := headings(text)
	named := func(h heading) bool { return h.title == name || h.marks+" "+h.title == name }
	i := slices.IndexFunc(all, named)
	switch {
	case !sure:
		return nil, untold
	case i < 0:
		return nil, missing
	case slices.ContainsFunc(all[i+1:], named):
		return nil, ambiguous
	}
	for _, next := range all[i+1:] {
		if len(next.marks) <= len(all[i].marks) {
			return []extent{{all[i].at, next.at}}, found
		}
	}
	return []extent{{all[i].at, len(text)}}, found
}

func outline(text string) answer {
	var content []byte
	all, sure := headings(text)
	for _, h := range all {
		content = append(content, h.marks+" "+h.title+"\n"...)
	}
	if root, result := locateValue(text, ""); result == found {
		var top []member
		top, sure = members(text, root)
		for _, m := range top {
			content = append(content, "/"+m.token+"\n"...)
		}
	}
	if !sure || !plain(text) {
		return answer{}
	}
	return answer{found, history.Sum(content)}
}

// A member is a value in a JSON object or array.
type member struct {
	token string // as a pointer spells it
	extent
}

var pointerEscapes = strings.NewReplacer("~", "~0", "/", "~1")

// members returns those of a valid JSON value, and false if two have one name.
func members(text string, value extent) (all []member, sure bool) {
	in := json.NewDecoder(strings.NewReader(text[value.from:value.to]))
	opening, _ := in.Token() // the text is valid, so nothing here fails
	for (opening == json.Delim('{') || opening == json.Delim('[')) && in.More() {
		token := strconv.Itoa(len(all))
		if opening == json.Delim('{') {
			key, _ := in.Token()
			name, _ := key.(string)
			if token = pointerEscapes.Replace(name); slices.ContainsFunc(all, func(m member) bool { return m.token == token }) {
				return nil, false
			}
		}
		var raw json.RawMessage
		_ = in.Decode(&raw)
		end := value.from + int(in.InputOffset())
		all = append(all, member{token, extent{end - len(raw), end}})
	}
	return all, true
}

func locateValue(text, pointer string) (extent, outcome) {
	if !json.Valid([]byte(text)) {
		return extent{}, wrongFormat
	}
	const space = " \t\r\n"
	value := extent{len(text) - len(strings.TrimLeft(text, space)), len(strings.TrimRight(text, space))}
	for _, token := range strings.Split(pointer, "/")[1:] {
		all, sure := members(text, value)
		i := slices.IndexFunc(all, func(m member) bool { return m.token == token })
		if !sure {
			return extent{}, untold
		} else if i < 0 {
			return extent{}, missing
		}
		value = all[i].extent
	}
	return value, found
}

// A fit says whether a change can be made to a text.
type fit uint8

const (
	untoldFit fit = iota
	fits
	misfit
	breaksBound
)

func addTo(text string, add history.Add) (splice, fit) {
	at, result := locateValue(text, add.Pointer)
	if result == untold || !plain(text) {
		return splice{}, untoldFit
	}
	sum, isInteger := new(big.Int).SetString(text[at.from:at.to], 10)
	switch {
	case !isInteger:
		return splice{}, misfit
	case !sum.IsInt64() || !sum.Add(sum, big.NewInt(add.Amount)).IsInt64():
		return splice{}, untoldFit // it overflows, and may break a bound as well
	case add.Min != nil && sum.Int64() < *add.Min, add.Max != nil && sum.Int64() > *add.Max:
		return splice{}, breaksBound
	}
	return splice{at, sum.String()}, fits
}
