package node_test

import (
	"fmt"
	"testing"
)

func TestStalePlanThatWasNeverRejectedDoesNotPassWhileANodeDrains(t *testing.T) {
	for _, atStopping := range []bool{false, true} {
		t.Run(fmt.Sprint("the retry goes to the stopping node: ", atStopping), func(t *testing.T) {
			playOn(t, []int{3}, nil, func(s *stage) {
				_, stopping, next := s.roles()
				if atStopping {
					next = stopping
				}
				s.Run(readAndDecided)
				s.Nodes[stopping].BeginStop()
				s.Run("sleep 2s")
				s.on(next, "agent get plan => v3 2")
				s.on(next, "agent put plan old key=k => stale_read plan:v1>v3")
				s.on(next, "agent get plan => v3 2")
				s.on(next, "agent put plan new key=k2 => accepted v4")
			})
		})
	}
}
