package node_test

import (
	"testing"

	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

// No running process can tell that the agent's read came before the reset.
func TestAResetThatWaitsThroughARestartOfAllEndsEarlierReads(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run("agent put log 1 => accepted v1 \n sleep 1s")
		s.Crash(s.all()...)
		s.Restart(0)
		s.on(0, "agent send early", "sleep 3s")
		s.Restart(1)
		s.Restart(2)
		s.AwaitReady()
		s.on(0, "agent reset sent=early => done", "agent append log 2 => accepted v2")
		got := s.Do("agent reads")
		knownbug.Open(s.t, "seed-70916", got != "log:v2", "after its reset the session has the reads %s", got)
		s.Run("agent put log 3 => unread_target log")
	})
}
