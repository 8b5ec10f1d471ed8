package admission

import "sync/atomic"

// A request that is held for a turn keeps its memory, and the writers of a hot shard are held again and again.
// Without a bound they would take all the room for requests, and agents that never touch that shard would be refused.

// A TurnHold says how long a request may be held for a turn.
type TurnHold int

// Holds may have half of present, and patient ones half of that. Those last for minutes, and would leave newcomers no hold at all.
const (
	NoHold      TurnHold = iota
	UsualHold            // until its deadline
	PatientHold          // for as long as its client waits
)

// heldForTurns counts the bytes of present that held requests have.
type heldForTurns struct{ all, patient atomic.Int64 }

// BeginTurnHold returns the longest hold that there is room for, up to the one wanted. Call end after it.
func (p *Pass) BeginTurnHold(wanted TurnHold) (granted TurnHold, end func()) {
	if p.free() || wanted == NoHold {
		return wanted, func() {}
	}
	held, bytes, limit := &p.controller.turns, p.present.node, p.controller.present.node.limit
	switch {
	case !addWithin(&held.all, bytes, limit/2):
		return NoHold, func() {}
	case wanted == UsualHold || !addWithin(&held.patient, bytes, limit/4):
		return UsualHold, func() { held.all.Add(-bytes) }
	}
	return PatientHold, func() {
		held.all.Add(-bytes)
		held.patient.Add(-bytes)
	}
}

func addWithin(sum *atomic.Int64, more, limit int64) bool {
	if sum.Add(more) > limit {
		sum.Add(-more)
		return false
	}
	return true
}
