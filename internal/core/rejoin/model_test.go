package rejoin

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"readgate/internal/core/cluster"
)

// This file is a small model of Raft around the real State. A step of the model is one
// exchange between two nodes. No step is ever forced, so every partition, pause and lost
// message is among the orders in which steps can be taken.
//
// Node 0 is the one whose disk may be put back, which by symmetry covers the others; but see twin_test.go. Node 2 is
// the one that may leave the voter set and come back. The model has no new member IDs: one that
// has promised nothing needs no bound, so a node that waits for one just stays out.

// A rule is the protocol, or a simpler one that the exploration has to refute.
type rule struct {
	trustDisks bool // a disk counts unless a peer that it hears from remembers it further along
	ignoreLast bool // a node that has a bound votes by its own log
	anyRound   bool // a reply counts whenever it was given
	neverJoint bool // every change of the voter set is one entry

	unfenced       bool // a process is heard whatever its tenure
	forgetsTenures bool // a voter forgets at its restart which tenure it has granted
	keepsTenures   bool // it does not pass that on
	notesNoTenures bool // its note does not keep that when its disk is put back
	hearsStrangers bool // an empty twin passes for the node that has lost its disk

	trustsStopNotes  bool // a stop note counts with no peer's word
	anyDeputy        bool // any peer's word will do
	keepsNote        bool // a node that names a deputy keeps the note in its host's memory
	reusesStopNotes  bool // a deputy confirms a stop note whatever tenures it has granted since
	ignoresAbsentLog bool // it answers for a node with its own log alone
	answersForEver   bool // it goes on answering once that node has started
	twinTakesAddress bool // an empty twin answers at the address of a node that still runs
}

// A scope bounds the histories that are explored.
type scope struct {
	nodes                         int
	pair                          bool // node 2 starts outside the voter set
	elections, restarts, appended int8
	changes                       int8   // of the voter set
	twins                         bool   // node 0 may get a twin
	comebacks                     int8   // of a process whose tenure is refused
	oldPeer                       bool   // beside the twin, node 1's disk may be put back
	clean                         bool   // all nodes have tenures, and may stop cleanly
	plot                          string // a pattern for the start of each restart's name, in turn, with "; " between them
	lateTwin                      bool   // the twin starts only after the last restart
	oneHost                       bool   // one of a pair that has forgotten needs no operator
	rule
}

// A voting is the kind of an entry: the voter set that it brings in, if any.
type voting uint8

const (
	unchanged voting = iota
	all
	pair // nodes 0 and 1
	shrinking
	growing
)

type logEntry struct {
	term uint8
	sets voting
}

// A modelLog is comparable, and is copied by assignment. Its index 1 is entries[0].
type modelLog struct {
	entries [7]logEntry
	length  uint8
}

func (l modelLog) prefix(n uint8) modelLog {
	clear(l.entries[n:])
	l.length = n
	return l
}

func (l modelLog) has(other modelLog) bool {
	return l.length >= other.length && l.prefix(other.length) == other
}

func (l modelLog) last() Entry {
	if l.length == 0 {
		return Entry{}
	}
	return Entry{Term: uint64(l.entries[l.length-1].term), Index: uint64(l.length)}
}

type modelDisk struct {
	log          modelLog
	term, commit uint8
	granted      [3]uint8 // each node's tenure
	stop         modelStop
	voted, empty bool
}

func (d modelDisk) progress() Progress { return Progress{uint64(d.term), d.log.last()} }

type modelNode struct {
	modelDisk
	synced          uint8 // entries; only a leader has any beyond
	running, leads  bool
	match           [3]uint8
	incarnation     uint8
	remembersTheOld bool // it has dealt with node 0 since the copy was taken
	state           *State
}

type world struct {
	scope                  // what is left of it
	node      [4]modelNode // the last is the twin
	tenures   [3]uint8     // the latest that each node has taken
	copied    modelDisk
	hasCopy   bool
	putBack   bool
	committed modelLog
	led       uint32 // a bit for each term
	violation string
}

func member(node int) cluster.MemberID { return cluster.NewMemberID(cluster.NodeID(node), 0) }

var members = []cluster.MemberID{member(0), member(1), member(2)}

// newWorld returns a cluster in which one node leads and all agree.
func newWorld(s scope, leader int) world {
	w := world{scope: s, led: 1 << 1}
	w.committed = modelLog{length: 1, entries: [7]logEntry{{1, all}}}
	if s.pair {
		w.committed.entries[0].sets = pair
	}
	for i := range s.nodes {
		n := &w.node[i]
		n.modelDisk, n.synced = modelDisk{log: w.committed, term: 1, commit: 1, voted: true}, 1
		n.state, n.running, n.leads = Start(cluster.NodeID(i), w.diskOf(i), nil), true, i == leader
		n.state.cover(n.state.onDisk) // it has run Raft
		if n.state.SetOneHost(s.oneHost); s.clean {
			n.state.Hold(w.newTenure(i))
			n.granted = [3]uint8{tenureStep, tenureStep, tenureStep}
			n.granted[i] = 0
		}
	}
	return w
}

func (w *world) diskOf(i int) Disk {
	if w.node[i].empty {
		return Disk{}
	}
	return Disk{Members: members[numberOf(i):][:1], Progress: w.node[i].progress(), Voters: w.votersOf(i), Stop: w.node[i].stop.note(numberOf(i))}
}

// votersOf returns the voter set that a node's own log has committed.
func (w *world) votersOf(i int) VoterSet {
	n := &w.node[i]
	for at := n.commit; at > 0; at-- {
		set := VoterSet{At: n.log.prefix(at).last(), Members: members[:w.nodes]}
		switch n.log.entries[at-1].sets {
		case unchanged:
			continue
		case all:
		case pair:
			set.Members = members[:2]
		case shrinking:
			set.Members, set.Outgoing = members[:2], members
		case growing:
			set.Outgoing = members[:2]
		}
		return set
	}
	return VoterSet{}
}

func isQuorum(set VoterSet, agrees func(node int) bool) bool {
	majority := func(of []cluster.MemberID) bool {
		count := 0
		for _, m := range of {
			if agrees(int(m.Node())) {
				count++
			}
		}
		return count > len(of)/2
	}
	return majority(set.Members) && (set.Outgoing == nil || majority(set.Outgoing))
}

// edit returns a node's state, after making sure that no other world shares it.
func (w *world) edit(i int) *State {
	s := *w.node[i].state
	s.replies = slices.Clone(s.replies)
	w.node[i].state = &s
	return &s
}

// meet notes that two nodes have exchanged messages.
func (w *world) meet(i, j int) {
	if r := w.rewinds(); w.hasCopy && i != j && (i == r || j == r) && w.copied.progress().Lacks(w.node[r].progress()) {
		w.node[i+j-r].remembersTheOld = true
	}
}

// settle tells a node's state what its Raft has stored and committed.
func (w *world) settle(i int) {
	s, voters := w.node[i].state, w.votersOf(i)
	if s.Behind() || s.forgot || s.restsAt != (Entry{}) || voters.At.Index > s.voters.At.Index {
		s = w.edit(i)
		s.Learn(voters)
		s.Stored(w.node[i].log.prefix(w.node[i].synced).last())
	}
}

func (w *world) mayVote(i int, last Entry) bool {
	return w.node[i].running && (w.ignoreLast || w.node[i].state.MayVoteFor(last))
}

// elect has a candidate ask one node for its vote, and the other too if it needs both.
func (w *world) elect(c, v int) bool {
	candidate := &w.node[c]
	if w.elections == 0 || candidate.leads {
		return false
	}
	set, electors := w.votersOf(c), []int{c, v}
	if !isQuorum(set, func(i int) bool { return i == numberOf(c) || i == numberOf(v) }) {
		if electors = []int{0, 1, 2}; c == twin || v == twin {
			electors[0] = twin
		}
	}
	last, term := candidate.log.last(), candidate.term+1
	for _, i := range electors {
		voter := &w.node[i]
		if set.Of(cluster.NodeID(numberOf(i))) == 0 || !w.mayVote(i, last) || last.Before(voter.log.last()) || !w.connect(c, i) {
			return false
		}
		if voter.term > term || voter.term == term && voter.voted {
			term = voter.term + 1
		}
	}
	if w.led&(1<<term) != 0 {
		w.violation = "two leaders in one term"
	}
	w.elections, w.led = w.elections-1, w.led|1<<term
	for _, i := range electors {
		n := &w.node[i]
		n.term, n.voted, n.leads, n.match, n.synced = term, true, i == c, [3]uint8{}, n.log.length
		w.settle(i)
		w.meet(c, i)
	}
	if !candidate.log.has(w.committed) && w.committed.last().Term < uint64(term) {
		w.violation = "a leader lacks a committed entry"
	}
	w.add(c, unchanged)
	if w.elections == 0 {
		w.end()
	}
	return true
}

// end drops what no longer matters after the last election. All that is left to see is
// whether an earlier leader can still commit something that the last one lacks.
func (w *world) end() {
	w.restarts, w.appended, w.changes, w.copied, w.hasCopy, w.putBack = 0, 0, 0, modelDisk{}, false, false
	for _, i := range w.processes() {
		w.edit(i).replies = nil
	}
}

func (w *world) add(l int, sets voting) {
	log := &w.node[l].log
	log.entries[log.length] = logEntry{w.node[l].term, sets}
	log.length++
}

func (w *world) propose(l int) bool {
	if !w.node[l].leads || w.appended == 0 {
		return false
	}
	w.appended--
	w.add(l, unchanged)
	return true
}

// change begins a change of the voter set, or ends one that is joint.
func (w *world) change(l int) bool {
	n := &w.node[l]
	pending := slices.ContainsFunc(n.log.entries[n.commit:], func(e logEntry) bool { return e.sets != unchanged })
	if !n.leads || pending || n.log.entries[n.commit-1].term != n.term {
		return false
	}
	set := w.votersOf(l)
	if set.Outgoing != nil {
		w.add(l, map[int]voting{2: pair, 3: all}[len(set.Members)])
		return true
	}
	if w.changes == 0 || l == 2 {
		return false
	}
	w.changes--
	if NeedsJoint(2, 3) && !w.neverJoint {
		w.add(l, map[int]voting{2: growing, 3: shrinking}[len(set.Members)])
	} else {
		w.add(l, map[int]voting{2: all, 3: pair}[len(set.Members)])
	}
	return true
}

func (w *world) sync(l int) bool {
	n := &w.node[l]
	if n.synced == n.log.length {
		return false
	}
	n.synced = n.log.length
	w.commit(l)
	return true
}

// send gives a follower all of a leader's log, and the leader its acknowledgement.
func (w *world) send(l, f int) bool {
	leader, follower := &w.node[l], &w.node[f]
	if !leader.leads || !follower.running || !w.connect(l, f) {
		return false
	}
	if follower.term > leader.term {
		leader.leads, leader.match, leader.term, leader.voted, leader.synced = false, [3]uint8{}, follower.term, false, leader.log.length
		w.settle(l)
		return true
	}
	if leader.match[numberOf(f)] > follower.log.length {
		return false // Raft never sends again what was acknowledged
	}
	if follower.term < leader.term {
		follower.term, follower.voted, follower.leads, follower.match = leader.term, false, false, [3]uint8{}
	}
	follower.log, follower.synced, leader.match[numberOf(f)] = leader.log, leader.log.length, leader.log.length
	follower.commit = max(follower.commit, leader.commit)
	w.settle(f)
	w.meet(l, f)
	w.commit(l)
	return true
}

func (w *world) commit(l int) {
	n := &w.node[l]
	for at := n.log.length; n.leads && at > n.commit && n.log.entries[at-1].term == n.term; at-- {
		if isQuorum(w.votersOf(l), func(i int) bool { return i == numberOf(l) && n.synced >= at || n.match[i] >= at }) {
			n.commit = at
		}
	}
	if committed := n.log.prefix(n.commit); committed.has(w.committed) {
		w.committed = committed
	} else if !w.committed.has(committed) {
		w.violation = "two entries committed at one index"
	}
	w.settle(l)
}

// ask is a heartbeat of node i, and node j's reply.
func (w *world) ask(i, j int) bool {
	asker, peer := &w.node[i], &w.node[j]
	news := peer.state.Voters().At.Index > asker.state.Voters().At.Index
	if w.elections == 0 || asker.running && !asker.state.Behind() && !news || !w.call(i, j) {
		return false
	}
	s := w.edit(i)
	if i == w.rewinds() && w.putBack && peer.remembersTheOld && !asker.running && !s.forgot {
		s.Outdate()
	}
	s.Hear(Reply{
		From: cluster.NodeID(numberOf(j)), Incarnation: 1 + uint64(peer.incarnation), Poll: w.roundOf(i, j),
		Progress: peer.progress(), Kept: peer.state.Kept(), Voters: peer.state.Voters(),
		Stranger: w.oldPeer && j == twin && !w.hearsStrangers, AtSeat: w.twinTakesAddress, Testimony: w.testimony(i, j),
	})
	if w.anyRound {
		for k := range s.replies {
			s.replies[k].Poll = s.poll
		}
		s.prove()
	}
	w.learnCommit(i)
	return true
}

// learnCommit has a node take a peer's word that an entry which it has is committed.
func (w *world) learnCommit(i int) {
	n := &w.node[i]
	if at := n.state.Voters().At; at.Index <= uint64(n.log.length) && n.log.prefix(uint8(at.Index)).last() == at {
		n.commit = max(n.commit, uint8(at.Index))
	}
	w.settle(i)
}

func (w *world) resume(i int) bool {
	n := &w.node[i]
	if n.running || n.state.Resumable() == 0 || w.trustDisks && len(n.state.replies) == 0 {
		return false
	}
	n.term, n.voted, n.running, n.empty = max(n.term, uint8(w.edit(i).Resume())), true, true, false
	n.stop = modelStop{}
	w.settle(i)
	return true
}

// admit stands for the new member ID that a leader gives to a node outside the voter set.
func (w *world) admit(i int) bool {
	n := &w.node[i]
	if n.running || i != 2 || n.state.Voters().Of(2) != 0 {
		return false
	}
	w.edit(i).Admit(member(i))
	n.running, n.stop = true, modelStop{}
	return true
}

func (w *world) durable(i int) modelDisk {
	d := w.node[i].modelDisk
	d.log, d.commit = d.log.prefix(w.node[i].synced), min(d.commit, w.node[i].synced)
	return d
}

func (w *world) copyDisk() bool {
	if w.hasCopy || w.putBack || w.restarts == 0 || w.twins && !w.oldPeer {
		return false
	}
	w.copied, w.hasCopy = w.durable(w.rewinds()), true
	return true
}

func (w *world) mayRestart(i int, disk string) bool {
	return w.restarts > 0 && (disk == "its own" || i == w.rewinds() && !w.putBack && w.sparesADisk() && w.hasCopy == (disk == "the old"))
}

// restart ends a node's process or cuts its power, and starts it on one of three disks.
func (w *world) restart(i int, keepsNote bool, disk string) bool {
	n := &w.node[i]
	if !w.mayRestart(i, disk) {
		return false
	}
	var note *Note
	if keepsNote && !w.trustDisks {
		note = &Note{Claim: n.state.Claim(), Written: w.durable(i).progress()}
	}
	found, noted := w.durable(i), n.granted
	if disk != "its own" {
		found, w.putBack = cmp.Or(w.copied, modelDisk{empty: true}), true
	}
	w.restarts--
	if w.restarts == 0 || w.putBack {
		w.copied, w.hasCopy = modelDisk{}, false // it can no longer be used
	}
	*n = modelNode{modelDisk: found, synced: found.log.length, incarnation: n.incarnation + 1, remembersTheOld: n.remembersTheOld && keepsNote}
	n.state = Start(cluster.NodeID(numberOf(i)), w.diskOf(i), note)
	if n.state.SetOneHost(w.oneHost); w.trustDisks || w.trustsStopNotes && found.stop.tenure != 0 {
		n.state.cover(n.state.onDisk)
	}
	if w.hasTenures(i) && (note == nil || w.clean && note.Tenure == 0) {
		n.state.Hold(w.newTenure(i))
	}
	if note != nil && !w.notesNoTenures {
		for of, tenure := range noted {
			w.grant(i, of, tenure)
		}
	}
	if w.forgetsTenures {
		n.granted = [3]uint8{}
	}
	return true
}

type step struct {
	name   string
	take   func(*world) bool
	breaks bool   // it is a fault
	ofTwin bool   // it needs the twin to have started
	turns  uint32 // a bit for each number of restarts left at which it may be taken
}

// turnsOf holds a step that restarts a node to the scope's plot.
func (s scope) turnsOf(name string) (turns uint32) {
	if s.lateTwin && strings.Contains(name, "twin starts") {
		return 1
	}
	if !strings.Contains(name, "and starts") {
		return math.MaxUint32
	}
	plot := strings.Split(s.plot, "; ")
	for i := range int(s.restarts) {
		if i >= len(plot) || regexp.MustCompile("^("+plot[i]+")").MatchString(name) {
			turns |= 1 << (int(s.restarts) - i)
		}
	}
	return turns
}

func stepsOf(s scope) (steps []step) {
	add := func(take func(*world) bool, format string, args ...any) {
		name := fmt.Sprintf(format, args...)
		steps = append(steps, step{name: name, take: take, ofTwin: slices.Contains(args, any(twin)), turns: s.turnsOf(name)})
	}
	add((*world).copyDisk, "%d's disk is copied", s.rewinds())
	processes := []int{0, 1, 2}[:s.nodes]
	if s.twins {
		processes = append(processes, twin)
		add(func(w *world) bool { return w.startTwin(true) }, "0's twin starts as 3, on a copy of its disk")
		add(func(w *world) bool { return w.startTwin(false) }, "0's twin starts as 3, on an empty disk")
	}
	for _, i := range processes {
		add(func(w *world) bool { return w.propose(i) }, "%d proposes", i)
		add(func(w *world) bool { return w.change(i) }, "%d proposes a voter set", i)
		add(func(w *world) bool { return w.sync(i) }, "%d syncs", i)
		add(func(w *world) bool { return w.resume(i) }, "%d resumes", i)
		add(func(w *world) bool { return w.admit(i) }, "%d is admitted", i)
		for _, j := range processes {
			if numberOf(i) != numberOf(j) {
				add(func(w *world) bool { return w.supersede(i, j) }, "%d is refused by %d", i, j)
				steps[len(steps)-1].breaks = true
				add(func(w *world) bool { return w.elect(i, j) }, "%d is elected by %d", i, j)
				add(func(w *world) bool { return w.send(i, j) }, "%d sends its log to %d", i, j)
				add(func(w *world) bool { return w.ask(i, j) }, "%d hears from %d", i, j)
			}
		}
		for _, disk := range []string{"its own", "the old", "an empty"} {
			for k, how := range []string{"is killed", "loses power"} {
				add(func(w *world) bool { return w.restart(i, k == 0, disk) }, "%d %s, and starts on %s disk", i, how, disk)
				steps[len(steps)-1].breaks = true
				if !s.clean {
					continue
				}
				stops := func(deputy int, delivered bool, format string, args ...any) {
					take := func(w *world) bool {
						return w.mayRestart(i, disk) && w.stop(i, deputy, delivered) && w.restart(i, k == 0, disk)
					}
					add(take, "%d stops"+format+", and starts on %s disk %s", slices.Concat([]any{i}, args, []any{disk, []string{"in the same boot", "in a new boot"}[k]})...)
					steps[len(steps)-1].breaks = true
				}
				stops(int(cluster.NoNode), false, "")
				for _, j := range processes {
					if numberOf(i) != numberOf(j) {
						stops(j, true, " with %d as its deputy", j)
						stops(j, false, " with %d as its deputy, whom it does not reach", j)
					}
				}
			}
		}
	}
	return steps
}

// heals reports whether a leader is elected, once all nodes hear each other. The only help is
// an operator who vouches for one of a pair that has forgotten, when nothing else has worked.
// Of node 0 and its twin, either may be the one that is turned off.
func (w world) heals() bool {
	if w.oldPeer && w.node[twin].state != nil { // the one that has the seat stays
		return w.healsWithout(map[bool]int{true: 0, false: twin}[w.node[twin].state.Resumable() != 0])
	}
	return w.healsWithout(twin) && (w.node[twin].state == nil || w.healsWithout(0))
}

func (w world) healsWithout(off int) bool {
	w.node[off].running, w.comebacks = false, 1
	left := slices.DeleteFunc(w.processes(), func(i int) bool { return i == off })
	pairs := func(f func(i, j int) bool) bool {
		for _, i := range left {
			for _, j := range left {
				if i != j && f(i, j) {
					return true
				}
			}
		}
		return false
	}
	for _, i := range left {
		w.sync(i)
		w.node[i].leads = false
	}
	w.elections = 1
	const unaided = 6
	for poll, polls := 0, unaided; poll <= polls; poll++ {
		for _, i := range left {
			if s := w.node[i].state; poll == unaided && !w.oneHost && s.Forgetful() && s.voters.hasPair() && w.edit(i).Vouch() {
				polls = unaided + 2
			}
		}
		if poll == polls {
			break
		}
		pairs(func(i, j int) bool { w.supersede(i, j); w.ask(i, j); w.resume(i); return false })
		if pairs(w.elect) {
			return w.violation == ""
		}
	}
	return false
}
