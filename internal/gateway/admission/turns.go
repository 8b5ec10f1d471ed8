package admission

import "sync/atomic"

// A request that is held for a turn keeps its memory, and the writers of a hot shard are held again and again.
// Without a bound they would take all the room for requests, and agents that never touch that shard would be refused.

// A TurnHold says how long a request may be held for a turn.
type TurnHold int

// Holds may have half of present and of buffers, and patient ones half of that. Those last for minutes, and would leave newcomers no hold at all.
const (
	NoHold      TurnHold = iota
	UsualHold            // until its deadline
	PatientHold          // for as long as its client waits
)

// heldForTurns counts the memory that held requests have.
type heldForTurns struct{ all, patient heldBytes }

type heldBytes struct{ present, buffers atomic.Int64 }

// BeginTurnHold returns the longest hold that there is room for, up to the one wanted. Call end after it.
func (p *Pass) BeginTurnHold(wanted TurnHold) (granted TurnHold, end func()) {
	if p.free() || wanted == NoHold {
		return wanted, func() {}
	}
	endUsual, ok := p.controller.turns.all.add(p, 2)
	if !ok {
		return NoHold, func() {}
	}
	if wanted == PatientHold {
		if endPatient, ok := p.controller.turns.patient.add(p, 4); ok {
			return PatientHold, func() { endUsual(); endPatient() }
		}
	}
	return UsualHold, endUsual
}

// add counts a request's memory until end, unless the sum would pass one of so many equal parts of a pool.
func (h *heldBytes) add(p *Pass, parts int64) (end func(), ok bool) {
	c, present, buffers := p.controller, p.present.node, p.buffers.node
	end = func() {
		h.present.Add(-present)
		h.buffers.Add(-buffers)
	}
	allPresent, allBuffers := h.present.Add(present), h.buffers.Add(buffers)
	if allPresent > c.present.node.limit/parts || buffers > 0 && allBuffers > c.buffers.node.limit/parts {
		end()
		return nil, false
	}
	return end, true
}
