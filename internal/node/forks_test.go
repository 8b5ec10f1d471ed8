package node_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/record"
	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// onForked plays a test in which the session kid has been forked from one with 200 reads, at another node than that one's.
func onForked(t *testing.T, before string, test func(s *stage, home int)) {
	onPacked(t, func(s *stage, _, other int) {
		s.on(other, before, think, "kid copy agent key=fork => copied 201")
		test(s, other)
	})
}

func TestAForksCopiesAreCheckedFromWhenTheyWereRead(t *testing.T) {
	for name, pause := range map[string]string{"at once": "sleep 1ms", "after a think": "sleep 600ms"} {
		t.Run(name, func(t *testing.T) {
			onForked(t, "owner put doc7 1 => accepted v2", func(s *stage, home int) {
				s.on(home, "kid get notes => v0 absent", pause, "kid put notes 1 key=a => stale_read doc7:v0>v2", "kid get doc7 => v2 1")
				s.on(home, "kid put plan 1 key=b => unread_target plan", "kid put notes 1 key=c => accepted v3")
				s.on(home, "twin copy agent key=fork => copied 201", pause, "twin put other 1 key=a => stale_read doc7:v0>v2")
			})
		})
	}
}

func TestEachForkHasItsParentsReadsOfTheMoment(t *testing.T) {
	onForked(t, "owner put doc7 1 => accepted v2", func(s *stage, home int) {
		for i, pause := range []string{"sleep 600ms", "sleep 1ms", "sleep 25s"} { // these come to share one pack, and its check
			s.on(home, pause, fmt.Sprintf("twin%d copy agent => copied 201", i), fmt.Sprintf("twin%d put notes 1 key=a => stale_read doc7:v0>v2", i))
		}
		s.on(home, "twin1 get doc7 => v2 1", "twin1 put notes 1 key=b => accepted v3", "owner put doc8 1 => accepted v4")
		s.on(home, "twin2 put other 1 key=b => stale_read doc7:v0>v2 doc8:v0>v4")
		s.on(home, "late copy agent => copied 201", "late put other 1 key=a => stale_read doc7:v0>v2 doc8:v0>v4")
		s.on(home, "agent get spec => v0 absent", "next copy agent => copied 202", "some copy agent doc1 spec => copied 2")
		s.on(home, "agent reset => done", "none copy agent => copied 0")
	})
}

func TestTheRecordTakesAForksCopiesFromItsEvent(t *testing.T) {
	onForked(t, "owner get doc7 => v0 absent", func(s *stage, home int) {
		s.on(home, "kid get doc7 => v0 absent", "sleep 600ms")
		for i := range 2 {
			state, err := s.Nodes[home].Gateway().Session(s.t.Context(), "kid")
			s.must(err)
			var want []record.Read
			for _, r := range state.Reads {
				want = append(want, record.Read{Read: r.Read})
			}
			sent := s.measure(func() { s.on(home, fmt.Sprintf("kid put doc7 1 key=k%d => accepted v%d", i, i+2), think) })
			commits := s.recorded(home, record.Query{ReadSets: true}).Commits
			if set := commits[len(commits)-1].ReadSet; set == nil || !slices.Equal(set.Reads, want) || sent[rpc.Submission].bytes > 1500 {
				s.t.Errorf("commit %d sent %d bytes, and has %v in place of %v", i, sent[rpc.Submission].bytes, set, want)
			}
		}
	})
}

func TestAForkThatNobodyHasAskedAboutOutlastsAPowerCut(t *testing.T) {
	onForked(t, "owner get doc7 => v0 absent", func(s *stage, home int) {
		s.on(home, "sleep 25s", "owner put doc7 1 => accepted v2", "sleep 25s")
		s.Crash(s.all()...)
		s.restart(s.all()...)
		s.on(home, "kid put notes 1 key=a => stale_read doc7:v0>v2")
	})
}

// With -v this prints what each step of the sessions of workloads/fleet.toml costs twelve nodes; see journal/forks.md.
func TestWhatAForkedSessionSends(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs twelve nodes")
	}
	const agents, briefing = 24, 900
	roomy := func(cfg *node.Config) { cfg.MemoryBytes = 1 << 30 }
	play(t, nodetest.Options{Nodes: 12, Configure: roomy}, func(s *stage) {
		rng, docs := rand.New(rand.NewPCG(1, 2)), make([]string, briefing)
		for i, n := range rng.Perm(100_000)[:briefing] {
			docs[i] = fmt.Sprintf("swarm/library/%d/%d.md", n/1000, n)
		}
		for some := range slices.Chunk(docs, 10) {
			s.mustAccept("owner put " + strings.Join(some, " 1 + put ") + " 1")
		}
		for _, i := range rng.Perm(briefing) {
			read(s.t, s.Nodes[3], "lead", docs[i])
		}
		gateways := slices.DeleteFunc(s.all(), func(n int) bool { return !s.Nodes[n].Gateway().Partitions.Remote(readgate.SessionID("lead")) })
		slices.Reverse(gateways)
		home, away, third, idle := gateways[0], gateways[1], gateways[2], 0
		step := func(name string, mostKB int, do func(kid string)) {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			sent := s.measure(func() {
				began := time.Now()
				for i := range agents {
					do(fmt.Sprint("kid", i))
				}
				time.Sleep(11*time.Second - time.Since(began)) // in which every replica makes a checkpoint
			})
			all, kinds := 0, ""
			for kind, traffic := range sent {
				if all += traffic.bytes / agents; traffic.bytes/agents > 1000 {
					kinds += fmt.Sprintf(" %s:%d", cmp.Or(map[rpc.Kind]string{replies: "replies"}[kind], rpc.Purpose(byte(kind))), traffic.bytes/agents)
				}
			}
			runtime.ReadMemStats(&after)
			if s.t.Logf("%s: %d bytes, %d KB allocated;%s", name, all-idle, (after.TotalAlloc-before.TotalAlloc)/agents>>10, kinds); idle == 0 {
				idle = all
			} else if all-idle > mostKB<<10 {
				s.t.Errorf("%s took %d bytes", name, all-idle)
			}
		}
		readAt := func(node int) func(string) {
			return func(kid string) {
				for range 7 {
					read(s.t, s.Nodes[node], kid, docs[rng.IntN(briefing)])
				}
			}
		}
		commitAt := func(node int) func(string) {
			return func(kid string) {
				s.mustAccept(fmt.Sprintf("%s put notes/%[1]s 1 key=k%d node=%d", kid, rng.Int(), node))
			}
		}
		step("nothing", 0, func(string) {})
		step("a fork", 64, func(kid string) { s.on(home, kid+" copy lead key=fork => copied 900") })
		step("its first reads", 1000, readAt(home))
		step("its first commit", 16, commitAt(home))
		step("later reads", 1000, readAt(home))
		step("a later commit", 1000, commitAt(home))
		step("a commit at another node", 1000, commitAt(away))
		step("reads at a third", 1000, readAt(third))
		step("a commit there", 16, commitAt(third))
	})
}
