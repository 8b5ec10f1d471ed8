package rejoin

import (
	"fmt"
	"strings"
	"testing"

	"readgate/internal/core/cluster"
	"readgate/internal/net/wire/wiretest"
)

func FuzzMessages(f *testing.F) {
	wiretest.Fuzz(f, new(Note), new(VoterSet), new(StopNote), new(Testimony))
}

// play runs a script on node 0. Each line is an event and, after "=>", the state that must
// follow it. Progress is written as the term and the last entry: "t3 2.9" is term 3, and a
// log that ends at index 9 with an entry of term 2.
//
//	start VOTERS PROGRESS [note] [proven]  "empty" in place of PROGRESS is an empty disk, and
//	                                       "note" passes on what the last process left
//	                     [local]           all nodes are on one host
//	hear NODE PROGRESS [forgetful] [restarted] [late] [voters=N]
//	miss NODE, outdate, moved, vouch, giveup, resume, admit, store PROGRESS
func play(t *testing.T, script string) {
	t.Helper()
	var (
		s            *State
		written      Progress
		incarnations = map[cluster.NodeID]uint64{}
	)
	votersOf := func(n, index int) (set VoterSet) {
		for i := range n {
			set.At, set.Members = Entry{1, uint64(index)}, append(set.Members, member(i))
		}
		return set
	}
	for line := range strings.Lines(strings.TrimSpace(script)) {
		event, want, checked := strings.Cut(line, "=>")
		has := func(word string) bool { return strings.Contains(event, word) }
		var (
			verb   string
			number int
			p      Progress
		)
		_, _ = fmt.Sscanf(event, "%s %d t%d %d.%d", &verb, &number, &p.Term, &p.Last.Term, &p.Last.Index) // all but the verb are optional
		switch node := cluster.NodeID(number); verb {
		case "start":
			var note *Note
			if has("note") {
				note = &Note{Claim: s.Claim(), Written: written}
			}
			disk := Disk{Members: members[:1], Progress: p, Voters: votersOf(number, 1)}
			if has("empty") {
				disk = Disk{}
			}
			s, written = Start(0, disk, note), p
			if s.SetOneHost(has("local")); has("proven") {
				s.cover(disk.Members)
			}
			s.Learn(votersOf(number, 1))
		case "hear":
			if has("restarted") {
				incarnations[node]++
			}
			r := Reply{From: node, Incarnation: 1 + incarnations[node], Poll: s.Poll(), Progress: p, Kept: []cluster.MemberID{member(number)}}
			if has("forgetful") {
				r.Kept = nil
			}
			if has("late") {
				r.Poll--
			}
			if has("voters=4") {
				r.Voters = votersOf(4, 2)
			}
			s.Hear(r)
		case "miss":
			s.Miss(node)
		case "outdate":
			s.Outdate()
		case "moved":
			s.SetMoved(true)
		case "vouch":
			s.Vouch()
		case "giveup":
			s.GiveUp()
		case "resume":
			written.Term = max(written.Term, s.Resume())
		case "admit":
			s.Admit(cluster.NewMemberID(0, 1<<20))
		case "store":
			written = p
			s.Stored(p.Last)
		default:
			t.Fatalf("no such event: %s", line)
		}
		if got := describe(s); checked && got != strings.TrimSpace(want) {
			t.Fatalf("%s\n got: %s\nwant: %s", strings.TrimSpace(event), got, strings.TrimSpace(want))
		}
	}
}

func describe(s *State) string {
	text := fmt.Sprint("waits for ", s.Wait().For)
	if s.Resumable() != 0 {
		text = "may resume"
		if s.bound.Term != 0 {
			text += fmt.Sprint(" after t", s.bound.Term)
		}
	}
	if s.Behind() {
		text += fmt.Sprintf(", votes from %d.%d", s.bound.Last.Term, s.bound.Last.Index)
	}
	if s.Forgetful() {
		text += ", forgetful"
	}
	return text
}

func TestScripts(t *testing.T) {
	for name, script := range map[string]string{
		"after a power cut every voter must speak, twice": `
			start 3 t2 2.5          => waits for [1 2]
			hear 1 t2 2.5           => waits for [2]
			hear 1 t2 2.5           => waits for [2]
			hear 2 t3 2.9           => waits for []
			hear 1 t2 2.5           => waits for []
			hear 2 t3 2.9 late      => waits for []
			hear 2 t3 2.9           => may resume after t4, votes from 2.9
			resume
			store 0 t5 2.8          => may resume after t4, votes from 2.9
			store 0 t5 5.10         => may resume after t4`,
		"a voter that restarts begins the poll again, and may lower the bound": `
			start 2 t2 2.5
			hear 1 t2 2.9
			hear 1 t2 2.9           => may resume after t3, votes from 2.9
			hear 1 t2 2.7 restarted => may resume after t3, votes from 2.9
			hear 1 t2 2.7           => may resume after t3, votes from 2.7`,
		"a reply that names more voters makes it wait for them": `
			start 3 t2 2.5
			hear 1 t2 2.5
			hear 2 t2 2.5
			hear 1 t2 2.5
			hear 2 t2 2.9 voters=4  => waits for [3]
			miss 1                  => waits for [1 3]`,
		"a note proves a disk that matches it": `
			start 3 t2 2.5 proven
			store 0 t2 2.9
			start 3 t2 2.9 note     => may resume
			outdate                 => waits for [1 2], forgetful`,
		"a note proves nothing that its writer did not know": `
			start 3 t2 2.5
			start 3 t2 2.5 note     => waits for [1 2]`,
		"a note bounds an old disk, through any number of restarts": `
			start 3 t2 2.9 proven
			start 3 t2 2.5 note     => may resume after t3, votes from 2.9, forgetful
			start 3 t2 2.5 note     => may resume after t3, votes from 2.9, forgetful
			start 3 empty note      => may resume after t3, votes from 2.9, forgetful
			resume
			store 0 t4 4.10         => may resume after t3
			start 3 t4 4.10 note    => may resume after t3`,
		"a note shows a lost vote": `
			start 3 t3 2.9 proven
			start 3 t2 2.9 note     => may resume after t4, votes from 2.9, forgetful`,
		"an empty disk waits for a new ID if the others are a majority": `
			start 3 empty
			hear 1 t2 2.9
			hear 2 t2 2.9
			hear 1 t2 2.9
			hear 2 t2 2.9           => waits for [], forgetful
			admit                   => waits for [], forgetful`,
		"one of two that is empty waits for an operator": `
			start 2 empty
			hear 1 t2 2.9
			hear 1 t2 2.9           => waits for [], forgetful
			vouch                   => may resume after t3, votes from 2.9, forgetful`,
		"unless both are on one host": `
			start 2 empty local
			hear 1 t2 2.9
			hear 1 t2 2.9           => may resume after t3, votes from 2.9, forgetful`,
		"and it has kept its address": `
			start 2 empty local
			moved
			hear 1 t2 2.9
			hear 1 t2 2.9           => waits for [], forgetful
			vouch                   => may resume after t3, votes from 2.9, forgetful`,
		"replies prove nothing if most disks have forgotten": `
			start 3 t2 2.5
			hear 1 t2 2.5 forgetful
			hear 2 t2 2.5 forgetful
			hear 1 t2 2.5 forgetful
			hear 2 t2 2.5 forgetful => waits for []`,
		"a log that cannot be elected sets no bound": `
			start 3 t2 2.5
			hear 1 t2 2.5
			hear 2 t7 6.9 forgetful
			hear 1 t2 2.5
			hear 2 t7 6.9 forgetful => may resume after t8, votes from 2.5`,
		"an operator's word keeps what the running voters have": `
			start 3 t2 2.5
			hear 1 t2 2.7           => waits for [2]
			vouch                   => may resume after t3, votes from 2.7`,
		"a longer log that nobody vouches for is waited for until it is given up": `
			start 5 t2 2.5
			hear 1 t2 2.5
			hear 2 t2 2.5
			hear 3 t2 2.7           => waits for [4]
			vouch                   => may resume after t3, votes from 2.7
			resume
			vouch                   => may resume after t3, votes from 2.7
			miss 3
			vouch                   => may resume after t3, votes from 2.7
			giveup                  => may resume after t3`,
		"but a disk that has forgotten keeps its bound": `
			start 3 empty
			hear 1 t2 2.7
			vouch                   => may resume after t3, votes from 2.7, forgetful
			resume
			giveup                  => may resume after t3, votes from 2.7, forgetful
			miss 1
			vouch                   => may resume after t3, votes from 2.7, forgetful`,
		"a single node needs nobody, unless its note shows that it is old": `
			start 1 t2 2.9          => may resume
			start 1 t2 2.5 note     => may resume after t3, votes from 2.9, forgetful
			vouch                   => may resume after t3, forgetful`,
	} {
		t.Run(name, func(t *testing.T) { play(t, strings.ReplaceAll(script, "\t", "")) })
	}
}

func TestOnlyTheChangesThatCouldHideACommitAreJoint(t *testing.T) {
	for change, want := range map[[2]int]bool{
		{1, 2}: false, {2, 3}: true, {3, 4}: false, {4, 5}: true, {5, 6}: false,
		{2, 1}: false, {3, 2}: true, {4, 3}: false, {5, 4}: true, {6, 5}: false,
	} {
		if NeedsJoint(change[0], change[1]) != want {
			t.Errorf("from %d voters to %d it should be %t", change[0], change[1], want)
		}
	}
}

// Node 1 has lost its disk, and is being swapped for its new ID when node 0 loses its own.
func TestASecondLossDuringASwap(t *testing.T) {
	for voters, want := range map[int]string{
		4: "may resume after t3, votes from 2.9, forgetful", // every outgoing majority has a sound disk
		3: "waits for [], forgetful",                        // the two lost disks were one
	} {
		var set VoterSet
		for i := range voters {
			set.Members, set.Outgoing = append(set.Members, member(i)), append(set.Outgoing, member(i))
		}
		set.At, set.Members[1] = Entry{2, 9}, cluster.NewMemberID(1, 1<<20)

		s := Start(0, Disk{}, nil)
		s.Learn(set)
		for range 2 {
			for _, peer := range set.Members[1:] {
				s.Hear(Reply{From: peer.Node(), Incarnation: 1, Poll: s.Poll(), Progress: Progress{2, Entry{2, 9}}, Kept: []cluster.MemberID{peer}})
			}
		}
		if got := describe(s); got != want {
			t.Errorf("with %d voters:\n got: %s\nwant: %s", voters, got, want)
		}
	}
}

// Node 1 has caught up under its old ID, but runs only one at a time, and the swap needs the new one.
func TestALossDuringTheSwapOfADiskThatKeepsBothIDs(t *testing.T) {
	for voters, want := range map[int]string{
		3: "may resume after t3, votes from 2.9, forgetful",
		4: "may resume after t3, votes from 2.9, forgetful",
		5: "waits for [], forgetful", // the other three are a majority
	} {
		var set VoterSet
		for i := range voters {
			set.Members, set.Outgoing = append(set.Members, member(i)), append(set.Outgoing, member(i))
		}
		set.At, set.Members[1] = Entry{2, 9}, cluster.NewMemberID(1, 1<<20)

		s := Start(0, Disk{}, nil)
		s.Learn(set)
		for range 2 {
			for i := 1; i < voters; i++ {
				kept := []cluster.MemberID{set.Outgoing[i], set.Members[i]}
				s.Hear(Reply{From: cluster.NodeID(i), Incarnation: 1, Poll: s.Poll(), Progress: Progress{2, Entry{2, 9}}, Kept: kept})
			}
		}
		if got := describe(s); got != want {
			t.Errorf("with %d voters:\n got: %s\nwant: %s", voters, got, want)
		}
	}
}
