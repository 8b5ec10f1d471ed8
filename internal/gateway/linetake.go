package gateway

// The take of a line is a blind edit whose place the gateway chooses. Its outcome holds the new line, and its answer is a
// fetch of that line, as a folder's is of its shard. If no line has the text, the session has read that absence.

import (
	"errors"
	"fmt"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/gateway/part"
)

// errNoLine is the failure of a take that finds nothing.
var errNoLine = errors.New("no line has the text")

func (c *commit) takesLine() bool { return len(c.Writes) == 1 && c.Writes[0].Kind == readgate.TakeLine }

// refuseLineTake applies the rules that allow it. They come after the key's outcome, which outlives them.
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
	after, line, refusal := part.Of(t.base.Document).Take(t.Shard, t.Edits[0])
	switch {
	case refusal != nil:
		t.failure = refusal
	case after == nil:
		t.failure = errNoLine
	default:
		question := readgate.Line.Of(line)
		answer := after.Ask(question)
		//sim:plant line-left-open insert after = part.Of(readgate.Document{Exists: true, Content: t.base.Content})
		t.content, t.line = after.Content(), &event.Fact{Subject: readgate.Subject{Name: t.Shard, Question: question}, Answer: answer.Digest()}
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
