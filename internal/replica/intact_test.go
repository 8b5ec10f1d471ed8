package replica

import (
	"testing"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// A slow commit needs the reads of its arrival, also if its session is written and read back after each event.
func TestARefusalLeavesAStoredSessionItsEarlierViews(t *testing.T) {
	s, header := new(cachedSession), &event.Header{MaxReads: 100}
	for _, step := range []struct {
		at, floor readgate.Position
		refusal   bool
		shards    []string
	}{
		{10, 0, true, []string{"a"}},
		{20, 20, false, []string{"b"}},
		{30, 20, true, []string{"c"}},
		{40, 20, true, []string{"d", "e"}},
		{50, 50, true, []string{"f", "c"}}, // which ends a read
		{60, 50, true, []string{"g"}},
		{70, 70, true, []string{"g", "h"}},
	} {
		glimpse := &event.Glimpse{AsOf: step.at - 1, Refusal: step.refusal}
		for _, shard := range step.shards {
			glimpse.Shown = append(glimpse.Shown, event.Fact{Subject: readgate.Subject{Name: shard}, Version: step.at - 2})
		}
		s.Glimpse(header, step.at, glimpse)
		stored := wire.Marshal(s)
		s = new(cachedSession)
		if err := wire.Unmarshal(stored, s); err != nil {
			t.Fatal(err)
		}
		for at := range step.at + 1 {
			if _, whole := s.View(at); whole != (at >= step.floor) {
				t.Fatalf("after position %d, the view of %d is whole: %t", step.at, at, whole)
			}
		}
	}
}
