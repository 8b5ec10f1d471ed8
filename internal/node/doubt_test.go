package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
)

// The commit may have come at any time in the wait. So the read may have been retired, or may be the next task's.
func TestReadThatACommitInDoubtMayHaveRetiredCountsAndPermitsNothing(t *testing.T) {
	const inDoubt = `owner put plan 1 => accepted v1
		agent send late
		sleep 500ms
		agent get plan                           => v1 1
		agent put notes x scope=commit sent=late => accepted v2
		`
	for name, script := range map[string]string{
		"it permits nothing": `agent put plan blind scope=commit => unread_target plan
			agent get plan                => v1 1
			agent put plan 2 scope=commit => accepted v3`,
		"it counts": `owner put plan 2 => accepted v3
			agent put out x scope=commit => stale_read plan:v1>v3`,
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, []int{3, 6}, nil, func(s *stage) { s.Run(inDoubt + script) })
		})
	}
}

// The time for which all nodes were down is not known, so the last reads may seem to have followed the reset.
func TestAResetJustAfterAllHaveRestartedMendsAPrunedSession(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3, MaxReads: 1}, func(s *stage) {
		s.Run("agent get a => v0 absent \n agent get b => v0 absent")
		s.restartAllAfter(5 * time.Second)
		if got := s.Do("agent reset within=1m key=k"); got == "session_pruned" { // more reads than the limit are in doubt
			s.Run("agent put out x => session_pruned \n agent reset key=k => done")
		} else if got != "done" {
			s.t.Fatal(got)
		}
		s.AwaitReady()
		s.Run("agent put out x => accepted v1")
	})
}

func (s *stage) restartAllAfter(down time.Duration) {
	s.Kill(s.all()...)
	time.Sleep(down)
	for _, i := range s.all() {
		s.Restart(i)
	}
}

func TestAResetInDoubtMendsAPrunedSessionOrSaysThatItCannot(t *testing.T) {
	const pruned = `owner put plan 1 => accepted v1
		agent get a => v0 absent
		agent get b => v0 absent
		agent get c => v0 absent
		sleep 100ms
		agent send late
		sleep 100ms
		agent get plan => v1 1
		`
	for name, script := range map[string]string{
		"the later read counts and permits nothing": `agent reset sent=late => done
			agent put plan 2 => unread_target plan
			agent put out x  => accepted v2
			owner put plan 2 => accepted v3
			agent put out y  => stale_read plan:v1>v3`,
		"a later read has been dropped": `agent get d => v0 absent
			agent get e                 => v0 absent
			agent reset sent=late key=k => session_pruned
			agent put out x             => session_pruned
			agent reset key=k           => done
			agent put out x             => accepted v2`,
	} {
		for _, nodes := range []int{3, 6} {
			t.Run(fmt.Sprint(name, " on ", nodes), func(t *testing.T) {
				play(t, nodetest.Options{Nodes: nodes, MaxReads: 2}, func(s *stage) { s.Run(pruned + script) })
			})
		}
	}
}

// The session can be mended when the reset is judged, and drops a later read before the reset is placed.
func TestAResetThatIsOvertakenByTooManyReadsDoesNotSayDone(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3, MaxReads: 1}, func(s *stage) {
		leader, far, _ := s.roles()
		s.Run("agent get a => v0 absent \n agent get b => v0 absent \n sleep 100ms \n agent get c => v0 absent \n sleep 100ms")
		looks := 0
		_, err := s.Nodes[far].Gateway().Reset(s.t.Context(), gateway.ResetRequest{
			Session: "agent", Key: "k", Arrived: time.Now().Add(-150 * time.Millisecond),
			HungUp: func() bool {
				if looks++; looks == 1 { // the gateway has its view
					s.on(leader, "agent get d => v0 absent")
				}
				return false
			},
		})
		if refusal, _ := errors.AsType[*readgate.Refusal](err); refusal == nil || refusal.Code != readgate.SessionPruned {
			s.t.Fatal("the reset got ", err)
		}
		s.Run(`agent reset key=k => session_pruned
			agent reset key=next => done
			agent put out x      => accepted v1`)
	})
}
