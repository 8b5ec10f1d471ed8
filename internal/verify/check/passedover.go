package check

import (
	"slices"
	"strings"

	"readgate/internal/verify/history"
)

// maxTakenBytes is the longest line that a take may leave.
const maxTakenBytes = 1024

// fitsALine reports whether a text has a line that the take would not pass over.
func (tk *take) fitsALine(text string) bool {
	for line := range strings.Lines(text) {
		taken := strings.TrimRight(strings.Replace(line, tk.Old, tk.New, 1), "\r\n")
		if strings.Contains(line, tk.Old) && taken != "" && len(taken) <= maxTakenBytes && !strings.Contains(taken, tk.Old) && !strings.Contains(taken, "\r") {
			return true
		}
	}
	return false
}

// checkRefusedTake is checkRefusal for a take of a line that got 422. One that passed over every line has told only of those lines.
func (m *memory) checkRefusedTake(refusal *commit) {
	sh, q := &m.shards[refusal.writes[0].shard], history.Question{Kind: history.Lines, Text: refusal.take.Old}
	var told []answer
	for _, v := range m.during(sh, refusal.span, m.clock) {
		if v.text == nil || !refusal.take.fitsALine(v.text.text()) {
			told = append(told, v.ask(q))
		}
	}
	m.checkTold(refusal, sh, func(v *version) bool {
		now := v.ask(q)
		readAgain := told != nil && m.parts[sh.name][q].has(span{refusal.start, never}, func(r *partRead) bool { return r.whole && !now.differs(m.answerTo(r)) })
		return v.start > refusal.everywhere().end && !readAgain && !slices.ContainsFunc(told, func(then answer) bool { return !now.differs(then) })
	})
}
