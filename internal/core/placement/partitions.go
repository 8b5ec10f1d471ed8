package placement

import (
	"cmp"
	"math"
	"slices"

	"readgate/internal/core/cluster"
)

// A sequencer member is kept busy by the log, the more so the larger the cluster.
// From lightenAtNodes on it holds lightWeight of what other nodes do, and in a large cluster nothing.
const (
	lightenAtNodes, lightWeight = 9, 0.5
	// noWeight is so small that a node takes only what no other node may hold.
	noWeight = 1e-6
)

// A tally is what a node will hold once the moves in progress are done.
type tally struct {
	weight   float64 // relative to the other nodes'
	share    float64 // the number of replicas that its weight entitles it to
	replicas int
	partners map[*member]int // the number of partitions held together with each
	// pressing is without the moves that wait only for old versions. Those give way to a new copy.
	moves, pressing load
}

// A load counts the moves in which a node takes a copy, and those in which it may be copied from.
type load struct{ copying, serving int }

// loadFor returns the node's moves that hold up a new one, which takes a partition from a node or from none.
func (t *tally) loadFor(from *member) load {
	if from != nil && from.gone {
		return t.pressing
	}
	return t.moves
}

// The cluster's imbalance is the sum over its nodes of replicas²/weight. Moves
// for balance are made only where they lower it, which is why they come to an end.
func (t *tally) costOfOneMore() float64  { return float64(2*t.replicas+1) / t.weight }
func (t *tally) gainOfOneFewer() float64 { return float64(2*t.replicas-1) / t.weight }

func (t *tally) underShare() bool { return float64(t.replicas)+0.5 < t.share }

// surplus is 2 if the node must give up a replica to get to its share, 1 if it
// may, and 0 if it would have to be given one back.
func (t *tally) surplus() float64 { return min(max(math.Ceil(float64(t.replicas)-t.share), 0), 2) }

// strangers counts those of group, other than except, that share no partition
// with the node. Few partners mean full frames, and few sets of nodes whose loss
// together loses a partition.
func (t *tally) strangers(group []*member, except *member) int {
	return count(group, func(o *member) bool { return o != except && t.partners[o] == 0 })
}

// inColumn counts those of group, other than except, that are in m's column; see cluster.Map.SameColumn.
func (p *plan) inColumn(m *member, group []*member, except *member) int {
	return count(group, func(o *member) bool { return o != except && p.SameColumn(o.ID, m.ID) })
}

func settled(replicas []cluster.NodeID) cluster.Partition {
	return cluster.Partition{Replicas: replicas, Incoming: cluster.NoNode, Outgoing: cluster.NoNode}
}

// endMoves ends the moves of partitions that can end, and calls off those to a node that is stuck with a partition that cannot wait.
func (p *plan) endMoves() {
	for i := range p.Partitions {
		part := &p.Partitions[i]
		if part.Incoming == cluster.NoNode {
			continue
		}
		to, from := p.member(part.Incoming), part.Outgoing
		if p.endMove(part, func(to *member) bool { return to.whole.Has(i) || p.endsEarly(i, to) || p.rescues(i, to) }); part.Incoming == cluster.NoNode {
			if part.Since = p.Epoch; part.Holds(to.ID) && !to.whole.Has(i) {
				to.filling.Add(i)
			}
			if part.Holds(to.ID) && from != cluster.NoNode {
				p.member(from).Custody.Add(i)
			}
			continue
		}
		p.redirect(i)
		other := func(m *member) bool { return m.takes() && !m.stuck && !part.Holds(m.ID) }
		if to.stuck && !to.reborn && p.short(part) && slices.ContainsFunc(p.members, other) {
			*part, p.changed = settled(part.Replicas), true
			part.Since = p.Epoch
		}
	}
}

// endMove completes a move whose copy is whole, and calls off one to a node which will not stay, or has no room.
func (p *plan) endMove(part *cluster.Partition, whole func(*member) bool) {
	if part.Incoming == cluster.NoNode {
		return
	}
	switch to := p.member(part.Incoming); {
	case !to.staying(), to.away, to.full:
		*part, p.changed = settled(part.Replicas), true
	case to.reborn:
		part.Since = p.Epoch // It must vouch for its copy in this incarnation.
	case to.live && to.epoch >= part.Since && whole(to):
		*part, p.changed = settled(part.Next()), true
	}
}

// short reports whether a partition has too few replicas that will stay.
func (p *plan) short(part *cluster.Partition) bool {
	return count(part.Replicas, func(id cluster.NodeID) bool { return p.member(id).staying() }) < p.Settings.Replicas
}

// weigh fills in every node's tally.
func (p *plan) weigh() {
	for _, m := range p.members {
		m.weight, m.partners = noWeight, map[*member]int{}
	}
	p.holders = make([][]*member, len(p.Partitions))
	for i := range p.Partitions {
		p.holders[i] = p.membersOf(p.Partitions[i].Next())
		p.tallyHolders(i, +1)
		p.tallyMove(i)
	}
	staying, total := count(p.members, (*member).staying), 0.0
	for _, m := range p.keepers() {
		if m.weight = 1; m.chosen() && staying >= lightenAtNodes && !p.large {
			m.weight = lightWeight
		}
	}
	for _, m := range p.members {
		total += m.weight
	}
	for _, m := range p.members {
		m.share = float64(len(p.Partitions)*p.Settings.Replicas) * m.weight / total
	}
}

func (p *plan) tallyHolders(i, sign int) {
	for _, m := range p.holders[i] {
		m.replicas += sign
		for _, o := range p.holders[i] {
			m.partners[o] += sign
		}
	}
}

func (p *plan) tallyMove(i int) {
	if part := &p.Partitions[i]; part.Incoming != cluster.NoNode {
		to := p.member(part.Incoming)
		if to.isStranded(i) {
			return // it has nothing to copy, perhaps for ever
		}
		pressing := 1
		if to.current.Has(i) {
			pressing = 0
		}
		to.pressing.copying += pressing
		if to.moves.copying++; to.stuck {
			return // it puts no load on them
		}
		for _, m := range p.membersOf(part.Replicas) {
			m.moves.serving++
			m.pressing.serving += pressing
		}
	}
}

// mend starts a move if partition i lacks a replica, has one on a node that will
// not stay, or has two in one zone for no need.
func (p *plan) mend(i int) {
	holders := p.holders[i]
	if p.Partitions[i].Incoming != cluster.NoNode || !p.founding && !p.copiable(i, holders) {
		return
	}
	if len(holders) < p.Settings.Replicas {
		if to := p.bestHolder(holders, holders, true); to != nil {
			p.move(i, nil, to)
		}
		return
	}
	from := slices.MinFunc(holders, func(a, b *member) int {
		return cmp.Or(worstFirst(a, b, holders), cmp.Compare(b.gainOfOneFewer(), a.gainOfOneFewer()))
	})
	if from.staying() && neighbours(from, holders) == 0 {
		return
	}
	rest := filter(holders, func(m *member) bool { return m != from })
	if to := p.bestHolder(holders, rest, !from.staying()); to != nil && (!from.staying() || neighbours(to, rest) < neighbours(from, rest)) {
		p.move(i, from, to)
	}
}

// copiable reports whether a move of partition i can be expected to end. Half of the replicas have
// all that was acknowledged between them. Fewer may lack a body, so one of them must say that it
// does not, unless the move can leave a custodian. That is worth it only in place of a node that is gone, which keeps the log from being cut.
func (p *plan) copiable(i int, holders []*member) bool {
	return 2*count(holders, isLive) >= len(holders) ||
		slices.ContainsFunc(holders, func(m *member) bool { return m.gone }) &&
			slices.ContainsFunc(holders, func(m *member) bool { return m.whole.Has(i) || m.saved.Has(i) && p.imperilled(i) })
}

// bestHolder returns the node outside holders that best joins rest, or nil. For a partition
// that is short, one that is stuck comes last. It gets other moves, which show when it works again.
func (p *plan) bestHolder(holders, rest []*member, short bool) (best *member) {
	better := func(m *member) bool {
		if short && m.stuck != best.stuck {
			return best.stuck
		}
		return p.betterHolder(m, best, rest)
	}
	for _, m := range p.members {
		if m.takes() && !slices.Contains(holders, m) && (best == nil || better(m)) {
			best = m
		}
	}
	return best
}

func (p *plan) betterHolder(a, b *member, rest []*member) bool {
	order := cmp.Or(cmp.Compare(neighbours(a, rest), neighbours(b, rest)), first(a.underShare(), b.underShare()))
	if order == 0 && a.underShare() {
		order = cmp.Or(cmp.Compare(p.inColumn(a, rest, nil), p.inColumn(b, rest, nil)), cmp.Compare(a.strangers(rest, nil), b.strangers(rest, nil)))
	}
	return cmp.Or(order, cmp.Compare(a.costOfOneMore(), b.costOfOneMore())) < 0
}

// balance moves replicas to the nodes with the least, one by one. It stops at the
// first move that must wait, as a second best now would mean another move later.
// It does not wait for a node that is stuck. It does for one that is away, whose return may change everyone's share.
func (p *plan) balance() {
	if p.sparing || slices.ContainsFunc(p.members, func(m *member) bool { return (m.away || m.LentVote) && m.staying() }) {
		return
	}
	takers := filter(p.members, (*member).takes)
	for len(takers) > 0 {
		to := slices.MinFunc(takers, func(a, b *member) int { return cmp.Compare(a.costOfOneMore(), b.costOfOneMore()) })
		if i, from := p.bestReplicaFor(to); from == nil || to.stuck && to.moves.copying >= p.movesPerNode {
			takers = slices.DeleteFunc(takers, func(m *member) bool { return m == to })
		} else if !p.move(i, from, to) {
			return
		}
	}
}

// bestReplicaFor returns the replica whose move to a node does the most good
// among those that lower the imbalance and crowd no zone. from is nil if none does.
func (p *plan) bestReplicaFor(to *member) (partition int, from *member) {
	cost, fewest, leastCrowding := to.costOfOneMore(), 0, 0
	gains := func(m *member) bool { return m.gainOfOneFewer() > cost }
	if !slices.ContainsFunc(p.members, gains) {
		return 0, nil
	}
	for i, holders := range p.holders {
		if p.Partitions[i].Incoming != cluster.NoNode || slices.Contains(holders, to) ||
			count(holders, (*member).available) < p.Settings.Replicas {
			continue
		}
		for _, m := range holders {
			if !gains(m) || m.Zone != to.Zone && neighbours(to, holders) > neighbours(m, holders) {
				continue
			}
			strangers := to.strangers(holders, m)
			crowding := p.inColumn(to, holders, m) - p.inColumn(m, holders, m)
			if from == nil || cmp.Or(
				cmp.Compare(from.surplus(), m.surplus()),
				cmp.Compare(crowding, leastCrowding),
				cmp.Compare(strangers, fewest),
				cmp.Compare(from.gainOfOneFewer(), m.gainOfOneFewer()),
			) < 0 {
				partition, from, fewest, leastCrowding = i, m, strangers, crowding
			}
		}
	}
	return partition, from
}

// move starts to copy partition i to a node, in place of another unless from is
// nil. It reports false if the nodes are too busy with other moves.
func (p *plan) move(i int, from, to *member) bool {
	// Any replica may be the source, so each bears a fraction of the move.
	busy := func(m *member) bool { return m.live && m.loadFor(from).serving >= p.movesPerNode*p.Settings.Replicas }
	if !p.founding && (to.loadFor(from).copying >= p.movesPerNode || slices.ContainsFunc(p.holders[i], busy)) {
		return false
	}
	if p.sparesTheRest(i, from, to) {
		p.sparing = true
		return false
	}
	part := &p.Partitions[i]
	part.Incoming, part.Since, p.changed = to.ID, p.Epoch, true
	if from != nil {
		part.Outgoing = from.ID
	}
	if p.founding {
		*part = settled(part.Next())
	}
	p.tallyHolders(i, -1)
	p.holders[i] = append(slices.DeleteFunc(p.holders[i], func(m *member) bool { return m == from }), to)
	p.tallyHolders(i, +1)
	p.tallyMove(i)
	return true
}

// sparesTheRest reports whether a move must wait because it is out of a lost zone, and into one that has the partition already.
// The nodes that are left then have that zone's agents, and all the data to copy. At the usual pace that took their p99 to 600 ms,
// and it makes no partition survive another zone's loss. So there is one such move at a time for each few nodes; see journal/zones.md.
func (p *plan) sparesTheRest(i int, from, to *member) bool {
	const nodesPerMove = 4
	if from == nil || !from.gone || from.Zone == "" || neighbours(to, p.holders[i]) == 0 {
		return false
	}
	live, moves := filter(p.members, isLive), 0
	for _, m := range live {
		if !m.stuck {
			moves += m.pressing.copying
		}
	}
	return neighbours(from, live) == 0 && moves*nodesPerMove >= len(live)
}

func isLive(m *member) bool { return m.live }
