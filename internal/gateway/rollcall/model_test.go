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
	lost // in a crash, or by a node that took no connections
	decided
)

// A modelMark has passed the fetch or not.
type modelMark struct{ passed, noWitness bool }

// A modelReport is of an edition that has one change at most, which raises the copy's flag.
type modelReport struct {
	modelMark
	restarted, elected bool // its process and its term
	edition, from      uint8
	raises, more       bool
}

// A modelRegister is what the leader has of B.
type modelRegister struct {
	modelMark
	restarted, flagged bool
	edition, has       uint8
}

// In a marksModel an agent sends a first copy to B, has a fetch replace a stale read, and retries at A. No mark ever grows
// old, and A never learns that B is lost. So the model has both of the cases in which a skip differs from a call to all.
type marksModel struct {
	fetched, early bool // early is set if the copy came before the fetch
	copy           uint8

	down, stopping, restarted bool
	edition, changes          uint8
	isFlagged                 bool  // in some edition
	step                      uint8 // of the report in the making
	making                    modelMark

	// The network may repeat or lose each of these, at any time. The older report may come after the newer.
	report, older modelReport
	register      modelRegister
	elected       bool
	// summary is A's. It is current while its era is the leader's.
	summary   modelMark
	isCurrent bool
}

type marksStep = func(string, bool, func(*marksModel))

func (s marksModel) next(lacks string, try marksStep) {
	try("the fetch is ordered", true, func(t *marksModel) { t.fetched = true })
	try("the copy is sent", s.copy == unsent, func(t *marksModel) {
		if t.copy, t.early = unparsed, !s.fetched; s.down || s.stopping {
			t.copy = lost
		}
	})
	try("B parses it", s.copy == unparsed, func(t *marksModel) { t.copy = listed })
	try("it gets a final answer", s.copy == listed, func(t *marksModel) { t.copy = decided })
	try("B begins to stop", !s.down && !s.restarted, func(t *marksModel) { t.stopping = true })
	try("B ends", !s.down && !s.restarted, func(t *marksModel) {
		t.down, t.stopping, t.edition, t.changes, t.isFlagged, t.step, t.making = true, false, 0, 0, false, 0, modelMark{}
		if s.copy != unsent && s.copy != decided {
			t.copy = lost
		}
	})
	try("B starts", s.down, func(t *marksModel) { t.down, t.restarted = false, true })
	s.nextReport(lacks, try)
	s.nextAtLeader(lacks, try)
}

func (s marksModel) nextReport(lacks string, try marksStep) {
	try("B sees how far it has filed", !s.down && s.step == 0, func(t *marksModel) {
		isHeld := s.copy == unparsed && s.early && lacks != "unparsed input holds the mark"
		t.step, t.making = 1, modelMark{passed: s.fetched && !isHeld}
	})
	try("B notes its flags' changes", s.step == 1, func(t *marksModel) {
		if t.step = 2; s.copy == listed && !s.isFlagged {
			t.changes, t.isFlagged = 1, true
		}
	})
	try("B begins an edition", s.step == 1 && s.edition == 0, func(t *marksModel) {
		if t.step, t.edition, t.changes = 2, 1, 0; s.copy == listed && (!s.isFlagged || lacks != "an edition begins with all the flags") {
			t.changes, t.isFlagged = 1, true
		}
	})
	// B may believe that the leader has the change, or have no room for it.
	for _, form := range []modelReport{{raises: s.changes > 0}, {from: s.changes}, {more: s.changes > 0}} {
		try("B sends a report", s.step == 2, func(t *marksModel) {
			form.modelMark, form.restarted, form.elected, form.edition = s.making, s.restarted, s.elected, s.edition
			form.noWitness = s.restarted && lacks != "a mark tells of a restart" || s.stopping && lacks != "a mark tells of a stop"
			if lacks == "the time is taken before the flags" {
				form.passed = s.fetched && s.copy != unparsed
			}
			t.report, t.step, t.making = form, 0, modelMark{}
		})
	}
	try("it is held up", s.older == modelReport{}, func(t *marksModel) { t.older = s.report })
}

func (s marksModel) nextAtLeader(lacks string, try marksStep) {
	for i, p := range []modelReport{s.report, s.older} {
		isOwn := p.restarted == s.register.restarted
		isLatest := p.edition >= s.register.edition
		try("the leader takes a report", p.elected == s.elected && isOwn && isLatest, func(t *marksModel) {
			t.take(lacks, p, i == 0)
		})
	}
	try("the leader learns of B's restart", s.restarted && !s.register.restarted, func(t *marksModel) {
		t.register, t.isCurrent = modelRegister{restarted: true}, s.isCurrent && lacks == "a restart ends the era"
	})
	try("the leader changes", !s.elected, func(t *marksModel) {
		t.elected, t.register = true, modelRegister{restarted: s.register.restarted}
		t.isCurrent = s.isCurrent && lacks == "a new leader has a new era"
	})
	try("A gets a summary", true, func(t *marksModel) { t.summary, t.isCurrent = s.register.modelMark, true })
}

func (s *marksModel) take(lacks string, p modelReport, isNewest bool) {
	r := &s.register
	if p.edition > r.edition {
		s.isCurrent = s.isCurrent && lacks == "a new edition ends the era"
		if r.edition, r.has, r.flagged = p.edition, 0, false; lacks != "a new edition has no mark" {
			r.modelMark = modelMark{}
		}
	}
	if p.from > r.has && lacks != "a report follows no gap" {
		return
	}
	if p.raises && r.has == 0 {
		r.has, r.flagged = 1, true
	}
	// An older report may have been taken before the newest, but never replaces its mark.
	if (!p.more || lacks == "a mark waits for the last page") && (isNewest || r.modelMark == modelMark{} || lacks == "an older mark is ignored") {
		r.passed, r.noWitness = r.passed || p.passed, p.noWitness
	}
}

// passesStalePlan reports whether the leader would place the retry without a question to B, though its first copy came before the fetch.
func (s marksModel) passesStalePlan(lacks string) bool {
	isLate := !s.summary.passed && lacks != "a late node is asked"
	isFlagged := s.register.flagged && lacks != "the leader checks the flags"
	return s.fetched && s.early && s.copy != decided && !isLate && !s.summary.noWitness && s.isCurrent && !isFlagged
}

func TestNoStalePlanPassesOnMarksInTheModel(t *testing.T) {
	if testing.Short() {
		t.Skip("it searches over a million states")
	}
	checkModel(t, func(lacks string) ([]string, int) {
		return search(marksModel{},
			func(s marksModel, try marksStep) { s.next(lacks, try) },
			func(s marksModel) bool { return s.passesStalePlan(lacks) })
	},
		"unparsed input holds the mark", "the time is taken before the flags", "a mark tells of a restart", "a mark tells of a stop",
		"an edition begins with all the flags", "a report follows no gap", "a mark waits for the last page", "an older mark is ignored",
		"a new edition has no mark",
		"a restart ends the era", "a new edition ends the era", "a new leader has a new era", "a late node is asked", "the leader checks the flags")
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
	inLog
)

// In a looksModel a client sends C a notice, and then a commit to A, which waits for a mark from after its arrival. A call to all
// finds the notice if it reached C before the commit reached A. Any report may be lost, and C may miss its time.
type looksModel struct {
	doubt         uint8
	came, isEarly bool // the commit has come, and the doubt had reached C by then
	passedOn      bool // to a fixed few, by C
	forgot        bool // C has restarted. The commit has forgiven reads, and is rejected if it learns of that

	step             uint8 // of the report in the making
	making, reported modelLook
	// passes is set once the commit has gone on without knowing of the doubt.
	passes bool
}

// A modelLook is a report. It is fresh if its time is after the commit's arrival.
type modelLook struct{ isFresh, flagged, noWitness bool }

func (s looksModel) next(lacks string, try func(string, bool, func(*looksModel))) {
	try("the doubt reaches C", s.doubt == nowhere && !s.forgot, func(t *looksModel) { t.doubt, t.isEarly = inSocket, !s.came })
	try("C takes it further", s.doubt != nowhere && s.doubt < inTable, func(t *looksModel) { t.doubt++ })
	try("it is logged", s.doubt > inSocket, func(t *looksModel) { t.doubt = inLog })
	try("C restarts", s.doubt != nowhere && s.doubt != inLog, func(t *looksModel) { t.doubt, t.forgot, t.step, t.making = nowhere, true, 0, modelLook{} })
	try("the commit comes", !s.came, func(t *looksModel) { t.came = true })
	if lacks == "a question to a fixed few will not do" {
		try("C passes it on to them", s.doubt >= inTable, func(t *looksModel) { t.passedOn = true })
		try("A asks them", s.came, func(t *looksModel) { t.passes = !s.passedOn && s.doubt != inLog })
		return
	}

	steps := []func(*looksModel){
		func(t *looksModel) { t.making.isFresh = t.came },
		func(t *looksModel) {
			if t.doubt == inSocket && lacks != "a node reads its sockets" {
				t.doubt = inHand
			}
		},
		func(t *looksModel) { t.making.flagged = t.making.flagged || t.doubt == inHand },
		func(t *looksModel) { t.making.flagged = t.making.flagged || t.doubt == inTable },
	}
	switch lacks {
	case "it takes the time before it reads them":
		slices.Reverse(steps[:2])
	case "it looks at its hand before its table":
		slices.Reverse(steps[2:])
	}
	try("C takes a step", int(s.step) < len(steps), func(t *looksModel) { steps[s.step](t); t.step++ })
	try("its report is lost", int(s.step) == len(steps), func(t *looksModel) { t.step, t.making = 0, modelLook{} })
	try("its report reaches the leader", int(s.step) == len(steps), func(t *looksModel) {
		t.step, t.making, t.reported = 0, modelLook{}, s.making
		t.reported.noWitness = s.forgot && lacks != "a mark tells of a restart"
	})
	try("the commit ends its wait", s.came, func(t *looksModel) {
		stands := s.reported.isFresh || lacks == "a mark must be from after the commit came"
		asksC := !stands && lacks != "a straggler is asked" || s.reported.flagged
		t.passes = !asksC && !s.reported.noWitness && s.doubt != inLog
	})
}

func TestNewMarksMissNothingThatACallToAllFindsInTheModel(t *testing.T) {
	checkModel(t, func(lacks string) ([]string, int) {
		return search(looksModel{},
			func(s looksModel, try func(string, bool, func(*looksModel))) { s.next(lacks, try) },
			func(s looksModel) bool { return s.passes && s.isEarly })
	},
		"a mark must be from after the commit came", "a node reads its sockets", "it takes the time before it reads them", "it looks at its hand before its table",
		"a straggler is asked", "a mark tells of a restart", "a question to a fixed few will not do")
}
