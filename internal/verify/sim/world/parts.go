package world

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"regexp"
	"sync"
	"time"

	"readgate"
	"readgate/internal/verify/history"
)

// The shards that are read in parts hold six items, such as "item3":1. An item has only two
// values, so answers often change back.
const (
	partsPrefix = "parts/"
	partsBoard  = partsPrefix + "board"
	partsLedger = partsPrefix + "ledger"
)

var itemPattern = regexp.MustCompile(`"item\d":\d`)

// A planner is an agent that reads and edits parts.
type planner struct {
	agent
	seen []item // since its last commit
}

type item struct{ shard, text string }

func (w *world) runPlanner() {
	p := &planner{agent: agent{client: client{world: w, pool: w.newPool()}, mcpShare: pick(0, 0.5), askingShare: pick(0, 1.0)}}
	if w.faults != nil {
		p.flakiness = pick(0, 0.01, 0.1)
	}
	for p.forget(); !w.stopping; {
		if p.task(); chance(0.1) {
			p.crowd()
		}
	}
}

// crowd has several new sessions read parts of both shards, and then commit at once, so that they form convoys.
func (p *planner) crowd() {
	var reading, all sync.WaitGroup
	via, members := some(2, p.hosts), pick(3, 6, 10)
	reading.Add(members)
	for range members {
		other := *p
		other.via, other.pool, other.seen = pick(via...), nil, nil
		other.forget()
		all.Go(func() {
			var plans []plan
			for _, shard := range []string{partsBoard, partsLedger} {
				other.seen = nil
				other.ask(shard, history.Question{Kind: history.Lines, Text: fmt.Sprint("item", rand.IntN(6))})
				plans = append(plans, other.planAfter(shard))
			}
			reading.Done()
			reading.Wait()
			commit := plans[0]
			if chance(0.5) {
				commit.writes, commit.expected = append(commit.writes, plans[1].writes...), append(commit.expected, plans[1].expected...)
			}
			if other.scope == readgate.ScopeSession && chance(0.3) {
				other.takeLine(partsBoard)
			}
			other.submit(commit)
		})
	}
	all.Wait()
}

func (p *planner) task() {
	p.via = pick(nil, p.via, p.via, pick(p.hosts...))
	shard := pick(partsBoard, partsBoard, partsLedger)
	question := questionAbout(shard)
	for range pick(1, 1, 2, 3, 12) { // the last is more than a session keeps records of
		p.ask(shard, question)
		time.Sleep(spread(p.pace/30, p.pace))
	}
	if chance(0.3) {
		p.ask(shard, questionAbout(shard))
	}
	if p.scope == readgate.ScopeSession && chance(0.15) {
		p.takeLine(shard)
	}
	var parallel sync.WaitGroup
	commit := p.planAfter(shard)
	if chance(0.15) {
		commit.upload = pick(0, spread(time.Millisecond, time.Second))
		parallel.Go(func() { pick(func() { p.commit(p.planAfter(shard)) }, func() { p.ask(shard, question) })() })
	}
	op := p.submit(commit)
	parallel.Wait()
	if chance(0.2) { // it goes on from its own write, or tries again blindly
		op = p.submit(p.planAfter(shard))
	}
	p.seen = nil
	switch texts := p.takeChanges(op); {
	case texts != nil:
		for i, text := range texts {
			p.note(op.Shown[i].Shard, text)
		}
		p.submit(p.planAfter(shard))
	case op.Status == http.StatusGone || chance(0.3):
		pick(p.forget, p.forget, p.startAgain, p.compact)()
	case chance(0.1) && !p.stopping:
		p.delegate(p.task)
	case chance(0.9):
		for _, s := range op.Stale {
			p.ask(s.Shard, pick(s.Part, s.Part, s.Part, history.Question{}))
		}
	}
}

// questionAbout sometimes returns none, which asks for the whole.
func questionAbout(shard string) history.Question {
	group := history.Question{Kind: history.Section, Text: pick("a", "b", "c")}
	if shard == partsLedger != chance(0.05) {
		group = history.Question{Kind: history.Pointer, Text: "/" + group.Text}
	}
	return pick(group, group, group, group, history.Question{}, history.Question{Kind: history.Outline},
		history.Question{Kind: history.Lines, Text: pick(":0", fmt.Sprint("item", rand.IntN(6)))},
		history.Question{Kind: history.Line, Text: fmt.Sprintf(`"item%d":0`, rand.IntN(6))})
}

func (p *planner) ask(shard string, question history.Question) {
	r, arguments := readRequest(history.Get, shard), object{"shard": shard, "whole": true}
	if chance(0.05) {
		r = readRequest(history.Head, shard)
	}
	if r.op.Part = question; question.Kind != "" {
		r.target = fmt.Sprintf("/v1/parts/%s?%s=%s", shard, question.Kind, url.QueryEscape(question.Text))
		if arguments = (object{"shard": shard}); question.Kind != history.Outline { // a bare read gives that
			arguments[string(question.Kind)] = question.Text
		}
	}
	if r.op.Kind == history.Get && chance(p.mcpShare) {
		r.callTool(p.unique("call"), "read", arguments)
	}
	p.note(shard, string(p.send(r).content))
}

// takeLine sends its request until it is answered, and sometimes once more.
func (p *planner) takeLine(shard string) {
	name := pick("", fmt.Sprint("item", rand.IntN(6)))
	take := &history.Take{Shard: shard, Old: name + `":0`, New: name + `":1`}
	r := request{
		op:     history.Op{Kind: history.Commit, Key: p.unique("key"), Take: take},
		method: http.MethodPost, target: "/v1/takes", body: marshal(object{"shard": shard, "old": take.Old, "new": take.New}),
	}
	x := p.send(r)
	for !p.stopping && (x.Unknown() || chance(0.2)) {
		time.Sleep(spread(time.Millisecond, p.pace))
		p.via = nil
		x = p.send(r)
	}
	p.note(shard, x.Taken)
}

func (p *planner) note(shard, shown string) {
	for _, text := range itemPattern.FindAllString(shown, -1) {
		p.seen = append(p.seen, item{shard, text})
	}
}

// planAfter mostly flips an item that the planner has seen. Otherwise it writes a note, or all of the shard.
func (p *planner) planAfter(shard string) plan {
	w, change := readgate.Write{Shard: partsPrefix + p.unique("note")}, &history.Change{Content: "note"}
	switch {
	case len(p.seen) > 0 && chance(0.7):
		seen := &p.seen[rand.IntN(len(p.seen))]
		last := len(seen.text) - 1
		edit := history.Edit{Old: seen.text, New: seen.text[:last] + string(seen.text[last]^1)}
		w = readgate.Write{Shard: seen.shard, Kind: readgate.Edit, Edits: []readgate.Replacement{{Old: edit.Old, New: edit.New}}}
		change, seen.text = &history.Change{Edits: []history.Edit{edit}}, edit.New
	case chance(0.7):
		w.Shard, change.Content = shard, itemsOf(shard)
	}
	expected := history.Write{Shard: w.Shard, Partial: w.Kind == readgate.Edit, Change: change}
	if !expected.Partial {
		w.Content = []byte(change.Content)
		expected.After = history.Sum(w.Content)
	}
	return plan{session: p.session, key: p.unique("key"), writes: []readgate.Write{w}, expected: []history.Write{expected}, echoing: p.echo()}
}

// itemsOf returns new content. Sometimes its last section or key is missing, or is another's.
func itemsOf(shard string) string {
	layout := "# a\n\"item0\":0\n\"item1\":%d\n## b\n\"item2\":0\n\"item3\":0\n# %s\n\"item4\":0\n\"item5\":0\n"
	if shard == partsLedger {
		layout = "{\"a\": {\"item0\":0, \"item1\":%d},\n\"b\": {\"item2\":0,\n\"item3\":0\n}, %q: {\"item4\":0, \"item5\":0}}"
	}
	return fmt.Sprintf(layout, rand.IntN(2), pick("c", "c", "c", "c", "d", "b"))
}
