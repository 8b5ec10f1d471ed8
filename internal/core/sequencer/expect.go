package sequencer

import (
	"readgate"
	"readgate/internal/core/event"
)

// Expect brings into the processor's cache what ordering some operations will look
// up. It changes nothing.
//
// Order branches on what it finds, so its lookups wait for memory one after the
// other. Nothing depends on these loads, and a dozen of them wait at once.
func (s *Sequencer) Expect(ops []Op) {
	slots := s.expected[:0]
	for i := range ops {
		op := &ops[i]
		if op.Read != nil {
			slots = s.writes.homes(slots, op.Read.Subject)
		}
		if c := op.Commit; c != nil {
			slots = s.activity.homes(slots, c.Key.Subject)
			for _, check := range c.Checks {
				slots = s.writes.homes(slots, check.Subject)
			}
		}
		for j := range op.Events {
			if e := &op.Events[j]; e.Kind == event.KindRead || e.Kind == event.KindDecision {
				slots = s.emptied.homes(s.decided.homes(s.activity.homes(slots, e.Owner), e.Owner), e.Owner)
				slots = s.linked.homes(slots, e.Owner)
			}
		}
	}
	var sum readgate.Position
	for _, slot := range slots {
		sum += slot.after + readgate.Position(slot.id[0]) // it may lie across two lines
	}
	s.expected, s.loaded = slots, sum
}

// homes adds the slots at which a search for id begins.
func (w *Window) homes(slots []*slot, id readgate.ID) []*slot {
	young, i := w.young.home(id)
	old, j := w.old.home(id)
	return append(slots, young.at(i), old.at(j))
}
