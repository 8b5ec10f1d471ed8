package monitor

import (
	"context"
	"slices"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/node"
)

// needed returns the nodes that answer, and without which the members, a partition or a group would have no majority that can work.
// reports are those of nodes, in the same order.
func needed(m *cluster.Map, nodes []node.Summary, reports []*report) map[cluster.NodeID]bool {
	all := map[cluster.NodeID]bool{}
	if m == nil {
		return all
	}
	of := map[cluster.NodeID]*report{}
	var members []cluster.NodeID
	for i, s := range nodes {
		if reports[i] != nil && !s.Stopping {
			of[s.ID] = reports[i]
		}
		if s.Sequencer || reports[i] != nil && reports[i].Reasons.Has(node.NotVoting) { // it may have yet to give up its vote
			members = append(members, s.ID)
		}
	}
	judge := func(set []cluster.NodeID, lags func(*report) bool) {
		works := func(id cluster.NodeID) bool {
			r := of[id]
			return r != nil && !r.Reasons.Has(node.NotJoined, node.DiskStalled, node.DiskBehind) && !lags(r)
		}
		for _, id := range set {
			others := slices.DeleteFunc(slices.Clone(set), func(other cluster.NodeID) bool { return other == id || !works(other) })
			if of[id] != nil && len(others) <= len(set)/2 {
				all[id] = true
			}
		}
	}
	judge(members, func(r *report) bool { return r.Reasons.Has(node.NotVoting, node.NoLeader) })
	for number := range m.Partitions {
		lags := func(r *report) bool { return slices.Contains(r.Lacking, number) || r.Reasons.Has(node.DiskFull) }
		judge(m.Partitions[number].Replicas, lags)
		judge(m.Partitions[number].Next(), lags) // a body needs a majority after the move too
	}
	for i := range m.Groups {
		judge(m.Groups[i].Replicas, func(r *report) bool { return r.Reasons.Has(node.CatchingUp) })
	}
	return all
}

// needGap bounds the questions that callers of Needed, who need no token, can put to the cluster.
const needGap = 500 * time.Millisecond

// need is the last result of Needed.
type need struct {
	lock   chan struct{}
	asked  time.Time
	needed bool
}

// Needed reports whether some requests would fail, or go on failing, if this node stopped.
// It goes by answers from after the call, since another node may just have been stopped.
func (m *Monitor) Needed() bool {
	n, called := &m.need, time.Now()
	n.lock <- struct{}{}
	defer func() { <-n.lock }()
	if !n.asked.After(called) {
		time.Sleep(time.Until(n.asked.Add(needGap)))
		n.asked = time.Now()
		status := m.node.Status()
		n.needed = needed(m.node.Map(), status.Nodes, askEach(context.Background(), m.node, status.Nodes, question{}))[status.Node]
	}
	return n.needed
}
