package rejoin

import (
	"cmp"
	"slices"

	"readgate/internal/core/cluster"
)

// A Reply is a peer's answer to a heartbeat of this incarnation.
type Reply struct {
	From        cluster.NodeID
	Incarnation uint64 // of the peer
	Poll        uint64 // that the heartbeat named
	// Progress includes what the peer has in memory only.
	Progress
	Kept   []cluster.MemberID
	Copied bool
	Voters VoterSet
	Testimony
	// Stranger is set by the receiver if the cluster has recorded another address or key for the node.
	Stranger bool
	// AtSeat is set by the receiver if the reply came from the recorded address.
	AtSeat bool
}

// Poll returns the number that the node's heartbeats must name.
func (s *State) Poll() uint64 { return s.poll }

// Hear takes in a reply, and reports whether it counts.
//
// A stranger whose disk lacks its node's voting ID has lost its place to another host, or never had it. Its
// reply is ignored. The real voter's disk may be sound, and must not be taken for lost on the stranger's word.
func (s *State) Hear(r Reply) bool {
	if s.Learn(r.Voters); r.Stranger && s.lacksPromises(r.From, r.Kept) {
		if s.Miss(r.From); r.AtSeat && r.Last == (Entry{}) {
			s.emptied = s.voters.Of(r.From)
		}
		return false
	}
	s.forgetEmptied(r.From)
	if r.Farewell && !s.lacksPromises(r.From, r.Kept) && s.mayTestify(r.From) {
		s.absentee = Absentee{s.voters.Of(r.From), r.Progress}
	}
	i, known := slices.BinarySearchFunc(s.replies, r.From, func(r Reply, id cluster.NodeID) int { return cmp.Compare(r.From, id) })
	if !known {
		s.replies = slices.Insert(s.replies, i, Reply{})
	}
	if s.replies[i].Incarnation != r.Incarnation && s.voters.Of(r.From) != 0 {
		s.poll++
	}
	s.replies[i] = r
	s.prove()
	return true
}

// Miss takes in that a peer has fallen silent.
func (s *State) Miss(peer cluster.NodeID) {
	s.replies = slices.DeleteFunc(s.replies, func(r Reply) bool { return r.From == peer })
	s.forgetEmptied(peer)
}

func (s *State) forgetEmptied(peer cluster.NodeID) {
	if s.emptied != 0 && s.emptied.Node() == peer {
		s.emptied = 0
	}
}

// unsettled reports whether the node is a voter that has no bound, or has yet to reach it.
func (s *State) unsettled() bool {
	return s.voters.Of(s.self) != 0 && (s.Resumable() == 0 || s.Behind())
}

// Unproven reports whether the node is a voter that has no bound.
func (s *State) Unproven() bool { return s.voters.Of(s.self) != 0 && s.Resumable() == 0 }

// prove takes a bound from the stop note, or from the replies if every other voter is answered for in this poll.
//
// Each such poll gives a true bound, so a later one may lower the entry. It has to: the
// entry may have been on one node only, which has since lost it.
func (s *State) prove() {
	if s.Resumable() == 0 && s.stopConfirmed(s.poll) {
		s.useStopNote()
	}
	if !s.unsettled() || len(s.unanswered(s.poll)) > 0 || !s.soundEnough() {
		return
	}
	bound := s.boundOfReplies().raisedTo(s.boundOfAbsentees())
	if s.Resumable() != 0 {
		if bound.Last.Before(s.bound.Last) {
			s.bound.Last = bound.Last
		}
		return
	}
	if s.standsAside() {
		return
	}
	//sim:probe bound taken from every voter
	s.adopt(bound)
}

// standsAside reports whether the node waits for a new ID or an operator, whatever bound the replies give.
//
// If one of two voters has lost its disk, it has only the other's word for who the voters are. The other
// may be a host that was replaced long ago, which only the lost disk knew. So that case needs an operator.
func (s *State) standsAside() bool {
	return s.Forgetful() && (s.moved || !s.indispensable() || s.voters.hasPair() && !s.oneHost)
}

// WantsTenure reports whether the node should ask the voters to grant its tenure before it runs
// Raft: it has a bound, or lacks only their grants for one. A grant shuts out any other process
// with the node's number, so only a process that is ready to take over may ask.
func (s *State) WantsTenure() bool {
	return s.Resumable() != 0 || s.stopConfirmed(0) || s.unsettled() && len(s.unanswered(0)) == 0 && s.soundEnough() && !s.standsAside()
}

func (s *State) adopt(bound Bound) {
	s.bound = Bound{Term: max(s.bound.Term, bound.Term), Last: bound.Last}
	s.covered = union(s.covered, s.voters.Of(s.self))
	s.cover(s.onDisk)
}

// boundOfReplies leaves out the logs of voters that are known to have forgotten. A sound
// disk has all that committed, and a log that cannot be elected would never be reached.
func (s *State) boundOfReplies() (bound Bound) {
	for _, r := range s.replies {
		if s.voters.Of(r.From) == 0 {
			continue
		}
		if s.lacksPromises(r.From, r.Kept) {
			r.Last = Entry{}
		}
		bound = bound.raisedTo(boundAfter(r.Progress))
	}
	return bound
}

// unheard returns the other voters that have not replied in a poll, or a later one.
func (s *State) unheard(poll uint64) []cluster.NodeID {
	return slices.DeleteFunc(s.voters.nodes(), func(id cluster.NodeID) bool {
		return id == s.self || slices.ContainsFunc(s.replies, func(r Reply) bool { return r.From == id && r.Poll >= poll })
	})
}

// forgetfulAmong counts the members whose nodes are known to have forgotten.
func (s *State) forgetfulAmong(members []cluster.MemberID) int {
	return s.countWhere(members, func(member cluster.MemberID, kept []cluster.MemberID) bool {
		return s.lacksPromises(member.Node(), kept)
	})
}

// soundEnough is false if the disks that are known to have forgotten, or to be copies, make a majority.
// An entry may then have committed that no reply shows.
func (s *State) soundEnough() bool {
	unsound := func(member cluster.MemberID, kept []cluster.MemberID) bool {
		return s.lacksPromises(member.Node(), kept) || s.isOnCopy(member.Node())
	}
	return s.countWhere(s.voters.Members, unsound) <= len(s.voters.Members)/2 &&
		s.countWhere(s.voters.Outgoing, unsound) <= len(s.voters.Outgoing)/2
}

func (s *State) isOnCopy(node cluster.NodeID) bool {
	return node == s.self && s.copied || slices.ContainsFunc(s.replies, func(r Reply) bool { return r.From == node && r.Copied })
}

// indispensable reports whether the sound disks make no majority, as when one of two is lost.
// Only then does a disk that has forgotten use its old ID on the word of its peers. Otherwise
// it waits for a new one, since the old may be alive on a host that was given up for dead.
func (s *State) indispensable() bool {
	half := func(members []cluster.MemberID) bool {
		return len(members) > 0 && 2*s.forgetfulAmong(members) >= len(members)
	}
	// During a swap, a node that is sound under its new ID does not run its outgoing one, and may have
	// lost it. If more than half of those are lost, a commit may have been on no disk that is left.
	lost := func(member cluster.MemberID, kept []cluster.MemberID) bool { return !slices.Contains(kept, member) }
	idle := func(member cluster.MemberID, kept []cluster.MemberID) bool {
		return lost(member, kept) || s.voters.Of(member.Node()) != member
	}
	outgoing := s.voters.Outgoing
	return half(s.voters.Members) || half(outgoing) ||
		len(outgoing) > 0 && 2*s.countWhere(outgoing, idle) >= len(outgoing) && 2*s.countWhere(outgoing, lost) <= len(outgoing)
}

// countWhere counts the members that pass a test, given the IDs that their nodes say that they keep.
// One whose node is silent does not pass.
func (s *State) countWhere(members []cluster.MemberID, test func(member cluster.MemberID, kept []cluster.MemberID) bool) (count int) {
	for _, member := range members {
		says := func(r Reply) bool { return r.From == member.Node() && test(member, r.Kept) }
		if member.Node() == s.self && test(member, s.Kept()) || slices.ContainsFunc(s.replies, says) {
			count++
		}
	}
	return count
}

// Vouch takes an operator's word that the voters which the node hears from have, between them,
// every commit. It reports false if the node is no voter, needs no such word, or has all that one gives.
func (s *State) Vouch() bool {
	if !s.unsettled() || s.awaitsLongerLog() {
		return false
	}
	//sim:probe disk vouched for
	s.adopt(s.boundOfReplies())
	s.vouched = true
	return true
}

// awaitsLongerLog reports whether the node's vote is withheld only from logs that end before its bound, and Vouch would not
// change that. For a disk that has forgotten, the first Vouch may still lower the bound to what the running voters have.
func (s *State) awaitsLongerLog() bool {
	return s.Resumable() != 0 && s.Behind() && (s.vouched || !s.Forgetful())
}

// GiveUp takes an operator's word that the log which the node waits for can be done without.
//
// That log may be on a node that is gone, or on one that nobody can vouch for and that is therefore never elected. A node
// with a sound disk then drops its bound's entry. One whose disk has forgotten takes it from the voters that it hears from.
func (s *State) GiveUp() bool {
	if !s.unsettled() {
		return false
	}
	bound := s.boundOfReplies()
	if !s.Forgetful() {
		bound.Last = Entry{}
	}
	s.adopt(bound)
	s.vouched = true
	return true
}

// A Wait says why a node keeps the sequencer from having a leader.
type Wait struct {
	// For lists the voters that the node does not hear from.
	For []cluster.NodeID
	// Unproven is set if the node's own vote is withheld, wholly or from candidates that are
	// behind its bound. An operator can then vouch for its disk.
	Unproven bool
	// Forgetful is set if its disk is known to be old or empty.
	Forgetful bool
	// Copied is as in Disk.
	Copied bool
	// InPair is set if it is one of two voters.
	InPair bool
	// Deputy is a member ID of the peer that its stop note names, or 0.
	Deputy cluster.MemberID
	// Longer is set if it waits for a log that is longer than its own, which no further Vouch changes.
	// Holders lists the voters that it hears from and that have one.
	Longer  bool
	Holders []cluster.NodeID
}

// Wait returns what the node is waiting for, should the sequencer have no leader.
func (s *State) Wait() Wait {
	w := Wait{For: s.unheard(0), Unproven: s.unsettled(), Forgetful: s.Forgetful(), Copied: s.copied, Deputy: s.stop.Deputy, InPair: s.voters.hasPair(), Longer: s.awaitsLongerLog()}
	for _, r := range s.replies {
		if w.Longer && s.voters.Of(r.From) != 0 && !r.Last.Before(s.bound.Last) {
			w.Holders = append(w.Holders, r.From)
		}
	}
	return w
}
