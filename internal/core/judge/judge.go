// Package judge has the rules of a commit, as one pure function: [Decide].
//
// Decide never waits and asks nobody. If it lacks a fact it says which, and its caller gathers that and calls again. So a commit
// can be judged by a goroutine that blocks, by a loop that serves many, by a convoy, or by a table in a test. The facts may be out
// of date: a judgement comes with claims, and the sequencer places it only if they hold.
//
// Package session says which reads count, and package sequencer checks the claims. The rules' numbers are those of docs/guarantees.md.
package judge

import (
	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/observe"
	"readgate/internal/core/sequencer"
)

// Decide judges a commit on some facts, and overwrites j with the result. It changes neither the intent nor the facts.
// It uses j's memory again, so that a plain commit allocates nothing. Only j.Outcome and j.Reveals outlast the next call.
func Decide(in *Intent, f *Facts, j *Judgement) {
	j.Reset()
	t := trial{in: in, Facts: f, j: j, policy: in.PolicyUnder(f.Rules), scope: in.ScopeUnder(f.Rules)}

	// Each test reports whether it has ended the trial. They come in the order in which their answers take precedence.
	switch {
	case t.testSender():
	case t.testRequest():
	case t.testReads():
	case t.testPermits():
	case t.testVersions():
	case t.testContent():
	case t.testFindings():
	case t.testTurn():
	case t.testRoom():
	default:
		t.accept()
	}

	if j.Kind == Reject || j.Kind == Accept {
		t.decide()
	}
	if j.Kind != Lack || j.Need == NeedFence {
		t.claim()
	}
}

// A Kind says what a commit has come to.
type Kind uint8

const (
	// Lack means that it cannot be judged until Need has been met.
	Lack Kind = iota
	// Refuse gives an error, which is not stored under the key.
	Refuse
	// Reject gives a 409, which decides the commit.
	Reject
	// Accept applies the writes, which does so too.
	Accept
)

// A Need is a fact that Decide lacks. Its caller finds that out, puts it in the Facts, and adds the need to Facts.Met.
// Where it says "subjects" or "writes" below, Judgement.Of has their indexes.
type Need uint32

const (
	// NeedFence asks for the commit's span to be closed, which submitting the judgement's claims does.
	NeedFence Need = 1 << iota
	// NeedChoice asks for a take's writes. If there are none, the subjects must show why.
	NeedChoice
	// NeedAnotherChoice asks for other writes, or else for Untaken. Judgement.Refusal is why these cannot be made, or nil if another commit came first.
	NeedAnotherChoice
	// NeedHeads asks for the Head of some subjects, with its writer, as of Judgement.AsOf or later.
	NeedHeads
	// NeedParts asks for Parts.Checked, of each shard that has moved or that a write is made from.
	NeedParts
	// NeedStreaks asks for the Streak of some subjects.
	NeedStreaks
	// NeedComparisons asks for the Comparison of some subjects.
	NeedComparisons
	// NeedBases asks for the Base of some writes.
	NeedBases
	// NeedOrigins asks whether some subjects are Unseen, and for Origins.
	NeedOrigins
	// NeedStrays asks whether some writes stray from their permits.
	NeedStrays
	// NeedNamed asks for PartsAsNamed of some writes.
	NeedNamed
	// NeedRiders asks which of some subjects are to ride. The judgement would hold for any later version of each.
	// There may be none: a commit that is observed, blind or held to parts is not rejected for losing a race, and may then wait for others.
	NeedRiders
	// NeedContent asks for each write to be Made within its permit, or for Unfit. A write whose subject is set to ride is left out.
	NeedContent
	// NeedClashes asks whether some writes clash.
	NeedClashes
	// NeedTurn asks for Reserved and FirmTurn, once the commit has waited for as long as it may.
	NeedTurn
	// NeedRoom asks for NoRoom.
	NeedRoom
	// NeedHoldings asks what some writes have Left, and for the other writes to have none.
	NeedHoldings
	// NeedConvoy asks for the Base and Made of each write that rides, and for Seat.
	NeedConvoy
	// NeedAdvances asks for the Advances of some writes.
	NeedAdvances
)

// A Judgement is what a commit comes to, if its facts are current. The zero value is ready for Decide.
type Judgement struct {
	Kind Kind

	// These are set for Lack.
	Need Need
	Of   []int
	AsOf readgate.Position

	// These are set for Refuse. Reveals is what the refusal tells of some shards, which is a read (rule 1).
	// Spends marks the notice that has cancelled the commit as spent, so that a later call with its ID gets through.
	Refusal *readgate.Refusal
	Reveals []event.Fact
	Spends  *event.Notice

	// These are set for Reject and Accept. Decision lacks only the encoded Outcome.
	Outcome  event.Outcome
	Decision event.Decision

	// Touched are the folders whose listings an accept changes. Findings is set for an accept in observe mode.
	Touched  []string
	Findings *observe.Findings

	// Permits has one for each write, once no read has rejected the commit.
	Permits []Permit

	// Claims are what the judgement rests on. They lack only what the facts do not have: Began, Right, Staged and Insists.
	Claims sequencer.Commit

	memory memory
}

// memory is what a Judgement's lists are made in.
type memory struct {
	checks     []sequencer.Check
	seen       []sequencer.Seen
	fetches    []sequencer.Fetch
	requestIDs []event.RequestID
	written    []string
	touched    map[string]struct{}
}

// maxKept is the longest list whose memory a Judgement keeps.
const maxKept = 128

// Reset empties the judgement, so that it refers to nothing of its commit.
func (j *Judgement) Reset() {
	m := j.memory
	if len(m.touched) > maxKept {
		m.touched = nil
	} else if len(m.touched) > 0 {
		clear(m.touched)
	}
	*j = Judgement{
		Of: emptied(j.Of), Touched: emptied(j.Touched), Permits: emptied(j.Permits),
		memory: memory{emptied(m.checks), emptied(m.seen), emptied(m.fetches), emptied(m.requestIDs), emptied(m.written), m.touched},
	}
}

func emptied[T any](list []T) []T {
	if cap(list) > maxKept {
		return nil
	}
	clear(list)
	return list[:0]
}

// A trial is one call of Decide.
type trial struct {
	in *Intent
	*Facts
	j      *Judgement
	policy Policy
	scope  readgate.Scope
	// unread has the shards that rule 6 does not let the commit write or copy.
	unread []string
}

// needs ends the trial for a need, unless that has been met.
func (t *trial) needs(need Need) bool {
	if t.Met&need != 0 {
		return false
	}
	t.j.Need = need
	return true
}

// needsOf is needs for those of n subjects or writes that lack something. There may be none.
func (t *trial) needsOf(need Need, n int, lacks func(int) bool) bool {
	if t.Met&need != 0 {
		return false
	}
	for i := range n {
		if lacks(i) {
			t.j.Of = append(t.j.Of, i)
		}
	}
	return len(t.j.Of) > 0 && t.needs(need)
}

func (t *trial) refuse(refusal *readgate.Refusal) bool {
	t.j.Kind, t.j.Refusal = Refuse, refusal
	return true
}

func (t *trial) reject(outcome event.Outcome) bool {
	t.j.Kind, t.j.Outcome = Reject, outcome
	return true
}

func (t *trial) needsNoRead(write int) bool { return t.in.NeedsNoRead(&t.in.Writes[write], t.Rules) }
