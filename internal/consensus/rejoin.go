package consensus

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/consensus/hosts"
	"readgate/internal/core/cluster"
	"readgate/internal/core/rejoin"
	"readgate/internal/storage/raftlog"
)

// How a node gets back into Raft. Package rejoin decides what is safe. This file carries
// that out, and uses the clock only to choose between safe ways.
//
// If the other members can keep a leader without it, a node does not use its old member ID
// at all. It offers a new one; the leader adds that as a learner, and once it has caught up
// promotes it in place of the old. A new ID has promised nothing, so it can break no
// promise. There are two ways to swap them:
//
//   - If the old ID ran on the node's disk, both are one acceptor under two names. One entry
//     swaps them, and at every step the node can stand in for a second one that is lost. A
//     joint configuration would need both names at once. If the disk is a copy, the old ID may
//     still run on the original; but whoever has the entry refuses that one's tenure. See package hosts.
//   - If the disk is empty or known to be old, the old ID may be alive on a host that was
//     given up for dead. Each could then make a majority with half of the others, so the swap
//     takes joint consensus. The node has lost its data, so the cluster is not owed a second loss.
//
// If the others cannot keep a leader (all lost power, or one is dead), the node resumes the
// ID that has its vote, even from the middle of a swap, as soon as package rejoin allows it.

// A search is what a node knows of whether the sequencer needs its old member ID.
type search struct {
	replies    map[cluster.NodeID]heard // of the peers that are not silent
	leaderless time.Time                // when the node started, or last heard of a leader
	led        time.Time                // when it started, or a leader was last ordering operations
	stamp      cluster.Stamp            // the latest that is known to have committed
	moved      time.Time                // when that last changed
	waited     int                      // heartbeats for which the reason for waiting has stayed the same
	rival      hosts.Sighting           // of another host with its number, by a peer's last refusal
}

type heard struct {
	*heartbeatReply
	address string
	at      time.Time
}

func (p *Peer) beginSearch() {
	voters, err := committedVoters(p.Log)
	if err != nil {
		p.Fatal(err)
	}
	disk := rejoin.Disk{Members: p.Log.MemberIDs(), Progress: p.Log.Durable(), Voters: voters, Stop: p.Log.StopNote(), Copied: p.Log.Doubted()}
	if successors := p.Log.Successors(); successors.At.Index > voters.At.Index {
		disk.Voters = successors
	}
	disk = p.discountFirstDisk(disk)
	note := p.Log.KeepNote(p.Note)
	if note != nil && disk.Lacks(note.Written) {
		p.Logger.Warn("this disk is older than the node's last process left it")
	}
	p.rejoin = rejoin.Start(p.Self.ID, disk, note)
	p.rejoin.SetOneHost(p.OneHost)
	p.search = search{replies: map[cluster.NodeID]heard{}, leaderless: time.Now(), led: time.Now()}
	noted := cmp.Or(note, new(rejoin.Note))
	p.vouch = noted.Vouch
	p.beginTenure(len(noted.Covered) > 0)
	if p.Log.Outdated() {
		p.outdate()
	}
	p.Log.Claim(p.rejoin.Claim())
	p.enforceBars()
	p.extendRoster(cluster.Roster{Grants: noted.Grants})
}

// hear takes in a peer's answer to this incarnation of the node.
func (p *Peer) hear(from string, e *heartbeatReply) {
	p.search.replies[e.From] = heard{e, from, time.Now()}
	p.hearDuringStop(p.search.replies[e.From])
	if e.follows {
		p.search.leaderless = time.Now()
	}
	p.compareDisk(e.yours)
	p.rejoin.SetMoved(p.mayHaveMoved())
	e.AtSeat, _ = p.hosts.Expects(e.From, from)
	if e.Stranger = p.hosts.Roster().Stranger(e.From, e.host, from); !p.rejoin.Hear(e.Reply) {
		p.hosts.SawUncounted(e.From, from)
		p.strays.Do(func() {
			p.Logger.Warn("not counting a host that has a member's number, but not its seat, and has another address or key", "peer", e.From, "at", from)
		})
		return
	}
	// Another host may have had this node's number for a while. A voter that has caught
	// up since must not pass for an old disk at its next start.
	if m := p.member; m != nil && m.leader() != 0 && p.Voting() && m.applied.stamp.Time >= e.stamp.Time {
		p.Log.Overtake(e.yours)
	}
}

// compareDisk takes in how far a peer has known this node's disk to be.
func (p *Peer) compareDisk(known raftlog.Generation) {
	//sim:plant trusted-old-disk false
	if p.member == nil && p.Log.Noted().Before(known) {
		p.outdate()
	}
}

func (p *Peer) outdate() {
	news := p.rejoin.Outdate()
	if news {
		//sim:probe old disk noticed
		p.Logger.Warn("this disk is older than peers remember")
		p.Log.Claim(p.rejoin.Claim())
		p.Log.Outdate()
	}
}

// mayHaveMoved reports whether another host may be using the node's member ID. None can be if the
// map has the node at this address and with this key. The address alone would not do, as a name can
// lead to another host on each side of a network partition.
//
// There is no exception for a cluster of two: every majority has the other node in it, but that node can be two hosts
// as well.
func (p *Peer) mayHaveMoved() bool {
	known := p.Directory.Map()
	return known == nil || known.Node(p.Self.ID) == nil || p.mappedElsewhere(&p.Self)
}

// mappedElsewhere reports whether the map has a host's node at another address, or with another key.
func (p *Peer) mappedElsewhere(host *cluster.Node) bool {
	known := p.Directory.Map()
	if known == nil {
		return false
	}
	n := known.Node(host.ID)
	return n != nil && (n.Address != host.Address || otherKey(n, host))
}

// otherKey reports whether a host has another key than the one that a map has for its node.
// An even key is recorded at its first report, so a record with none is of a host from before format 6.
func otherKey(recorded, host *cluster.Node) bool {
	return host.Host != 0 && host.Host != recorded.Host && (recorded.Host != 0 || host.Host%2 == 0)
}

// needed reports whether the cluster can get a leader with one of this node's member IDs,
// and cannot without it.
func (p *Peer) needed(voter cluster.MemberID) bool {
	voters, present, running := p.rejoin.Voters().Members, 0, 0
	for _, member := range voters {
		e, ok := p.search.replies[member.Node()]
		if ok && e.follows {
			return false
		}
		if ok || member == voter {
			present++
		}
		if ok && e.member == member {
			running++
		}
	}
	majority, waited := len(voters)/2+1, time.Since(p.search.leaderless)
	switch {
	case present < majority:
		return false
	case running >= majority, p.rejoin.Forgetful():
		return waited > timing.ElectionWait
	case present == len(voters) && p.seedsAnswered():
		return true
	default:
		return waited > timing.StragglerWait
	}
}

// seedsAnswered reports whether every other node that this one was told of has given its
// word. If the voters' disks are all old, only a node that became a voter later knows it.
func (p *Peer) seedsAnswered() bool {
	answered := map[string]bool{p.Self.Address: true}
	for _, e := range p.search.replies {
		answered[e.address] = true
	}
	return !slices.ContainsFunc(p.Seeds, func(seed string) bool { return !answered[seed] })
}

// reviewMemberID starts or stops Raft on this node, as the map and the peers require.
func (p *Peer) reviewMemberID() {
	p.reviewRoster()
	p.reviewProgress()
	for id, e := range p.search.replies {
		if time.Since(e.at) > timing.SilentAfter {
			delete(p.search.replies, id)
			p.rejoin.Miss(id)
		}
	}
	p.rejoin.Stored(p.Log.Durable().Last)
	p.Log.Claim(p.rejoin.Claim())

	known, granted := p.Directory.Map(), p.granted()
	switch voter := p.idleVoter(); {
	case p.member == nil && granted == p.offer:
		p.takeMemberID(granted, known)
	case p.member != nil && p.member.retired(known, granted):
		p.vacate("the seat has gone to another")
	case p.member != nil && p.member.missesVoters() && p.Log.Commit(p.rejoin.Voters().At.Index, p.rejoin.Voters().At.Term):
		p.Logger.Info("applying a change of voters that a peer knows to have committed")
		p.sit()
	case voter != 0 && p.needed(voter):
		p.resume(voter)
	case p.member == nil && granted == 0 && known != nil && known.Epoch >= p.Log.Standing().Generation.Epoch && p.forgotten():
		p.discardLog()
	}
}

// granted returns the member ID that the map gives this node, or 0.
func (p *Peer) granted() cluster.MemberID {
	known := p.Directory.Map()
	if known == nil || known.Node(p.Self.ID) == nil {
		return 0
	}
	return known.Node(p.Self.ID).MemberID
}

// forgotten reports whether every voter has lately said that this node is not one of
// them. Until then one might have to ask for its vote, or to learn from its log.
func (p *Peer) forgotten() bool {
	set := p.rejoin.Voters()
	return len(set.Members) > 0 && set.Of(p.Self.ID) == 0 && !slices.ContainsFunc(set.Members, func(voter cluster.MemberID) bool {
		e, ok := p.search.replies[voter.Node()]
		return !ok || !e.follows || !slices.Equal(e.Voters.Members, set.Members)
	})
}

func (p *Peer) discardLog() {
	discarded := p.Log.Discard(p.rejoin.Voters())
	if discarded {
		//sim:probe former member's log dropped
		p.Logger.Info("dropping the log, which the sequencer has no use for")
		p.founder.firstDisk = nil
		p.rejoin.Discard()
		p.Log.Claim(p.rejoin.Claim())
	}
}

// countable is false while the node has a voter that it does not run, whatever the map
// says. It is also false until the node has caught up with what it may have promised, has
// the vote that the map gives it, and has relieved the voter whose place it takes,
// and while its pair has yet to form again.
func (p *Peer) countable() bool {
	set, m, known := p.rejoin.Voters(), p.member, p.Directory.Map()
	voter := rejoin.MemberOf(p.Self.ID, set.Members)
	if voter == 0 {
		return m == nil || m.relieved && p.granted() == 0
	}
	if m == nil || m.memberID != voter || known == nil || p.rejoin.Behind() {
		return false
	}
	m.relieved = m.relieved || len(set.Members) <= known.Settings.Replicas
	return m.relieved && !m.awaitsPair()
}

// reviewCopy ends the doubt about a copied disk, once the node has caught up with a leader. One that owes a quarantine is none yet.
func (p *Peer) reviewCopy() {
	if _, led := p.Directory.Leader(); led && p.Counted() {
		p.rejoin.CaughtUp()
		p.Log.EndDoubt()
	}
}

// missesVoters reports whether the member has no leader to tell it that the voters
// have changed. Until it knows, it would ask for the vote of an ID that nobody runs.
func (m *member) missesVoters() bool {
	set := m.rejoin.Voters()
	return set.At.Index > m.applied.index && m.leader() == 0 &&
		(m.applied.joint() || len(set.Outgoing) > 0 || !slices.Equal(set.Members, m.applied.voters()))
}

// idleVoter returns the voter that the node may resume, if it has no leader that commits, or 0.
func (p *Peer) idleVoter() cluster.MemberID {
	voter := p.rejoin.Resumable()
	if p.member != nil && (p.member.memberID == voter || p.member.leader() != 0 && p.logMoves()) {
		return 0
	}
	return voter
}

func (p *Peer) takeMemberID(memberID cluster.MemberID, granting *cluster.Map) {
	if granting.Epoch > 1 && !dropFirstDisk(p) {
		return
	}
	//sim:probe new seat taken
	p.Logger.Info("taking a new seat in the sequencer", "seat", memberID)
	if granting.Epoch > 1 {
		p.Log.TakeMemberID(memberID, granting.Epoch, p.rejoin.Admit(memberID))
	} else if err := beginLog(p, granting); err != nil {
		p.Fatal(err)
		return
	}
	p.sit()
}

func (p *Peer) resume(memberID cluster.MemberID) {
	if !dropFirstDisk(p) {
		return
	}
	//sim:probe old seat resumed
	p.Logger.Info("resuming a seat, as the sequencer has no majority without it", "seat", memberID, "behind", p.rejoin.Behind())
	if known := p.Directory.Map(); known != nil && p.rejoin.Forgetful() {
		p.Log.Overtake(raftlog.Generation{Epoch: known.Epoch}) // an empty disk has no generation
	}
	p.Log.Resume(memberID, p.rejoin.Resume())
	p.sit()
}

// sit starts Raft under the log's member ID.
func (p *Peer) sit() {
	p.Log.Claim(p.rejoin.Claim())
	p.offer = cluster.NewMemberID(p.Self.ID, rand.Uint64())
	p.voting.Store(false)
	var err error
	if p.member, err = newMember(p); err != nil {
		p.Fatal(err)
	}
	p.declareLoss()
}

// vacate stops Raft.
func (p *Peer) vacate(reason string) {
	p.Logger.Info("leaving the sequencer", "seat", p.member.memberID, "reason", reason)
	p.member = nil
	p.voting.Store(false)
}
