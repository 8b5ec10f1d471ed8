package node_test

import (
	"fmt"
	"testing"
	"time"

	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// Each test in the traps files is a way in which a gateway like this one can break
// a promise, or reject needlessly. This one has those of reads.

func tinyWindow(cfg *node.Config) { cfg.WindowSize = 1 }

func TestDeposedLeaderServesNoOldVersion(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		leader, a, _ := s.roles()
		s.on(leader, "owner put plan 1 => accepted v1", "reader get plan => v1 1")
		s.Net.Pause(nodetest.Address(leader))
		early := s.begin(leader, "early get plan")
		s.on(a, "owner put plan 2 => accepted v2")
		late := s.begin(leader, "late get plan")
		s.Net.Resume(nodetest.Address(leader))
		s.expect(late, "v2 2")
		s.expect(early, "v2 2") // its first record was in a batch that never committed
		s.Run("early reads => plan:v2")
	})
}

func TestLaggingReplicaServesNoOldVersion(t *testing.T) {
	playOn(t, []int{3, 6}, tinyWindow, func(s *stage) {
		leader, a, b := s.roles()
		s.on(a, "owner put plan 1 + put gone 1 => accepted v1", "reader get plan => v1 1", "reader get gone => v1 1")
		s.lose(rpc.Raft, leader, a)
		s.on(b, "owner put plan 2 + delete gone => accepted v2", "owner put a 1 + put b 1 + put c 1 => accepted v3")
		s.on(a, "reader get plan => v2 2", "reader get gone => v2 absent")
	})
}

func TestReadIsDurableBeforeItsAnswer(t *testing.T) {
	playOn(t, []int{1, 3, 6}, nil, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1 \n agent get plan answer=lost => v1 1")
		s.Crash(s.all()...)
		s.restart(s.all()...)
		s.Run("owner put plan 2 => accepted v2 \n agent put out x => stale_read plan:v1>v2")
	})
}

func TestReadWithoutMajorityIsNotAnswered(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		leader, a, b := s.roles()
		s.on(leader, "owner put plan 1 => accepted v1")
		s.Crash(a, b)
		s.on(leader, "agent get plan => unavailable")
		s.restart(a, b)
		s.on(leader, "agent reads => none", "agent put plan 2 => unread_target plan")
	})
}

func TestReadRecordedWhileCommitIsInFlightIsNotRetired(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		leader, a, b := s.roles()
		s.Run("owner put plan 1 + put spec 1 => accepted v1 \n agent get plan => v1 1")
		// The commit's view is fixed while its body is staged, and the reads come after.
		mend := s.lose(rpc.Stage, a, anyNode)
		commit := s.begin(a, "agent put out LONG scope=commit")
		s.on(leader, "agent get spec => v1 1", "agent get plan => v1 1")
		mend()
		s.expect(commit, "accepted v2")
		s.on(b, "agent reads => plan:v1 spec:v1")
	})
}

// A commit that overlaps the read is judged by its first record, so that is what it answers.
func TestReadRecordedTwiceCountsOnlyAsAnswered(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		leader, a, _ := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		mend := s.lose(rpc.Verdicts, leader, a)
		read := s.begin(a, "agent get plan")
		s.on(leader, "agent reads => plan:v1", "owner put plan 2 => accepted v2", "agent put out x => stale_read plan:v1>v2")
		mend()
		s.expect(read, "v1 1")
		// Its answer came after that rejection, so only the next decision lets a fetch replace it.
		s.on(a, "agent reads => plan:v1", "agent put out x => stale_read plan:v1>v2")
		s.on(a, "agent get plan => v2 2", "agent reads => plan:v2", "agent put plan 3 => accepted v3")
	})
}

func TestReadSentTwiceAndRecordedOnceAnswersThatRecord(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		leader, a, _ := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		mend := s.lose(rpc.Submission, a, leader)
		read := s.begin(a, "agent get plan")
		s.on(leader, "owner put plan 2 => accepted v2")
		mend()
		s.expect(read, "v2 2")
		s.on(a, "agent reads => plan:v2", "agent put plan 3 => accepted v3")
	})
}

func TestRetiredReadDoesNotComeBackFromALateReplica(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		leader, a, _ := s.roles()
		s.Run("owner put plan 1 => accepted v1 \n agent get plan => v1 1")
		s.Stop(a) // its disk has the read
		s.Run("agent put out x scope=commit => accepted v2 \n owner put plan 2 => accepted v3")
		s.Restart(a)
		s.on(a, "agent put next x scope=commit => accepted v4")
		s.AwaitReady()
		s.Crash(leader)
		s.on(a, "agent reads => none")
	})
}

// rejectedOnce leaves the agent a read that its next GET replaces.
const rejectedOnce = `owner put plan 1 => accepted v1
	agent get plan    => v1 1
	owner put plan 2  => accepted v2
	agent put plan x  => stale_read plan:v1>v2`

func TestQuickRetryWaitsForWordOfTheReplacement(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		leader, a, b := s.roles()
		s.Run(rejectedOnce)
		// The fetch's gateway is far from the leader, and the retry's is near.
		s.Net.SetPath(nodetest.Address(a), nodetest.Address(leader), slow(50*hop))
		s.on(a, "agent get plan => v2 2")
		s.on(b, "agent put plan x => accepted v3")
	})
}

func TestWordOfTheReplacementIsAwaitedThroughAnElection(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		leader, a, b := s.roles()
		s.Run(rejectedOnce)
		s.on(a, "agent get plan => v2 2")
		s.Net.Pause(nodetest.Address(leader))
		s.on(b, "agent put plan x => accepted v3")
		s.Net.Resume(nodetest.Address(leader))
	})
}

func TestLosingWordOfTheReplacementIsSafe(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		_, a, _ := s.roles()
		s.Run(rejectedOnce)
		s.on(a, "agent get plan answer=lost => v2 2")
		s.Crash(a)
		s.Run(`agent reads   => plan:v1 plan:v2
			agent put plan x => stale_read plan:v1>v2
			agent get plan   => v2 2
			agent put plan x => accepted v3`)
	})
}

func TestReadHoursOldCountsAcrossFailover(t *testing.T) {
	playOn(t, []int{3, 6}, tinyWindow, func(s *stage) {
		s.Run(`owner put plan 1 + put spec 1 => accepted v1
			stale get plan => v1 1
			fresh get spec => v1 1
			fresh list docs/ => none`)
		// Every timer of the cluster runs out while it is up, and the hours pass while it is down.
		time.Sleep(70 * time.Second)
		for i := range s.Nodes {
			s.Stop(i)
		}
		time.Sleep(5 * time.Hour)
		s.restart(s.all()...)
		s.Run("owner put plan 2 => accepted v2")
		for i := range 5 {
			s.Run(fmt.Sprintf("other put note%d x => accepted v%d", i, 3+i))
		}
		s.Crash(s.Leader())
		s.Run("stale put a x => stale_read plan:v1>v2 \n fresh put spec 2 => accepted v8")
	})
}

func TestPrunedSessionIsRefusedEvenAfterReadingAgain(t *testing.T) {
	const roomy, cramped = 1 << 30, 1
	budget := func(bytes *int64) func(*node.Config) {
		return func(cfg *node.Config) { cfg.SessionBytes, cfg.CheckpointEvery = *bytes, time.Second }
	}
	bytes := int64(cramped)
	play(t, nodetest.Options{Nodes: 6, Configure: budget(&bytes)}, func(s *stage) {
		s.Run("agent put plan 1 key=k => accepted v1 \n tidy put note 1 scope=commit => accepted v2")
		s.eventually("the session was pruned", func() bool { return s.Do("agent reads") == "pruned" })
		refused := `agent get plan => v1 1
			agent put plan 2       => session_pruned
			agent put plan 1 key=k => accepted v1 replayed
			tidy reads             => none`
		s.Run(refused)

		// Its name is remembered on disk, and by a node that has to copy it.
		time.Sleep(time.Minute)
		s.Crash(s.all()...)
		bytes = roomy
		s.restart(s.all()...)
		s.replaceEveryDisk()
		s.Run(refused)
		s.Run("agent reset => done \n agent get plan => v1 1 \n agent put plan 2 => accepted v3")
	})
}
