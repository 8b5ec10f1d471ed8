package gateway

// The take of a line is a blind edit: the gateway chooses a line that has the given text, and changes it. The
// outcome holds the new line. The answer counts as a fetch of that line, just as the answer to a take from a
// folder is a fetch of the shard taken. If no line has the text, that fact counts as the session's read.

import (
	"errors"
	"fmt"
	"slices"

	"readgate"
	"readgate/internal/base/charset"
	"readgate/internal/core/event"
	"readgate/internal/gateway/part"
)

// errNoLine is the failure of a take that finds nothing.
var errNoLine = errors.New("no line has the text")

func (c *commit) takesLine() bool { return len(c.Writes) == 1 && c.Writes[0].Kind == readgate.TakeLine }

// refuseLineTake refuses the take of a line unless the read scope and --parts allow it. It runs only
// if the key has no outcome, so that a retry is still replayed after those settings have changed.
func (c *commit) refuseLineTake() *readgate.Refusal {
	var needs string
	switch {
	case !c.takesLine():
		return nil
	case c.scope() != readgate.ScopeSession:
		needs = `the read scope "session"`
	case !c.judgedBy.Parts.Match(c.Writes[0].Shard):
		needs = "its shard to be under --parts"
	default:
		return nil
	}
	return &readgate.Refusal{Code: readgate.BadRequest, Detail: fmt.Sprintf("Nothing was taken, because the take of a line needs %s: read the shard, and edit the line.", needs)}
}

// takeLine composes the take.
func (t *target) takeLine() {
	t.openDraft()
	d := t.draft
	text := d.text(t.base.Document, t.sharedText())
	change, question, answer, refusal := text.Take(t.Shard, t.Edits[0])
	fact := &event.Fact{Subject: readgate.Subject{Name: t.Shard, Question: question}, Answer: answer}
	switch {
	case refusal != nil:
		if t.failure = refusal; question != "" {
			t.passedOver = fact
		}
		return
	case change == nil:
		t.failure = errNoLine
		return
	}
	//sim:plant line-left-open insert change.Text = []byte(t.Edits[0].Old)
	t.line = fact
	if before := text.Now().Content(); charset.Foreign(t.base.ContentType) {
		t.content = slices.Concat(before[:change.From], change.Text, before[change.To:])
		d.replace(t.content)
	} else {
		t.splice(*change)
		d.numbers, d.survey = part.Numbers{}, d.survey.Spliced(change.Text, len(before), len(d.content))
	}
}

// freeLines returns the part that a take chooses from.
func freeLines(w *readgate.Write) readgate.Subject {
	return readgate.Subject{Name: w.Shard, Question: readgate.Lines.Of(w.Edits[0].Old)}
}

// noLine returns the outcome of a take that has failed with errNoLine.
func (t *target) noLine() event.Outcome {
	return event.Outcome{Verdict: readgate.NothingToTake, Fact: &event.Fact{Subject: freeLines(t.Write), Version: t.base.Version, Answer: readgate.NoLineToTake}}
}
