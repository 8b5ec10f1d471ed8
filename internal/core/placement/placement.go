// Package placement decides who is in the cluster, who sits in the sequencer and
// who holds each partition.
//
// It is pure: the same map and the same health give the same next map. It only
// ever asks for changes that are safe whatever happens next, so a wrong idea of
// who is alive costs copying and never data. With steady health, the maps reach
// one that Next leaves alone.
package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"readgate/internal/base/assert"
	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
)

// Defaults for the zero fields of a Policy.
const (
	DefaultGoneAfter    = timing.GoneAfter
	DefaultExcuseAfter  = timing.ExcuseAfter
	DefaultMovesPerNode = 4
)

// Live reports whether a node has reported within timing.LiveWithin.
func Live(h cluster.Health) bool { return h.Report != nil && h.Silent < timing.LiveWithin }

// A Policy sets the pace of change.
type Policy struct {
	// GoneAfter is the silence after which a node's work is given to others.
	GoneAfter time.Duration
	// ExcuseAfter is the silence after which the sequencer does without a voter that no other node can replace.
	ExcuseAfter time.Duration
	// MovesPerNode is the number of partitions that a node copies at a time.
	MovesPerNode int
}

// Genesis returns the first map of a cluster. Every node comes with a member ID, and
// those that are to be sequencer members keep it.
func Genesis(nodes []cluster.Node, partitions int, settings cluster.Settings) *cluster.Map {
	m := &cluster.Map{Epoch: 1, Version: cluster.NewestVersion, Settings: settings, Formed: len(nodes) >= settings.Replicas, Nodes: slices.Clone(nodes)}
	slices.SortFunc(m.Nodes, func(a, b cluster.Node) int { return cmp.Compare(a.ID, b.ID) })
	p := &plan{Map: m, founding: true, large: m.Large()}
	for i := range m.Nodes {
		n := &m.Nodes[i]
		p.members = append(p.members, &member{Node: n, live: true, offer: n.MemberID})
		n.MemberID = 0
	}
	copies := min(settings.Replicas, len(nodes))
	for range copies {
		if best := p.bestForMember(); best != nil {
			best.MemberID = best.offer
		}
	}
	m.Partitions = slices.Repeat([]cluster.Partition{settled(nil)}, partitions)
	p.arrangeGroups()
	p.weigh()
	for i := range m.Partitions {
		for range copies {
			p.mend(i)
		}
	}
	for p.changed {
		p.changed = false
		p.balance()
	}
	return m
}

// Next returns the map that should follow m, or nil if m should stay. health has
// every node in m and any others that report, and voters are Raft's present ones.
func Next(m *cluster.Map, health map[cluster.NodeID]cluster.Health, voters []cluster.MemberID, policy Policy) *cluster.Map {
	p := &plan{Map: m.Clone(), voters: voters, movesPerNode: cmp.Or(policy.MovesPerNode, DefaultMovesPerNode)}
	p.Epoch++
	p.join(health)
	p.large = p.Large()
	p.observe(health, cmp.Or(policy.GoneAfter, DefaultGoneAfter))
	p.renewMemberIDs()
	p.moveMember()
	p.arrangeGroups()
	p.waitForStopped()
	p.endMoves()
	p.noteFilling()
	p.endCustody()
	p.weigh()
	for i := range p.Partitions {
		p.mend(i)
	}
	p.balance()
	p.remove()
	if !p.changed {
		return nil
	}
	for i := range p.Partitions {
		p.assertSafeStep(&m.Partitions[i], &p.Partitions[i])
	}
	for i := range m.Groups {
		p.assertSafeStep(&m.Groups[i].Partition, &p.Groups[i].Partition)
	}
	return p.Map
}

// assertSafeStep checks what keeps a partition's data, or a group's, through one change of the map.
func (p *plan) assertSafeStep(before, after *cluster.Partition) {
	assert.That(len(after.Replicas) >= len(before.Replicas), "a partition loses a replica only to a successor")
	holders := after.Holders()
	for i, id := range holders {
		assert.That(p.Node(id) != nil, "a node is removed only when it holds nothing")
		assert.That(!slices.Contains(holders[:i], id), "a partition's holders are different nodes")
	}
	for _, id := range after.Replicas {
		assert.That(before.Holds(id), "a node becomes a replica only after it has copied the partition")
	}
}

// Admits reports whether the leader should take r as its node's latest report,
// given the health that it holds for that ID. Health has room for one report, so
// it is here that a second host is kept from taking over a live node's ID.
func Admits(m *cluster.Map, held cluster.Health, r *cluster.Report) bool {
	var address string
	if held.Report != nil {
		address = held.Report.Node.Address
	} else if n := m.Node(r.Node.ID); n != nil {
		address = n.Address
	}
	return address == "" || address == r.Node.Address || held.Silent >= timing.LiveWithin
}

// A plan is the next map while it is being made.
type plan struct {
	*cluster.Map
	changed bool
	// founding is set for the first map. There is no data yet, so moves take no time.
	founding     bool
	large        bool // what Large returns
	sparing      bool // a move has had to wait for sparesTheRest, so none is made for balance
	movesPerNode int
	voters       []cluster.MemberID
	members      []*member // one for each of Nodes
	// holders lists each partition's replicas as they will be after its move.
	holders [][]*member
}

// A member is a node, and what is known of it.
type member struct {
	*cluster.Node
	// A node is live, or gone, or in doubt, and then is given no work and loses none.
	live, gone bool
	// expected is set for a while after its clean stop, and away if it would be gone otherwise; see waitForStopped.
	expected, away bool
	// reborn is set if this plan is the first to know the node's incarnation.
	reborn bool
	// These come from a live node's report.
	running, offer cluster.MemberID
	epoch          uint64
	whole, current cluster.PartitionSet
	saved          cluster.PartitionSet // those that it has on disk up to the log's cut
	kept           cluster.PartitionSet // those that it need not copy
	wholeGroups    []cluster.GroupID
	stranded       []int
	full, stuck    bool

	filling cluster.PartitionSet // its Filling in the next map
	groups  int                  // that it will hold once the moves in progress are done
	tally
}

// staying reports whether the node can be expected to keep what it holds.
func (m *member) staying() bool { return !m.gone && !m.emptying() }

// emptying reports whether an operator wants all work off the node.
func (m *member) emptying() bool { return m.Leaving || m.Drained() }

// available reports whether the node may be given work.
func (m *member) available() bool { return m.live && !m.emptying() && !m.Stopping }

// takes reports whether the node may be given a partition, or the log.
func (m *member) takes() bool { return m.available() && !m.full }

func (p *plan) member(id cluster.NodeID) *member {
	i, _ := slices.BinarySearchFunc(p.members, id, func(m *member, id cluster.NodeID) int { return cmp.Compare(m.ID, id) })
	return p.members[i]
}

// Obstacle says why a node that reports, and is not in the map, cannot join it yet.
// It returns "" if it can.
func Obstacle(m *cluster.Map, health map[cluster.NodeID]cluster.Health, r *cluster.Report) string {
	answersThere := func(n cluster.Node) bool {
		return n.Address == r.Node.Address && health[n.ID].Silent < timing.LiveWithin
	}
	switch {
	case slices.Contains(m.Removed, r.Node.ID):
		return "its number has been removed from the cluster"
	case slices.ContainsFunc(m.Nodes, answersThere):
		return "a live node has its address"
	}
	return ""
}

// join adds the nodes that report and are not yet in the map. One may have the address of a node
// that is lost. It then gets that one's calls too, and answers them under its own name.
func (p *plan) join(health map[cluster.NodeID]cluster.Health) {
	for _, id := range slices.Sorted(maps.Keys(health)) {
		h := health[id]
		if !Live(h) || id < 0 || id > cluster.MaxNodeID || p.Node(id) != nil {
			continue
		}
		n := h.Report.Node
		if Obstacle(p.Map, health, h.Report) != "" {
			continue
		}
		n.ID, n.MemberID, n.Leaving = id, 0, false
		p.Nodes, p.changed = append(p.Nodes, n), true
		slices.SortFunc(p.Nodes, func(a, b cluster.Node) int { return cmp.Compare(a.ID, b.ID) })
	}
}

// observe judges each node's health and records what it says of itself.
func (p *plan) observe(health map[cluster.NodeID]cluster.Health, goneAfter time.Duration) {
	for i := range p.Nodes {
		n, h := &p.Nodes[i], health[p.Nodes[i].ID]
		m := &member{Node: n, gone: h.Silent >= goneAfter, expected: n.Stopping && h.Silent < p.Settings.Rules.Layout.Grace()}
		p.members = append(p.members, m)
		if m.live = Live(h) && !m.gone && !slices.Contains(p.Replaced, h.Report.Node.Host); !m.live {
			continue
		}
		r := h.Report
		m.reborn, m.running, m.offer, m.epoch = r.Node.Incarnation != n.Incarnation, r.Node.MemberID, r.Offer, r.Epoch
		m.stuck, m.stranded, m.wholeGroups = r.Stuck, r.Stranded, r.WholeGroups
		m.full = r.Full
		if !h.BehindCut { // or a move would give up a durable copy for one that is not
			m.whole, m.current, m.saved = r.Whole, r.Current, r.Stored
		}
		if !h.BehindCut || !m.reborn {
			m.kept = r.Stored
		}
		now := r.Node
		now.ID, now.MemberID, now.Host = n.ID, n.MemberID, cmp.Or(now.Host, n.Host)
		now.Leaving, now.Drains, now.LentVote, now.Filling, now.Custody = n.Leaving, n.Drains, n.LentVote, n.Filling, n.Custody
		if r.Epoch < n.WrittenOff {
			now.WrittenOff = n.WrittenOff
		}
		if n.Host != 0 && n.Host != now.Host {
			p.Replaced = append(p.Replaced, n.Host)
		}
		if now != *n {
			*n, p.changed = now, true
		}
	}
}

// remove takes out one node that is leaving and holds nothing any more.
func (p *plan) remove() {
	if len(p.Nodes) <= p.Settings.Replicas {
		return
	}
	for i, n := range p.Nodes {
		if n.Leaving && n.MemberID == 0 && len(p.GroupsOf(n.ID)) == 0 && n.Custody.Len() == 0 &&
			!slices.ContainsFunc(p.voters, func(s cluster.MemberID) bool { return s.Node() == n.ID }) &&
			!slices.ContainsFunc(p.Partitions, func(part cluster.Partition) bool { return part.Holds(n.ID) }) {
			p.Nodes, p.Removed, p.changed = slices.Delete(p.Nodes, i, i+1), append(p.Removed, n.ID), true
			return
		}
	}
}

// neighbours counts the others in group that share m's zone. A node that names
// no zone shares it with nobody.
func neighbours(m *member, group []*member) int {
	return count(group, func(o *member) bool { return o != m && m.Zone != "" && o.Zone == m.Zone })
}

func count[T any](all []T, is func(T) bool) (n int) {
	for _, v := range all {
		if is(v) {
			n++
		}
	}
	return n
}

func filter[T any](all []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), func(v T) bool { return !keep(v) })
}

// first orders true before false.
func first(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}
