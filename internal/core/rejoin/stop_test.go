package rejoin

import (
	"flag"
	"slices"
	"strings"
	"testing"

	"readgate/internal/core/cluster"
)

// This file adds clean stops to the model. A node that stops may name either peer as its deputy, or none,
// and its farewell may be lost. It starts again with its note or without, and a copy of its disk can be
// taken while that still has the stop note. A note that is kept in a file is the note that a kill leaves.

// stop ends a process cleanly. A restart must follow in the same step.
func (w *world) stop(i, deputy int, delivered bool) bool {
	n := &w.node[i]
	if delivered && !w.admits(deputy, i) {
		return false
	}
	farewell := Reply{
		From: cluster.NodeID(numberOf(i)), Incarnation: 1 + uint64(n.incarnation),
		Progress: n.progress(), Kept: n.state.Kept(), Voters: n.state.Voters(), Testimony: Testimony{Farewell: true},
	}
	before := n.state
	note, left := w.edit(i).Stop(cluster.NodeID(numberOf(deputy)))
	if !left || delivered && note.Deputy == 0 {
		return false
	}
	if w.keepsNote {
		n.state = before
	}
	n.synced, n.stop = n.log.length, modelStop{uint8(note.Tenure), uint8(note.Bound.Term), uint8(note.Bound.Last.Term), uint8(note.Bound.Last.Index), 0}
	if note.Deputy != 0 {
		n.stop.deputy = 1 + uint8(note.Deputy.Node())
	}
	if delivered {
		w.passGrants(i, deputy)
		w.edit(deputy).Hear(farewell)
		w.learnCommit(deputy)
	}
	return true
}

// A modelStop is a StopNote that can be compared.
type modelStop struct {
	tenure, term, lastTerm, lastIndex uint8
	deputy                            uint8 // its node's number plus one
}

func (m modelStop) note(of int) (n StopNote) {
	if m.tenure != 0 {
		n = StopNote{Tenure: cluster.Tenure(m.tenure), Covered: members[of:][:1], Bound: Bound{uint64(m.term), Entry{uint64(m.lastTerm), uint64(m.lastIndex)}}}
	}
	if m.deputy != 0 {
		n.Deputy = member(int(m.deputy - 1))
	}
	return n
}

// testimony returns what process j tells process i of clean stops.
func (w *world) testimony(i, j int) Testimony {
	if !w.clean {
		return Testimony{}
	}
	asker := w.node[i].state
	t := w.node[j].state.Testify(asker.self, asker.Tenure(), cluster.Tenure(w.node[j].granted[asker.self]))
	if w.anyDeputy && asker.stop.Deputy != 0 {
		asker.stop.Deputy = member(numberOf(j))
	}
	if w.reusesStopNotes {
		t.Follows = asker.stop.Tenure
	}
	if w.ignoresAbsentLog {
		t.Absentee.Progress = Progress{}
	}
	return t
}

var allStops = flag.Bool("all-stops", false, "explore the large scopes with clean stops too, which takes over an hour of CPU")

// plotted returns a scope with clean stops, whose restarts follow a plot.
func plotted(plot string, s scope) scope {
	s.nodes, s.clean, s.plot, s.restarts, s.elections = 3, true, plot, int8(1+strings.Count(plot, "; ")), max(1, s.elections)
	return s
}

const (
	putBack = "0 loses power, and starts on the old"
	inPod   = " as its deputy, and starts on its own disk in a new boot"
)

var (
	stopsAndIsPutBack = plotted("0 stops with 2 as its deputy, and starts on its own; "+putBack, scope{appended: 1})
	peerStops         = plotted("1 stops with 2"+inPod+"; "+putBack, scope{appended: 1})
)

func TestNoSmallHistoryWithCleanStopsIsUnsafe(t *testing.T) {
	scopes := map[string]scope{
		"a node stops and is put back": stopsAndIsPutBack,
		"its peer stops":               peerStops,
		"beside a twin":                plotted("0 stops with 2"+inPod, scope{twins: true, appended: 1}),
	}
	if *allStops {
		scopes["any two restarts"] = plotted(".; .", scope{appended: 1})
		scopes["two elections"] = plotted(". stops.*its own; 0 .*the old", scope{elections: 2})
		for _, first := range []string{"0 stops with 2", "1 stops with 0", "1 stops with 2"} {
			scopes[first+", another stops, and 0 is put back"] = plotted(first+inPod+"; . stops with ."+inPod+"; "+putBack, scope{appended: 1})
		}
		for _, first := range []string{"0 stops with 1", "1 stops with 0", "1 stops with 2"} {
			for _, second := range []string{"0 stops with 1", "0 stops with 2", "1 stops with 0", "1 stops with 2", "2 stops with 0", "2 stops with 1"} {
				scopes["two elections, "+first+", "+second] = plotted(first+inPod+"; "+second+inPod+"; "+putBack, scope{elections: 2})
			}
		}
		scopes["any stop beside a twin"] = plotted(".", scope{twins: true, appended: 1})
		scopes["a pair become three"] = plotted(". stops with ."+inPod+"; "+putBack, scope{pair: true, changes: 1})
		scopes["three become a pair"] = plotted(". stops with ."+inPod+"; "+putBack, scope{changes: 1})
		scopes["all stop beside a twin"] = allStopBesideATwin
	}
	for name, s := range scopes {
		t.Run(name, func(t *testing.T) {
			if testing.Short() {
				t.Skip("it has a hundred thousand worlds")
			}
			t.Parallel()
			s.restarts += int8(*deeper)
			worlds, failure := explore(s)
			t.Logf("%d worlds", worlds)
			if failure != "" {
				t.Fatal("\n" + failure)
			}
		})
	}
}

// Node 0 answers for 1, so 2 runs without its deputy. Node 1 must not answer for 2, even once 0's old disk has confirmed its own stop note.
func TestADeputyThatHasADeputyAnswersForNobody(t *testing.T) {
	s := plotted(".; .; .", scope{elections: 2})
	w, steps := newWorld(s, 0), stepsOf(s)
	take := func(name string) bool {
		return steps[slices.IndexFunc(steps, func(s step) bool { return s.name == name })].take(&w)
	}
	for _, name := range []string{
		"0's disk is copied", "1 stops with 0" + inPod, "1 hears from 0", "1 hears from 2", "2 stops with 1" + inPod, "1 hears from 2", "1 hears from 2",
		"2 hears from 0", "2 hears from 0", "2 resumes", "2 is elected by 0", "2 sends its log to 0", "2 syncs",
		putBack + " disk", "1 hears from 0", "1 hears from 0", "1 resumes", "0 hears from 1", "0 hears from 1",
	} {
		if !take(name) {
			t.Fatalf("%q is not possible", name)
		}
	}
	if take("0 resumes") {
		t.Error("the old disk has a vote without word from the node that it committed with")
	}
	if !w.heals() {
		t.Error("no sound leader is elected once all hear each other")
	}
}

var allStopBesideATwin = plotted("1 stops, and starts on its own disk in the same; 2 stops, and starts on its own disk in a new; 1 loses power, and starts on the old",
	scope{twins: true, oldPeer: true, lateTwin: true, appended: 1})

func TestTheExplorationRefutesEverySimplerRuleForStops(t *testing.T) {
	type refuted struct {
		scope scope
		rule  rule
	}
	cases := map[string]refuted{
		"trust a stop note":                  {stopsAndIsPutBack, rule{trustsStopNotes: true}},
		"take any peer for the deputy":       {stopsAndIsPutBack, rule{anyDeputy: true}},
		"keep the note beside a deputy":      {stopsAndIsPutBack, rule{keepsNote: true}},
		"confirm a stop note twice":          {stopsAndIsPutBack, rule{reusesStopNotes: true}},
		"answer for a node without its log":  {peerStops, rule{ignoresAbsentLog: true}},
		"answer for a node that has started": {peerStops, rule{answersForEver: true}},
	}
	if *allStops { // this is a stated limit: one disk is old, and another is empty
		cases["give a running node's address to an empty host"] = refuted{allStopBesideATwin, rule{twinTakesAddress: true}}
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			if testing.Short() {
				t.Skip("it has a hundred thousand worlds")
			}
			t.Parallel()
			c.scope.rule = c.rule
			worlds, failure := explore(c.scope)
			t.Logf("after %d worlds:\n%s", worlds, failure)
			if !strings.HasSuffix(failure, "a leader lacks a committed entry") {
				t.Fatal("no commit was lost")
			}
		})
	}
}
