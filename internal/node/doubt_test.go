package node_test

import (
	"testing"
	"time"

	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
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
		s.Kill(s.all()...)
		time.Sleep(5 * time.Second)
		for _, i := range s.all() {
			s.Restart(i)
		}
		s.Run("agent reset within=1m => done")
		s.AwaitReady()
		got := s.Do("agent put out x")
		knownbug.ByChance(s.t, "doubted-reset-leaves-session-pruned", got == "accepted v1", "after the reset, a commit got %q", got)
		if got != "accepted v1" {
			s.Run("agent put out x => session_pruned \n agent reset => done \n agent put out x => accepted v1")
		}
	})
}
