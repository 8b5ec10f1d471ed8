package rejoin

import (
	"strings"
	"testing"

	"readgate/internal/core/cluster"
)

// This file adds to the model a second process with node 0's number, which runs beside the first:
// a replacement on an empty disk, or a copy of the directory. It stands for the one disk that may
// be lost. The peers grant tenures whenever they may, so the waits that they keep play no part.
//
// In one scope the twin is at another address, and node 1's disk may be put back too: while the twin
// is empty and only waits, or once it has taken node 0's place and has all that its bound asks for.

// twin is that process's place among the model's nodes.
const twin = 3

// numberOf returns the number of the node that a process speaks for.
func numberOf(process int) int { return process % twin }

// rewinds returns the node whose disk may be put back.
func (s scope) rewinds() int {
	if s.oldPeer {
		return 1
	}
	return 0
}

// sparesADisk is false while a twin stands for the one disk that may be lost.
func (w *world) sparesADisk() bool {
	t := &w.node[twin]
	return !w.twins || w.oldPeer && (t.state == nil || t.empty || t.state.Resumable() != 0 && !t.state.Behind())
}

// processes returns those that have started.
func (w *world) processes() []int {
	started := []int{0, 1, 2}[:w.nodes:w.nodes]
	if w.node[twin].state != nil {
		started = append(started, twin)
	}
	return started
}

func (w *world) startTwin(copied bool) bool {
	if !w.twins || w.node[twin].state != nil || w.elections == 0 || copied && w.putBack {
		return false
	}
	found := modelDisk{empty: true}
	if copied {
		found = w.durable(0)
	}
	w.node[twin] = modelNode{modelDisk: found, synced: found.log.length, incarnation: 100}
	w.node[twin].state = Start(0, w.diskOf(twin), nil)
	w.node[twin].state.Hold(w.newTenure(twin))
	w.node[twin].state.SetMoved(w.oldPeer)
	return true
}

// hasTenures is false for a node whose tenures can make no difference.
func (s scope) hasTenures(process int) bool { return s.clean || s.twins && numberOf(process) == 0 }

// tenureStep leaves room for the tenures that stops with no deputy pass on.
const tenureStep = 8

func (w *world) newTenure(process int) cluster.Tenure {
	w.tenures[numberOf(process)] += tenureStep
	return cluster.Tenure(w.tenures[numberOf(process)])
}

// connect reports whether two processes take each other's messages, and has each grant the other's
// tenure, and those that the other has granted.
func (w *world) connect(i, j int) bool {
	if !w.call(i, j) {
		return false
	}
	w.passGrants(i, j)
	return true
}

// call is connect for a heartbeat, which passes on no grants, and its reply, which does.
func (w *world) call(i, j int) bool {
	if i != j && (numberOf(i) == numberOf(j) || !w.admits(i, j) || !w.admits(j, i)) {
		return false
	}
	w.passGrants(j, i)
	return true
}

func (w *world) passGrants(from, to int) {
	for of, tenure := range w.node[from].granted {
		if !w.keepsTenures && !w.unfenced && of != numberOf(to) {
			w.grant(to, of, tenure)
		}
	}
}

// grant has a process store a node's tenure, unless it knows of a later one.
func (w *world) grant(process, of int, tenure uint8) {
	n := &w.node[process]
	if tenure <= n.granted[of] {
		return
	}
	if w.clean {
		s := w.edit(process)
		absentee := s.absentee
		if s.Granted(cluster.NodeID(of), cluster.Tenure(n.granted[of]), cluster.Tenure(tenure)); w.answersForEver {
			s.absentee = absentee
		}
	}
	n.granted[of] = tenure
}

func (w *world) admits(receiver, sender int) bool {
	n, tenure := &w.node[receiver], uint8(w.node[sender].state.Tenure())
	if !w.hasTenures(sender) || w.unfenced {
		return true
	}
	if tenure < n.granted[numberOf(sender)] {
		return false
	}
	if from := &w.node[sender]; n.state.Voters().Of(cluster.NodeID(numberOf(receiver))) != 0 && (from.running || from.state.WantsTenure()) {
		w.grant(receiver, numberOf(sender), tenure)
	}
	return true
}

// roundOf returns the poll that a reply names: none, unless its sender has granted the asker's tenure.
func (w *world) roundOf(asker, peer int) uint64 {
	if s := w.node[asker].state; !w.hasTenures(asker) || w.unfenced || w.node[peer].granted[numberOf(asker)] == uint8(s.Tenure()) {
		return s.Poll()
	}
	return 0
}

// supersede has a process hear that a peer refuses it.
func (w *world) supersede(i, peer int) bool {
	n := &w.node[i]
	if w.comebacks == 0 || w.elections == 0 || numberOf(i) != 0 || w.node[peer].granted[0] <= uint8(n.state.Tenure()) {
		return false
	}
	w.comebacks--
	n.running, n.leads, n.match, n.synced = false, false, [3]uint8{}, n.log.length
	w.edit(i).Supersede(w.newTenure(i))
	return true
}

var (
	twinOfThree = scope{nodes: 3, twins: true, elections: 2, comebacks: 1}
	twinReboots = scope{nodes: 3, twins: true, elections: 1, restarts: 1, appended: 1}
	twinOfAPair = scope{nodes: 3, pair: true, twins: true, elections: 2, changes: 1}
	twinAndOld  = scope{nodes: 3, twins: true, oldPeer: true, elections: 2, restarts: 1}
)

func TestNoSmallHistoryWithATwinIsUnsafe(t *testing.T) {
	for name, s := range map[string]scope{
		"one of two":               {nodes: 2, twins: true, elections: 2, restarts: 1, appended: 1, comebacks: 1},
		"one of three":             twinOfThree,
		"and a restart":            twinReboots,
		"a pair that become three": twinOfAPair,
		"beside an old disk":       twinAndOld,
	} {
		t.Run(name, func(t *testing.T) {
			if testing.Short() {
				t.Skip("it has half a million worlds")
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

func TestTheExplorationRefutesEverySimplerRuleForTwins(t *testing.T) {
	for name, c := range map[string]struct {
		scope scope
		rule  rule
	}{
		"hear any process":             {twinOfThree, rule{unfenced: true}},
		"hear any process, in a pair":  {twinOfAPair, rule{unfenced: true}},
		"keep a tenure in memory only": {twinReboots, rule{forgetsTenures: true}},
		"pass on no tenure":            {twinOfAPair, rule{keepsTenures: true}},
		"note no tenure":               {twinAndOld, rule{notesNoTenures: true}},
		"count an empty stranger":      {twinAndOld, rule{hearsStrangers: true}},
	} {
		t.Run(name, func(t *testing.T) {
			if testing.Short() && c.scope != twinOfThree {
				t.Skip("it has half a million worlds")
			}
			t.Parallel()
			c.scope.rule = c.rule
			worlds, failure := explore(c.scope)
			t.Logf("after %d worlds:\n%s", worlds, failure)
			if !strings.Contains(failure, "twin starts") {
				t.Fatal("the twin did no harm")
			}
		})
	}
}
