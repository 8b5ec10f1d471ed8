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
	// An agent waits a pace for each of its reads. Where there are hundreds to a commit, the
	// pace is cut until they add up to pacePerCycle, or it is shortestPace.
	pacePerCycle, shortestPace = 250 * time.Millisecond, 500 * time.Microsecond
	// mixMemory is about how long a batch counts towards the ratio of commits to operations.
	mixMemory = time.Second
)

// A pacer sets the time between a leader's batches.
type pacer struct{ recentOps, recentCommits float64 }

// after returns the time to leave after a batch that took some time to gather.
func (p *pacer) after(ops, commits, nodes int, took time.Duration) time.Duration {
	kept := max(0, 1-float64(took)/float64(mixMemory))
	p.recentOps, p.recentCommits = kept*p.recentOps+float64(ops), kept*p.recentCommits+float64(commits)
	bearable := time.Duration(float64(pacePerCycle) * p.recentCommits / max(1, p.recentOps))
	return min(paceForLoad(ops, commits, nodes, took), max(shortestPace, bearable))
}

// paceForLoad returns the pace that makes rounds cheap. A lone agent, whose batch has
// one operation and perhaps a receipt, does not wait at all.
func paceForLoad(ops, commits, nodes int, took time.Duration) time.Duration {
	if ops <= 2 {
		return 0
	}
	untilAmple := took * ampleOps * time.Duration(nodes) / time.Duration(ops)
	return max(
		minPace,
		min(maxPaceOfReads, time.Duration(ops)*pacePerOp),
		min(maxPace, time.Duration(commits)*pacePerCommit, untilAmple),
	)
}
