package former

import "readgate"

// Expect brings into the processor's cache what ordering some operations will look
// up. It changes nothing.
//
// Order branches on what it finds, so its lookups wait for memory one after the
// other. Nothing depends on these loads, and a dozen of them wait at once.
func (s *Sequencer) Expect(ops *Decoded) {
	slots := s.expected[:0]
	for _, p := range ops.places {
		if p.flat {
			read := ops.encoded[p.at:]
			slots = append(s.writes.homes(slots, readgate.ID(read[subjectAt:])), s.sessions.young.first(readgate.ID(read[ownerAt:])))
			continue
		}
		op := &ops.others[p.at]
		if c := op.Commit; c != nil {
			slots = s.keys.homes(slots, c.Key.Subject)
			for _, check := range c.Checks {
				slots = s.writes.homes(slots, check.Subject)
			}
		}
		if last := len(op.Events) - 1; last >= 0 {
			slots = append(slots, s.sessions.young.first(op.Events[last].Owner))
		}
	}
	var sum readgate.Position
	for _, after := range slots {
		sum += *after
	}
	s.expected, s.loaded = slots, sum
}

// homes adds a word of each slot at which a search for id begins.
func (w *window[N]) homes(slots []*readgate.Position, id readgate.ID) []*readgate.Position {
	return append(slots, w.young.first(id), w.old.first(id))
}

func (t *table[N]) first(id readgate.ID) *readgate.Position {
	p, i := t.home(id)
	return &p.at(i).after
}
