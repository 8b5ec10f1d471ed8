package node_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/core/cluster"
	"readgate/internal/core/placement"
	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// These show what a clean stop proves; see stop.go in package rejoin.

// shutDown stops some nodes at once, as SIGTERM does. Their hosts keep running.
func (s *stage) shutDown(nodes ...int) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	var handing sync.WaitGroup
	for _, i := range nodes {
		s.Nodes[i].BeginStop()
		handing.Go(func() { _ = s.Nodes[i].HandOver(ctx) }) // it stops either way
	}
	handing.Wait()
	for _, i := range nodes {
		s.Stop(i)
	}
	time.Sleep(5 * hop)
}

// evict is shutDown for pods, which lose their notes.
func (s *stage) evict(nodes ...int) {
	s.t.Helper()
	s.shutDown(nodes...)
	s.Crash(nodes...)
}

// servesSoon starts some nodes, and gives them 5 s to show what has committed and to commit more.
func (s *stage) servesSoon(nodes ...int) {
	s.t.Helper()
	for _, i := range nodes {
		s.Restart(i)
	}
	s.on(nodes[0], "auditor get plan within=5s => v1 1")
	if got := s.Do(fmt.Sprintf("writer put new%d LONG node=%d", time.Now().UnixNano(), nodes[0])); !strings.HasPrefix(got, "accepted") {
		s.t.Fatal("a commit got", got)
	}
}

// playEachRole runs a test on three members, with each in turn as the leader.
func playEachRole(t *testing.T, configure func(*node.Config), test func(s *stage, a, b, c int)) {
	t.Parallel()
	for turn, name := range []string{"a leads", "b leads", "c leads"} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3, Configure: configure}, func(s *stage) {
				s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
				a := s.Leader() + 3 - turn
				test(s, a%3, (a+1)%3, (a+2)%3)
			})
		})
	}
}

const longEnoughForAPair = placement.DefaultExcuseAfter + 5*time.Second

func TestTwoMembersRestartInAnyOrderWhileTheThirdIsAway(t *testing.T) {
	playEachRole(t, keyed, func(s *stage, a, b, c int) {
		s.Crash(c)
		for _, nodes := range [][]int{{b}, {b}, {a}, {a, b}} {
			s.evict(nodes...)
			s.servesSoon(nodes...)
		}
		s.evict(a)
		time.Sleep(5 * time.Second)
		s.evict(b)
		s.Restart(a)
		time.Sleep(5 * time.Second)
		s.evict(a) // before it could use its stop note
		s.servesSoon(a, b)
	})
}

func TestTheThirdMemberStandsInForOneThatStoppedCleanly(t *testing.T) {
	for name, absence := range map[string]time.Duration{"at once": 0, "of a pair": longEnoughForAPair} {
		t.Run(name, func(t *testing.T) {
			playEachRole(t, keyed, func(s *stage, _, b, c int) {
				s.Crash(c)
				time.Sleep(absence)
				s.evict(b)
				s.servesSoon(c)
				s.restart(b)
			})
		})
	}
}

func TestAPairThatStopsCleanlyStillNeedsNoThird(t *testing.T) {
	playEachRole(t, keyed, func(s *stage, a, b, c int) {
		s.Crash(c)
		time.Sleep(longEnoughForAPair)
		s.evict(a, b)
		s.servesSoon(a, b)
	})
}

func TestTwoMembersThatStoppedWithTheThirdServeBesideItsEmptySuccessor(t *testing.T) {
	playEachRole(t, keyed, func(s *stage, a, b, c int) {
		s.evict(a, b, c)
		s.startHost(c, c, vfs.NewMem(), withKey(8))
		s.servesSoon(a, b)
		s.awaitReady(a, b, c)
	})
}

func TestAfterAllHaveStoppedAMajorityNeedsItsNotes(t *testing.T) {
	playEachRole(t, keyed, func(s *stage, a, b, c int) {
		s.shutDown(a, b, c)
		s.servesSoon(a, b)
		s.restart(c)
		s.evict(a, b, c)
		s.Restart(a)
		s.Restart(b)
		s.refuse(a, b)
		s.waitsFor(a, c)
	})
}

func TestNotesThatLastNeedNoDeputy(t *testing.T) {
	playEachRole(t, func(cfg *node.Config) { cfg.NoteLasts = true }, func(s *stage, a, b, c int) {
		for _, i := range []int{c, b, a} {
			s.shutDown(i)
			time.Sleep(time.Second)
		}
		s.servesSoon(b, c)
	})
}

// Node b stops with a as its deputy, and its disk is copied. It runs again, and commits with c alone.
func TestACopyOfAStoppedDiskThatIsPutBackCompletesNoMajority(t *testing.T) {
	for name, deputy := range map[string]func(*stage, int){
		"the deputy runs on":     func(*stage, int) {},
		"the deputy is killed":   func(s *stage, a int) { s.Kill(a); s.Restart(a) },
		"the deputy loses power": func(s *stage, a int) { s.Crash(a); s.Restart(a) },
	} {
		t.Run(name, func(t *testing.T) {
			playEachRole(t, keyed, func(s *stage, a, b, c int) {
				s.isolate(c)
				time.Sleep(time.Second)
				s.evict(b)
				old := s.copyOfDisk(b)
				s.Restart(b)
				time.Sleep(time.Second) // it has its proof, but has written nothing that a could remember
				s.isolate(a)
				s.on(c, "sleep 5s", "owner put plan 2 => accepted v2")
				s.Crash(b)
				deputy(s, a)
				s.Disks[b] = old
				s.isolate(c)
				s.Restart(b)
				s.refuse(a, b)
				s.waitsFor(b, c)
				s.Net.Heal()
				s.AwaitReady()
				s.on(b, "auditor get plan => v2 2")
			})
		})
	}
}

// If it could, a copy of its stopped disk would later pass for the latest.
func TestAMemberDoesNotRunWithoutItsDeputy(t *testing.T) {
	playEachRole(t, keyed, func(s *stage, a, b, c int) {
		s.isolate(c)
		time.Sleep(time.Second)
		s.shutDown(b)
		s.isolate(a)
		s.Restart(b)
		s.refuse(b, c)
		s.waitsFor(b, a)
		if w := s.Nodes[c].Status().Waiting; w == nil || !strings.HasSuffix(w.Reason, fmt.Sprint("readgate cluster vouch ", b)) {
			s.t.Errorf("the node that has its proof says %+v", w)
		}
	})
}

func TestADeputyAnswersForNoMemberThatHasStartedAgain(t *testing.T) {
	playEachRole(t, keyed, func(s *stage, a, b, c int) {
		s.isolate(c)
		time.Sleep(time.Second)
		old := s.copyOfDisk(c)
		s.evict(b)
		s.Restart(b)
		time.Sleep(time.Second)
		s.isolate(a)
		s.on(c, "sleep 5s", "owner put plan 2 => accepted v2")
		s.Crash(c)
		s.Disks[c] = old
		s.isolate(b)
		s.Restart(c)
		s.refuse(a, c)
	})
}

// Node a hears from b only as that stops, and so lacks what b and c have committed.
func TestADeputyPassesOnTheEndOfALogThatItLacks(t *testing.T) {
	playEachRole(t, keyed, func(s *stage, a, b, c int) {
		s.isolate(a)
		time.Sleep(time.Second)
		old := s.copyOfDisk(c)
		s.on(b, "owner put plan 2 => accepted v2")
		s.Crash(c)
		mend := s.lose(rpc.Raft, anyNode, anyNode)
		s.Net.Heal()
		s.evict(b)
		mend()
		s.Disks[c] = old
		s.Restart(c)
		s.refuse(a, c)
		s.restart(b)
		s.on(a, "auditor get plan => v2 2")
	})
}

// Node b's first start gets no further than a's grant, so its second must hear from both. It then has no deputy any more.
func TestAMemberWhoseStopNoteWasSpentCanBeADeputyLater(t *testing.T) {
	playEachRole(t, keyed, func(s *stage, a, b, c int) {
		s.Kill(c)
		s.evict(b)
		s.Restart(b)
		time.Sleep(time.Second)
		s.Crash(b)
		mend := s.lose(rpc.Raft, anyNode, anyNode) // so that it resumes its old ID
		s.Restart(b)
		s.Restart(c)
		time.Sleep(5 * time.Second)
		mend()
		s.AwaitReady()
		s.Crash(a)
		s.evict(c)
		s.servesSoon(c)
	})
}

// Node b still has its note, and so knows that a and c may have run on theirs.
func TestAHostThatKeptItsNoteConfirmsNoStopNoteBesideAnEmptyHost(t *testing.T) {
	playEachRole(t, keyed, func(s *stage, a, b, c int) {
		s.shutDown(a, b, c)
		old := s.copyOfDisk(a)
		s.Restart(a)
		s.Restart(c)
		s.on(c, "sleep 5s", "owner put plan 2 => accepted v2")
		s.Crash(a, c)
		s.Disks[a] = old
		s.startHost(c, c, vfs.NewMem(), withKey(8))
		s.Restart(a)
		s.Restart(b)
		s.refuse(a, b, c)
	})
}

// Node c is granted a new member ID, and fails before it hears of that. With a vote under that ID its disk would pass for an old one.
func TestACleanStopGivesNoVoteToAMemberIDThatNeverRan(t *testing.T) {
	for name, absence := range map[string]time.Duration{"granted to a voter": 0, "granted beside a pair": longEnoughForAPair} {
		t.Run(name, func(t *testing.T) {
			playEachRole(t, keyed, func(s *stage, a, b, c int) {
				granted := func(by int) cluster.MemberID { return s.Nodes[by].Gateway().Directory.Map().Nodes[c].MemberID }
				first := granted(a)
				s.Crash(c)
				time.Sleep(absence + 2*time.Second)
				for s.Restart(c); granted(a) == first && granted(b) == first; {
					time.Sleep(hop / 4)
				}
				s.Crash(c)
				time.Sleep(longEnoughForAPair)
				s.Crash(a, b) // so that only the log can tell
				s.servesSoon(a, b)

				s.evict(b)
				s.Restart(c)
				time.Sleep(10 * time.Second)
				if w := s.Nodes[c].Status().Waiting; w != nil && strings.Contains(w.Reason, "is empty or an older copy") {
					s.t.Errorf("a node with a sound disk says: %s", w.Reason)
				}
				s.restart(b)
			})
		})
	}
}

// Node c answers during b's stop, but has neither a proof nor a new vote by its end.
func TestTheThirdMemberStandsInThoughItStartsDuringTheStop(t *testing.T) {
	playEachRole(t, keyed, func(s *stage, _, b, c int) {
		s.Crash(c)
		time.Sleep(longEnoughForAPair)
		s.Restart(c)
		s.evict(b)
		s.on(c, "auditor get plan within=5s => v1 1")
		s.restart(b)
	})
}
