package part

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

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

// Numbers remembers where additions have found their integers in some content, so that the next ones need not parse it.
// Any change but those that Add returns needs new Numbers. The zero value knows nothing.
type Numbers struct {
	valid bool // the content is JSON
	found map[string]span
}

// Add returns the change to the digits of one integer. It returns neither that nor a refusal if
// the sum breaks a bound. A refusal quotes nothing of the content.
func (n *Numbers) Add(shard string, doc readgate.Document, a *readgate.Addition) (*delta.Splice, *readgate.Refusal) {
	if !doc.Exists {
		return nil, cannotAdd(readgate.EditMismatch, shard, a, `there is no such shard; check its name, or first write it with content such as {"count": 0}`)
	}
	t := newText(doc.Content)
	t.isJSON = n.valid
	digits, sum, refusal := t.sum(shard, a, n.found)
	n.valid = t.isJSON
	//sim:plant ignored-bound false 2
	if refusal != nil || breaks(a, sum) {
		return nil, refusal
	}
	text := strconv.AppendInt(nil, sum, 10)
	if len(text) != digits.to-digits.from || n.found == nil { // what follows it moves
		n.found = map[string]span{}
	}
	if len(text) == digits.to-digits.from {
		n.found[a.Pointer] = digits
	}
	return &delta.Splice{From: digits.from, To: digits.to, Text: text}, nil
}

func breaks(a *readgate.Addition, sum int64) bool {
	return a.Min != nil && sum < *a.Min || a.Max != nil && sum > *a.Max
}

func (t *Text) bounds(a *readgate.Addition) Answer {
	if _, sum, refusal := t.sum("", a, nil); refusal == nil && breaks(a, sum) {
		return Answer{Status: OutOfBounds}
	}
	return Answer{}
}

// find returns where an addition's value is.
func (t *Text) find(shard string, a *readgate.Addition) (span, *readgate.Refusal) {
	d := t.decoder()
	if d == nil {
		return span{}, cannotAdd(readgate.WrongFormat, shard, a, "it is not one JSON value in UTF-8 without repeated keys; read it, and change it with edits")
	}
	for token := range jsontext.Pointer(a.Pointer).Tokens() {
		if d.PeekKind() == '[' {
			return span{}, cannotAdd(readgate.EditMismatch, shard, a, "the pointer leads through an array, whose items can shift; read the shard, and change it with edits")
		} else if !enter(d, token) {
			return span{}, cannotAdd(readgate.EditMismatch, shard, a, "there is no such member; read the shard to check the pointer, or to create the member")
		}
	}
	return t.next(d), nil
}

// sum finds an addition's integer, unless that is among some known ones, and what it would become.
func (t *Text) sum(shard string, a *readgate.Addition, known map[string]span) (digits span, sum int64, refusal *readgate.Refusal) {
	digits, found := known[a.Pointer]
	if !found {
		if digits, refusal = t.find(shard, a); refusal != nil {
			return span{}, 0, refusal
		}
	}
	mismatch := func(why string) (span, int64, *readgate.Refusal) {
		return span{}, 0, cannotAdd(readgate.EditMismatch, shard, a, why)
	}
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
