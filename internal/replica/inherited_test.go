package replica

import (
	"testing"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
	"readgate/internal/verify/knownbug"
)

func TestAReplayFromBeforeAResetIsNotExcused(t *testing.T) {
	for _, forgotten := range []bool{false, true} {
		s := newLoneStore(t)
		const take = 1 // its position
		id, h := readgate.SessionID("agent"), event.Header{MaxReads: 100}
		h.Position = take
		next := func(kind event.Kind, owner readgate.ID, body wire.Message) {
			h.Position, h.Time = h.Position+1, h.Time+2*timing.CommitLifetime
			s.happen(&h, event.New(kind, owner, body))
		}
		next(event.KindDecision, id, &event.Decision{Effect: event.Reset})
		if forgotten {
			next(event.KindPrune, readgate.ID{}, &event.Prune{Idle: h.Position})
		}
		folder := readgate.Subject{Name: "open/", Listing: true}
		next(event.KindRead, id, &event.Read{Receipt: event.Receipt{Subject: folder}, Fact: &event.Fact{Subject: folder}, Outcome: take})
		switch v := s.view(id, false); {
		case len(v.Reads) != 1 || v.Reads[0].Version != take:
			t.Fatalf("the replay is not a read at the take's position: %+v", v)
		case forgotten:
			knownbug.Open(t, "forgotten-reset-excuses-a-listing", v.Inherited > take, "the earlier agent's creates are excused")
		case v.Inherited <= take:
			t.Error("the earlier agent's creates are excused")
		}
	}
}
