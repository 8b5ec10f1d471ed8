package node_test

import "testing"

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
