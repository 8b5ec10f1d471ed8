package gateway

// The take of a line is a blind edit: the gateway chooses a line that has the given text, and changes it. The
// outcome holds the new line. The answer counts as a fetch of that line, just as the answer to a take from a
// folder is a fetch of the shard taken. If no line has the text, that fact counts as the session's read.

import (
	"fmt"

	"readgate"
	"readgate/internal/core/event"
)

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

// freeLines returns the part that a take chooses from.
func freeLines(w *readgate.Write) readgate.Subject {
	return readgate.Subject{Name: w.Shard, Question: readgate.Lines.Of(w.Edits[0].Old)}
}

// noLine returns the outcome of a take that has failed with compose.ErrNoLine.
func (t *target) noLine() event.Outcome {
	return event.Outcome{Verdict: readgate.NothingToTake, Fact: &event.Fact{Subject: freeLines(t.Write), Version: t.base.Version, Answer: readgate.NoLineToTake}}
}
