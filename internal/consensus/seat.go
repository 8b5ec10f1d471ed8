package consensus

import (
	"math/rand/v2"
	"slices"
	"time"

	"readgate/internal/cluster"
	"readgate/internal/raftlog"
)

// How a node gets back into Raft.
//
// If the other members can keep a leader without it, a node does not trust its
// disk at all. It offers a new seat; the leader removes the old one, adds the new
// one as a learner, and promotes it once it has caught up. A new seat has promised
// nothing, so it can break no promise.
//
// If they cannot (all lost power, or one is dead), someone's disk has to count. The
// node resumes its old seat, unless the disk is empty or a peer remembers it further
// along. It then votes in no term that a peer has seen, and lets the member with the
// longest log stand first, in case its own is older than anyone noticed.

const (
	// stragglerWait is how long a majority waits for the other members' word.
	stragglerWait = 1500 * time.Millisecond
	// electionWait is how long a node leaves a majority of seated peers to elect.
	electionWait = 3 * time.Second
)

// A search is what a node has heard since it started, while it has no seat.
type search struct {
	standing   raftlog.Standing
	voters     []cluster.Seat // as its own disk has them
	echoes     map[cluster.NodeID]heard
	leaderless time.Time // when it began, or last heard of a leader
}

type heard struct {
	*echo
	at time.Time
}

// newSearch returns nil if the disk has no seat to resume.
func (p *Peer) newSearch() *search {
	standing := p.Log.Standing()
	if standing.Seat == 0 || standing.LastIndex == 0 {
		return nil
	}
	voters, err := committedVoters(p.Log)
	if err != nil {
		p.Fatal(err)
		return nil
	}
	return &search{standing: standing, voters: voters, echoes: map[cluster.NodeID]heard{}, leaderless: time.Now()}
}

func (s *search) hear(e *echo) {
	s.echoes[e.from] = heard{e, time.Now()}
	if e.follows {
		s.leaderless = time.Now()
	}
}

// outdated reports whether a peer has known this node's disk further along.
func (s *search) outdated() bool {
	for _, e := range s.echoes {
		if s.standing.Mark.Before(e.yours) {
			return true
		}
	}
	return false
}

// needed reports whether the cluster can get a leader with the old seat, and
// cannot without it.
func (s *search) needed() bool {
	present, seated := 0, 0
	for _, voter := range s.voters {
		e, ok := s.echoes[voter.Node()]
		ok = ok && time.Since(e.at) < silentAfter
		if ok && e.follows {
			return false
		}
		if ok || voter.Node() == s.standing.Seat.Node() {
			present++
		}
		if ok && e.seated && e.standing.Seat == voter {
			seated++
		}
	}
	majority, waited := len(s.voters)/2+1, time.Since(s.leaderless)
	switch {
	case seated >= majority:
		return waited > electionWait
	case present == len(s.voters):
		return true
	default:
		return present >= majority && waited > stragglerWait
	}
}

// reviewSeat starts or stops Raft on this node, as the map and the peers require.
func (p *Peer) reviewSeat() {
	var granted cluster.Seat
	known := p.Directory.Map()
	if known != nil && known.Node(p.Self.ID) != nil {
		granted = known.Node(p.Self.ID).Seat
	}
	switch {
	case p.member == nil && granted == p.offer:
		p.Logger.Info("taking a new seat in the sequencer", "seat", granted)
		p.Log.TakeSeat(granted, known.Epoch)
		p.sit(0)
	case p.member != nil && p.member.retired(known, granted):
		p.stand("the seat has gone to another")
	case p.search != nil && p.search.outdated():
		p.Logger.Warn("this disk is older than peers remember; waiting for a new seat")
		p.search = nil
	case p.search != nil && p.search.needed():
		p.resume()
	}
}

func (p *Peer) resume() {
	own := p.search.standing
	term, holdOff := own.Term, time.Duration(0)
	for _, e := range p.search.echoes {
		term = max(term, e.standing.Term)
		if own.Behind(e.standing) && slices.Contains(p.search.voters, e.standing.Seat) {
			holdOff = stragglerWait + time.Second
		}
	}
	p.Logger.Info("resuming the seat on this disk, as the sequencer has no majority without it", "seat", own.Seat)
	p.Log.SkipTo(term)
	p.sit(holdOff)
}

// sit starts Raft in the log's seat.
func (p *Peer) sit(holdOff time.Duration) {
	p.search, p.offer = nil, cluster.NewSeat(p.Self.ID, rand.Uint64())
	var err error
	if p.member, err = newMember(p, holdOff); err != nil {
		p.Fatal(err)
	}
}

// stand stops Raft. The node will only ever run it again in a new seat.
func (p *Peer) stand(reason string) {
	p.Logger.Info("leaving the sequencer", "seat", p.member.seat, "reason", reason)
	p.member = nil
	p.voting.Store(false)
}
