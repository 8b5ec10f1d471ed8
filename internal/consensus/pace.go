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
)

// paceAfter returns the time to leave after a batch that took some time to gather.
//
// A lone agent, whose batch has one operation and perhaps a receipt, does not wait at all.
// Reads with few commits among them come from agents that make hundreds in a row, and wait for each.
func paceAfter(ops, commits, nodes int, took time.Duration) time.Duration {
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
