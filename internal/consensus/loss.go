package consensus

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/rejoin"
	"readgate/internal/core/sequencer"
	"readgate/internal/net/wire"
)

// A vouch is an operator's word that lets a node vote without proof of its disk. Most vouches let the
// cluster go on with a log that may lack committed entries. Such a vouch is a loss. Agents still remember
// the reads and the versions of those entries, so the cluster goes into quarantine, as after a restore.
//
// The invariants are:
//
//  1. A node that runs Raft on such a vouch has the loss in its roster. The roster is stored before any
//     vote, and every Raft message carries its losses. So a leader whose election rests on the vouch knows of it.
//  2. A leader that knows of a loss which its map does not cover orders nothing, and tells no node that it leads.
//     It first commits one batch that prunes every session and moves the position above all that may have been given out.
//
// The operator's command could ask the leader for the quarantine once the vouch has succeeded. But agents are retrying
// all the time, and would get in first. The node could keep the loss in memory. But all might lose power
// once it has caught up, and before the batch has committed, and its disk would then pass for a sound one.

// mayLackCommits reports whether some voters may have committed something that no unbroken one among them has.
func mayLackCommits(voters []cluster.MemberID, unbroken func(cluster.MemberID) bool) bool {
	return 2*len(slices.DeleteFunc(slices.Clone(voters), unbroken)) > len(voters)
}

// vouchIsLoss reports whether a vouch for this node, now, would be a loss.
//
// The operator may be wrong, so the word itself counts for nothing here. Only a voter
// that has run without a break since it last committed is sure to be on no older copy.
func (p *Peer) vouchIsLoss() bool {
	unbroken := func(voter cluster.MemberID) bool {
		e, heard := p.search.replies[voter.Node()] // which has none of this node's own
		return heard && slices.Contains(e.Kept, voter) && e.member == voter && e.unbroken
	}
	set := p.rejoin.Voters()
	return mayLackCommits(set.Members, unbroken) || mayLackCommits(set.Outgoing, unbroken)
}

// warnOfLoss says so, if the word for this node that a wait asks for would be a loss.
func (p *Peer) warnOfLoss(w *Waiting) {
	if w == nil || w.GiveUp == "" && (w.Command == "" || !p.vouchIsLoss()) {
		return
	}
	w.Quarantine = true
	w.Reason += " (that may lose reads and revocations too, so every session will be in quarantine, and every issued token suspended, as after a restore)."
}

// noteLoss takes in that the node has had a vouch which is a loss. The cluster hears of that only once the node
// uses the vouch: one that is given on the wrong side of a cut must not put a cluster that serves in quarantine.
func (p *Peer) noteLoss() {
	p.vouch = rejoin.Vouch{Member: p.rejoin.Voters().Of(p.Self.ID), Loss: cluster.LossID(rand.Uint64() | 1)}
	p.Log.NoteVouch(p.vouch) // the next process may use the vouch too
	p.declareLoss()
}

// declareLoss puts the loss in the roster, if the node is running Raft under the member ID that was vouched for.
func (p *Peer) declareLoss() {
	//sim:plant vouch-without-quarantine false
	if p.member != nil && p.member.memberID == p.vouch.Member {
		p.extendRoster(cluster.Roster{Losses: []cluster.LossID{p.vouch.Loss}})
	}
}

// owesQuarantine reports whether the member knows of a loss that its log does not cover.
func (m *member) owesQuarantine() bool { return !m.applied.cluster.Covers(m.hosts.Roster().Losses) }

// reviewQuarantine ends the term of a leader that has come to owe a quarantine.
func (p *Peer) reviewQuarantine() {
	if p.leaderState() != nil && p.member.owesQuarantine() {
		p.vacate("the next term must begin with a quarantine")
	}
}

// proposeQuarantine has a leader that owes a quarantine propose it, once it has applied its whole log.
func (m *member) proposeQuarantine() {
	a, status := m.applied, m.raft.BasicStatus()
	if status.RaftState != raft.StateLeader || a.term != status.GetTerm() || a.index < m.Log.Standing().LastIndex || !m.owesQuarantine() {
		return
	}
	//sim:probe quarantine after a loss
	now := time.Now().UnixMilli()
	next := a.cluster.AfterLosses(m.hosts.Roster().Losses, a.stamp.Position, now)
	kept := a.cluster.Kept(a.stamp.Position)
	m.Logger.Warn("putting every session in quarantine, since reads and commits may have been lost", "after", kept, "floor", next.Settings.Floor)
	header := event.Header{Stamp: a.stamp, Barrier: kept, WallMillis: now, Cut: a.cut, Map: wire.Marshal(next)}
	_ = m.raft.Propose(sequencer.LoseSessions(header, next)) // if Raft drops it, it is proposed again
}

// ErrServedLost stops a node that has answered agents from entries which the log has lost. Its caches hold what those entries wrote.
var ErrServedLost = errors.New("this node has served reads or commits that the cluster has lost in a vouch; start it again")

// checkAnswered comes before the node follows a leader, and so before it has any answer from beyond a loss.
func (p *Peer) checkAnswered() {
	if p.Directory.Map().Lost(p.Answered()) {
		p.Fatal(ErrServedLost)
	}
}
