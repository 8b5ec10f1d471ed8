package commit_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/judge"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
	"readgate/internal/gateway/commit"
)

// A node serves a commit that creates one shard. It lists the steps that it is asked for, and has some of them go otherwise.
type node struct {
	loop  commit.Loop
	steps []string
	// twists says what happens at the nth time of a step, such as "submit 1".
	twists map[string]string
	times  map[string]int
	staged *judge.Judgement
	used   bool

	parks, parked bool
}

var errFailed = errors.New("it has failed")

func (n *node) step(name string) (twist string, err error) {
	n.steps = append(n.steps, name)
	n.times[name]++
	twist = n.twists[fmt.Sprint(name, " ", n.times[name])]
	return twist, map[string]error{"fails": errFailed, "overtaken": commit.ErrOvertaken}[twist]
}

func (n *node) Testify(_ context.Context, f *judge.Facts) error {
	twist, err := n.step("testify")
	f.Rules, f.View, f.Deferred, n.used = new(cluster.Rules), new(session.View), twist == "deferred", twist == "used"
	return err
}

func (n *node) KeyIsUsed() bool                               { return n.used }
func (n *node) Follow(context.Context, *commit.Attempt) error { return nil }

func (n *node) Begin(context.Context) {
	n.loop.Facts.DropSubjects()
	n.loop.Facts.AddTargets(n.loop.Intent)
	n.loop.Facts.Subjects[0].Known = true
}

func (n *node) Meet(_ context.Context, j *judge.Judgement) error {
	n.loop.Facts.Met |= j.Need
	_, err := n.step(map[judge.Need]string{judge.NeedContent: "make"}[j.Need])
	return err
}

func (n *node) Stage(_ context.Context, j *judge.Judgement) error {
	n.staged = j
	if n.park() {
		return commit.ErrParked
	}
	_, err := n.step("stage")
	return err
}

// park reports whether a step is to wait. If the node parks, each does so once.
func (n *node) park() bool {
	n.parked = n.parks && !n.parked
	return n.parked
}

func (n *node) Submit(context.Context) (*commit.Attempt, error) {
	if n.park() {
		return nil, commit.ErrParked
	}
	a := &commit.Attempt{Judgement: n.staged}
	twist, err := n.step("submit")
	if twist == "moved" {
		a.Status = sequencer.Moved
	} else if twist != "" {
		a = nil
	}
	return a, err
}

func (n *node) Tell(_ context.Context, a *commit.Attempt) (readgate.Outcome, error) {
	_, err := n.step("tell")
	return readgate.Outcome{Verdict: a.Judgement.Outcome.Verdict}, err
}

func (n *node) Replay(context.Context) (readgate.Outcome, error) {
	_, err := n.step("replay")
	return readgate.Outcome{Verdict: readgate.Accepted}, err
}

func TestTheOrderOfACommitsSteps(t *testing.T) {
	for _, c := range []struct {
		twists map[string]string
		want   string
	}{
		{nil, "testify make stage submit tell"},
		{map[string]string{"testify 1": "used"}, "testify replay"},
		{map[string]string{"testify 1": "deferred"}, "testify stage submit testify make stage submit tell"},
		{map[string]string{"make 1": "overtaken"}, "testify make make stage submit tell"},
		{map[string]string{"stage 1": "overtaken"}, "testify make stage make stage submit tell"},
		{map[string]string{"submit 1": "moved"}, "testify make stage submit testify make stage submit tell"},
		{map[string]string{"submit 1": "set down"}, "testify make stage submit testify make stage submit tell"},
		{map[string]string{"submit 1": "moved", "testify 2": "used"}, "testify make stage submit testify replay"},
		{map[string]string{"testify 1": "fails"}, "testify fails"},
		{map[string]string{"make 1": "fails"}, "testify make fails"},
		{map[string]string{"stage 1": "fails"}, "testify make stage fails"},
		{map[string]string{"submit 1": "fails"}, "testify make stage submit fails"},
	} {
		for _, parks := range []bool{false, true} { // which changes nothing
			n := &node{twists: c.twists, times: map[string]int{}, parks: parks}
			in := &judge.Intent{Writes: []readgate.Write{{Shard: "plan"}}}
			n.loop = commit.Loop{Intent: in, Facts: new(judge.Facts), Witness: n, Gatherer: n, Orderer: n, Teller: n}
			for n.loop.Advance(t.Context()) {
				if !n.parked {
					t.Fatalf("with %v it stops for nothing", c.twists)
				}
			}
			if outcome, err := n.loop.Answer(t.Context()); errors.Is(err, errFailed) {
				n.steps = append(n.steps, "fails")
			} else if err != nil || outcome.Verdict != readgate.Accepted {
				t.Errorf("with %v it gets %v, %v", c.twists, outcome, err)
			}
			if got := strings.Join(n.steps, " "); got != c.want {
				t.Errorf("with %v its steps are %q, and should be %q", c.twists, got, c.want)
			}
		}
	}
}
