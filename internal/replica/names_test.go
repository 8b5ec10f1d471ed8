package replica

import (
	"maps"
	"testing"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
)

func TestNameLogAnswersUntilItIsTrimmedAndThenHoldsNothing(t *testing.T) {
	log := nameLog{changes: []nameChange{
		{cluster.Stamp{Position: 10}, "a", true},
		{cluster.Stamp{Position: 20, Time: time.Second}, "a", false},
		{cluster.Stamp{Position: 20, Time: time.Second}, "b", true},
	}}
	log.trim(timing.KeepNameChanges)
	if existed, ok := log.since(9); !ok || !maps.Equal(existed, map[string]bool{"a": false, "b": false}) {
		t.Errorf("before all changes: %v, %v", existed, ok)
	}

	log.trim(timing.KeepNameChanges + time.Second)
	if _, ok := log.since(9); ok {
		t.Error("it answered for a position before a change that it has dropped")
	}
	if existed, ok := log.since(10); !ok || !maps.Equal(existed, map[string]bool{"a": true, "b": false}) {
		t.Errorf("at the dropped change: %v, %v", existed, ok)
	}

	log.trim(time.Hour)
	if existed, ok := log.since(20); !ok || len(existed) > 0 || log.changes != nil {
		t.Errorf("long after the last change: %v, %v, and it holds %v", existed, ok, log.changes)
	}
}
