package monitor

import (
	"context"
	"maps"
	"slices"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/node"
)

// A majority is some nodes of which over half must work.
type majority struct {
	of   []cluster.NodeID
	lags func(*report) bool
}

// answers has the reports of the nodes that have given one, and are not stopping.
type answers map[cluster.NodeID]*report

// working returns those of a majority's nodes that can do their part in it.
func (a answers) working(m majority) []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(m.of), func(id cluster.NodeID) bool {
		r := a[id]
		return r == nil || r.Reasons.Has(node.NotJoined, node.NoLeader, node.DiskStalled, node.DiskBehind) || m.lags(r)
	})
}

func (a answers) hears(id, other cluster.NodeID) bool {
	return a[id].Hears == nil || slices.Contains(a[id].Hears, other)
}

// neededWith returns the nodes that could not be spared if a member led, or false if a majority that works now would not then.
func (a answers) neededWith(leader cluster.NodeID, majorities []majority) (map[cluster.NodeID]bool, bool) {
	all := map[cluster.NodeID]bool{leader: true}
	for _, m := range majorities {
		working := a.working(m)
		led := slices.DeleteFunc(slices.Clone(working), func(id cluster.NodeID) bool { return !a.hears(id, leader) || !a.hears(leader, id) })
		half := len(m.of) / 2
		if len(led) <= half && len(working) > half {
			return nil, false
		}
		for _, id := range m.of {
			if len(led) <= half || len(led) == half+1 && slices.Contains(led, id) {
				all[id] = true
			}
		}
	}
	return all, true
}

// needed returns the nodes that answer, and without which the members, a partition or a group would have no majority that can work.
// Links may be cut, so some other member must be in touch with all those majorities. reports are those of nodes, in the same order.
func needed(m *cluster.Map, nodes []node.Summary, reports []*report) map[cluster.NodeID]bool {
	all := map[cluster.NodeID]bool{}
	if m == nil {
		return all
	}
	a, members := answers{}, majority{lags: func(r *report) bool { return r.Reasons.Has(node.NotVoting) }}
	for i, s := range nodes {
		if reports[i] != nil && !s.Stopping {
			a[s.ID] = reports[i]
		}
		if s.Sequencer || reports[i] != nil && reports[i].Reasons.Has(node.NotVoting) { // it may have yet to give up its vote
			members.of = append(members.of, s.ID)
		}
	}
	majorities := append(majoritiesOfReplicas(m), members)
	for _, each := range majorities {
		for _, id := range each.of {
			all[id] = a[id] != nil
		}
	}
	for _, leader := range a.working(members) {
		if with, may := a.neededWith(leader, majorities); may {
			maps.DeleteFunc(all, func(id cluster.NodeID, _ bool) bool { return !with[id] })
		}
	}
	return all
}

func majoritiesOfReplicas(m *cluster.Map) (all []majority) {
	for number := range m.Partitions {
		lags := func(r *report) bool { return slices.Contains(r.Lacking, number) || r.Reasons.Has(node.DiskFull) }
		// A body needs a majority after the move too.
		all = append(all, majority{m.Partitions[number].Replicas, lags}, majority{m.Partitions[number].Next(), lags})
	}
	for i := range m.Groups {
		all = append(all, majority{m.Groups[i].Replicas, func(r *report) bool { return r.Reasons.Has(node.CatchingUp) }})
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
