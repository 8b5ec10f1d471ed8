package replica

import (
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
)

// The gateway asks this at each answer from the leader, and a new node can get one before its first map.
func TestANodeWithNoMapHoldsNothing(t *testing.T) {
	s := &Store{Config: Config{Directory: cluster.NewDirectory(time.Now)}}
	if s.HoldsAll() {
		t.Error("it holds every partition")
	}
}

func TestANodeWithNoMapHoldsNoShard(t *testing.T) {
	s := &Store{Config: Config{Directory: cluster.NewDirectory(time.Now)}}
	if at, held := s.Horizon(readgate.ShardID("plan")); held {
		t.Errorf("it has the horizon %d", at)
	}
}
