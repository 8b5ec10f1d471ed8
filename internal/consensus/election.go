package consensus

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/storage/raftlog"
)

const (
	// rivalTicks is how long a member waits for a rival to win, once that has asked for pre-votes.
	rivalTicks = 3
)

// tick drives a leader's Raft, and counts down to a follower's standing for election.
func (m *member) tick() {
	m.reviewHaste()
	if m.raft.BasicStatus().RaftState == raft.StateLeader {
		m.tickRaft()
		m.lastLed = time.Now()
		if m.leaderState != nil {
			if m.leaderState.reviewDisk(); m.leaderState.yielding {
				m.gaveWay.at = time.Now() // see wouldLead
			}
			m.leaderState.tick()
		}
		return
	}
	switch lead, early := cluster.MemberID(m.raft.BasicStatus().Lead), m.vigil.givesUp(time.Now(), m.lastLed); {
	case lead == 0:
	case time.Since(m.lastLed) > lease:
		m.standIn += m.forget(lead)
	case early && !m.board.Laden():
		//sim:probe punctual leader given up early
		m.standIn = 1 + timing.TimeoutTicks - timing.LeaseTicks + m.giveUpEarly(lead) // by when the others have given it up too
	}
	if m.storingVote() {
		return // the election has not had its time
	}
	m.standIn--
	//sim:plant vote-below-the-bound true 3
	if m.standIn <= 0 && !m.retiring && m.fitToLead() && !m.rejoin.Behind() && time.Now().After(m.holdUntil) {
		m.standIn = timing.RetryTicks + rand.IntN(timing.RetrySpreadTicks)
		if m.raft.BasicStatus().RaftState == raft.StateCandidate {
			m.standIn += m.electionTicks() // its pre-votes may be as slow as the votes were
			m.holdUntil = time.Now().Add(time.Duration(rand.IntN(timing.TimeoutTicks)) * timing.RaftTick)
		}
		m.yielded = false
		_ = m.raft.Campaign() // it cannot fail
	}
}

// tickRaft advances a leader's timers.
func (m *member) tickRaft() {
	if m.leaderState == nil && m.ticks%timing.NewLeaderSlowdown != 0 {
		return
	}
	before := m.raft.BasicStatus()
	m.raft.Tick()
	// Raft gives a transfer up after one lease. If a commit takes longer, new entries would keep any heir from catching up.
	if before.LeadTransferee != raft.None && m.raft.BasicStatus().LeadTransferee == raft.None && before.GetCommit() < m.Log.Standing().LastIndex {
		m.handOver()
	}
}

// receive hands Raft a message from a member, this one included, and restarts the countdown if that calls for it.
func (m *member) receive(msg *pb.Message) {
	before := m.raft.BasicStatus()
	_ = m.raft.Step(msg) // it refuses only messages that it has no use for
	switch status := m.raft.BasicStatus(); {
	case msg.GetFrom() == uint64(m.memberID) && status.GetTerm() == before.GetTerm():
	case status.Lead == msg.GetFrom() && status.GetTerm() == msg.GetTerm():
		m.vigil.hear(time.Now(), m.lastLed, status.GetTerm())
		m.lastLed, m.holdUntil, m.standIn = time.Now(), time.Time{}, timing.TimeoutTicks
	case status.GetTerm() > before.GetTerm():
		m.election = status.GetTerm()
		m.standIn = m.electionTicks()
	}
}

// storingVote reports whether the member's vote in the latest election still waits for its disk.
func (m *member) storingVote() bool { return m.Log.Durable().Term < m.election }

// electionTicks returns how long to leave to the latest election. To stand again discards the
// votes that are on their way, and only failure shows that they need longer. So the time doubles with each
// term in which nothing has committed.
func (m *member) electionTicks() int {
	doublings := min(m.election-min(m.election, m.applied.term+1), timing.MaxElectionDoublings)
	return timing.TimeoutTicks<<doublings + rand.IntN(timing.TimeoutSpreadTicks<<doublings)
}

// makeWay keeps this member from splitting the vote with one that is asking for
// pre-votes, which would cost another timeout. If both have asked at once, the
// longer log goes on, or else the higher member ID.
func (m *member) makeWay(rival *pb.Message) {
	own, theirs := m.Log.Standing(), raftlog.Standing{LastTerm: rival.GetLogTerm(), LastIndex: rival.GetIndex()}
	if !theirs.Behind(own) {
		m.standIn = max(m.standIn, rivalTicks)
		m.yielded = m.yielded || own.Behind(theirs) || uint64(m.memberID) < rival.GetFrom()
	}
}

// onLost starts an election at once if the leader's process seems to be gone.
// If it is not, the other members still hear it and refuse their pre-votes.
func (m *member) onLost(peer string) {
	lead := cluster.MemberID(m.raft.BasicStatus().Lead)
	if lead == 0 || lead == m.memberID || m.hosts.Address(lead.Node()) != peer {
		return
	}
	m.standIn = 1 + m.forget(lead)
}

// forget gives up on the leader, and returns the ticks to leave to those who stand first.
func (m *member) forget(lead cluster.MemberID) int {
	m.Logger.Info("giving up on the leader", "peer", lead.Node(), "silent", time.Since(m.lastLed).Round(time.Millisecond))
	_ = m.raft.ForgetLeader() // it cannot fail
	others := slices.DeleteFunc(m.applied.voters(), func(s cluster.MemberID) bool { return s == lead })
	if known := m.applied.cluster; known != nil {
		slices.SortStableFunc(others, func(a, b cluster.MemberID) int { return known.LeadRank(a.Node()) - known.LeadRank(b.Node()) })
	}
	prompt := slices.DeleteFunc(others, m.slow)
	if m.slow(m.memberID) {
		return timing.StaggerTicks * len(prompt)
	}
	return timing.StaggerTicks * max(0, slices.Index(prompt, m.memberID))
}

// handOver asks the voter that is furthest along to lead, and a slow one only if there is no other.
// It reports whether this member still leads and has anyone to ask.
func (m *member) handOver() bool {
	status := m.raft.Status()
	if status.RaftState != raft.StateLeader {
		return false
	}
	var heir uint64
	for id, p := range status.Progress {
		// Nothing is ordered while a transfer is tried, so one to a dead voter must not be.
		if memberID := cluster.MemberID(id); memberID == m.memberID || p.IsLearner || !m.applied.grants(memberID) || !m.hosts.Running(memberID) {
			continue
		}
		slow, slowHeir := m.slow(cluster.MemberID(id)), m.slow(cluster.MemberID(heir))
		if heir == raft.None || slowHeir && !slow || slowHeir == slow && p.Match > status.Progress[heir].Match {
			heir = id
		}
	}
	if heir != raft.None && status.LeadTransferee == raft.None {
		m.raft.TransferLeader(heir)
	}
	return heir != raft.None
}
