package rollcall

// These tests search every order of events in a small model of the marks. They call none of the package's code.
// Each also leaves out one rule at a time, and must then find a wrong accept.

import (
	"slices"
	"testing"
)

// search returns the steps to a state that is wrong, or nil, and how many states it has seen.
func search[S comparable](start S, next func(S, func(name string, ok bool, act func(*S))), isWrong func(S) bool) (steps []string, seen int) {
	type origin struct {
		from S
		by   string
	}
	origins := map[S]origin{start: {}}
	for queue := []S{start}; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		if isWrong(s) {
			for ; s != start; s = origins[s].from {
				steps = append(steps, origins[s].by)
			}
			slices.Reverse(steps)
			return steps, len(origins)
		}
		next(s, func(name string, ok bool, act func(*S)) {
			if after := s; ok {
				act(&after)
				if _, known := origins[after]; !known {
					origins[after], queue = origin{s, name}, append(queue, after)
				}
			}
		})
	}
	return nil, len(origins)
}

// checkModel searches the sound model, and then each that lacks a rule.
func checkModel(t *testing.T, run func(lacks string) ([]string, int), rules ...string) {
	if steps, seen := run(""); steps != nil {
		t.Errorf("a wrong accept follows from %q", steps)
	} else {
		t.Logf("%d states have no wrong accept", seen)
	}
	for _, rule := range rules {
		if steps, _ := run(rule); steps == nil {
			t.Errorf("nothing goes wrong without the rule %q", rule)
		}
	}
}

// The places of a first copy that was sent to node B.
const (
	unsent uint8 = iota
	unparsed
	listed
	archived
	lost // in a crash, or by a node that took no connections
	decided
)

// A modelArchive has the flag or not. Its content is left out of a message that only names it.
type modelArchive struct {
	id             uint8
	flagged, named bool
}

func (a modelArchive) sentTo(has modelArchive) modelArchive {
	if a.id == has.id {
		return modelArchive{id: a.id, named: true}
	}
	return a
}

func (a modelArchive) filledFrom(has modelArchive) (_ modelArchive, ok bool) {
	if a.id == has.id {
		return has, true
	}
	return modelArchive{id: a.id, flagged: a.flagged}, !a.named
}

// A modelMark is a mark or a tally. It has passed the fetch or not.
type modelMark struct {
	passed, flagged, noWitness bool
	archive                    modelArchive
}

// In a marksModel an agent sends a first copy to B, has a fetch replace a stale read, and retries at A. No mark ever grows
// old, and A never learns that B is lost. So the model has both of the cases in which a skip differs from a call to all.
type marksModel struct {
	fetched, early bool // early is set if the copy came before the fetch
	copy           uint8

	down, stopping, restarted bool
	archive                   modelArchive
	step                      uint8 // of the mark in the making
	making                    modelMark

	// The network may repeat or lose its latest message in each direction, at any time.
	mark, taken, tally modelMark
	merged, held       modelArchive // by the leader, and by A
	elected            bool
}

func (s marksModel) next(lacks string, try func(string, bool, func(*marksModel))) {
	try("the fetch is ordered", true, func(t *marksModel) { t.fetched = true })
	try("the copy is sent", s.copy == unsent, func(t *marksModel) {
		if t.copy, t.early = unparsed, !s.fetched; s.down || s.stopping {
			t.copy = lost
		}
	})
	try("B parses it", s.copy == unparsed, func(t *marksModel) { t.copy = listed })
	try("it gets a final answer", s.copy == listed || s.copy == archived, func(t *marksModel) { t.copy = decided })
	try("B begins to stop", !s.down && !s.restarted, func(t *marksModel) { t.stopping = true })
	try("B ends", !s.down && !s.restarted, func(t *marksModel) {
		if t.down, t.stopping, t.archive, t.step, t.making = true, false, (modelArchive{}), 0, (modelMark{}); s.copy != unsent && s.copy != decided {
			t.copy = lost
		}
	})
	try("B starts", s.down, func(t *marksModel) { t.down, t.restarted = false, true })

	try("B sees how far it has filed", !s.down && s.step == 0, func(t *marksModel) {
		isHeld := s.copy == unparsed && s.early && lacks != "unparsed input holds the mark"
		t.step, t.making = 1, modelMark{passed: s.fetched && !isHeld}
	})
	try("B lists its flags", s.step == 1, func(t *marksModel) {
		t.step, t.making.flagged, t.making.archive = 2, s.copy == listed, s.archive
		if lacks == "the time is taken before the flags" {
			t.making.passed = false
		}
	})
	try("B archives them", s.step == 1 && s.archive.id < 2, func(t *marksModel) {
		t.archive = modelArchive{id: s.archive.id + 1, flagged: s.copy == listed || s.copy == archived && lacks != "an archive has all the flags"}
		if t.step, t.making.archive = 2, t.archive; s.copy == listed {
			t.copy = archived
		}
		if s.restarted { // an ID is a hash of the content
			t.archive.id += 2
			t.making.archive = t.archive
		}
	})
	for _, has := range []modelArchive{{}, s.archive} { // whatever B believes of the leader
		try("B sends the mark", s.step == 2, func(t *marksModel) {
			t.mark, t.step, t.making = s.making, 0, modelMark{}
			t.mark.noWitness = s.restarted && lacks != "a mark tells of a restart" || s.stopping && lacks != "a mark tells of a stop"
			if t.mark.archive = s.making.archive.sentTo(has); lacks == "the time is taken before the flags" {
				t.mark.passed = s.fetched && s.copy != unparsed
			}
		})
	}

	try("the leader takes it", true, func(t *marksModel) {
		var ok bool
		t.taken = s.mark
		if t.taken.archive, ok = s.mark.archive.filledFrom(s.taken.archive); !ok && s.mark.archive.id != 0 && lacks != "a mark needs its archive" {
			t.taken = modelMark{}
		}
		t.taken.passed = t.taken.passed || s.taken.passed && lacks == "a mark is replaced whole"
	})
	try("the leader changes", !s.elected, func(t *marksModel) { t.elected, t.taken, t.merged = true, modelMark{}, modelArchive{} })
	try("the leader merges archives", true, func(t *marksModel) { t.merged = s.taken.archive })
	for _, has := range []modelArchive{{}, s.merged} {
		try("the leader sends a tally", true, func(t *marksModel) {
			t.tally, t.tally.archive = s.taken, s.merged.sentTo(has)
			if id := s.taken.archive.id; id != 0 && id != s.merged.id && lacks != "a mark waits for the merge" {
				t.tally.passed = false
			}
		})
	}
	try("A keeps its archive", true, func(t *marksModel) {
		if archive, ok := s.tally.archive.filledFrom(s.held); ok || archive.id == 0 {
			t.held = archive
		}
	})
}

// passesStalePlan reports whether the tally would let the retry pass without a question to B, though its first copy came before the fetch.
func (s marksModel) passesStalePlan(lacks string) bool {
	archive, ok := s.tally.archive.filledFrom(s.held)
	isLate := !s.tally.passed && lacks != "a late node is asked" || !ok && archive.id != 0 && lacks != "a tally needs its archive"
	return s.fetched && s.early && s.copy != decided && !isLate && !s.tally.flagged && !archive.flagged && !s.tally.noWitness
}

func TestNoStalePlanPassesOnMarksInTheModel(t *testing.T) {
	if testing.Short() {
		t.Skip("it searches over a million states")
	}
	checkModel(t, func(lacks string) ([]string, int) {
		return search(marksModel{},
			func(s marksModel, try func(string, bool, func(*marksModel))) { s.next(lacks, try) },
			func(s marksModel) bool { return s.passesStalePlan(lacks) })
	},
		"unparsed input holds the mark", "the time is taken before the flags", "a mark tells of a restart", "a mark tells of a stop", "a mark is replaced whole",
		"an archive has all the flags", "a mark needs its archive", "a mark waits for the merge", "a tally needs its archive", "a late node is asked")
}

// In a watchModel a client drops an answer and then commits at the same node. The steps of each side come in the order of their numbers.
type watchModel struct {
	node, commit                    uint8
	watched, noted, logged, written bool
	asks                            bool
}

func TestCommitThatSkipsItsOwnNodeMissesNoTakeBackInTheModel(t *testing.T) {
	checkModel(t, func(lacks string) ([]string, int) {
		node := []func(*watchModel){
			func(t *watchModel) { t.watched = true },
			func(t *watchModel) { t.written = true },
			func(t *watchModel) { t.noted = true },
			func(t *watchModel) { t.watched = false },
			func(t *watchModel) { t.noted, t.logged = false, true },
		}
		commit := []func(*watchModel){func(t *watchModel) { t.asks = t.asks || t.watched }, func(t *watchModel) { t.asks = t.asks || t.noted }}
		switch lacks {
		case "a watch begins before the write":
			slices.Reverse(node[:2])
		case "it ends after the take-back is noted":
			slices.Reverse(node[2:4])
		case "a commit looks at the watch first":
			slices.Reverse(commit)
		}
		return search(watchModel{}, func(s watchModel, try func(string, bool, func(*watchModel))) {
			try("the node takes a step", int(s.node) < len(node), func(t *watchModel) { node[s.node](t); t.node++ })
			try("the commit takes one", s.written && int(s.commit) < len(commit), func(t *watchModel) { commit[s.commit](t); t.commit++ })
		}, func(s watchModel) bool { return int(s.commit) == len(commit) && !s.asks && !s.logged })
	}, "a watch begins before the write", "it ends after the take-back is noted", "a commit looks at the watch first")
}

// The places of a doubt at the node C, in the order in which it passes them.
const (
	nowhere uint8 = iota
	inSocket
	inHand
	inTable
	inArchive
	inLog
)

// In a canvassModel the node X does not answer A. It may reach C alone, at any time, with the news of a first copy; or a client sends C
// a notice. A call to all finds either if it reached C before the commit reached A. Any message may be lost, and C may miss its time.
type canvassModel struct {
	doubt             uint8
	came, isEarly     bool // the commit has come, and the doubt had reached C by then
	passedOn, indexed bool // to a fixed few by C, and its archive by the leader
	forgot            bool // C has restarted. The commit has forgiven reads, and is rejected if it learns of that

	canvasses uint8
	step      uint8 // of the canvass under way, or 0
	joined    bool  // A waits for it
	moved     bool  // A waits for the next

	flagged, namesArchive, declared bool
	// passes is set once the commit has gone on without knowing of the doubt.
	passes bool
}

func (s canvassModel) next(lacks string, try func(string, bool, func(*canvassModel))) {
	try("the doubt reaches C", s.doubt == nowhere && !s.forgot, func(t *canvassModel) { t.doubt, t.isEarly = inSocket, !s.came })
	try("C takes it further", s.doubt != nowhere && s.doubt < inArchive, func(t *canvassModel) { t.doubt++ })
	try("it is logged", s.doubt > inSocket, func(t *canvassModel) { t.doubt = inLog })
	try("the leader gets C's archive", s.doubt == inArchive, func(t *canvassModel) { t.indexed = true })
	try("C restarts", s.doubt != nowhere && s.doubt != inLog, func(t *canvassModel) { t.doubt, t.forgot, t.step, t.joined = nowhere, true, 0, false })
	try("the commit comes", !s.came, func(t *canvassModel) { t.came = true })
	if lacks == "a question to a fixed few will not do" {
		try("C passes it on to them", s.doubt >= inTable, func(t *canvassModel) { t.passedOn = true })
		try("A asks them", s.came, func(t *canvassModel) { t.passes = !s.passedOn && s.doubt != inLog })
		return
	}

	try("A moves a canvass", s.came && !s.moved && !s.joined, func(t *canvassModel) {
		if t.moved = true; s.step != 0 && lacks == "a commit waits for the next canvass" {
			t.moved, t.joined = false, true
		}
	})
	try("the leader begins one", s.step == 0 && s.canvasses < 2, func(t *canvassModel) {
		t.step, t.joined, t.moved, t.canvasses = 1, s.moved, false, s.canvasses+1
		t.flagged, t.namesArchive, t.declared = false, false, false
	})
	looks := []func(*canvassModel){
		func(t *canvassModel) {
			if t.doubt == inSocket && lacks != "a node reads its sockets" {
				t.doubt = inHand
			}
		},
		func(t *canvassModel) { t.flagged = t.flagged || t.doubt == inHand },
		func(t *canvassModel) {
			t.flagged, t.namesArchive = t.flagged || t.doubt == inTable, t.doubt == inArchive
		},
	}
	switch lacks {
	case "it looks at its hand before its table":
		slices.Reverse(looks[1:])
	case "it takes its flags and its archive together":
		looks = append(looks[:2],
			func(t *canvassModel) { t.namesArchive = t.doubt == inArchive },
			func(t *canvassModel) { t.flagged = t.flagged || t.doubt == inTable })
	}
	try("C takes a look", s.step > 0 && int(s.step) <= len(looks), func(t *canvassModel) { looks[s.step-1](t); t.step++ })
	try("its word reaches the leader", int(s.step) > len(looks), func(t *canvassModel) {
		t.declared, t.flagged = true, t.flagged || s.forgot && lacks != "a word tells of a restart"
	})
	try("the canvass ends", s.step != 0, func(t *canvassModel) {
		vouches := s.declared && (!s.namesArchive || s.indexed || lacks == "a word waits for its archive")
		asksC := !vouches && lacks != "a node that it misses is asked" || vouches && (s.flagged || s.namesArchive && s.indexed)
		t.step, t.joined, t.passes = 0, false, s.joined && !asksC && s.doubt != inLog
	})
}

func TestCanvassMissesNothingThatACallToAllFindsInTheModel(t *testing.T) {
	checkModel(t, func(lacks string) ([]string, int) {
		return search(canvassModel{},
			func(s canvassModel, try func(string, bool, func(*canvassModel))) { s.next(lacks, try) },
			func(s canvassModel) bool { return s.passes && s.isEarly })
	},
		"a commit waits for the next canvass", "a node reads its sockets", "it looks at its hand before its table", "it takes its flags and its archive together",
		"a word waits for its archive", "a node that it misses is asked", "a word tells of a restart", "a question to a fixed few will not do")
}
