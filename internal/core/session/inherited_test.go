package session

import (
	"testing"

	"readgate"
	"readgate/internal/core/event"
)

func TestAListingThatCrossesAResetIsNotExcusedTheEarlierMemorysCreates(t *testing.T) {
	folder := readgate.Subject{Name: "open/", Listing: true}
	const listed, created, reset, after = 2, 3, 4, 5
	h := &event.Header{MaxReads: 100}
	createAndReset := func(s *State, arrived readgate.Position) {
		s.Decide(h, created, &event.Decision{Effect: event.Accepted, View: listed - 1, Written: []string{"open/x"}})
		s.Decide(h, reset, &event.Decision{Effect: event.Reset, Dated: true, View: arrived})
	}
	for name, play := range map[string]func(*State){
		"by a replay": func(s *State) {
			createAndReset(s, created)
			s.Read(h, after, after, &event.Read{Receipt: event.Receipt{Subject: folder}, Fact: &event.Fact{Subject: folder}, Outcome: listed})
		},
		"by a copy that was judged before it": func(s *State) {
			createAndReset(s, created)
			copies := []event.Copy{{Subject: folder, Version: listed, AsOf: listed}}
			s.Decide(h, after, &event.Decision{Effect: event.Copied, View: created, Handoff: &event.Handoff{Copies: copies}})
		},
		"within its doubt": func(s *State) {
			s.Read(h, listed, listed, &event.Read{Receipt: event.Receipt{Subject: folder, RequestID: 1}, Fetch: true})
			createAndReset(s, listed-1)
		},
	} {
		var s State
		play(&s)
		v, _ := s.View(after)
		if len(v.Reads) == 0 || v.Inherited <= listed {
			t.Errorf("%s: the earlier agent's create is excused: %+v", name, v)
		}
	}
}
