package consensus

import (
	"testing"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// Their count follows the map, and must not pass for the number of one of its optional fields.
func TestSnapshotOpensWithAnyNumberOfSentSets(t *testing.T) {
	for _, strayUntil := range []time.Duration{0, time.Hour} {
		s := state{cluster: &cluster.Map{StrayUntil: strayUntil}}
		for count := range 300 {
			var got state
			if err := got.decode(wire.Marshal(&s)); err != nil || got.cluster.StrayUntil != strayUntil || len(got.sentSets.List()) != count {
				t.Fatalf("with %d sent sets it opens with %d, and the error %v", count, len(got.sentSets.List()), err)
			}
			set := event.SentSet{First: event.RequestID(count+1) << 40}
			set.Add(set.First)
			s.sentSets.Add(set)
		}
	}
}
