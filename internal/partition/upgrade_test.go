package partition

import (
	"testing"

	"readgate"
	"readgate/internal/event"
	"readgate/internal/session"
	"readgate/internal/wire"
)

// Up to format 3 a pruned name held a whole state, however recent its last reset.
func TestAnOldPrunedNameStillRefusesALateReset(t *testing.T) {
	s := newLoneStore(t)
	defer func() { s.must(s.Close()) }()
	r, id, h := s.replica(), readgate.SessionID("agent"), event.Header{MaxReads: 1}
	var old session.State
	old.Decide(&h, 2, &event.Decision{Effect: event.Reset, View: 1})
	old.Read(&h, 3, 0, readOf("a", 3))
	old.Read(&h, 4, 0, readOf("b", 4))
	r.set(r.key(prunedNames, id[:]...), wire.Marshal(&old))

	late := &event.Decision{Effect: event.Reset, View: 1}
	h.Position = 5
	old.Decide(&h, 5, late)
	s.happen(&h, event.New(event.KindDecision, id, late))
	if v := s.view(id, false); !old.Pruned() || !v.Pruned {
		t.Errorf("it may commit without its reads of a and b: %+v", v)
	}
}
