package swarm

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"readgate/internal/verify/history"
)

// A planner is one agent of a team. Each task has its own session, and takes a number of model calls.
// The tool calls that one model call asks for are made at once.
type planner struct {
	*agent
	office *office
	signed string // what stands for openMark in a line that it has claimed

	views map[topic]view // what it has read in this task
	// insists is set once it has learned to ask for a whole shard in so many words.
	insists bool
}

// The lengths of model calls and pauses, before Workload.Load divides them.
const (
	startSpread                 = 20 * time.Second
	shortestCall, longestChoice = 3 * time.Second, 6 * time.Second
	medianPlan, longestPlan     = 15 * time.Second, time.Minute
	planSpread                  = 0.6 // of the logarithm
	// secondLooks is the share of tasks in which an agent that reads sections wants two more.
	secondLooks = 0.25
)

func (p *planner) run() {
	defer p.close()
	for p.pause(0, startSpread); !p.over(); {
		p.newSession()
		p.views, p.insists = map[topic]view{}, false
		began := p.elapsed()
		line, claimed := p.claim()
		done := claimed && p.work(line)
		now := p.elapsed()
		p.ledger.note(now, func(t *Tally) {
			if t.TaskWaits.add(now - began); done {
				t.Tasks++
			}
		})
	}
}

// claim signs an open line of the board, and returns that line.
func (p *planner) claim() (line string, ok bool) {
	o := p.office
	if o.Queue {
		return p.take(history.Take{From: o.waiting, To: o.doing})
	}
	board := topic{shard: o.board}
	knows := o.Take || o.Parts
	if !p.picks(knows) && (!p.choose() || !p.open(board)) {
		return "", false
	}
	if !p.has(board) && o.Take {
		return p.take(history.Take{Shard: o.board, Old: openMark, New: p.signed})
	}
	if !p.has(board) && o.Parts {
		board.part = history.Question{Kind: history.Lines, Text: openMark}
	}
	ok = p.obtain(board) && p.untilAccepted(p.choose, func() (pl plan) {
		seen := p.views[board]
		open := slices.DeleteFunc(strings.Split(seen.text, "\n"), func(line string) bool { return !strings.Contains(line, openMark) })
		if len(open) > 0 {
			old := open[p.rng.IntN(len(open))]
			if o.Plain {
				old = open[0]
			}
			line = strings.Replace(old, openMark, p.signed, 1)
			pl.rewrite(premise{passage{o.board, taskOf(line)}, seen.version}, editing(o.board, old, line))
		}
		return pl
	})
	return line, ok
}

// take has the server choose a task, and returns its line.
func (p *planner) take(request history.Take) (line string, ok bool) {
	r := takeRequest(p.session, p.newKey(), request, p.habits.MCP)
	r.onContent = func(content []byte) { line = string(content) }
	if !p.choose() || !p.propose(&r) {
		return "", false
	}
	if request.Shard != "" {
		line = r.op.Taken
		p.views[lineTopic(request.Shard, line)] = view{line, r.op.Position}
	}
	task := passage{p.office.board, taskOf(line)}
	p.office.noteAccept(r.op.Position, []premise{{passage: task}}, []passage{task}) // it rests on nobody's having claimed the task
	return line, line != ""
}

func taskOf(line string) string {
	name, _, _ := strings.Cut(strings.TrimPrefix(line, "- "), ":")
	return name
}

func lineTopic(shard, line string) topic {
	return topic{shard, history.Question{Kind: history.Line, Text: line}}
}

func sectionTopic(decision passage) topic {
	return topic{decision.shard, history.Question{Kind: history.Section, Text: "Section " + decision.label}}
}

// A job is a claimed task: to change one decision in the light of another, and perhaps to pay for it.
type job struct {
	line           string
	target, source passage
	account        passage // zero if the task costs nothing
}

// work does a claimed task, and reports whether its commit was accepted.
func (p *planner) work(line string) bool {
	o := p.office
	j := job{line: line, target: o.pickDecision(p.rng)}
	for j.source = j.target; j.source.shard == j.target.shard; {
		j.source = o.pickDecision(p.rng)
	}
	if p.chance(spendingShare) {
		j.account = passage{o.budget, fmt.Sprint("c", p.rng.IntN(accounts))}
	}
	specs, ok := p.findSpecs(j)
	if !ok || !p.gather(j, specs) {
		return false
	}
	if p.has(sectionTopic(j.target)) && p.chance(secondLooks) {
		another := func(d passage) topic { return sectionTopic(passage{d.shard, fmt.Sprint(p.rng.IntN(sectionsPerSpec))}) }
		if !p.choose() || !p.open(another(j.target), another(j.source)) {
			return false
		}
	}
	if o.Delegate != "" && !p.delegate(j) {
		return false
	}
	return p.untilAccepted(p.deliberate, func() plan { return p.draft(j) })
}

// delegate has the agent write a brief, and go on as its sub-agent. That is told the source, and reads for itself what it will change.
func (p *planner) delegate(j job) bool {
	if !p.deliberate() {
		return false
	}
	parent, read := p.session, p.views
	p.newSession()
	p.views = map[topic]view{}
	var toRead []topic
	for t, seen := range read {
		switch o := p.office; {
		case t.shard == j.source.shard:
			p.views[t] = seen
		case t == topic{shard: j.target.shard}, t == sectionTopic(j.target), !strings.HasPrefix(t.shard, o.specs):
			toRead = append(toRead, t)
		}
	}
	if p.office.Delegate != delegateUnchecked {
		h := history.Handoff{From: parent, All: p.office.Delegate == delegateFork}
		if !h.All {
			h.Names = []string{j.source.shard}
		}
		r := forkRequest(p.session, p.newKey(), h)
		if p.send(&r); !answered(&r.op) {
			return false
		}
	}
	return p.choose() && p.open(toRead...)
}

// A need is something that a task must read, or that its agent reads by mistake. The agent asks for
// first. If the server steers it away from that, it takes the hint and asks for then. Either may be zero, for no read.
type need struct{ first, then topic }

// need returns the reads for a step that an operation can narrow down to the given part, or make needless.
func (p *planner) need(shard string, known bool, narrow topic) need {
	whole := topic{shard: shard}
	switch {
	case p.picks(known):
		return need{narrow, narrow}
	case known:
		return need{whole, narrow}
	}
	return need{whole, whole}
}

// findSpecs lists the specs, looks at the outlines of the likely ones if it reads parts, and returns what to open.
func (p *planner) findSpecs(j job) (needs []need, ok bool) {
	o := p.office
	if !p.choose() || !p.list(o.specs) {
		return nil, false
	}
	likely := []passage{j.target, j.source}
	for range o.Skim {
		likely = append(likely, o.pickDecision(p.rng))
	}
	byParts := p.picks(o.Parts)
	var outlines []topic
	for _, d := range likely {
		n := need{topic{shard: d.shard}, topic{shard: d.shard}}
		if o.Parts {
			n.then = sectionTopic(d)
		}
		if byParts {
			n.first, outlines = n.then, append(outlines, topic{d.shard, history.Question{Kind: history.Outline}})
		}
		needs = append(needs, n)
	}
	return needs, !byParts || p.choose() && p.open(outlines...)
}

// gather reads the specs, and whatever the agent needs of the log, the budget and the board.
func (p *planner) gather(j job, needs []need) bool {
	o := p.office
	needs = append(needs, p.need(o.log, o.Append, topic{}))
	switch {
	case j.account == passage{}:
	case o.Add:
		needs = append(needs, p.need(o.budget, true, topic{}))
	default:
		needs = append(needs, p.need(o.budget, o.Parts, balanceTopic(j.account)))
	}
	if own := lineTopic(o.board, j.line); !o.Queue && !p.has(topic{shard: o.board}) {
		needs = append(needs, need{own, own})
	}
	var first, then []topic
	for _, n := range needs {
		first = append(first, n.first)
	}
	if !p.choose() || !p.open(first...) {
		return false
	}
	for _, n := range needs {
		if !p.has(n.first) {
			then = append(then, n.then)
		}
	}
	if len(then) == 0 {
		return true
	}
	p.insists = true
	return p.choose() && p.open(then...) // a hint costs a call, even if it shows that no read is needed
}

func balanceTopic(account passage) topic {
	return topic{account.shard, history.Question{Kind: history.Pointer, Text: "/" + account.label}}
}

// draft plans the commit that finishes a job. A new task takes its place on the board, which so keeps its size.
func (p *planner) draft(j job) (pl plan) {
	o, task := p.office, taskOf(j.line)
	target := p.view(sectionTopic(j.target))
	pl.rewrite(premise{j.target, target.version}, decide(j.target, target.text, task))
	pl.premises = append(pl.premises, premise{j.source, p.view(sectionTopic(j.source)).version})
	if j.account != (passage{}) {
		p.pay(&pl, j.account)
	}
	pl.writes = append(pl.writes, changing(o.log, history.Change{Append: task + " done by" + p.signed + "\n"}))
	if o.Queue {
		pl.writes = append(pl.writes, history.Write{Shard: o.doing + task, Delete: true}, o.file("revise a spec"))
	} else {
		pl.writes = append(pl.writes, editing(o.board, "- "+task+p.signed, o.newTask()))
	}
	return pl
}

// pay edits the balance if the agent has read it, and else adds to it.
func (p *planner) pay(pl *plan, account passage) {
	seen := p.view(balanceTopic(account))
	if seen == (view{}) {
		pl.changed = append(pl.changed, account)
		pl.writes = append(pl.writes, changing(account.shard,
			history.Change{Add: &history.Add{Pointer: "/" + account.label, Amount: -taskCost, Min: new(int64(0))}}))
		return
	}
	old, digits := seen.text, seen.text
	if p.has(topic{shard: account.shard}) {
		name := strconv.Quote(account.label) + ": "
		old = strings.TrimSpace(lineWith(seen.text, name))
		digits = strings.TrimSuffix(strings.TrimPrefix(old, name), ",")
	}
	balance, _ := strconv.Atoi(digits) // the checker objects to a garbled budget
	pl.rewrite(premise{account, seen.version}, editing(account.shard, old, strings.Replace(old, digits, strconv.Itoa(balance-taskCost), 1)))
}

// picks reports whether the agent uses an operation in this step.
func (p *planner) picks(known bool) bool { return known && !p.chance(p.office.Slips) }

// choose is a short model call, which picks the next tool calls. Like deliberate, it reports whether the run is still on.
func (p *planner) choose() bool { return p.countCall(p.pause(shortestCall, longestChoice)) }

// deliberate is a long model call, which writes a plan.
func (p *planner) deliberate() bool {
	length := time.Duration(float64(medianPlan) * math.Exp(planSpread*p.rng.NormFloat64()))
	length = min(max(length, shortestCall), longestPlan)
	return p.countCall(p.pause(length, length))
}

func (p *planner) countCall(finished bool) bool {
	if finished {
		p.ledger.note(p.elapsed(), func(t *Tally) { t.ModelCalls++ })
	}
	return finished
}

// pause waits for a time between two lengths, which Workload.Load divides. It reports whether the run is still on.
func (a *agent) pause(least, most time.Duration) bool {
	length := float64(least) + a.rng.Float64()*float64(most-least)
	return a.pace.await(a.elapsed() + time.Duration(length/a.Workload.Load))
}
