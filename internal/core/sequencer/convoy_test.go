package sequencer

import (
	"slices"
	"testing"

	"readgate"
	"readgate/internal/core/bundle"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

func TestAMemberOfAConvoyIsPlacedOnlyOnTheSeatThatItFollows(t *testing.T) {
	s := New(0, NewWindows(64, 0), event.SentSets{})
	s.Open(event.Header{}, threeNodes())
	for i, step := range []struct {
		why           string
		shard         int
		seat, follows uint64
		want          Status
	}{
		{"the first", 0, 1, 0, Placed},
		{"the second", 0, 2, 1, Placed},
		{"the third, of another shard", 1, 7, 2, Placed},
		{"the fourth", 0, 3, 7, Placed},
		{"one behind a seat that was not placed", 0, 5, 4, Moved},
		{"a second one behind a seat", 0, 6, 2, Moved},
		{"a write from outside", 0, 0, 0, Placed},
		{"one that it has overtaken", 0, 4, 3, Moved},
		{"the first of another convoy", 0, 8, 0, Placed},
		{"a write of another shard", 1, 0, 0, Placed},
		{"one that may rest on that shard", 0, 9, 8, Moved},
	} {
		now := s.Position() // so the rider's own claim would pass
		base := map[uint64]readgate.Position{2: bundle.ByRider(0), 3: bundle.ByRider(1)}[step.seat]
		r := orderOne(t, s, &Op{
			Commit: &Commit{Fenced: true, Key: Check{id(100 + i), now}, Checks: []Check{{id(step.shard), now}}, Seat: step.seat, Follows: step.follows},
			Events: []event.Event{event.New(event.KindRevision, id(step.shard), &event.Revision{Form: event.Delta, Base: base})},
		})
		if r.Status != step.want {
			t.Fatalf("%s: %+v", step.why, r)
		}
	}
	var bases []readgate.Position
	for batch := event.Open(joined(t, s.Close())); batch.Next(); {
		var revision event.Revision
		if err := wire.Unmarshal(batch.Event.Body, &revision); err != nil {
			t.Fatal(err)
		}
		bases = append(bases, revision.Base)
	}
	if !slices.Equal(bases, []readgate.Position{0, 1, 0, 2, 0, 0, 0}) {
		t.Fatalf("the deltas' bases are %v", bases)
	}
}
