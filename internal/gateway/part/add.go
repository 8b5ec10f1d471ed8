package part

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"github.com/goccy/go-json/jsontext"
	"github.com/goccy/go-json/v2"

	"readgate"
	"readgate/internal/storage/delta"
)

// BoundsOf returns the question whether an addition breaks its bounds.
func BoundsOf(a *readgate.Addition) readgate.Question {
	text, _ := json.Marshal(a) // its pointer has passed Parse
	return readgate.Bounds.Of(string(text))
}

// AdditionOf undoes BoundsOf, given the question's text.
func AdditionOf(text string) *readgate.Addition {
	a := new(readgate.Addition)
	_ = json.Unmarshal([]byte(text), a) // BoundsOf wrote it
	return a
}

// Numbers remembers where values are in some content, so that a series of additions parses it once.
// Any change but those that Add returns needs new Numbers. The zero value knows nothing.
type Numbers struct{ text Text }

// Expect names the additions that will follow, so that one walk can find all their integers.
func (n *Numbers) Expect(additions []*readgate.Addition) {
	n.text.expected = n.text.expected[:0]
	for _, a := range additions {
		n.text.expected = append(n.text.expected, readgate.Pointer.Of(a.Pointer))
	}
}

// Add returns the change to the digits of one integer, which the caller must make. It returns neither that
// nor a refusal if the sum breaks a bound. A refusal quotes nothing of the content.
func (n *Numbers) Add(shard string, doc readgate.Document, a *readgate.Addition) (*delta.Splice, *readgate.Refusal) {
	if !doc.Exists {
		return nil, cannotAdd(readgate.EditMismatch, shard, a, `there is no such shard; check its name, or first write it with content such as {"count": 0}`)
	}
	t := &n.text
	if t.findings == nil {
		t.findings = new(findings)
	}
	if _, known := t.spans[jsontext.Pointer(a.Pointer)]; !known {
		t.values = values{} // so that few have to be moved below
	}
	t.content, t.start = doc.Content, newText(doc.Content).start
	digits, sum, refusal := t.sum(shard, a)
	//sim:plant ignored-bound false 2
	if refusal != nil || breaks(a, sum) {
		return nil, refusal
	}
	text := strconv.AppendInt(nil, sum, 10)
	if growth := len(text) - (digits.to - digits.from); growth != 0 {
		for pointer, s := range t.spans {
			if s.from >= digits.to {
				s.from += growth
			}
			if s.to >= digits.to {
				t.spans[pointer] = span{s.from, s.to + growth}
			}
		}
	}
	return &delta.Splice{From: digits.from, To: digits.to, Text: text}, nil
}

func breaks(a *readgate.Addition, sum int64) bool {
	return a.Min != nil && sum < *a.Min || a.Max != nil && sum > *a.Max
}

func (t *Text) bounds(a *readgate.Addition) Answer {
	if _, sum, refusal := t.sum("", a); refusal == nil && breaks(a, sum) {
		return Answer{Status: OutOfBounds}
	}
	return Answer{}
}

// sum finds an addition's integer, and what that would become.
func (t *Text) sum(shard string, a *readgate.Addition) (digits span, sum int64, _ *readgate.Refusal) {
	pointer := jsontext.Pointer(a.Pointer)
	found := t.value(pointer)
	if found.Status == NotJSON {
		return span{}, 0, cannotAdd(readgate.WrongFormat, shard, a, "it is not one JSON value in UTF-8 without repeated keys; read it, and change it with edits")
	}
	mismatch := func(why string) (span, int64, *readgate.Refusal) {
		return span{}, 0, cannotAdd(readgate.EditMismatch, shard, a, why)
	}
	for outer := pointer; outer != ""; { // the walk has noted each value on the way
		outer = outer.Parent()
		if s := t.spans[outer]; s.to > 0 && t.content[s.from] == '[' {
			return mismatch("the pointer leads through an array, whose items can shift; read the shard, and change it with edits")
		}
	}
	if found.Status == Absent {
		return mismatch("there is no such member; read the shard to check the pointer, or to create the member")
	}
	digits = found.spans[0]
	value, err := strconv.ParseInt(string(t.content[digits.from:min(digits.to, digits.from+maxDigits+1)]), 10, 64)
	if err != nil {
		return mismatch("its value is not an integer of 64 bits without quotes, fraction or exponent; read the shard, and change it with edits")
	}
	if sum = value + a.Amount; (sum > value) != (a.Amount > 0) {
		return mismatch("the sum would overflow 64 bits; add a smaller amount")
	}
	return digits, sum, nil
}

// maxDigits is the length of the longest int64, with its sign.
const maxDigits = 20

func cannotAdd(code readgate.Code, shard string, a *readgate.Addition, why string) *readgate.Refusal {
	return &readgate.Refusal{Code: code, Detail: fmt.Sprintf("Nothing was written, because %.200q in %q cannot be added to: %s.", a.Pointer, shard, why)}
}

// BreaksJSON reports whether some content is a JSON document, which would no longer be one with a text after it.
// One record of JSON Lines looks the same, so without a JSON type others may follow, each on a line of its own.
func BreaksJSON(mediaType string, content, added []byte) bool {
	const space = " \t\r\n" // JSON allows no other
	value, record := bytes.Trim(bytes.TrimPrefix(content, []byte("\ufeff")), space), bytes.Trim(added, space)
	if len(value) == 0 || len(record) == 0 {
		return false
	}
	if mediaType = strings.ToLower(mediaType); mediaType == "application/json" || strings.HasSuffix(mediaType, "+json") {
		return true
	}
	nests := func(text []byte) bool { return text[0] == '{' || text[0] == '[' }
	isJSON := func(text []byte) bool { // as most parsers take it
		return jsontext.Value(text).IsValid(jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	}
	if !nests(value) || !isJSON(value) {
		return false
	}
	ownLine := bytes.HasSuffix(content, []byte("\n")) || added[0] == '\n' || added[0] == '\r'
	for line := range bytes.Lines(record) {
		if line = bytes.Trim(line, space); len(line) > 0 && (!nests(line) || !isJSON(line)) {
			return true
		}
	}
	return !ownLine || bytes.ContainsRune(value, '\n')
}
