package replica

import (
	"testing"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
	"readgate/internal/net/wire"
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
	s.asFormat6(map[string][]byte{string(r.idKey(oldPrunedNames, id)): wire.Marshal(&old)})
	s.open()

	late := &event.Decision{Effect: event.Reset, View: 1}
	h.Position = 5
	old.Decide(&h, 5, late)
	s.happen(&h, event.New(event.KindDecision, id, late))
	if v := s.view(id, false); !old.Pruned() || !v.Pruned {
		t.Errorf("it may commit without its reads of a and b: %+v", v)
	}
}

// Up to format 3 a prune forgot an empty session, which in quarantine then counts as pruned.
func TestAnOldLogsPruneForgetsAnEmptySession(t *testing.T) {
	s := newLoneStore(t)
	defer func() { s.must(s.Close()) }()
	id, h := readgate.SessionID("agent"), event.Header{MaxReads: 100, Restored: true}
	h.Position = 1
	s.happen(&h, event.New(event.KindDecision, id, &event.Decision{Effect: event.Reset}))
	s.save()
	h.Position, h.Time = 2, 2*timing.CommitLifetime
	s.happen(&h, event.New(event.KindPrune, id, &event.Prune{Idle: 1}))
	if !s.view(id, true).Pruned {
		t.Error("a replica that applied this before the upgrade says that it is pruned")
	}
	s.save()
	if records, _ := s.stored(); records != 0 || s.Usage().SessionBytes != 0 {
		t.Errorf("%d records and %d bytes are left", records, s.Usage().SessionBytes)
	}
}
