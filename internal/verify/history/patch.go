package history

import (
	"fmt"
	"slices"
	"strings"

	"readgate"
)

// A JSONChange is a member of a rejection's "changes". Its part is that of the stale read in the same place.
type JSONChange struct {
	Shard   string            `json:"shard"`
	Version readgate.Position `json:"version"`
	Diff    string            `json:"diff"`
	Content string            `json:"content"`
	Absent  bool              `json:"absent"`
}

// On returns the text that the change's reader has, given that of the version which the rejection names.
// It is as strict as patch, and leaves a text that no shard has if the diff does not fit.
func (c *JSONChange) On(base string) string {
	if c.Diff == "" {
		return c.Content
	}
	const misfit = "(the diff does not fit)"
	old, diff := slices.Collect(strings.Lines(base)), slices.Collect(strings.Lines(c.Diff))
	var text strings.Builder
	next := 0
	for i := 2; i < len(diff); i++ { // after the two labels
		mark, line := diff[i][0], diff[i][1:]
		if i+1 < len(diff) && diff[i+1][0] == '\\' { // "No newline at end of file"
			line, i = strings.TrimSuffix(line, "\n"), i+1
		}
		switch {
		case mark == '@':
			var first int
			_, _ = fmt.Sscanf(line, "@ -%d", &first) // without it the context does not fit
			for ; next < min(first-1, len(old)); next++ {
				text.WriteString(old[next])
			}
			continue
		case mark == '+':
		case next == len(old) || old[next] != line:
			return misfit
		default:
			next++
		}
		if mark != '-' {
			text.WriteString(line)
		}
	}
	return text.String() + strings.Join(old[next:], "")
}

// NoteChanges records the changes in a rejection, once its stale reads have been. It leaves out what each diff makes.
func (op *Op) NoteChanges(changes []JSONChange, receipt string) {
	op.Shown, op.Receipt = nil, receipt
	for i, c := range changes {
		shown := Shown{Shard: c.Shard, Version: c.Version, Absent: c.Absent}
		if i < len(op.Stale) {
			shown.Part = op.Stale[i].Part
		}
		if c.Diff == "" && !c.Absent {
			shown.Content, shown.Text = Sum([]byte(c.Content)), c.Content
		}
		op.Shown = append(op.Shown, shown)
	}
}
