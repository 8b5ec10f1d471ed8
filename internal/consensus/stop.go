package consensus

import (
	"context"
	"slices"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/core/rejoin"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
)

// How a voter stops, so that the cluster can go on with any two of its three members afterwards.
// Package rejoin says what a stop note proves. This file chooses which one to leave, and every choice is safe.
//
//  1. BeginStop: its heartbeats say that it is stopping. If it is one of a pair, the leader gives
//     the third member its vote back, since the pair can commit nothing more anyway.
//  2. HandOver waits for that, and for the peers to say whether they are stopping too.
//  3. Stop ends Raft, stores the stop note, and bids the deputy farewell.
//  4. If the third member is still silent when the node is back, the pair forms again before the node is ready.

// stopReplicas is the only number of replicas with which a voter leaves a stop note. Of five, two can be away without one.
const stopReplicas = 3

// threeVotersWait bounds a wait that must leave time to hand over the lead.
const threeVotersWait = 500 * time.Millisecond

// farewellTimeout is how long a process that is ending waits for its last message to leave.
const farewellTimeout = time.Second

// stops is what a node knows of clean stops that are under way.
type stops struct {
	began   time.Time                    // of this process, or zero
	heard   map[cluster.NodeID]time.Time // when each node, this one included, last said that it is stopping
	answers map[cluster.NodeID]heard     // the last reply of each sound voter since began
}

// BeginStop tells the other members that the node is about to stop. It goes on voting until Stop.
func (p *Peer) BeginStop() { p.post(p.beginStop) }

func (p *Peer) beginStop() {
	if p.stops.began.IsZero() {
		p.stops.began = time.Now()
		p.sendHeartbeats()
	}
}

// hearOfStop takes in whether a node's heartbeat says that it is stopping.
func (p *Peer) hearOfStop(node cluster.NodeID, stopping bool) {
	if !stopping {
		delete(p.stops.heard, node)
		return
	}
	if node != p.Self.ID && !p.stops.began.IsZero() && !p.stopsToo(node) && p.rejoin.Voters().Of(node) != 0 {
		p.Logger.Debug("another voter is stopping too", "peer", node)
	}
	p.stops.heard[node] = time.Now()
}

// hearDuringStop takes in a reply, if this process is stopping.
func (p *Peer) hearDuringStop(e heard) {
	if voter := p.rejoin.Voters().Of(e.From); p.stops.began.IsZero() || voter == 0 || !slices.Contains(e.Kept, voter) {
		return
	}
	if _, known := p.stops.answers[e.From]; !known {
		p.Logger.Debug("a voter has answered since the stop began", "peer", e.From)
	}
	p.stops.answers[e.From] = e
}

// stopsToo reports whether a node's stop has overlapped with that of this process.
func (p *Peer) stopsToo(node cluster.NodeID) bool { return !p.stops.heard[node].Before(p.stops.began) }

// aVoterStops reports whether the sequencer is about to lose a voter, or has just lost one.
func (m *member) aVoterStops() bool {
	return slices.ContainsFunc(m.applied.voters(), func(voter cluster.MemberID) bool {
		return time.Since(m.stops.heard[voter.Node()]) < timing.LiveWithin
	})
}

// recalledInVain returns the member that got its vote back at a stop and has stayed silent, or 0.
func (m *member) recalledInVain() cluster.MemberID {
	if id := m.applied.recalled; id != 0 && time.Since(m.hosts.Last(id.Node()).At) >= m.excuseAfter() {
		return id
	}
	return 0
}

// awaitsPair reports whether a stop has dissolved a pair, which has yet to form again. Until then neither of the two may lose power.
func (m *member) awaitsPair() bool {
	id := m.recalledInVain()
	if id == 0 || m.aVoterStops() {
		return false
	}
	voters := m.applied.voterSet()
	return slices.Contains(voters.Outgoing, id) || len(voters.Members) == stopReplicas && slices.Contains(voters.Members, id)
}

// excusedThird returns the member ID of a third member that has no vote while the other two go on
// as a pair, or 0. See shouldExcuse.
func excusedThird(known *cluster.Map, voters []cluster.MemberID) cluster.MemberID {
	if known == nil || known.Settings.Replicas != stopReplicas || len(voters) != 2 {
		return 0
	}
	for _, n := range known.Nodes {
		if n.MemberID != 0 && rejoin.MemberOf(n.ID, voters) == 0 {
			return n.MemberID
		}
	}
	return 0
}

// hasRun reports whether the ID that excusedThird returns is on its node's disk. A node may fail before it hears
// that it has been granted a new one. With a vote under that ID, its sound disk would count as one that has forgotten.
//
// If the node has not reported to this leader, the log tells: a new ID becomes a learner, and an excused voter does not.
func (o *leaderState) hasRun(third cluster.MemberID) bool {
	if r, ok := o.reports[third.Node()]; ok {
		return slices.Contains(r.Kept, third)
	}
	return !slices.Contains(o.applied.conf.GetLearners(), uint64(third))
}

// defersFourth reports whether a node must wait for its vote, since a voter that is stopping can leave no stop note among four.
func (o *leaderState) defersFourth(node cluster.NodeID) bool {
	voters := o.applied.voters()
	return o.current.Settings.Replicas == stopReplicas && len(voters) == stopReplicas && rejoin.MemberOf(node, voters) == 0 && o.aVoterStops()
}

// awaitsThreeVoters reports whether the node is a voter whose leader has yet to bring the voters to three.
func (p *Peer) awaitsThreeVoters() bool {
	m := p.member
	if m == nil || m.leader() == 0 || m.applied.cluster == nil || m.applied.cluster.Settings.Replicas != stopReplicas {
		return false
	}
	voters := m.applied.voters()
	return slices.Contains(voters, m.memberID) && (m.applied.joint() || len(voters) > stopReplicas || excusedThird(m.applied.cluster, voters) != 0)
}

// HandOver prepares the node for Stop. It passes the lead to another member, if this node has it,
// and keeps the node from taking it again. It returns when that is done or ctx ends.
func (p *Peer) HandOver(ctx context.Context) {
	deadline := time.Now().Add(threeVotersWait)
	p.while(ctx, func() bool {
		p.beginStop()
		p.retiring = true
		if p.awaitsThreeVoters() && time.Now().Before(deadline) {
			return true
		}
		return p.member != nil && p.member.handOver() || (p.leavesStopNote() || p.stopUnknown()) && time.Since(p.stops.began) < timing.StopNotice
	})
}

// stopUnknown reports whether a leader has yet to put the stop in the map. Without that, the node's partitions would soon go to other nodes.
func (p *Peer) stopUnknown() bool {
	known := p.Directory.Map()
	if _, led := p.Directory.Leader(); !led || known == nil || len(known.Nodes) <= known.Settings.Replicas {
		return false
	}
	own := known.Node(p.Self.ID)
	return own != nil && !own.Stopping
}

// while runs a step on the peer's goroutine, each tick, until that reports false or ctx ends.
func (p *Peer) while(ctx context.Context, step func() bool) {
	for {
		again := make(chan bool, 1)
		p.post(func() { again <- step() })
		select {
		case still := <-again:
			if !still {
				return
			}
			time.Sleep(timing.RaftTick)
		case <-ctx.Done():
			return
		}
	}
}

// leavesStopNote reports whether a stop note is of use. It is not if the rejoin.Note in memory will
// reach the next process, since that proves more and needs no deputy.
func (p *Peer) leavesStopNote() bool {
	known := p.Directory.Map()
	return !p.OneHost && !p.NoteLasts && p.rejoin.Resumable() != 0 && (known == nil || known.Settings.Replicas == stopReplicas)
}

// chooseDeputy returns the one peer that the next process is likely to meet. It returns none, and true, if both stop with this one.
// If both stay up it reports false: they need no help, and a deputy would only keep the node from going on with the other.
func (p *Peer) chooseDeputy() (deputy cluster.NodeID, useful bool) {
	var staying, stopping []cluster.NodeID
	for _, voter := range p.rejoin.Voters().Members {
		switch _, answered := p.stops.answers[voter.Node()]; {
		case voter.Node() == p.Self.ID:
		case p.stopsToo(voter.Node()):
			stopping = append(stopping, voter.Node())
		case answered:
			staying = append(staying, voter.Node())
		}
	}
	if len(staying) > 1 { // one may have failed during a long drain
		staying = slices.DeleteFunc(staying, func(id cluster.NodeID) bool { return time.Since(p.stops.answers[id].at) > timing.SilentAfter })
	}
	// One that has just started may need this node's reply for its proof, which only a deputy can then give.
	if proven := slices.DeleteFunc(slices.Clone(staying), func(id cluster.NodeID) bool { return p.stops.answers[id].unproven }); len(proven) > 0 {
		staying = proven
	}
	switch {
	case len(staying) > 0:
		return staying[0], len(staying) == 1
	case p.rejoin.DeputyOf() != cluster.NoNode: // that one can go on with no other
		return p.rejoin.DeputyOf(), true
	case len(stopping) == 1:
		return stopping[0], true
	}
	return cluster.NoNode, len(stopping) > 0
}

// LeaveStopNote ends a stop that BeginStop or HandOver began. Call it after Stop, and before the log and the endpoint close.
func (p *Peer) LeaveStopNote() {
	deputy, useful := p.chooseDeputy()
	// The proof may rest on a vouch whose loss only the note in memory has so far.
	undeclared := p.vouch.Member == p.rejoin.Resumable() && !slices.Contains(p.hosts.Roster().Losses, p.vouch.Loss)
	if p.stops.began.IsZero() || !useful || undeclared || !p.leavesStopNote() {
		return
	}
	p.member = nil
	last, heard := p.stops.answers[deputy]
	farewell := p.replyTo(&cluster.Node{ID: deputy}, nil) // which names the tenure that is about to end
	note, left := p.rejoin.Stop(deputy)
	if !left {
		return
	}
	p.Log.Claim(p.rejoin.Claim())
	p.Log.SetStopNote(note)
	p.Logger.Info("leaving a stop note", "deputy", deputy)
	if heard {
		farewell.asker, farewell.Farewell = last.Incarnation, true
		p.RPC.Notify(last.address, rpc.HeartbeatReply, farewell)
		p.RPC.Flush(transport.Control, farewellTimeout, []string{last.address})
	}
}
