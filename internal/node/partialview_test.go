package node_test

import "testing"

// The fetches of "other" make replicas forget which reads the session had when the commit was sent.
const forgottenSpan = `owner put plan 1 + put notes 1 => accepted v1
	agent get plan    => v1 1
	agent get notes   => v1 1
	agent get other   => v0 absent
	agent put mine 1  => accepted v2
	owner put plan 2 + put notes 2 => accepted v3
	agent send late
	sleep 100ms
	agent get other   => v0 absent
	sleep 6s
	agent get notes   => v3 2
	sleep 100ms
	`

func TestACommitWhoseSpanIsPartlyForgottenIsToldItsStaleReads(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		s.Run(forgottenSpan + "agent put mine 2 sent=late => stale_read notes:v1>v3 plan:v1>v3")
	})
}

// A replica that has read a session back from its disk knows nothing of the reads that had ended by then.
func TestACommitFromBeforeAllNodesRestartedIsToldItsStaleReads(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		s.Run(forgottenSpan)
		s.Kill(s.all()...)
		for _, i := range s.all() {
			s.Restart(i)
		}
		s.AwaitReady()
		s.Run(`agent get other => v0 absent
			agent put mine 2 => stale_read plan:v1>v3
			sleep 6s
			agent get other => v0 absent
			sleep 100ms
			agent put mine 2 key=k sent=late => stale_read notes:v1>v3 plan:v1>v3`)
	})
}
