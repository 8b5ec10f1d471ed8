package node_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/record"
	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// study has the session agent read some shards through a node, and think until that has packed them.
func (s *stage) study(node, first, end int) {
	for i := first; i < end; i++ {
		read(s.t, s.Nodes[node], "agent", fmt.Sprint("doc", i))
	}
	time.Sleep(600 * time.Millisecond)
}

// onPacked plays a test in which the session agent has 200 packed reads at a node that is no member.
func onPacked(t *testing.T, test func(s *stage, home, other int)) {
	play(t, nodetest.Options{Nodes: 6}, func(s *stage) {
		leader, a, b := s.roles()
		home := slices.IndexFunc(s.all(), func(n int) bool { return n != leader && n != a && n != b })
		s.study(home, 0, 200)
		s.on(home, "agent put plan 0 key=first => accepted v1", think)
		test(s, home, a)
	})
}

func TestALongSessionsCommitSendsLittleMoreThanAShortOnes(t *testing.T) {
	// The cache applies 128 reads at a time, and packs a moment later. So a pack follows the last reads only if more than that come at once.
	// Otherwise a batch may stay loose, beside the 16 reads that always may and the 46 that do not pay for a new pack.
	const looseBytes = (128 + 16 + 46) * 11
	for atOnce, extraBytes := range map[int]int{500: 0, 0: looseBytes} {
		test := func(s *stage) {
			commits := 0
			commit := func() (bytes int) {
				commits++
				sent := s.measure(func() { s.on(5, fmt.Sprintf("agent put plan %d key=k%[1]d => accepted v%[1]d", commits), think) })
				return sent[rpc.Submission].bytes + sent[rpc.Versions].bytes + sent[rpc.View].bytes + sent[rpc.Pasts].bytes
			}
			s.study(5, 0, 8)
			commit()
			short := commit()
			s.study(5, 8, 3000-atOnce)
			var last sync.WaitGroup
			for i := 3000 - atOnce; i < 3000; i++ {
				last.Go(func() { s.study(5, i, i+1) })
			}
			last.Wait()
			for range 3 { // which log the pack, and give the leader its hashes
				commit()
			}
			if long := commit(); long > 2*short+extraBytes {
				s.t.Errorf("it sent %d bytes with 8 reads, and %d with 3,000, of which %d came at once", short, long, atOnce)
			}
		}
		t.Run(fmt.Sprint(atOnce, " at once"), func(t *testing.T) { play(t, nodetest.Options{Nodes: 6}, test) })
	}
}

func TestAPackedReadRejectsOnceItIsStale(t *testing.T) {
	onPacked(t, func(s *stage, home, other int) {
		s.on(other, "owner put doc7 1 => accepted v2", think, think)
		s.on(home, "agent put plan 1 key=a => stale_read doc7:v0>v2", think)
		s.study(home, 200, 400) // which makes a new pack
		s.on(home, "agent put plan 1 key=b => stale_read doc7:v0>v2", "agent get doc7 => v2 1", think)
		s.on(home, "agent put doc7 2 key=c => accepted v3", think)
		s.study(home, 400, 700)
		s.on(home, "agent put doc7 3 key=d => accepted v4")
	})
}

func TestAPackedReadMeetsAWriteAfterItsGatewayHasChecked(t *testing.T) {
	onPacked(t, func(s *stage, home, other int) {
		mend := s.lose(rpc.Stage, home, anyNode)
		commit := s.begin(home, "agent put plan LONG key=k")
		s.on(other, "owner put doc7 1 => accepted v2")
		mend()
		s.expect(commit, "stale_read doc7:v0>v2")
	})
}

func TestAPackOutlastsItsLeader(t *testing.T) {
	onPacked(t, func(s *stage, home, _ int) {
		leader := s.Leader()
		s.Stop(leader)
		s.restart(leader)
		s.Run("sleep 600ms")
		sent := s.measure(func() { s.on(home, "agent put plan 1 key=a => accepted v2") })
		if sent[rpc.Versions].frames+sent[rpc.Pasts].frames > 0 || sent[rpc.View].bytes > 500 {
			s.t.Errorf("it sent %v", sent)
		}
	})
}

func TestAPackTakesOneRoundAtANewLeader(t *testing.T) {
	onPacked(t, func(s *stage, home, heir int) {
		rounds := func(line string) int {
			s.Run("sleep 1s")
			return s.measure(func() { s.on(home, line) })[rpc.Submission].frames
		}
		usual := rounds("agent put plan 1 key=a => accepted v2")
		s.must(s.Nodes[home].MoveLead(s.t.Context(), cluster.NodeID(heir)))
		if first := rounds("agent put plan 2 key=b => accepted v3"); first > usual {
			s.t.Errorf("it took %d rounds, and %d before", first, usual)
		}
	})
}

func TestAPackIsCheckedAgainAfterWritesThatItsGatewayCannotHearOf(t *testing.T) {
	onPacked(t, func(s *stage, home, other int) {
		leader, a, b := s.roles()
		mend := s.lose(rpc.Submission, home, anyNode)
		s.on(other, "owner put doc7 1 => accepted v2", "sleep 30s")
		s.Kill(leader, a, b)
		mend()
		s.restart(leader, a, b)
		for i := range 3 {
			s.on(home, think, think, fmt.Sprintf("agent put plan 1 key=k%d => stale_read doc7:v0>v2", i))
		}
	})
}

func TestADraftedViewIsNotConfirmedIfItLacksARead(t *testing.T) {
	onPacked(t, func(s *stage, home, other int) {
		s.on(other, "agent get spec => v0 absent", "owner put spec 1 => accepted v2", think)
		s.on(home, "agent put plan 1 key=a => stale_read spec:v0>v2")
	})
}

func TestAPastIsPackedOnlyAsFarAsItIsCurrent(t *testing.T) {
	onPacked(t, func(s *stage, _, other int) {
		s.on(other, "owner put doc7 1 => accepted v2")
		s.study(other, 200, 210) // its node has heard of no write so far
		s.on(other, "agent put plan 1 key=a => stale_read doc7:v0>v2")
	})
}

func TestTheRecordHasEveryPackedRead(t *testing.T) {
	onPacked(t, func(s *stage, home, other int) {
		want := map[readgate.Position][]record.Read{}
		commit := func(line string) {
			state, err := s.Nodes[other].Gateway().Session(s.t.Context(), "agent")
			s.must(err)
			s.on(home, line, think)
			commits := s.recorded(other, record.Query{}).Commits
			at := commits[len(commits)-1].Position
			for _, r := range state.Reads {
				want[at] = append(want[at], record.Read{Read: r.Read})
			}
		}
		commit("agent put doc7 1 key=a => accepted v2")
		s.study(home, 200, 205)
		commit("agent put doc7 2 key=b => accepted v3")
		s.study(home, 205, 400)
		commit("agent put doc300 1 key=c => accepted v4")
		commit("agent put plan 1 key=d => accepted v5")
		for _, c := range s.recorded(other, record.Query{ReadSets: true}).Commits[1:] {
			if c.ReadSet == nil || !slices.Equal(c.ReadSet.Reads, want[c.Position]) {
				s.t.Errorf("commit %d has %v in place of %v", c.Position, c.ReadSet, want[c.Position])
			}
		}
	})
}

func TestALargeSetOfLooseReadsMeetsAWriteThatItsGatewayHasHeardOf(t *testing.T) {
	onPacked(t, func(s *stage, home, other int) {
		for i := range 100 { // a shard with two records is never packed
			s.on(home, fmt.Sprintf("agent head note%d => v0 absent", i), fmt.Sprintf("agent get note%d => v0 absent", i))
		}
		s.on(other, "owner put note7 1 => accepted v2", think, think)
		s.on(home, "agent put plan 1 key=a => stale_read note7:v0>v2")
	})
}

func TestManyChecksThatAreSentBackTakeFewCalls(t *testing.T) {
	playOn(t, []int{6}, tinyWindow, func(s *stage) {
		s.study(4, 0, 500)
		var writes, stale []string
		for i := 70; i < 90; i++ { // node 5 lacks some of these
			writes, stale = append(writes, fmt.Sprintf("put doc%d 1", i)), append(stale, fmt.Sprintf("doc%d:v0>v1", i))
		}
		s.on(4, "owner "+strings.Join(writes, " + ")+" => accepted v1")
		s.writeNotes() // so the leader can prove none of the reads
		mend := s.lose(rpc.Versions, 5, anyNode)
		sent := s.measure(func() {
			commit := s.begin(5, "agent put plan 1 key=a")
			s.Run("sleep 1200ms")
			mend()
			s.expect(commit, "stale_read "+strings.Join(stale, " "))
		})
		if sent[rpc.Heads].frames > 100 {
			s.t.Errorf("it asked for %d heads", sent[rpc.Heads].frames)
		}
	})
}

func TestAMissAsksAboutTheReadsFromBeforeTheWritesThatItsGatewayHasHeardOf(t *testing.T) {
	play(t, nodetest.Options{Nodes: 6}, func(s *stage) {
		s.study(4, 0, 100)
		s.on(4, "owner put doc7 1 => accepted v1", think)
		s.on(5, "agent put plan 1 key=a => stale_read doc7:v0>v1")
	})
}

func TestAFullRecordLosesPackedReadsAndDoesNotHaveThemLoggedAgain(t *testing.T) {
	full := func(cfg *node.Config) { cfg.RecordBytes, cfg.CheckpointEvery = 1<<10, time.Second }
	playOn(t, []int{3}, full, func(s *stage) {
		const reads = 1000
		_, a, _ := s.roles()
		s.study(a, 0, reads)
		s.on(a, "agent put plan 0 key=first => accepted v1")
		for i := range 3 {
			s.Run("sleep 30s")
			sent := s.measure(func() { s.on(a, fmt.Sprintf("agent put plan 1 key=k%d => accepted v%d", i, i+2)) })
			if sent[rpc.Submission].bytes > reads {
				s.t.Fatalf("commit %d sent %d bytes", i, sent[rpc.Submission].bytes)
			}
		}
		commits := s.recorded(a, record.Query{After: s.recordReach(a).Since, ReadSets: true}).Commits
		if set := commits[len(commits)-1].ReadSet; set.Omitted == 0 || set.Omitted+len(set.Reads) != reads+1 {
			s.t.Errorf("the record has %d reads, and counts %d more", len(set.Reads), set.Omitted)
		}
	})
}

func TestARejectionNamesAPackedReadThoughTheLeaderHadLostTheHashes(t *testing.T) {
	onPacked(t, func(s *stage, home, _ int) {
		leader := s.Leader()
		s.Stop(leader)
		s.restart(leader)
		s.on(home, "owner put doc3 1 => accepted v2", think, think, think, "owner put doc7 1 => accepted v3")
		s.on(home, "agent put plan 1 key=a => stale_read doc3:v0>v2 doc7:v0>v3")
	})
}

func TestAPageOfTheRecordCountsPackedReadsWhole(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		const reads, commits, pageBytes = 200, 12, 4 << 10
		s.study(0, 0, reads)
		for i := range commits {
			s.on(0, fmt.Sprintf("agent put plan %d key=k%[1]d => accepted v%d", i, i+1), think)
		}
		all := s.recorded(0, record.Query{ReadSets: true})
		search := &record.Search{Through: all.Through, ReadSets: true, Bounds: record.Bounds{MaxPositions: commits, MaxBytes: pageBytes, MaxReadBytes: 1 << 20}}
		sets := 0
		for search.After < search.Through {
			found, err := s.Nodes[0].Gateway().Partitions.SearchRecord(s.t.Context(), search)
			s.must(err)
			bytes := 0
			for _, h := range found.Hits {
				if h.Kind != record.KindReadSet {
					continue
				} else if bytes >= pageBytes {
					s.t.Fatalf("a page goes on after %d bytes", bytes)
				}
				bytes, sets = bytes+len(h.Body), sets+1
			}
			search.After = found.Through
		}
		if sets != commits {
			s.t.Errorf("the pages have %d sets of reads", sets)
		}
	})
}
