//go:build linux

package main

import (
	"container/heap"
	"math/rand/v2"
)

const (
	shards        = 200_000
	agentsAtPeak  = 5_000
	stepsPerS     = 68_000 // at the peak: 7.5 reads to a commit
	hottestShards = 20
	maxReads      = 8
	hotWrites     = 0.01 // share of commits whose target is drawn as unevenly as reads are
)

// An agent reads 7 or 8 shards, one at a time, and then writes the first of them. It keeps to
// its timetable: a late answer makes the next step late, and that counts as latency.
type agent struct {
	session, lastID uint64
	dueNs           int64
	planned         int
	task            commitAnswer
}

type timetable []*agent

func (t timetable) Len() int           { return len(t) }
func (t timetable) Less(i, j int) bool { return t[i].dueNs < t[j].dueNs }
func (t timetable) Swap(i, j int)      { t[i], t[j] = t[j], t[i] }
func (t *timetable) Push(a any)        { *t = append(*t, a.(*agent)) }
func (t *timetable) Pop() any {
	a := (*t)[len(*t)-1]
	*t = (*t)[:len(*t)-1]
	return a
}

// agents are one node's share of the traffic. No design may use the fact that an agent stays
// with its node.
type agents struct {
	idle    timetable
	waiting int
	random  *rand.Rand
	zipf    *rand.Zipf
	report  report
}

const thinkNs = 1_000_000_000 * agentsAtPeak / stepsPerS

func (n *node) hireAgents() {
	n.random = rand.New(rand.NewPCG(n.Seed, uint64(n.self)))
	n.zipf = rand.NewZipf(n.random, 1.01, 10, shards-1)
	for s := n.self; s < agentsAtPeak*n.Load; s += n.Nodes {
		heap.Push(&n.idle, &agent{
			session: uint64(s),
			dueNs:   n.startNs + n.random.Int64N(thinkNs),
			planned: 1 + n.random.IntN(maxReads), // so that commits do not come in waves
		})
	}
	n.report.Reads = make([]readAnswer, 0, 4*stepsPerS*n.Load/n.Nodes)
	n.report.Commits = make([]commitAnswer, 0, stepsPerS/2*n.Load/n.Nodes)
}

// admit starts every step that is due, and reports whether the traffic has ended.
func (n *node) admit(now int64) (ended bool) {
	for len(n.idle) > 0 && n.idle[0].dueNs <= min(now, n.untilNs()) {
		n.waiting++
		n.step(heap.Pop(&n.idle).(*agent), now)
	}
	return now > n.untilNs() && n.waiting == 0
}

func (n *node) step(a *agent, now int64) {
	t := &a.task
	if t.Reads < a.planned {
		shard := n.zipf.Uint64()
		if t.Reads == 0 && n.random.Float64() >= hotWrites {
			shard = n.random.Uint64N(shards)
		}
		a.lastID++
		n.read(a.session, record{id: a.lastID, shard: shard}, func(version uint64) {
			t.Shards[t.Reads], t.Versions[t.Reads] = shard, version
			t.Reads++
			n.report.Reads = append(n.report.Reads, readAnswer{shard, version, a.dueNs, now, nowNs()})
			n.think(a)
		})
		return
	}
	nextTask := func() {
		*t, a.planned = commitAnswer{}, maxReads-n.random.IntN(2)
		n.think(a)
	}
	if n.ReadsOnly {
		nextTask()
		return
	}
	t.Target, t.DueNs, t.StartNs = t.Shards[0], a.dueNs, now
	n.commit(a.session, t.Target, func(v verdict, position uint64, retries int) {
		t.Verdict, t.Position, t.Retries, t.EndNs = v, position, retries, nowNs()
		n.report.Commits = append(n.report.Commits, *t)
		nextTask()
	})
}

func (n *node) think(a *agent) {
	n.waiting--
	a.dueNs += thinkNs/2 + n.random.Int64N(thinkNs)
	heap.Push(&n.idle, a)
}
