package main

import (
	"math"
	"slices"
	"sort"
	"strings"
	"sync"
)

// The limits and open bugs that pass a stale write need some node to be away. The harness records when each was, as lines of
// the kind "away". An episode's own line cannot say that: under overlapping faults it names every node, all the time.
const (
	dead     = "dead"    // from the signal that stops it until it is started again; it had exited at Heal
	paused   = "paused"  // by SIGSTOP
	frozen   = "frozen"  // its disk is
	cut      = "cut"     // it loses packets from the nodes in Down
	unheard  = "unheard" // it loses packets from clients
	unspoken = "answers" // clients lose packets from it
)

// absences has the lines that have yet to end.
type absences struct {
	mu   sync.Mutex
	open map[absence]*Op
}

type absence struct {
	node *Node
	how  string
}

// leaves is called before a fault begins. Its line is recorded at once, in case the node never returns.
func (r *Run) leaves(n *Node, how string, from ...int) {
	a := &r.absences
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.open == nil {
		a.open = map[absence]*Op{}
	}
	if a.open[absence{n, how}] == nil {
		o := &Op{Kind: "away", Note: how, Node: n.Host, Down: from, T0: r.now(), T1: math.MaxInt64 / 2}
		a.open[absence{n, how}] = o
		r.record(o)
	}
}

func (r *Run) returns(n *Node, how string) {
	a := &r.absences
	a.mu.Lock()
	defer a.mu.Unlock()
	if o := a.open[absence{n, how}]; o != nil {
		o.T1 = r.now()
		delete(a.open, absence{n, how})
	}
}

// exited notes when a node's process had ended, which it may have done by itself.
func (r *Run) exited(n *Node) {
	r.leaves(n, dead)
	r.absences.mu.Lock()
	defer r.absences.mu.Unlock()
	r.absences.open[absence{n, dead}].Heal = r.now()
}

// noteRules records whose packets a node is about to lose. It returns what ends the lines of the rules that these replace.
func (c *Cluster) noteRules(n *Node, rules []string) (lift func()) {
	a := &c.run.absences
	a.mu.Lock()
	earlier := []*Op{a.open[absence{n, cut}], a.open[absence{n, unheard}]}
	delete(a.open, absence{n, cut})
	delete(a.open, absence{n, unheard})
	a.mu.Unlock()
	var from []int
	for _, rule := range rules {
		if i := slices.IndexFunc(c.all, func(m *Node) bool { return strings.HasPrefix(rule, "ip saddr "+m.ip+" ") }); i >= 0 {
			from = append(from, c.all[i].Host)
		} else {
			c.run.leaves(n, unheard)
			from = ids(without(c.all, n))
		}
	}
	if from != nil {
		c.run.leaves(n, cut, from...)
	}
	return func() {
		for _, o := range earlier {
			if o != nil {
				o.T1 = c.run.now()
			}
		}
	}
}

// A timeline has a cluster's lines of the kind "away".
type timeline []*Op

// A node stays left out until it answers in time again. That takes TCP's backoff, or longer if clients see it working off a backlog.
const backoff, inTime = second, 150e3

// timelineOf has the lines of a record that is sorted by T1. Each gets the time by which its node was back, as Came.
func timelineOf(ops []*Op) (t timeline) {
	for _, o := range ops {
		if o.Kind != "away" {
			continue
		}
		a, later := *o, ops[sort.Search(len(ops), func(i int) bool { return ops[i].T1 > o.T1 }):]
		a.Came = a.T1 + backoff
		if i := slices.IndexFunc(later, func(p *Op) bool {
			return p.Sess != "" && p.Node == a.Node && p.T0 > a.T1 && p.Status > 0 && p.came()-p.left() < inTime
		}); i >= 0 {
			a.Came = max(a.Came, later[i].came())
		}
		t = append(t, &a)
	}
	return t
}

func (t timeline) has(node int, how string, from, to int64) bool {
	return slices.ContainsFunc(t, func(a *Op) bool { return a.Node == node && a.Note == how && a.T0 < to && a.T1 > from })
}

// hides reports whether a request's node can have kept what it knew of that request from a copy of a commit.
// It must have died since, or have been out of the reach of that copy's node while the copy was judged.
func (t timeline) hides(request, judged *Op) bool {
	if t.has(request.Node, dead, request.T0, judged.T1) {
		return true
	}
	return request.Node != judged.Node && slices.ContainsFunc(t, func(a *Op) bool {
		if a.T0 >= judged.T1 || a.Came <= judged.T0 || a.Came <= request.T0 {
			return false
		}
		if a.Note == cut {
			return a.Node == request.Node && slices.Contains(a.Down, judged.Node) || a.Node == judged.Node && slices.Contains(a.Down, request.Node)
		}
		return a.Node == request.Node && (a.Note == paused || a.Note == frozen)
	})
}
