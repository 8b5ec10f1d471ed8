package world

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"readgate"
	"readgate/internal/verify/history"
)

const (
	teamLog    = "team/log"
	teamBudget = "team/budget"
	teamBrief  = "team/brief"
	teamOpen   = "team/open/"
)

// A worker is an agent that appends, adds and takes, mostly without having read.
type worker struct {
	agent
	task string // the shard that it has taken last
}

func (w *world) runWorker() {
	k := &worker{agent: agent{client: client{world: w, pool: w.newPool()}, mcpShare: pick(0, 0.5)}}
	if w.faults != nil {
		k.flakiness = pick(0, 0.01, 0.1)
	}
	for k.forget(); !w.stopping; k.think() {
		k.via = pick(nil, k.via, k.via, pick(k.hosts...))
		shard := pick(teamLog, teamBudget, teamBrief, teamBrief)
		pick(
			k.take, k.take, k.finishTask, k.progress, k.progress, k.progress,
			func() { k.do(k.put(k.unique(teamOpen))) },
			func() { k.do(k.put(shard)) },
			func() { k.fetch(shard); k.do(k.put(shard)) },
			func() {
				k.fetch(teamBrief)
				k.progress()
				k.think()
				k.fetch(teamBrief)
				k.do(k.put(k.unique("team/note")))
			},
			pick(k.crowd, func() { k.read(history.Head, shard) }, func() { k.list(teamOpen, 100) }),
			pick(k.forget, k.forget, k.startAgain),
		)()
	}
}

// A step is one write, and its record.
type step struct {
	readgate.Write
	record history.Write
}

func (k *worker) put(shard string) step {
	content := string(text([]byte(k.unique("line")+"\n"), pick(0, 1500, 3000)))
	if shard == teamBudget {
		content = fmt.Sprintf(`{"left": %d, "notes": %q}`, rand.IntN(10), content)
	}
	return step{
		readgate.Write{Shard: shard, Content: []byte(content)},
		history.Write{Shard: shard, After: history.Sum([]byte(content)), Change: &history.Change{Content: content}},
	}
}

func (k *worker) appendLine() step {
	line := k.unique("line") + "\n"
	return step{
		readgate.Write{Shard: teamLog, Kind: readgate.Append, Content: []byte(line)},
		history.Write{Shard: teamLog, Partial: true, Change: &history.Change{Append: line}},
	}
}

func (*worker) add() step {
	a := readgate.Addition{Pointer: "/left", Amount: pick[int64](-4, -1, 1, 4), Min: new(int64(0)), Max: new(int64(12))}
	return step{
		readgate.Write{Shard: teamBudget, Kind: readgate.Add, Add: &a},
		history.Write{Shard: teamBudget, Partial: true, Change: &history.Change{Add: (*history.Add)(&a)}},
	}
}

func (k *worker) planOf(steps ...step) plan {
	p := plan{session: k.session, key: k.unique("key")}
	if chance(k.mcpShare) {
		p.call = k.unique("call")
	}
	for _, s := range steps {
		p.writes, p.expected = append(p.writes, s.Write), append(p.expected, s.record)
	}
	if len(steps) == 1 && steps[0].Kind == readgate.Append && chance(0.1) {
		p.key = ""
	}
	return p
}

func (k *worker) do(steps ...step) { k.recover(k.submit(k.planOf(steps...))) }

func (k *worker) progress() { k.do(some(pick(1, 1, 2), []step{k.appendLine(), k.add()})...) }

func (k *worker) recover(op history.Op) {
	if op.Status == http.StatusGone || len(op.Stale) > 0 && chance(0.4) {
		k.forget()
		return
	}
	for _, s := range op.Stale {
		k.readAgain(s)
	}
}

// crowd has several sessions, its own among them, write one shard at once, so that they form convoys.
func (k *worker) crowd() {
	var all sync.WaitGroup
	write, via := pick(k.appendLine, k.add), some(2, k.hosts)
	for range pick(3, 6, 12) {
		other := *k
		if other.via, other.pool = pick(via...), nil; chance(0.8) {
			other.forget()
		}
		steps := []step{write()}
		if chance(0.2) {
			steps = append(steps, k.put(k.unique("team/note")))
		}
		all.Go(func() { other.submit(other.planOf(steps...)) })
	}
	all.Wait()
}

// take sends its request until it is answered, and sometimes once more.
func (k *worker) take() {
	if k.scope != readgate.ScopeSession {
		return
	}
	take := &history.Take{From: teamOpen, To: "team/" + k.session + "/"}
	r := request{
		op:     history.Op{Kind: history.Commit, Key: k.unique("key"), Take: take},
		method: http.MethodPost, target: "/v1/takes", body: marshal(object{"from": take.From, "to": take.To}),
	}
	x := k.send(r)
	for !k.stopping && (x.Unknown() || chance(0.2)) {
		time.Sleep(spread(time.Millisecond, k.pace))
		if k.via, k.task = nil, x.Taken; chance(0.3) {
			k.finishTask()
		}
		x = k.send(r)
	}
	k.task = x.Taken
	k.recover(*x.Op)
}

func (k *worker) finishTask() {
	if k.task != "" {
		k.do(k.put(k.task), k.appendLine())
		k.task = ""
	}
}
