package consensus

import (
	"maps"
	"time"

	"readgate/internal/base/timing"
)

// A submission and its verdicts cost the leader's machine two packets, however little they
// carry, and in a large cluster those are what fill it. So the leader asks gateways for a tick
// at which all that are busy send one submission in timePerSubmission between them. For example,
// 60 busy gateways are asked for 6 ms. Fewer than ten are asked for nothing.
//
// A relay's machine fills in the same way, so its gateways are counted apart, and asked for a tick of their own.
const (
	timePerSubmission = 100 * time.Microsecond
)

// paces has one for the leader's own gateways, and one for those of each relay, by its incarnation.
type paces map[uint64]*pace

// of returns the pace of the gateways that a parcel is from.
func (all paces) of(p *parcel) *pace {
	if all[p.Bundle.Relay] == nil {
		maps.DeleteFunc(all, func(_ uint64, old *pace) bool { return p.received.Sub(old.began) > 2*timing.PaceWindow })
		all[p.Bundle.Relay] = new(pace)
	}
	return all[p.Bundle.Relay]
}

// A pace works out the tick to ask for.
type pace struct {
	tick        time.Duration
	began       time.Time
	submissions map[uint64]int // by client, in this window
	busy        int
}

// count notes a client's submission.
func (p *pace) count(client uint64, now time.Time) {
	if now.Sub(p.began) >= timing.PaceWindow {
		tick := min(time.Duration(p.busy)*timePerSubmission, timing.MaxAskedTick)
		if tick < timing.MinAskedTick {
			tick = 0
		}
		*p = pace{tick: tick, began: now, submissions: map[uint64]int{}}
	}
	p.submissions[client]++
	if p.submissions[client] == timing.BusySubmissions {
		p.busy++
	}
}
