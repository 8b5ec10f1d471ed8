package node_test

import (
	"testing"
	"time"

	"readgate/internal/net/transport/memnet"
	"readgate/internal/node/nodetest"
)

// The node has the key's outcome, and a read that would stand for what the replay tells. It has yet to hear of the reset.
func TestAReplayedRefusalIsAReadAtANodeThatIsBehind(t *testing.T) {
	for refused, stale := range map[string]string{
		"bob put lock bob key=k => unread_target lock":                  "lock?exists:v1>v2",
		"bob append lock bob version=v0 key=k => stale_read lock:v0>v1": "lock:v1>v2",
	} {
		t.Run(stale, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				leader, behind, _ := s.roles()
				s.on(leader, "ann put lock ann => accepted v1", "bob head lock => v1", refused, "sleep 1s")
				s.Net.SetPath(nodetest.Address(leader), nodetest.Address(behind), memnet.Conditions{Delay: 100 * time.Millisecond})
				s.on(leader, "bob reset => done")
				s.on(behind, refused+" replayed")
				s.on(leader, "ann delete lock => accepted v2", "bob put notes taken => stale_read "+stale)
			})
		})
	}
}
