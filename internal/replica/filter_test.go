package replica

import (
	"fmt"
	"testing"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/event"
)

func TestFilterKeepsHelpingAsSessionsComeAndGo(t *testing.T) {
	const live, rounds = 4, 100
	s := newLoneStore(t)
	defer func() { s.must(s.Close()) }()
	r, h := s.replica(), event.Header{MaxReads: 100}
	name := func(at readgate.Position) readgate.ID { return readgate.SessionID(fmt.Sprint(at)) }
	for range rounds {
		idle := h.Position
		for range live {
			h.Position++
			s.happen(&h, event.New(event.KindRead, name(h.Position), readOf("a", h.Position)))
		}
		h.Time += 2 * timing.CommitLifetime
		s.happen(&h, event.New(event.KindPrune, readgate.ID{}, &event.Prune{Idle: idle}))
		s.moveToTable()
		s.save()
		for at := idle + 1; at <= h.Position; at++ {
			if !r.mayHaveRecord(name(at)) {
				t.Fatalf("it has lost session %d", at)
			}
		}
	}
	s.save()
	s.save()
	wrong := 0
	for at := range readgate.Position(100) {
		if r.mayHaveRecord(name(h.Position + 1 + at)) {
			wrong++
		}
	}
	if wrong > 20 {
		t.Errorf("its one word takes %d of 100 new sessions for old", wrong)
	}
}

func TestFilterWithTooManyIDsToLoadDeniesNone(t *testing.T) {
	s := newLoneStore(t)
	defer func() { s.must(s.Close()) }()
	r, h := s.replica(), event.Header{MaxReads: 100}
	for h.Position = 1; h.Position <= 2*uselessPerWord; h.Position++ {
		s.happen(&h, event.New(event.KindRead, nameOf("agent", int(h.Position)), readOf("a", h.Position)))
	}
	s.moveToTable()
	r.stored = newFilter(8) // of one word, as at a start
	s.save()
	for i := 1; i <= 2*uselessPerWord; i++ {
		if !r.stored.complete || !r.mayHaveRecord(nameOf("agent", i)) {
			t.Fatalf("session %d would pass for a new one", i)
		}
	}
}
