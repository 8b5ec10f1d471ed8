package consensus

import (
	"math/rand/v2"
	"slices"
	"time"

	"readgate/internal/core/cluster"
)

// How a node gets back into Raft.
//
// If the other members can keep a leader without it, a node does not trust its
// disk at all. It offers a new seat; the leader adds that as a learner, and once it
// has caught up promotes it in place of the old one. A new seat has promised nothing,
// so it can break no promise. The voters are never fewer than the replicas, and there
// are two ways to swap them:
//
//   - If the node's disk keeps the old seat's promises, both seats are one acceptor
//     under two names. One entry swaps them, and at every step the node can stand in
//     for a second one that is lost. A joint configuration would need both names at once.
//   - If it does not, the old seat may be alive on a host that was given up for dead.
//     Each could then make a majority with half of the others, so the swap takes joint
//     consensus. The node has lost its data, so the cluster is not owed a second loss.
//
// If they cannot (all lost power, or one is dead), someone's disk has to count. The
// node resumes the seat that has its vote, even from the middle of a swap, unless the
// disk never held that seat or a peer remembers it further along. It then votes in no
// term that a peer has seen, and lets the member with the longest log stand first, in
// case its own is older than anyone noticed.
//
// In a cluster of two, nothing is elected or committed without both. One disk then
// holds every promise, so the other node may resume its seat whatever it has forgotten.

const (
	// stragglerWait is how long a majority waits for the other nodes' word.
	stragglerWait = 1500 * time.Millisecond
	// electionWait is how long a node leaves a majority of seated peers to elect.
	electionWait = 3 * time.Second
	// recentSeats is how many seats, besides a voter, a disk is ready to go back to.
	// One of them may be about to be promoted.
	recentSeats = 2
)

// A search is what a node knows of whether the sequencer needs the word of its disk.
type search struct {
	roll       roll // the latest known
	echoes     map[cluster.NodeID]heard
	leaderless time.Time // when the node started, or last heard of a leader
	// outdated is set if the disk has lost promises, until the node takes a new seat.
	outdated bool
}

type heard struct {
	*echo
	address string
	at      time.Time
}

func (p *Peer) beginSearch() {
	own, err := committedRoll(p.Log)
	if err != nil {
		p.Fatal(err)
	}
	p.search = search{roll: own, echoes: map[cluster.NodeID]heard{}, leaderless: time.Now()}
}

// hear takes in a peer's answer to this life of the node.
func (p *Peer) hear(from string, e *echo) {
	s := &p.search
	s.echoes[e.from] = heard{e, from, time.Now()}
	if e.follows {
		s.leaderless = time.Now()
	}
	if e.roll.index > s.roll.index {
		s.roll = e.roll
	}
	//sim:plant trusted-old-disk false
	if p.member == nil && !s.outdated && p.Log.Standing().Mark.Before(e.yours) {
		//sim:probe old disk noticed
		p.Logger.Warn("this disk is older than peers remember; waiting for a new seat")
		s.outdated = true
	}
	// Another host may have had this node's number for a while. A voter that has caught
	// up since must not pass for an old disk at its next start.
	if m := p.member; m != nil && m.leader() != 0 && p.Voting() && m.applied.stamp.Time >= e.stamp.Time {
		p.Log.Overtake(e.yours)
	}
}

// needed reports whether the cluster can get a leader with a voter, and cannot
// without it.
func (s *search) needed(seat cluster.Seat, seedsAnswered bool) bool {
	present, seated := 0, 0
	for _, voter := range s.roll.voters {
		e, ok := s.echoes[voter.Node()]
		ok = ok && time.Since(e.at) < silentAfter
		if ok && e.follows {
			return false
		}
		if ok || voter == seat {
			present++
		}
		if ok && e.seated && e.standing.Seat == voter {
			seated++
		}
	}
	majority, waited := len(s.roll.voters)/2+1, time.Since(s.leaderless)
	switch {
	case seated >= majority:
		return waited > electionWait
	case present == len(s.roll.voters) && seedsAnswered:
		return true
	default:
		return present >= majority && waited > stragglerWait
	}
}

// seedsAnswered reports whether every other node that this one was told of has given its
// word. If the voters' disks are all old, only a node that took a seat later knows it.
func (p *Peer) seedsAnswered() bool {
	answered := map[string]bool{p.Self.Address: true}
	for _, e := range p.search.echoes {
		answered[e.address] = true
	}
	return !slices.ContainsFunc(p.Seeds, func(seed string) bool { return !answered[seed] })
}

// reviewSeat starts or stops Raft on this node, as the map and the peers require.
func (p *Peer) reviewSeat() {
	var granted cluster.Seat
	known := p.Directory.Map()
	if known != nil && known.Node(p.Self.ID) != nil {
		granted = known.Node(p.Self.ID).Seat
	}
	switch voter := p.idleVoter(); {
	case p.member == nil && granted == p.offer:
		p.takeSeat(granted, known.Epoch)
	case p.member != nil && p.member.retired(known, granted):
		p.vacate("the seat has gone to another")
	case p.member != nil && p.member.missesRoll() && p.Log.Commit(p.search.roll.index, p.search.roll.term):
		p.Logger.Info("applying a change of voters that a peer knows to have committed")
		p.sit(0)
	case voter != 0 && p.search.needed(voter, p.seedsAnswered()):
		p.resume(voter)
	case voter == 0 && p.member == nil && p.search.leansOnPartner(known, p.Self.ID):
		p.retakeSeat(known.Epoch)
	case p.member == nil && granted == 0 && known != nil && known.Epoch >= p.Log.Standing().Mark.Epoch && p.search.forgotten(p.Self.ID):
		if p.Log.Discard() {
			//sim:probe former member's log dropped
			p.Logger.Info("dropping the log, as this node is no longer a member of the sequencer")
		}
	}
}

// leansOnPartner reports whether the node is one of two, and the other has a seat
// and no leader.
func (s *search) leansOnPartner(known *cluster.Map, self cluster.NodeID) bool {
	if known == nil || known.Settings.Replicas != 2 || len(known.Nodes) != 2 || len(s.roll.voters) != 2 || s.voterOf(self) == 0 {
		return false
	}
	partner := s.roll.voters[1-slices.Index(s.roll.voters, s.voterOf(self))]
	e, ok := s.echoes[partner.Node()]
	return ok && e.seated && e.standing.Seat == partner && time.Since(s.leaderless) > stragglerWait
}

func (s *search) voterOf(id cluster.NodeID) cluster.Seat { return seatOf(id, s.roll.voters) }

// forgotten reports whether every voter has lately said that a node is not one of
// them. Until then one might have to ask for its vote, or to learn from its log.
func (s *search) forgotten(id cluster.NodeID) bool {
	return len(s.roll.voters) > 0 && !slices.ContainsFunc(s.roll.voters, func(voter cluster.Seat) bool {
		e, ok := s.echoes[voter.Node()]
		return !ok || time.Since(e.at) > silentAfter || !e.follows || !slices.Equal(e.roll.voters, s.roll.voters) || voter.Node() == id
	})
}

// countable is false while the node has a voter that it does not run, whatever the
// map says, and while it has yet to relieve the voter whose place it takes.
func (p *Peer) countable() bool {
	voter, m, known := p.search.voterOf(p.Self.ID), p.member, p.Directory.Map()
	if voter == 0 || m == nil || m.seat != voter || known == nil {
		return voter == 0 && (m == nil || m.relieved)
	}
	m.relieved = m.relieved || len(p.search.roll.voters) <= known.Settings.Replicas
	return m.relieved
}

// missesRoll reports whether the member has no leader to tell it that the voters
// have changed. Until it knows, it would ask for the vote of a seat that nobody runs.
func (m *member) missesRoll() bool {
	return m.search.roll.index > m.applied.index && m.leader() == 0 &&
		(m.applied.joint() || !slices.Equal(m.search.roll.voters, m.applied.voters()))
}

// keptSeats returns the seats whose promises the disk keeps, as far as anyone knows.
func (p *Peer) keptSeats() []cluster.Seat {
	if p.search.outdated {
		return nil
	}
	return p.Log.Seats()
}

// idleVoter returns the voter that the node could resume, if it has no leader, or 0.
func (p *Peer) idleVoter() cluster.Seat {
	voter := p.search.voterOf(p.Self.ID)
	if p.member != nil && (p.member.seat == voter || p.member.leader() != 0) || !slices.Contains(p.keptSeats(), voter) {
		return 0
	}
	return voter
}

func (p *Peer) takeSeat(seat cluster.Seat, epoch uint64) {
	//sim:probe new seat taken
	p.Logger.Info("taking a new seat in the sequencer", "seat", seat)
	var former []cluster.Seat
	kept := p.keptSeats()
	for i, s := range kept {
		if i >= len(kept)-recentSeats || slices.Contains(p.search.roll.voters, s) {
			former = append(former, s)
		}
	}
	p.Log.TakeSeat(seat, epoch, former)
	p.search.outdated = false
	p.sit(0)
}

// retakeSeat resumes the node's voter on a disk that has forgotten its promises.
func (p *Peer) retakeSeat(epoch uint64) {
	seat := p.search.voterOf(p.Self.ID)
	p.Log.TakeSeat(seat, epoch, nil)
	p.search.outdated = false
	p.resume(seat)
}

func (p *Peer) resume(seat cluster.Seat) {
	//sim:probe old seat resumed
	own := p.Log.Standing()
	term, holdOff := own.Term, time.Duration(0)
	for _, e := range p.search.echoes {
		term = max(term, e.standing.Term)
		if own.Behind(e.standing) && slices.Contains(p.search.roll.voters, e.standing.Seat) {
			//sim:plant trusted-old-disk skip
			holdOff = stragglerWait + time.Second
		}
	}
	p.Logger.Info("resuming a seat on this disk, as the sequencer has no majority without it", "seat", seat)
	p.Log.Resume(seat, term)
	p.sit(holdOff)
}

// sit starts Raft in the log's seat.
func (p *Peer) sit(holdOff time.Duration) {
	p.offer = cluster.NewSeat(p.Self.ID, rand.Uint64())
	p.voting.Store(false)
	var err error
	if p.member, err = newMember(p, holdOff); err != nil {
		p.Fatal(err)
	}
}

// vacate stops Raft, and leaves the seat.
func (p *Peer) vacate(reason string) {
	p.Logger.Info("leaving the sequencer", "seat", p.member.seat, "reason", reason)
	p.member = nil
	p.voting.Store(false)
}
