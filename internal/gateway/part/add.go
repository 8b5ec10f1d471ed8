package part

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"readgate"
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

// Add returns a version's content with the digits of one integer changed, and every other byte as it was.
// It returns neither content nor a refusal if the sum breaks a bound. A refusal quotes nothing of the content.
func Add(shard string, doc readgate.Document, a *readgate.Addition) ([]byte, *readgate.Refusal) {
	if !doc.Exists {
		return nil, cannotAdd(readgate.EditMismatch, shard, a, `there is no such shard; check its name, or first write it with content such as {"count": 0}`)
	}
	t := newText(doc.Content)
	digits, sum, refusal := t.sum(shard, a)
	//sim:plant ignored-bound false 2
	if refusal != nil || breaks(a, sum) {
		return nil, refusal
	}
	return slices.Concat(t.content[:digits.from], strconv.AppendInt(nil, sum, 10), t.content[digits.to:]), nil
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
	d := t.decoder()
	if d == nil {
		return span{}, 0, cannotAdd(readgate.WrongFormat, shard, a, "it is not one JSON value in UTF-8 without repeated keys; read it, and change it with edits")
	}
	mismatch := func(why string) (span, int64, *readgate.Refusal) {
		return span{}, 0, cannotAdd(readgate.EditMismatch, shard, a, why)
	}
	for token := range jsontext.Pointer(a.Pointer).Tokens() {
		if d.PeekKind() == '[' {
			return mismatch("the pointer leads through an array, whose items can shift; read the shard, and change it with edits")
		} else if !enter(d, token) {
			return mismatch("there is no such member; read the shard to check the pointer, or to create the member")
		}
	}
	digits = t.next(d)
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
// One record of JSON Lines looks the same, so without a JSON type another may follow on a line of its own.
func BreaksJSON(mediaType string, content, added []byte) bool {
	value, record := bytes.TrimSpace(bytes.TrimPrefix(content, []byte("\ufeff"))), bytes.TrimSpace(added)
	if len(value) == 0 || len(record) == 0 {
		return false
	}
	if mediaType = strings.ToLower(mediaType); mediaType == "application/json" || strings.HasSuffix(mediaType, "+json") {
		return true
	}
	nests := func(text []byte) bool { return text[0] == '{' || text[0] == '[' }
	if !nests(value) || !jsontext.Value(value).IsValid() {
		return false
	}
	ownLine := bytes.HasSuffix(content, []byte("\n")) || added[0] == '\n' || added[0] == '\r'
	return !ownLine || !nests(record) || bytes.ContainsRune(value, '\n')
}
