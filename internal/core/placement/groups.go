package placement

import (
	"cmp"
	"slices"

	"readgate/internal/core/cluster"
)

// arrangeGroups takes one step toward the wanted number of open groups, each on nodes that stay, in different zones.
// It removes none: only the leader knows when the log has been cut past a closed group's last bundle.
func (p *plan) arrangeGroups() {
	for i := range p.Groups {
		g := &p.Groups[i]
		p.endMove(&g.Partition, func(to *member) bool { return slices.Contains(to.wholeGroups, g.ID) })
		for _, m := range p.membersOf(g.Next()) {
			m.groups++
		}
	}
	open, wanted := p.OpenGroups(), p.WantedGroups()
	for _, g := range open[min(wanted, len(open)):] {
		g.Closed, p.changed = true, true
	}
	for range wanted - len(open) {
		p.openGroup()
	}
	for i := range p.Groups {
		p.mendGroup(&p.Groups[i])
	}
}

// openGroup adds a group, if there are nodes for it. It has no bundle yet, so they have nothing to copy.
func (p *plan) openGroup() {
	if count(p.members, (*member).takes) < p.Settings.Replicas {
		return
	}
	var ids []cluster.NodeID
	for range p.Settings.Replicas {
		holders := p.membersOf(ids)
		to := p.bestForGroup(holders, holders)
		to.groups++
		ids = append(ids, to.ID)
	}
	p.LastGroup++
	p.Groups, p.changed = append(p.Groups, cluster.Group{ID: p.LastGroup, Partition: settled(ids)}), true
}

// mendGroup starts to replace a holder that will not stay. In an open group whose holders are all well, it
// replaces one that crowds a zone or has more work than another node would.
//
// Unlike a partition's, the move is worth trying however many holders are lost. One copy of a bundle is enough,
// since the log has its checksum, and none is needed once the log has been cut past it.
func (p *plan) mendGroup(g *cluster.Group) {
	if g.Incoming != cluster.NoNode {
		return
	}
	holders := p.membersOf(g.Replicas)
	slices.SortStableFunc(holders, func(a, b *member) int { return worstFirst(a, b, p.membersOf(g.Replicas)) })
	well := !g.Closed && count(holders, isLive) == len(holders)
	for _, from := range holders {
		rest := filter(holders, func(m *member) bool { return m != from })
		to := p.bestForGroup(holders, rest)
		if to == nil {
			return
		}
		from.groups-- // so that both are compared without this group
		if !from.staying() || well && p.compareForGroup(to, from, rest) < 0 {
			to.groups++
			if g.Incoming, g.Outgoing, g.Since, p.changed = to.ID, from.ID, p.Epoch, true; p.founding {
				g.Partition = settled(g.Next())
			}
			return
		}
		from.groups++
	}
}

// bestForGroup returns the node outside holders that best joins rest, or nil. Of equals it is the
// latest, which is the least likely to be made a member or to hold partitions.
func (p *plan) bestForGroup(holders, rest []*member) (best *member) {
	for _, m := range p.members {
		if m.takes() && !slices.Contains(holders, m) && (best == nil || p.compareForGroup(m, best, rest) <= 0) {
			best = m
		}
	}
	return best
}

// compareForGroup orders nodes by how well they would join some holders.
func (p *plan) compareForGroup(a, b *member, rest []*member) int {
	return cmp.Or(
		first(!a.full, !b.full),
		cmp.Compare(neighbours(a, rest), neighbours(b, rest)),
		first(!p.large || !a.chosen(), !p.large || !b.chosen()),
		cmp.Compare(a.groups, b.groups),
		first(!a.chosen(), !b.chosen()),
	)
}

func (p *plan) membersOf(ids []cluster.NodeID) (members []*member) {
	for _, id := range ids {
		members = append(members, p.member(id))
	}
	return members
}
