package part

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/storage/delta"
)

// Take returns the change that makes an edit in the first line that has its old text, and the new line. It returns nothing if no line has that text.
//
// It passes over a line that could be taken again afterwards, or that no question could name.
// A refusal comes with the new line if the rest of the text rules that out. Any other follows from the lines that have the old text.
func (t *Text) Take(shard string, e readgate.Replacement) (change *delta.Splice, line string, _ *readgate.Refusal) {
	refuse := func(code readgate.Code, why string) (*delta.Splice, string, *readgate.Refusal) {
		return nil, line, &readgate.Refusal{Code: code, Detail: fmt.Sprintf("Nothing was taken from %q, because %s.", shard, why)}
	}
	old, status := []byte(e.Old), cmp.Or(t.status, Absent)
	for s := range t.linesWith(old) {
		status = Found
		before := withoutEnding(t.content[s.from:s.to])
		taken := bytes.Replace(before, old, []byte(e.New), 1)
		if len(taken) == 0 || len(taken) > MaxQuestionBytes || bytes.Contains(taken, old) || bytes.ContainsRune(taken, '\r') {
			continue
		}
		if t.validJSON() && !newText(slices.Concat(t.content[:s.from], taken, t.content[s.from+len(before):])).validJSON() {
			line = string(taken)
			return refuse(readgate.EditMismatch, `it would no longer be JSON: give an "old" and a "new" that keep it valid`)
		}
		at := s.from + bytes.Index(before, old)
		return &delta.Splice{From: at, To: at + len(old), Text: []byte(e.New)}, string(taken), nil
	}
	switch status {
	case NotText:
		return refuse(readgate.WrongFormat, "it is not text: read the whole shard")
	case Found:
		return refuse(readgate.EditMismatch, fmt.Sprintf(
			`each line that has "old" would still have it, be empty, or be over %d bytes: read those lines, and give an "old" that occurs once in each`, MaxQuestionBytes))
	default:
		return nil, "", nil
	}
}

var absences = []readgate.Digest{(&Answer{Status: NoShard}).Digest(), (&Answer{Status: Absent}).Digest()}

// Holds reports whether what a read showed is true of the current answer. A refusal's read has more after its digest.
func Holds(shown, current readgate.Digest) bool {
	return strings.HasPrefix(string(shown), string(current)) && current != "" || shown == readgate.NoLineToTake && slices.Contains(absences, current)
}

// Existence returns the fact that a shard exists at a version.
func Existence(shard string, version readgate.Position) event.Fact {
	return event.Fact{Subject: readgate.Subject{Name: shard, Question: readgate.Exists.Of("")}, Version: version, Answer: (&Answer{Status: Found}).Digest()}
}
