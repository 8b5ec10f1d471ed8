package register_test

import (
	"slices"
	"testing"
	"time"

	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/core/register"
	"readgate/internal/net/wire"
)

const term = 7

// A bench is a register of some nodes, of which the first three are members.
type bench struct {
	*register.Register
	t      testing.TB
	now    time.Duration
	nodes  *cluster.Map
	serial uint64
}

func newBench(t testing.TB, nodes int) *bench {
	b := &bench{t: t, now: time.Hour, nodes: &cluster.Map{Version: 10}}
	for id := range cluster.NodeID(nodes) {
		b.nodes.Nodes = append(b.nodes.Nodes, cluster.Node{ID: id, Incarnation: 1})
		if id < 3 {
			b.nodes.Nodes[id].MemberID = cluster.NewMemberID(id, 1)
		}
	}
	b.Register = register.New(term, b.nodes, 100, func() time.Duration { return b.now })
	return b
}

// report gives a report the first edition and a present mark, unless it has others.
func (b *bench) report(node cluster.NodeID, p register.Report) register.Receipt {
	b.serial++
	p.Node, p.Incarnation, p.Term, p.Serial, p.Edition = node, max(1, p.Incarnation), term, b.serial, max(1, p.Edition)
	p.Filed, p.Looked = max(100, p.Filed), b.now
	return b.Hear(&p, p.Rides)
}

func (b *bench) summary() (s register.Summary) {
	if err := wire.Unmarshal(b.Summary(), &s); err != nil {
		b.t.Fatal(err)
	}
	return s
}

// wantHolders checks a claim of node 0 on flag 5, in the present era.
func (b *bench) wantHolders(want ...int) {
	b.t.Helper()
	got, holds := b.Check(&register.Claim{Era: b.summary().Era, Origin: 9, Flags: []arrival.Flag{5}, Asked: []cluster.NodeID{0}}, nil)
	if slices.Sort(got); !slices.Equal(got, want) || holds != (want == nil) {
		b.t.Errorf("the claim names %v and holds: %v, want %v", got, holds, want)
	}
}

var raise, lower = arrival.Change{Flag: 5}, arrival.Change{Flag: 5, Ends: true}

func changes(all ...arrival.Change) []arrival.Change { return all }

func TestClaimNamesEachOtherNodeThatHasItsFlag(t *testing.T) {
	b := newBench(t, 5)
	b.wantHolders()
	b.report(0, register.Report{Changes: changes(raise)})
	b.report(1, register.Report{Changes: changes(arrival.Change{Flag: 5, Origin: 9})}) // the claimant's own echo
	b.report(2, register.Report{Changes: changes(arrival.Change{Flag: 5, Origin: 11})})
	b.report(3, register.Report{Changes: changes(raise, raise, lower, arrival.Change{Flag: 6})})
	b.wantHolders(2, 3)
	b.report(3, register.Report{From: 4, Changes: changes(lower)})
	b.wantHolders(2)
	k := register.Claim{Era: b.summary().Era, Origin: 9, Flags: []arrival.Flag{5}, Asked: []cluster.NodeID{0, 2}}
	if _, holds := b.Check(&k, nil); !holds {
		t.Error("a holder that has been asked is named")
	}
	k.Unasked = k.Flags
	if got, _ := b.Check(&k, nil); !slices.Equal(got, []int{register.UnaskedIsHeld}) {
		t.Errorf("a flag that it was not asked about names %v", got)
	}
}

func TestReportsMayBeLostRepeatedOrOvertaken(t *testing.T) {
	b := newBench(t, 3)
	b.report(1, register.Report{Changes: changes(raise)})
	b.report(1, register.Report{Changes: changes(raise, lower)})
	b.wantHolders()
	receipt := b.report(1, register.Report{From: 3, Mark: register.Mark{Filed: 200}})
	if s := b.summary(); !receipt.Lacks || receipt.Has != 2 || s.Nodes[1].Filed != 100 {
		t.Errorf("after a gap the receipt is %+v, and the mark %+v", receipt, s.Nodes[1])
	}
	b.report(1, register.Report{From: 2, Changes: changes(raise), Mark: register.Mark{Filed: 200}})
	if b.wantHolders(1); b.summary().Nodes[1].Filed != 200 {
		t.Error("the mark has not moved on")
	}
}

func TestNodeHasNoMarkUntilAllItsFlagsHaveCome(t *testing.T) {
	b := newBench(t, 3)
	b.report(1, register.Report{Changes: changes(arrival.Change{Flag: 4}), More: true})
	if own := b.summary().Nodes[1]; own.Filed != 0 || own.Looked != 0 || !own.Out {
		t.Errorf("it stands at %+v", own)
	}
	b.report(1, register.Report{From: 1, Changes: changes(raise)})
	if own := b.summary().Nodes[1]; own.Filed != 100 || own.Out {
		t.Errorf("it stands at %+v", own)
	}
}

func TestClaimFailsOnceFlagsHaveBeenDropped(t *testing.T) {
	for name, drop := range map[string]func(b *bench){
		"a new edition": func(b *bench) { b.report(1, register.Report{Edition: 2}) },
		"a restart": func(b *bench) {
			next := cluster.Map{Version: 10, Nodes: slices.Clone(b.nodes.Nodes)}
			next.Nodes[1].Incarnation++
			b.Follow(&next)
		},
	} {
		b := newBench(t, 3)
		b.report(1, register.Report{Changes: changes(raise)})
		b.report(2, register.Report{Changes: changes(raise)})
		k := register.Claim{Era: b.summary().Era, Origin: 9, Flags: []arrival.Flag{6}, Asked: []cluster.NodeID{0}}
		drop(b)
		if _, holds := b.Check(&k, nil); holds {
			t.Errorf("an earlier summary stands after %s", name)
		}
		b.wantHolders(2)
	}
}

func TestClaimWithNoSummaryNeedsMostMembers(t *testing.T) {
	b, k := newBench(t, 9), register.Claim{Origin: 9, Flags: []arrival.Flag{5}, Asked: []cluster.NodeID{0}}
	for _, node := range []cluster.NodeID{8, 7, 6, 5, 0, 1} {
		if _, holds := b.Check(&k, nil); holds {
			t.Errorf("it holds before node %d has reported", node)
		}
		b.report(node, register.Report{})
	}
	if _, holds := b.Check(&k, nil); !holds {
		t.Error("it fails though two members have reported")
	}
}

func TestMarkByTheLeadersClockPassesOnlyWhatWasAnsweredBefore(t *testing.T) {
	b := newBench(t, 3)
	b.now += time.Second
	b.NoteAnswered(200)
	for want, at := range []time.Duration{b.now, b.now + 1} {
		if b.report(1, register.Report{FiledAt: at}); int(b.summary().Nodes[1].Filed) != 100+100*want {
			t.Errorf("a mark from %v later is at %d", at-b.now, b.summary().Nodes[1].Filed)
		}
	}
}

func TestLeaderCallsNoNodeWhoseReportsRideAndNoneWhileIdle(t *testing.T) {
	b := newBench(t, 60)
	if calls, _ := b.Due(); len(calls) != 60 {
		t.Fatalf("a new leader makes %d calls", len(calls))
	}
	for range 100 {
		b.now += 10 * time.Millisecond
		for node := range cluster.NodeID(60) {
			b.report(node, register.Report{Wanted: true, Rides: true, Asks: true, Awaits: b.now})
		}
		if calls, _ := b.Due(); len(calls) > 0 {
			t.Fatalf("it makes %d calls among busy nodes", len(calls))
		}
	}
	b.now += register.WantedFor
	if calls, next := b.Due(); len(calls) > 0 || next != register.Never {
		t.Errorf("it makes %d calls among idle nodes, and more in %v", len(calls), next)
	}
}

// BenchmarkLoad is a new leader's work for one page of a flood's flags.
func BenchmarkLoad(b *testing.B) {
	r, page := newBench(b, 3), make([]arrival.Change, 1<<11)
	for from := uint64(0); b.Loop(); from += uint64(len(page)) {
		for i := range page {
			page[i].Flag = arrival.Flag(from+uint64(i)) * 2654435761
		}
		r.report(1, register.Report{From: from, Changes: page, More: true})
	}
}
