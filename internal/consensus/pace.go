package consensus

import "time"

// Under load the leader leaves time between batches, since a round of Raft costs
// the same however little it carries.
const (
	pacePerOp, pacePerCommit         = 100 * time.Microsecond, 500 * time.Microsecond
	minPace, maxPaceOfReads, maxPace = time.Millisecond, 2 * time.Millisecond, 6 * time.Millisecond
	// Once a round has ampleOps for each node, it costs little beside them. Waiting for more would only delay them.
	ampleOps = 200
	// A leader that has served no agent for agentsGoneAfter has the cores for more rounds.
	// Gateways keep their pace, so they send no more than before.
	paceWithoutAgents, agentsGoneAfter = 2 * time.Millisecond, time.Second
	// An agent waits a pace for each of its reads. Where commits rest on hundreds of them, the
	// pace is cut until those waits add up to pacePerCycle, or it is shortestPace.
	pacePerCycle, shortestPace = 150 * time.Millisecond, 500 * time.Microsecond
	// A batch counts towards the mix of the load for about mixMemory.
	mixMemory = time.Second
)

// A load is what one batch ordered.
type load struct {
	ops, commits int
	checks       int // of what those commits rest on
}

// A pacer sets the time between a leader's batches. It holds fading sums of their loads.
type pacer struct{ ops, commits, checks float64 }

// after returns the time to leave after a batch that took some time to gather.
func (p *pacer) after(l load, nodes int, took time.Duration) time.Duration {
	kept := max(0, 1-float64(took)/float64(mixMemory))
	*p = pacer{kept*p.ops + float64(l.ops), kept*p.commits + float64(l.commits), kept*p.checks + float64(l.checks)}
	// Either count alone is too high: a commit may rest on old reads, and some agents only read.
	readsPerCycle := min(p.ops, p.checks) / max(1, p.commits)
	return min(l.pace(nodes, took), max(shortestPace, time.Duration(float64(pacePerCycle)/max(1, readsPerCycle))))
}

// pace returns the one that makes rounds cheap. A lone agent, whose batch has one
// operation and perhaps a receipt, does not wait at all.
func (l load) pace(nodes int, took time.Duration) time.Duration {
	if l.ops <= 2 {
		return 0
	}
	untilAmple := took * ampleOps * time.Duration(nodes) / time.Duration(l.ops)
	return max(
		minPace,
		min(maxPaceOfReads, time.Duration(l.ops)*pacePerOp),
		min(maxPace, time.Duration(l.commits)*pacePerCommit, untilAmple),
	)
}
