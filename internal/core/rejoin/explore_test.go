package rejoin

import (
	"flag"
	"hash/maphash"
	"slices"
	"strings"
	"testing"
)

var deeper = flag.Int("deeper", 0, "how many more restarts to explore; each takes many times as long")

var seed = maphash.MakeSeed()

// hash leaves out what cannot affect a world's future: how many polls and incarnations
// there have been, and the replies of a node that needs none.
func (w *world) hash() uint64 {
	b := make([]byte, 0, 256)
	b = append(b, byte(w.elections), byte(w.restarts), byte(w.appended), byte(w.changes), byte(w.comebacks), byte(w.led), byte(w.led>>8), byte(len(w.violation)))
	b = appendDisk(appendLog(append(b, bits(w.hasCopy, w.putBack)), w.committed), w.copied)
	for _, i := range w.processes() {
		n, s := &w.node[i], w.node[i].state
		remembers := n.remembersTheOld && (w.hasCopy || w.putBack && !w.node[w.rewinds()].running)
		b = append(appendDisk(b, n.modelDisk), n.synced, n.match[0], n.match[1], n.match[2], byte(s.voters.At.Index), byte(s.tenure))
		b = append(b, bits(n.running, n.leads, remembers, len(s.onDisk) > 0, len(s.covered) > 0, s.forgot, s.outdated, s.resumed && s.forgot))
		b = appendProgress(b, Progress{max(s.bound.Term, uint64(n.term)), s.bound.Last})
		if w.clean && w.elections > 0 {
			b = w.appendStops(b, s)
		}
		if n.running && !s.Behind() {
			continue
		}
		b = append(b, byte(len(s.replies)))
		for _, r := range s.replies {
			b = append(b, byte(r.From), bits(r.Poll == s.poll, r.Incarnation == 1+uint64(w.node[r.From].incarnation), w.twins && r.Incarnation == 1+uint64(w.node[twin].incarnation), len(r.Kept) > 0))
			if r.Poll == s.poll {
				b = appendProgress(appendProgress(b, r.Progress), r.Absentee.Progress)
			}
			b = append(b, bits(s.stop.Tenure != 0 && r.Follows == s.stop.Tenure, r.Absentee.Voter != 0, r.Rested && w.twinTakesAddress))
		}
	}
	return maphash.Bytes(seed, b)
}

func appendLog(b []byte, l modelLog) []byte {
	b = append(b, l.length)
	for _, e := range l.entries[:l.length] {
		b = append(b, e.term, byte(e.sets))
	}
	return b
}

func appendDisk(b []byte, d modelDisk) []byte {
	b = append(append(b, d.granted[:]...), d.stop.tenure, d.stop.term, d.stop.lastTerm, d.stop.lastIndex, d.stop.deputy)
	return append(appendLog(b, d.log), d.term, d.commit, bits(d.voted, d.empty))
}

// appendStops leaves out the successions that no process with a stop note can ask about.
func (w *world) appendStops(b []byte, s *State) []byte {
	b = append(b, byte(s.stop.Tenure), bits(s.stop.Covered != nil, s.stop.names(0), s.stop.names(1), s.stop.names(2), s.emptied != 0, s.restsAt != Entry{} && w.twinTakesAddress))
	b = appendProgress(append(b, bits(s.absentee.is(0), s.absentee.is(1), s.absentee.is(2))), s.absentee.Progress)
	for _, i := range w.processes() {
		asker := w.node[i].state
		b = append(b, bits(slices.Contains(s.successions, succession{asker.self, asker.stop.Tenure, asker.tenure})))
	}
	return b
}

func appendProgress(b []byte, p Progress) []byte {
	return append(b, byte(p.Term), byte(p.Last.Term), byte(p.Last.Index))
}

func bits(flags ...bool) (b byte) {
	for i, set := range flags {
		if set {
			b |= 1 << i
		}
	}
	return b
}

// maxFrontier is the number of waiting worlds past which the exploration goes depth first, to save memory.
const maxFrontier = 100_000

// explore visits every world within a scope, breadth first. It returns how many there were,
// and a history that breaks a promise or after which the cluster does not heal.
func explore(s scope) (worlds int, failure string) {
	type origin struct {
		parent uint64
		step   int
	}
	steps, seen := stepsOf(s), map[uint64]origin{}
	history := func(at uint64, end string) string {
		lines := []string{end}
		for ; seen[at].step >= 0; at = seen[at].parent {
			lines = append(lines, steps[seen[at].step].name)
		}
		lines = append(lines, []string{"0 leads", "1 leads"}[seen[at].parent])
		slices.Reverse(lines)
		return strings.Join(lines, "\n")
	}
	var frontier []world
	for leader := range 2 {
		w := newWorld(s, leader)
		frontier, seen[w.hash()] = append(frontier, w), origin{uint64(leader), -1}
	}
	for from, next := new(world), new(world); len(frontier) > 0; {
		if last := len(frontier) - 1; last < maxFrontier {
			*from, frontier = frontier[0], frontier[1:]
		} else {
			*from, frontier = frontier[last], frontier[:last]
		}
		parent := from.hash()
		for number, step := range steps {
			if step.turns&(1<<from.restarts) == 0 || step.ofTwin && from.node[twin].state == nil {
				continue
			}
			if *next = *from; !step.take(next) {
				continue
			}
			at := next.hash()
			if _, known := seen[at]; known {
				continue
			}
			seen[at] = origin{parent, number}
			if next.violation != "" {
				return len(seen), history(at, next.violation)
			}
			if step.breaks && s.rule == (rule{}) && !next.heals() {
				return len(seen), history(at, "no leader can be elected")
			}
			frontier = append(frontier, *next)
		}
	}
	return len(seen), ""
}

// On one host a node may do all that it may elsewhere, so those scopes cover both.
var (
	threeNodes = scope{nodes: 3, elections: 1, restarts: 2, appended: 1}
	shrinks    = scope{nodes: 3, elections: 1, restarts: 1, appended: 1, changes: 1, oneHost: true}
	grows      = scope{nodes: 3, pair: true, elections: 1, restarts: 1, appended: 1, changes: 1, oneHost: true}
)

func TestEverySmallHistoryIsSafeAndHeals(t *testing.T) {
	scopes := map[string]scope{
		"two nodes":             {nodes: 2, elections: 2, restarts: 2, appended: 1},
		"two nodes on one host": {nodes: 2, elections: 2, restarts: 2, appended: 1, oneHost: true},
		"three nodes":           threeNodes,
		"two elections":         {nodes: 3, elections: 2, restarts: 1},
		"three become a pair":   shrinks,
		"a pair become three":   grows,
	}
	if *allStops { // one host's scopes show that these are safe, but not that they heal
		for name, s := range map[string]scope{"three hosts become a pair": shrinks, "a pair of hosts become three": grows} {
			s.oneHost = false
			scopes[name] = s
		}
	}
	for name, s := range scopes {
		t.Run(name, func(t *testing.T) {
			if testing.Short() && s.nodes == 3 && s.appended > 0 {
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

func TestTheExplorationRefutesEverySimplerRule(t *testing.T) {
	for name, c := range map[string]struct {
		scope scope
		rule  rule
	}{
		"trust a disk unless a peer objects":        {threeNodes, rule{trustDisks: true}},
		"resume with a bound, and ignore its entry": {threeNodes, rule{ignoreLast: true}},
		"take replies from any poll":                {threeNodes, rule{anyRound: true}},
		"drop a third voter in one entry":           {shrinks, rule{neverJoint: true}},
		"add a third voter in one entry":            {grows, rule{neverJoint: true}},
	} {
		t.Run(name, func(t *testing.T) {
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
