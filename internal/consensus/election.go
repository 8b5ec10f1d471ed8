package consensus

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"readgate/internal/core/cluster"
	"readgate/internal/storage/raftlog"
)

const (
	heartbeatTicks = 5
	// leaseTicks is how long a follower ignores candidates after a leader's word,
	// and how long a leader lasts without a majority.
	leaseTicks = 28
	// A follower stands after 300 ms of silence, counted here and not by Raft, whose
	// range of one to two leases would make failover slow.
	timeoutTicks, timeoutSpreadTicks = 30, 10
	// staggerTicks lies between followers that stand. If they drew lots instead, one
	// election in ten would split the vote.
	staggerTicks = 3
	// After a lost election, or a broken connection to the leader, it takes less.
	retryTicks, retrySpreadTicks = 6, 10
	// rivalTicks is how long it leaves another to win, once that has asked for pre-votes.
	rivalTicks = 3
)

// tick drives a leader's Raft, and counts down to a follower's standing for election.
func (m *member) tick() {
	if m.raft.BasicStatus().RaftState == raft.StateLeader {
		m.raft.Tick()
		m.lastLed = time.Now()
		if m.leaderState != nil {
			m.leaderState.tick()
		}
		return
	}
	if lead := cluster.MemberID(m.raft.BasicStatus().Lead); lead != 0 && time.Since(m.lastLed) > leaseTicks*tickEvery {
		m.standIn += m.forget(lead)
	}
	m.standIn--
	//sim:plant vote-below-the-bound true 3
	if m.standIn <= 0 && !m.retiring && !m.rejoin.Behind() && time.Now().After(m.holdUntil) {
		m.standIn = retryTicks + rand.IntN(retrySpreadTicks)
		if m.raft.BasicStatus().RaftState == raft.StateCandidate {
			m.standIn += timeoutTicks // votes wait for disks, which may be slow
			m.holdUntil = time.Now().Add(time.Duration(rand.IntN(timeoutTicks)) * tickEvery)
		}
		m.yielded = false
		_ = m.raft.Campaign() // it cannot fail
	}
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
	if lead == 0 || lead == m.memberID || m.address(lead.Node()) != peer {
		return
	}
	m.standIn = 1 + m.forget(lead)
}

// forget gives up on the leader, and returns the ticks to leave to those who stand first.
func (m *member) forget(lead cluster.MemberID) int {
	_ = m.raft.ForgetLeader() // it cannot fail
	others := slices.DeleteFunc(m.applied.voters(), func(s cluster.MemberID) bool { return s == lead })
	return staggerTicks * max(0, slices.Index(others, m.memberID))
}

// handOver asks the voter that is furthest along to lead. It reports whether
// this member still leads and has anyone to ask.
func (m *member) handOver() bool {
	status := m.raft.Status()
	if status.RaftState != raft.StateLeader {
		return false
	}
	var heir uint64
	for id, p := range status.Progress {
		// Nothing is ordered while a transfer is tried, so one to a dead voter must not be.
		if memberID := cluster.MemberID(id); memberID == m.memberID || p.IsLearner || !m.applied.grants(memberID) || !m.running(memberID) {
			continue
		}
		if heir == raft.None || p.Match > status.Progress[heir].Match {
			heir = id
		}
	}
	if heir != raft.None && status.LeadTransferee == raft.None {
		m.raft.TransferLeader(heir)
	}
	return heir != raft.None
}
