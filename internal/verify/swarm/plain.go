package swarm

import (
	"net/http"
	"slices"
	"strings"

	"readgate/internal/verify/history"
)

// putEach is untilAccepted for an agent that can only PUT one whole document at a time. After a rejection it goes on with the writes that are left.
func (p *planner) putEach(think func() bool, draft func() plan) bool {
	for done := 0; think(); {
		pl := draft()
		if len(pl.writes) == 0 {
			return false
		}
		var r request
		for ; done < len(pl.writes); done++ {
			whole := topic{shard: pl.writes[done].Shard}
			text := changed(p.views[whole].text, pl.writes[done].Change)
			r = postRequest(p.session, p.newKey(), []history.Write{replacing(whole.shard, text)}, []byte(text))
			if r.method = http.MethodPut; !p.propose(&r) {
				break
			}
			p.views[whole] = view{text, p.views[whole].version}
			if done == 0 { // the claim, or the decision. A declared budget does not promise the exact balance.
				elsewhere := func(s passage) bool { return s.shard == p.office.budget }
				premises := slices.DeleteFunc(pl.premises, func(on premise) bool { return elsewhere(on.passage) })
				p.office.noteAccept(r.op.Position, premises, slices.DeleteFunc(pl.changed, elsewhere))
			}
		}
		if done == len(pl.writes) {
			return true
		} else if r.op.Status != http.StatusConflict || !p.choose() || !p.readAgain(&r.op) {
			return false
		}
	}
	return false
}

// changed returns a text with an append, or with one edit.
func changed(text string, c *history.Change) string {
	if len(c.Edits) == 0 {
		return text + c.Append
	}
	return strings.Replace(text, c.Edits[0].Old, c.Edits[0].New, 1)
}
