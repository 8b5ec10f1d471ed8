package session

import (
	"fmt"
	"testing"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

func TestImpliedRefusalsOutlastAnEarlierResetHoweverManyAndWhenReadBack(t *testing.T) {
	const count = maxImplied + 3
	var s, back State
	header, at := &event.Header{MaxReads: 1000}, readgate.Position(1)
	for i := range count {
		at++
		s.Read(header, at, 1, &event.Read{Receipt: event.Receipt{Subject: readgate.Subject{Name: fmt.Sprint(i)}}})
	}
	arrived := at
	for i := range count {
		at++
		told := event.Fact{Subject: readgate.Subject{Name: fmt.Sprint(i)}, Version: 1}
		s.Glimpse(header, at, &event.Glimpse{Shown: []event.Fact{told}, AsOf: at - 1, Refusal: true, Implied: true})
	}
	if v, _ := s.View(at); len(v.Reads) != 2*count-maxImplied {
		t.Errorf("%d reads count before the reset", len(v.Reads))
	}
	if err := wire.Unmarshal(wire.Marshal(&s), &back); err != nil {
		t.Fatal(err)
	}
	back.Decide(header, at+1, &event.Decision{Effect: event.Reset, Dated: true, View: arrived})
	v, _ := back.View(at + 1)
	if len(v.Reads) != count {
		t.Fatalf("%d reads count after it, want %d", len(v.Reads), count)
	}
	for _, r := range v.Reads {
		if !r.Fact || r.Fetched || r.Version != 1 || r.AsOf < arrived {
			t.Errorf("%+v is not what was told", r)
		}
	}
}

// A gateway dates a reset only roughly, and early, if the view shows no change since that date.
func TestAResetThatIsDatedByTheViewsLastChangeRevivesNoRefusal(t *testing.T) {
	var s State
	header, budget := &event.Header{MaxReads: 1000}, readgate.Subject{Name: "budget"}
	s.Read(header, 2, 1, &event.Read{Receipt: event.Receipt{Subject: budget}})
	s.Glimpse(header, 3, &event.Glimpse{Shown: []event.Fact{{Subject: budget, Version: 1}}, AsOf: 2, Refusal: true, Implied: true})
	before, _ := s.View(3)
	s.Decide(header, 4, &event.Decision{Effect: event.Reset, Dated: true, View: before.Changed})
	if after, _ := s.View(4); len(after.Reads) != 0 {
		t.Errorf("%+v count after the reset", after.Reads)
	}
}
