package register

// A busy node's reports ride with its submissions, and its summaries with their verdicts. The leader calls only the others.

import (
	"math"
	"slices"
	"time"

	"readgate/internal/base/timing"
)

const (
	// MarkEvery lies between a node's reports in a small cluster, while no commit waits for them.
	MarkEvery = 25 * time.Millisecond
	// answerWithin is how long a node's question for a summary is held for marks that are yet to come.
	answerWithin = 10 * time.Millisecond
	// Never is returned by Due if no call will fall due by itself.
	Never time.Duration = math.MaxInt64
)

// markGap is MarkEvery for some number of nodes. Up to twice that, it keeps the leader to a thousand calls a second.
func markGap(nodes int) time.Duration {
	return min(max(time.Duration(nodes)*time.Millisecond, MarkEvery), 2*MarkEvery)
}

// LeastGap lies between two messages that one node and the leader send only for the register. So the leader gets at most 4,000 a second.
func LeastGap(nodes int) time.Duration { return time.Duration(nodes) * 250 * time.Microsecond }

// A contact is the state of the leader's calls to one node.
type contact struct {
	heard time.Duration
	rides bool // see Report
	// isCalled is set from the first call, at calledFirst, until the node reports. The latest was at called.
	isCalled            bool
	calledFirst, called time.Duration
	// awaits has the times that its requests wait for, in order. It gets a summary once all marks have passed the first, or else at owedBy.
	awaits []time.Duration
	owedBy time.Duration
}

func (n *node) isOut(now time.Duration) bool {
	return n.isCalled && now-n.calledFirst > timing.RollCallWait || n.Lacks && !n.isKnown
}

func (r *Register) noteContact(n *node, p *Report, hasRidden bool, now time.Duration) {
	awaits := min(p.Awaits, now)
	isNews := !hasRidden || n.Lacks || n.isCalled || p.Wanted && now >= r.wantedUntil || awaits > r.awaited || n.rides != p.Rides
	n.heard, n.rides, n.isCalled, r.awaited = now, p.Rides, false, max(r.awaited, awaits)
	if p.Wanted {
		r.wantedUntil = now + WantedFor/2
	}
	if p.Awaits != 0 {
		r.hurriedUntil = now + hurriedFor
	}
	if p.Asks && !hasRidden {
		if len(n.awaits) == 0 {
			n.owedBy = now + answerWithin + LeastGap(len(r.nodes))
		}
		n.awaits = append(n.awaits, awaits)
	}
	if isNews {
		r.wake()
	}
}

// reportDue returns when a node is next to be asked for a report.
func (r *Register) reportDue(n *node, now time.Duration) time.Duration {
	gap, isWanted := markGap(len(r.nodes)), now < r.wantedUntil
	switch isAwaited := r.awaited != 0 && n.Looked <= r.awaited && now < r.hurriedUntil; {
	case r.of.Version < 10, n.isCalled && !isWanted:
		return Never
	case n.isCalled && isAwaited && n.called <= r.awaited && now-n.calledFirst < timing.BriefRollCall: // that call will not do
		return max(n.called+LeastGap(len(r.nodes)), r.awaited+1)
	case n.isCalled:
		return n.called + timing.RetellEvery
	case n.Lacks:
		return n.heard + LeastGap(len(r.nodes))
	case !n.isKnown:
		return now
	case isAwaited && !n.rides:
		return max(n.called+LeastGap(len(r.nodes)), r.awaited+1)
	case isAwaited, isWanted && !n.rides:
		return n.heard + gap
	case isWanted:
		return n.heard + 2*gap
	}
	return Never
}

// An Outgoing is a call and its node's address.
type Outgoing struct {
	To string
	Call
}

// Due returns the calls that are to be made now, and the time until the next.
func (r *Register) Due() (calls []Outgoing, next time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now, next := r.now(), Never
	var summary []byte
	passed := r.leastLooked(now)
	for _, n := range r.nodes {
		if asks, isOwed := r.reportDue(n, now) <= now, n.endWaits(passed, now); asks || isOwed {
			if summary == nil {
				summary = r.summarize(now)
			}
			calls = append(calls, Outgoing{n.address, Call{n.Receipt, summary, asks}})
			n.noteCall(asks, now, now+answerWithin+LeastGap(len(r.nodes)))
		}
		if due := r.reportDue(n, now); due != Never {
			next = min(next, due-now)
		}
		if len(n.awaits) > 0 {
			next = min(next, n.owedBy-now)
		}
	}
	return calls, next
}

// leastLooked returns a time that all marks are later than, or have reached, but for those of the nodes that are out.
func (r *Register) leastLooked(now time.Duration) time.Duration {
	least := Never
	for _, n := range r.nodes {
		if !n.isOut(now) {
			least = min(least, n.Looked)
		}
	}
	return least
}

// endWaits reports whether the node is owed a summary now. One that has waited for long has asked the stragglers itself, or will ask again.
func (n *node) endWaits(passed, now time.Duration) bool {
	had := len(n.awaits)
	n.awaits = slices.DeleteFunc(n.awaits, func(at time.Duration) bool {
		return at == 0 || at < passed || now-at > timing.BriefRollCall && now >= n.owedBy
	})
	return len(n.awaits) < had || had > 0 && now >= n.owedBy
}

func (n *node) noteCall(asks bool, now, nextOwed time.Duration) {
	if n.owedBy = nextOwed; !asks {
		return
	}
	if !n.isCalled {
		n.calledFirst = now
	}
	n.isCalled, n.called = true, now
}
