package placement

import (
	"cmp"
	"slices"

	"readgate/internal/core/cluster"
)

func (m *member) seated() bool { return m.Seat != 0 }

// votes reports whether Raft has made a voter of m's seat.
func (p *plan) votes(m *member) bool { return m.seated() && slices.Contains(p.voters, m.Seat) }

// renewSeats gives a new seat to each member that cannot run in its own, since
// it has restarted and may have forgotten what it promised there.
func (p *plan) renewSeats() {
	for _, m := range p.members {
		switch {
		case !m.live || !m.seated() || m.running == m.Seat:
		case slices.Contains(p.voters, m.running):
			// It resumed its old seat, as Raft had no majority without it, before it heard of the new one.
			m.Seat, p.changed = m.running, true
		case m.offer != m.Seat && m.offer != 0:
			m.Seat, p.changed = m.offer, true
		}
	}
}

// moveSeat takes one step toward a sequencer of the right size, on nodes that
// stay, that the operator prefers, and in different zones.
// A live member gives up its seat only after its
// successor votes, so that the move never lowers the number of faults survived.
func (p *plan) moveSeat() {
	seated := filter(p.members, (*member).seated)
	if slices.ContainsFunc(seated, func(m *member) bool { return m.live && !p.votes(m) }) {
		return // Raft is still taking the last step.
	}
	if len(seated) > p.Settings.Replicas {
		if p.unseat(worstSeated(seated)) {
			return
		}
	}
	best := p.bestForSeat()
	if best == nil || len(seated) == 0 || !p.majorityWithout(0) {
		return
	}
	worst := worstSeated(seated)
	short := count(seated, (*member).staying) < p.Settings.Replicas
	rest := filter(seated, func(m *member) bool { return m != worst })
	better := cmp.Or(first(best.PreferMember, worst.PreferMember), cmp.Compare(neighbours(best, rest), neighbours(worst, rest))) < 0
	if short || better && len(seated) == p.Settings.Replicas {
		best.Seat, p.changed = best.offer, true
		if worst.gone && len(seated) >= p.Settings.Replicas {
			p.unseat(worst)
		}
	}
}

// unseat takes m's seat away, if the voters that are left have a live majority.
func (p *plan) unseat(m *member) bool {
	if !p.majorityWithout(m.Seat) {
		return false
	}
	m.Seat, p.changed = 0, true
	return true
}

func (p *plan) majorityWithout(seat cluster.Seat) bool {
	left := count(p.voters, func(s cluster.Seat) bool { return s != seat })
	live := count(p.members, func(m *member) bool { return m.live && m.Seat != seat && m.running == m.Seat && p.votes(m) })
	return live > left/2
}

// bestForSeat returns the node that should have the next seat, or nil.
func (p *plan) bestForSeat() *member {
	candidates := filter(p.members, func(m *member) bool { return m.available() && !m.seated() && m.offer != 0 })
	if len(candidates) == 0 {
		return nil
	}
	staying := filter(p.members, func(m *member) bool { return m.seated() && m.staying() })
	return slices.MinFunc(candidates, func(a, b *member) int {
		return cmp.Or(first(a.PreferMember, b.PreferMember), cmp.Compare(neighbours(a, staying), neighbours(b, staying)))
	})
}

// worstSeated returns the member that should be the next to give up its seat.
func worstSeated(seated []*member) *member {
	return slices.MinFunc(seated, func(a, b *member) int {
		unwanted := first(!a.staying() || !a.PreferMember, !b.staying() || !b.PreferMember)
		return cmp.Or(unwanted, worstFirst(a, b, seated), cmp.Compare(b.ID, a.ID))
	})
}

// worstFirst orders a group's members by how much it would gain by replacing them.
func worstFirst(a, b *member, group []*member) int {
	return cmp.Or(
		first(a.gone, b.gone),
		first(a.Leaving, b.Leaving),
		cmp.Compare(neighbours(b, group), neighbours(a, group)),
		first(!a.live, !b.live),
	)
}
