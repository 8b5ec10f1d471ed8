package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"readgate/internal/verify/history"
)

// A Kind is a way of breaking the contract. It names what was broken.
type Kind string

// The kinds of violation.
const (
	LostCommit           Kind = "promise 1: an acknowledged commit is missing"
	SharedPosition       Kind = "promise 2: two commits share a position"
	OutOfOrder           Kind = "promise 2: positions contradict real time"
	StaleAccepted        Kind = "promise 2: a commit was accepted on a stale read"
	WentBackward         Kind = "promise 3: a session's version went backward"
	PrunedJudged         Kind = "promise 4: an incomplete read set was trusted"
	TwoOutcomes          Kind = "promise 5: one key has two outcomes"
	AppliedTwice         Kind = "promise 5: a commit was applied twice"
	FalseReplay          Kind = "promise 5: a replay is wrongly marked"
	OldRead              Kind = "reads: a version that had been seen is missing"
	NoSuchVersion        Kind = "reads: no commit made a version"
	WrongContent         Kind = "reads: the bytes differ"
	WrongPart            Kind = "reads: a part is wrong"
	WrongListing         Kind = "reads: a listing is wrong"
	WrongSearch          Kind = "reads: a search is wrong"
	TornListing          Kind = "reads: a page of a listing is not of one position"
	UnreadAccepted       Kind = "rules: an unread shard was changed"
	MisfitAccepted       Kind = "rules: a change that does not fit was accepted"
	WrongMerge           Kind = "rules: a merge loses or repeats an entry"
	WrongTake            Kind = "rules: a take is wrong about its folders"
	UnjustifiedRejection Kind = "rules: a rejection has no grounds"
	IncompleteRejection  Kind = "rules: a rejection is incomplete"
	SelfRejected         Kind = "rules: a session's parallel commits rejected each other"
	Malformed            Kind = "answers: an answer is malformed"
)

// A Violation is proof that the contract was broken.
type Violation struct {
	Kind   Kind
	Detail string
	Ops    []history.Op // the evidence; the last is the wrong answer
}

// Counts describe a history. All attempts with one key are one commit.
type Counts struct {
	Reads    int // that were answered
	Accepted int // with those whose answer was lost but whose writes were seen
	Rejected int
	Unknown  int // commits whose outcome never came to light
	// Needless counts the rejections for which every read that the agent could
	// still rely on was current. It includes every NotYourTurn, and no
	// unread_target that rule 6 calls for.
	Needless    int
	NotYourTurn int
	BySelf      int // the needless rejections that rule 12 forbids
}

// A Report is the result of a check.
type Report struct {
	Ops, Sessions int
	Counts
	// Found counts all violations. Violations has the earliest few of each kind,
	// in order of time: one fault tends to cause many, and the first tells most.
	Found      map[Kind]int
	Violations []Violation
	// Excused counts, for each of Excuses, the answers that needed it.
	Excused map[string]int
}

// OK reports whether the history keeps the contract.
func (r *Report) OK() bool { return len(r.Found) == 0 }

// String returns the report as text for a terminal.
func (r *Report) String() string {
	var b strings.Builder
	for _, v := range r.Violations {
		fmt.Fprintf(&b, "%v\n\n", v)
	}
	fmt.Fprintf(&b, "%d ops of %d sessions: %d reads, %d commits accepted, %d rejected, %d of unknown outcome\n",
		r.Ops, r.Sessions, r.Reads, r.Accepted, r.Rejected, r.Unknown)
	fmt.Fprintf(&b, "%d needless rejections, %d of them not_your_turn and %d by a parallel commit\n", r.Needless, r.NotYourTurn, r.BySelf)
	b.WriteString(excusedText(r.Excused))
	for _, kind := range slices.Sorted(maps.Keys(r.Found)) {
		fmt.Fprintf(&b, "%8d  %s\n", r.Found[kind], kind)
	}
	if r.OK() {
		b.WriteString("no violations\n")
	}
	return b.String()
}

func (v Violation) String() string {
	lines := append([]string{string(v.Kind), v.Detail + ":"}, convert(v.Ops, history.Op.String)...)
	return strings.Join(lines, "\n  ")
}

const maxKeptPerKind = 5

// findings collects violations from all goroutines.
type findings struct {
	mu    sync.Mutex
	found map[Kind]int
	kept  map[Kind][]finding // the earliest, in order
}

func newFindings() *findings { return &findings{found: map[Kind]int{}, kept: map[Kind][]finding{}} }

type finding struct {
	nanos  int64 // when the wrong answer arrived
	kind   Kind
	detail string
	ops    []opID
}

func (f finding) compare(o finding) int {
	return cmp.Or(cmp.Compare(f.nanos, o.nanos), cmp.Compare(f.kind, o.kind), cmp.Compare(f.detail, o.detail), slices.Compare(f.ops, o.ops))
}

// ops lists a violation's evidence, ending in the wrong answer.
func ops(ids ...opID) []opID {
	return slices.Compact(slices.DeleteFunc(ids, func(id opID) bool { return id == noOp }))
}

func (c *checker) violation(kind Kind, evidence []opID, format string, args ...any) {
	f := finding{c.row(evidence[len(evidence)-1]).end, kind, fmt.Sprintf(format, args...), evidence}
	all := c.findings
	all.mu.Lock()
	defer all.mu.Unlock()
	all.found[kind]++
	kept := all.kept[kind]
	if i, _ := slices.BinarySearchFunc(kept, f, finding.compare); i < maxKeptPerKind {
		all.kept[kind] = slices.Insert(kept, i, f)[:min(len(kept)+1, maxKeptPerKind)]
	}
}

func (c *checker) report() *Report {
	r := &Report{Ops: c.rowCount, Sessions: c.judged, Found: c.findings.found, Excused: map[string]int{}}
	for i := range c.sessions {
		n := c.sessions[i].counts
		r.Reads += n.Reads
		r.Accepted += n.Accepted
		r.Rejected += n.Rejected
		r.Unknown += n.Unknown
		r.Needless += n.Needless
		r.NotYourTurn += n.NotYourTurn
		r.BySelf += n.BySelf
		for name, n := range c.sessions[i].excused {
			r.Excused[name] += n
		}
	}
	kept := slices.Concat(slices.Collect(maps.Values(c.findings.kept))...)
	slices.SortFunc(kept, finding.compare)
	r.Violations = convert(kept, func(f finding) Violation { return Violation{f.kind, f.detail, convert(f.ops, c.op)} })
	return r
}
