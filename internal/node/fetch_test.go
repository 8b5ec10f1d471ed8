package node_test

import (
	"sync/atomic"
	"testing"
	"time"

	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

// Rule 6 when the gateway of a fetch can no longer say how it ended.

func TestFetchThatFailedAllowsNoWriteThoughItsGatewayCannotSaySo(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		leader, gateway, _ := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		mendVerdicts := s.lose(rpc.Verdicts, leader, gateway)
		answer := s.begin(gateway, "agent get plan within=1s")
		s.on(leader, "agent reads => plan:v1", "agent put plan 2 => unread_target plan")
		mendSubmissions := s.lose(rpc.Submission, gateway, leader)
		s.expect(answer, "unavailable")
		s.on(leader, "agent put plan 2 => unread_target plan")
		s.Crash(gateway)
		s.on(leader, "agent put plan 2 => unread_target plan")
		mendVerdicts()
		mendSubmissions()
		s.restart(gateway)
		s.Run("agent put plan 2 => unread_target plan")
	})
}

func TestFetchThatWasAnsweredAllowsAWriteWhicheverNodeIsThenLost(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		s.Run("owner put plan 1 + put notes 1 + put list 1 => accepted v1")
		leader, gateway, other := s.roles()
		s.on(gateway, "ann get plan answer=lost => v1 1")
		time.Sleep(hop) // a killed process's last bytes arrive, but a lost machine's need not
		s.Crash(gateway)
		s.on(other, "ann put plan 2 => accepted v2")
		s.restart(gateway)

		s.on(leader, "bob get notes answer=lost => v1 1")
		time.Sleep(hop)
		s.Crash(leader)
		s.on(other, "bob put notes 2 => accepted v3")
		s.restart(leader)

		leader, gateway, other = s.roles()
		mend := s.lose(rpc.SentSet, gateway, leader)
		s.on(gateway, "eve get list answer=lost => v1 1")
		s.Crash(leader)
		s.on(other, "eve put list 2 => accepted v4")
		mend()
	})
}

// Word of an answer is in memory until it has been logged. If it is lost, the agent has to read again.
func TestFetchThatWasAnsweredAllowsAWriteAfterAllAreKilledAtOnce(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1")
		_, gateway, _ := s.roles()
		mend := s.lose(rpc.SentSet, gateway, anyNode) // it is still on its way
		s.on(gateway, "agent get plan answer=lost => v1 1")
		s.Kill(s.all()...)
		mend()
		s.restart(s.all()...)
		got := s.Do("agent put plan 2")
		knownbug.Open(s.t, "KB16", got == "accepted v2", "a write of what had been fetched got %q", got)
		if got == "unread_target plan" {
			s.Run("agent get plan => v1 1 \n agent put plan 2 => accepted v2")
		} else if got != "accepted v2" {
			s.t.Errorf("the write got %q", got)
		}
	})
}

func TestFetchThatWasAnsweredAllowsAWriteAfterItsGatewayAndTheLeaderOfFiveAreLost(t *testing.T) {
	play(t, nodetest.Options{Nodes: 5, Replicas: 5}, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1")
		leader, gateway, other := s.roles()
		s.lose(rpc.SentSet, gateway, leader)
		s.on(gateway, "agent get plan answer=lost => v1 1")
		time.Sleep(2 * hop)
		s.Crash(leader, gateway)
		s.on(other, "agent put plan 2 => accepted v2")
	})
}

func TestSentSetsOutliveTheLogAndEveryProcess(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1")
		s.Run("agent get plan answer=lost => v1 1")
		time.Sleep(time.Minute) // the log is cut
		s.Crash(s.all()...)
		s.restart(s.all()...)
		s.Run("agent put plan 2 => accepted v2")
	})
}

// A clogged network loses what a node sends on the lane for queries, once it is told to.
type clogged struct {
	transport.Network
	now func() bool
}

func (c clogged) Send(to string, lane transport.Lane, frame []byte) bool {
	return lane == transport.Query && c.now() || c.Network.Send(to, lane, frame)
}

// After a bad spell, one of a link's connections may take seconds longer to recover than another.
func TestAGatewayWhoseReadsAreOrderedIsHeardToHaveAnsweredThem(t *testing.T) {
	var clog atomic.Bool
	play(t, nodetest.Options{Nodes: 3, Configure: func(cfg *node.Config) { cfg.Network = clogged{cfg.Network, clog.Load} }}, func(s *stage) {
		_, gateway, other := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		clog.Store(true)
		s.on(gateway, "agent get plan => v1 1")
		s.on(other, "agent put plan 2 => accepted v2")
	})
}
