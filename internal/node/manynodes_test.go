package node_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/core/arrival"
	"readgate/internal/gateway"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/node/nodetest"
)

// lateness has what makes marks late. The last three nodes have no agents.
var lateness = map[string]func(s *stage){
	"long links": func(*stage) {},
	"a dead node and two slow ones": func(s *stage) {
		last := len(s.Nodes) - 1
		s.Kill(last)
		s.delayFrom(last-1, 100*time.Millisecond)
		s.delayFrom(last-2, 400*time.Millisecond)
	},
	"lost marks":     func(s *stage) { time.AfterFunc(time.Second, s.lose(rpc.Report, anyNode, anyNode)) },
	"lost summaries": func(s *stage) { time.AfterFunc(time.Second, s.lose(rpc.Summary, anyNode, anyNode)) },
	"many refusals":  func(s *stage) { s.refuseMany(len(s.Nodes)-1, 3000) },
}

func (s *stage) delayFrom(node int, delay time.Duration) {
	for to := range s.Nodes {
		s.Net.SetPath(nodetest.Address(node), nodetest.Address(to), memnet.Conditions{Delay: delay})
	}
}

// attemptEverywhere has an agent at each node make some attempts, after up to 0.3 s of thought. It returns the commits' waits, in order.
// Every other agent has forgiven reads, and so is rejected while a node is away. Every third attempt has an answer that is late.
func (s *stage) attemptEverywhere(attempts int) (waits []time.Duration) {
	var agents sync.WaitGroup
	var mu sync.Mutex
	for node := range len(s.Nodes) - 3 {
		agents.Go(func() {
			g, session, random := s.Nodes[node].Gateway(), fmt.Sprint("agent", node), rand.New(rand.NewPCG(1, uint64(node)))
			fetch := func(shard string, isLate bool) {
				_, receipt, err := g.Read(s.t.Context(), gateway.ReadRequest{Session: session, Shard: shard})
				if err == nil && isLate {
					err = g.Late(s.t.Context(), receipt)
				}
				if err != nil {
					s.t.Error(err)
				}
				g.Announce(receipt)
				g.Settle(receipt, true)
			}
			for i := range attempts {
				commit := func(session, shard string, forced bool) bool {
					writes := []readgate.Write{{Shard: shard, Content: []byte(fmt.Sprint(i))}}
					outcome, err := g.Commit(s.t.Context(), gateway.CommitRequest{Session: session, Key: fmt.Sprint(i), Writes: writes, Forced: forced})
					if err != nil {
						s.t.Error(err)
					}
					return outcome.Verdict == readgate.Accepted
				}
				if node%2 == 1 {
					commit(readgate.SystemSession(session), session+".news", true)
					fetch(session+".news", false)
				}
				fetch(session, i%3 == 0)
				time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
				began := time.Now()
				if !commit(session, session, false) && node%2 == 0 {
					s.t.Errorf("%s was rejected", session)
				}
				mu.Lock()
				waits = append(waits, time.Since(began))
				mu.Unlock()
			}
		})
	}
	agents.Wait()
	slices.Sort(waits)
	return waits
}

func TestLatenessMakesNoCommitAskManyNodes(t *testing.T) { testLateness(t, 24) }

func testLateness(t *testing.T, nodes int) {
	for name, delay := range lateness {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: nodes}, func(s *stage) {
				s.Net.SetConditions(memnet.Conditions{Delay: 10 * time.Millisecond, Jitter: 15 * time.Millisecond})
				delay(s)
				began := time.Now()
				var waits []time.Duration
				sent := s.measure(func() { waits = s.attemptEverywhere(8) })
				var all int64
				for _, n := range s.Nodes[:nodes-3] {
					all += gateway.RollCallsOf(n.Gateway()).All
				}
				seconds := time.Since(began).Seconds()
				questions := float64(sent[rpc.RollCall].frames) / seconds / float64(nodes)
				t.Logf("%s: %d of %d commits asked all, and a node %.0f questions a second; waits of %v and %v at most; replies of %.1f MB/s",
					name, all, len(waits), questions, waits[len(waits)/2].Round(time.Millisecond), waits[len(waits)-1].Round(time.Millisecond), float64(sent[replies].bytes)/seconds/1e6)
				if all > 0 || questions > 20 {
					t.Error("that is too many")
				}
			})
		})
	}
}

func TestWaitForMarksOutlivesItsLeader(t *testing.T) {
	for name, lose := range map[string]func(s *stage, node int){
		"killed":  func(s *stage, node int) { s.Kill(node) },
		"cut off": func(s *stage, node int) { s.Net.Pause(nodetest.Address(node)) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 24}, func(s *stage) {
				leader, _, next := s.roles()
				s.wantMarks(next)
				s.on(next, "agent put first x => accepted v4")
				lose(s, leader)
				began := time.Now()
				if s.on(next, "agent put second x key=k => accepted v5"); time.Since(began) > timing.AskTimeout {
					s.t.Errorf("it took %v", time.Since(began))
				}
				s.Net.Resume(nodetest.Address(leader))
			})
		})
	}
}

func TestQuickCommitsAmongManyNodesGoOnWithoutAMember(t *testing.T) {
	for name, lose := range map[string]func(s *stage, node int){
		"killed":  func(s *stage, node int) { s.Kill(node) },
		"cut off": func(s *stage, node int) { s.Net.Pause(nodetest.Address(node)) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 48}, func(s *stage) {
				leader, a, b := s.roles()
				next := slices.IndexFunc(s.all(), func(n int) bool { return n != leader && n != a && n != b })
				took := func(i int) time.Duration {
					began := time.Now()
					if got := s.Do(fmt.Sprintf("agent put doc%d x key=k%[1]d node=%d", i, next)); !strings.HasPrefix(got, "accepted") {
						s.t.Errorf("commit %d got %s", i, got)
					}
					return time.Since(began)
				}
				for i := range 40 {
					switch wait := took(i); {
					case i == 10:
						lose(s, max(a, b))
					case wait > time.Second, wait > 250*time.Millisecond && i != 11:
						s.t.Errorf("commit %d took %v", i, wait)
					}
				}
				if all := gateway.RollCallsOf(s.Nodes[next].Gateway()).All; all > 0 {
					s.t.Errorf("%d commits asked all", all)
				}
				s.Net.Resume(nodetest.Address(max(a, b)))
			})
		})
	}
}

// One node has 400 uploads a second that wait, and are decided 0.6 s later.
func TestSlowUploadsLeaveOtherCommitsTheirMarks(t *testing.T) {
	play(t, nodetest.Options{Nodes: 24}, func(s *stage) {
		_, busy, next := s.roles()
		s.refuseMany(busy, 10000)
		ctx, stop := context.WithCancel(s.t.Context())
		defer stop()
		go func() {
			g := s.Nodes[busy].Gateway()
			for i := 0; wait.For(ctx, time.Second/400); i++ {
				e := arrival.Entry{Span: g.SpanSince(time.Now()), Session: readgate.SessionID(fmt.Sprint("uploader", i))}
				g.Arrivals().Add(e, "k")
				time.AfterFunc(600*time.Millisecond, func() { g.Arrivals().Decide(readgate.KeyID(e.Session, "k")) })
			}
		}()
		s.wantMarks(next)
		s.wantMarks(next)
		before := gateway.RollCallsOf(s.Nodes[next].Gateway()).Nobody
		for i := range 4 {
			s.Do(fmt.Sprintf("agent get doc%d node=%d", i, next))
			time.Sleep(600 * time.Millisecond)
			s.Do(fmt.Sprintf("agent put doc%d x key=k%[1]d node=%d", i, next))
		}
		spared := gateway.RollCallsOf(s.Nodes[next].Gateway()).Nobody - before
		if spared != 4 {
			s.t.Errorf("%d of 4 commits asked nobody", spared)
		}
	})
}
