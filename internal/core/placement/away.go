package placement

import (
	"cmp"
	"slices"

	"readgate/internal/core/cluster"
)

// waitForStopped leaves a node that has stopped cleanly its partitions, for as long as the cluster's settings say. It is
// likely to come back with them, and they are all the cluster's data. Its vote and its groups have gone to others
// by now: those cost little to move, and every request depends on them.
//
// The wait ends early if one of its partitions is at risk: it has no live majority with room, or has lost a replica that is not expected back.
func (p *plan) waitForStopped() {
	waited := filter(p.members, func(m *member) bool { return m.gone && m.expected })
	if len(waited) == 0 {
		return
	}
	needed := map[*member]bool{}
	for i := range p.Partitions {
		replicas := p.membersOf(p.Partitions[i].Replicas)
		storing := count(replicas, func(m *member) bool { return m.live && !m.full })
		if 2*storing <= len(replicas) || count(replicas, func(m *member) bool { return m.gone && !m.expected }) > 0 {
			for _, m := range replicas {
				needed[m] = true
			}
		}
	}
	for _, m := range waited {
		if !needed[m] {
			//sim:probe stopped node waited for
			m.gone, m.away = false, true
		}
	}
}

// Where members hold fewer partitions than other nodes, a vote that moved for good would move partitions after all.
// So there a stopped node only lends its vote. It gets that back on its return, and nothing is balanced until then.

// lendsVote reports whether a member that is losing its vote should have it back.
func (p *plan) lendsVote(m *member) bool {
	return m.expected && !m.emptying() && (p.large || len(p.members) >= lightenAtNodes)
}

// endLoans is called when the members are as they should be. Only a node that is still expected is then owed a vote.
func (p *plan) endLoans() {
	for _, m := range p.members {
		if m.LentVote && !m.expected {
			m.LentVote, p.changed = false, true
		}
	}
}

// borrowerFirst orders first the member that has a lent vote, if any: it has kept the partitions of a node that is no member.
func (p *plan) borrowerFirst(a, b *member) int {
	if !slices.ContainsFunc(p.members, func(m *member) bool { return m.LentVote }) {
		return 0
	}
	held := func(m *member) int {
		return count(p.Partitions, func(part cluster.Partition) bool { return part.Holds(m.ID) })
	}
	return cmp.Or(first(!a.LentVote, !b.LentVote), cmp.Compare(held(b), held(a)))
}
