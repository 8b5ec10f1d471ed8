package consensus

import "time"

// A submission and its verdicts cost the leader's machine two packets, however little they
// carry, and in a large cluster those are what fill it. So the leader asks gateways for a tick
// at which all that are busy send one submission in timePerSubmission between them. For example,
// 60 busy gateways are asked for 6 ms. Fewer than ten are asked for nothing.
const (
	timePerSubmission          = 100 * time.Microsecond
	minAskedTick, maxAskedTick = time.Millisecond, 10 * time.Millisecond
	// A gateway is busy if it sent busySubmissions in the last paceWindow. That is well
	// below what maxAskedTick allows, so keeping the tick does not make it look idle.
	busySubmissions, paceWindow = 50, time.Second
)

// A pace works out the tick to ask for.
type pace struct {
	tick        time.Duration
	began       time.Time
	submissions map[uint64]int // by client, in this window
	busy        int
}

// count notes a client's submission.
func (p *pace) count(client uint64, now time.Time) {
	if now.Sub(p.began) >= paceWindow {
		tick := min(time.Duration(p.busy)*timePerSubmission, maxAskedTick)
		if tick < minAskedTick {
			tick = 0
		}
		*p = pace{tick: tick, began: now, submissions: map[uint64]int{}}
	}
	p.submissions[client]++
	if p.submissions[client] == busySubmissions {
		p.busy++
	}
}
