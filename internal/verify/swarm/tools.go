package swarm

import (
	"net/http"
	"slices"
	"strings"
	"sync"

	"readgate"
	"readgate/internal/verify/history"
)

// These are the steps of a planner that do not depend on its task: reading, committing, and recovering from a rejection.

// A view is what a read showed. A part that was not found has no text.
type view struct {
	text    string
	version readgate.Position
}

// A plan is a commit, and what it means.
type plan struct {
	writes   []history.Write
	premises []premise
	changed  []passage
}

// rewrite adds a write that changes a passage, and rests on it too.
func (pl *plan) rewrite(p premise, w history.Write) {
	pl.writes, pl.premises, pl.changed = append(pl.writes, w), append(pl.premises, p), append(pl.changed, p.passage)
}

// has reports whether the agent has read a topic. The zero topic needs no read.
func (p *planner) has(t topic) bool {
	_, ok := p.views[t]
	return ok || t == topic{}
}

// view returns the whole shard if the agent has read that, and else the part.
func (p *planner) view(part topic) view {
	if whole, ok := p.views[topic{shard: part.shard}]; ok {
		return whole
	}
	return p.views[part]
}

// remember makes the agent's accepted edits on the whole texts that it has, since a diff may start from them.
func (p *planner) remember(accepted *history.Op) {
	for _, w := range accepted.Writes {
		if whole := (topic{shard: w.Shard}); p.has(whole) && w.Change != nil && len(w.Change.Edits) == 1 {
			edit := w.Change.Edits[0]
			p.views[whole] = view{strings.Replace(p.views[whole].text, edit.Old, edit.New, 1), accepted.Position}
		}
	}
}

// open reads those of the topics that the agent has not read yet.
func (p *planner) open(topics ...topic) bool { return p.readAtOnce(slices.DeleteFunc(topics, p.has)) }

// obtain spends a model call on reading a topic, unless the agent has it.
func (p *planner) obtain(t topic) bool {
	if p.has(t) {
		return true
	}
	p.insists = t.part.Kind == ""
	return p.choose() && p.open(t)
}

// readAtOnce reads each topic on a connection of its own, and reports whether all were answered.
func (p *planner) readAtOnce(topics []topic) bool {
	var reading sync.WaitGroup
	var mu sync.Mutex
	all := true
	for i, t := range topics {
		if len(p.others) <= i {
			p.others = append(p.others, p.newClient(p.home))
		}
		if slices.Index(topics, t) < i {
			continue
		}
		c, r, text := p.others[i], topicRequest(p.session, t, p.habits.MCP, p.insists), ""
		r.onContent = func(content []byte) { text = string(content) }
		reading.Go(func() {
			ok := p.fetchWith(c, &r)
			mu.Lock()
			defer mu.Unlock()
			p.views[topic{t.shard, r.op.Part}], all = view{text, r.op.Version}, all && ok
		})
	}
	reading.Wait()
	return all
}

func (p *planner) list(prefix string) bool {
	r := listRequest(p.session, prefix)
	if p.habits.MCP {
		r.callTool("list", object{"prefix": prefix})
	}
	return p.fetchWith(&p.client, &r)
}

// propose sends a commit, and reports whether it was accepted.
func (p *planner) propose(r *request) bool {
	s := submission{request: *r}
	p.submit(&p.client, &s)
	r.op, r.changed = s.op, s.changed
	if r.op.Status == http.StatusOK && p.measuring(p.elapsed()) {
		p.accepts++
	}
	return r.op.Status == http.StatusOK
}

// untilAccepted thinks and commits until a plan is accepted. Each rejection costs a model call to plan again,
// and unless the agent echoes its receipt, one before that to read again what it names. Any other refusal ends the task.
func (p *planner) untilAccepted(think func() bool, draft func() plan) bool {
	if p.office.Plain {
		return p.putEach(think, draft)
	}
	for receipt := ""; think(); {
		pl := draft()
		if len(pl.writes) == 0 {
			return false
		}
		r := changesRequest(p.session, p.newKey(), receipt, pl.writes, p.habits.MCP)
		if p.habits.Echo {
			r.baseOf = func(shard string) view { return p.views[topic{shard: shard}] }
		}
		if p.propose(&r) {
			p.office.noteAccept(r.op.Position, pl.premises, pl.changed)
			p.remember(&r.op)
			return true
		}
		if receipt = ""; r.changed != nil {
			for i, shown := range r.op.Shown {
				p.views[topic{shown.Shard, shown.Part}] = view{r.changed[i], shown.Version}
			}
			receipt = r.op.Receipt
		} else if r.op.Status != http.StatusConflict || !p.choose() || !p.readAgain(&r.op) {
			return false
		}
	}
	return false
}

// readAgain reads what a rejection names.
func (p *planner) readAgain(rejection *history.Op) bool {
	var topics []topic
	for _, s := range rejection.Stale {
		if !s.Listing {
			topics = append(topics, topic{s.Shard, s.Part})
		} else if !p.list(s.Shard) {
			return false
		}
	}
	for _, shard := range rejection.Shards {
		before := len(topics)
		for t := range p.views {
			if t.shard == shard {
				topics = append(topics, t)
			}
		}
		if len(topics) == before && rejection.Code == codeUnreadTarget {
			topics = append(topics, topic{shard: shard})
		}
	}
	return p.readAtOnce(topics)
}
