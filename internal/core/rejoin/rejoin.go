// Package rejoin decides when a node that has restarted may count toward a majority of
// the sequencer again. It is a state machine with no network, disk or clock.
//
// A Raft member promises two things: to cast one vote in a term, and to vote for no
// candidate that lacks an entry which the member has acknowledged. Both promises are kept
// on its disk, and any start may be from an old copy of that disk or from an empty one.
//
// # Invariants
//
//  1. A node runs Raft only under a member ID that is new, or one for which it has a [Bound]:
//     a term and a log entry that are at least as late as all that the ID ever promised.
//  2. It votes in no term up to its bound's, and for no candidate, itself included, whose
//     log ends before its bound's entry. So it keeps even the promises that its disk has lost.
//  3. A bound comes from a [Note] that the node's last process left in the host's memory,
//     from a [StopNote] that a peer confirms, from a reply of every other voter, or from an
//     operator. It never comes from the passing of time.
//  4. A bound holds for one tenure of the node's number. A voter's reply counts only if it has stored
//     that it refuses earlier tenures, so no other process can go on making promises under the ID.
//
// Together they give Raft's own guarantees, one leader in a term and no committed entry
// lost, as long as only a minority of the disks (or one of two) is old at a time.
//
// # Why the simpler ways fail
//
// A node could trust its disk unless a peer remembers it further along. But let A and B
// commit while C is cut off, and put back a copy of A's disk from before. C remembers
// nothing later, so A and C elect a leader that lacks the commits. Only B knows better, and
// to A and C that history looks exactly like one in which A merely lost power. No rule can
// serve in the second without losing data in the first, so A has to hear from B.
//
// A node could hear from every voter and then trust its disk. But peers store what they
// know of a disk lazily, so after a power cut nobody may know that it is a little old. The
// replies therefore prove nothing about the disk. They supply the bound instead: every
// committed entry is on a majority, so some voter with a sound disk has it.
//
// A node could take each voter's reply whenever it comes. But a leader may commit an entry
// that is not yet on its own disk. If C answers before it gets that entry, and the leader
// answers after it has lost power, neither reply shows it. So replies count only in a poll
// that began after the node had heard from the present incarnation of every voter.
//
// # Changes of the voter set
//
// The node asks the voters of the latest set that any reply knows to have committed. A later
// set may be in force, so each change must leave every majority of the new set with at least
// one sound disk of the old. One more voter beside an odd number does, and so does one fewer of
// an even number. The other changes take joint consensus; see [NeedsJoint].
package rejoin

import (
	"slices"

	"readgate/internal/base/assert"
	"readgate/internal/core/cluster"
)

// A Disk is what a node found in its directory at its start.
type Disk struct {
	// Members lists the member IDs that have run on it.
	Members []cluster.MemberID
	Progress
	Voters VoterSet
	Stop   StopNote
	// Copied is set if it is known to be a copy, which may or may not be old.
	Copied bool
}

// State is one incarnation's knowledge of what its node has promised.
type State struct {
	self   cluster.NodeID
	voters VoterSet

	// onDisk lists the member IDs that have run on the disk.
	onDisk []cluster.MemberID
	// forgot is set while the disk is known to lack some of their promises.
	forgot bool
	// copied is as in Disk, until CaughtUp.
	copied bool
	// outdated is set once a peer has said so, which also shows that any note was out of date.
	outdated bool
	// resumed is set while the node runs under an ID from before this incarnation.
	resumed bool
	// moved is set if the node may be a replacement for a host that still runs elsewhere.
	moved bool
	// vouched is set once an operator has given a word for this incarnation.
	vouched bool
	// oneHost is set if all nodes run on one host, so that none can have been replaced by another.
	oneHost bool

	tenure cluster.Tenure
	// covered lists the IDs that the node may run under. All that they promised is
	// either on the disk or within bound.
	covered []cluster.MemberID
	bound   Bound

	poll    uint64
	replies []Reply // the latest of each peer that is not silent, by node

	// These are for clean stops; see stop.go.
	stop        StopNote         // from the disk, until it is used or the node runs Raft
	restsAt     Entry            // where the log ended at a stop with no deputy, until it changes
	emptied     cluster.MemberID // a voter at whose address an empty host with another key answers
	absentee    Absentee         // whose deputy this process is
	successions []succession     // the latest of each node
}

// Start returns the state of a node that has just started. The note is nil if its last process left none.
func Start(self cluster.NodeID, disk Disk, note *Note) *State {
	s := &State{self: self, voters: disk.Voters, onDisk: disk.Members, poll: 1, stop: disk.Stop, copied: disk.Copied}
	if disk.Copied {
		s.stop.Covered = nil
	}
	// The node counts as rested only if it has lost its Note. If that has outlived the stop, the peers'
	// may have too, and the peers may have used theirs to run without this node.
	if disk.Stop.Tenure != 0 && disk.Stop.Deputy == 0 && (note == nil || len(note.Covered) == 0) {
		s.restsAt = disk.Last
	}
	if note != nil {
		s.covered, s.bound, s.forgot = note.Covered, note.Bound, note.Forgot
		s.tenure = note.Tenure
		if disk.Lacks(note.Written) {
			//sim:probe old disk noticed by a note
			s.forgot = true
			s.bound = s.bound.raisedTo(boundAfter(note.Written))
		}
	}
	//sim:plant trusted-stop-note insert s.cover(disk.Stop.Covered)
	//sim:plant trusted-old-disk insert s.cover(disk.Members)
	s.prove()
	return s
}

// Tenure returns the one that the node's messages must name. It is 0 until Hold, unless the note had one.
func (s *State) Tenure() cluster.Tenure { return s.tenure }

// Hold gives a node that has just started the tenure that its note lacked.
func (s *State) Hold(tenure cluster.Tenure) { s.tenure = tenure }

// Supersede takes in that another process has been granted a later tenure, and gives this one a
// tenure beyond that. The other may have made promises under any of the node's member IDs, so no
// proof holds any more. The node must not be running Raft.
func (s *State) Supersede(tenure cluster.Tenure) {
	s.tenure, s.resumed, s.replies, s.covered = tenure, false, nil, nil
	s.stop.Covered = nil
	s.poll++
	s.prove()
}

// Voters returns the latest voter set that is known to have committed.
func (s *State) Voters() VoterSet { return s.voters }

// Learn takes in a committed voter set. Old news is ignored.
func (s *State) Learn(voters VoterSet) {
	if voters.At.Index <= s.voters.At.Index {
		return
	}
	if !slices.Equal(voters.nodes(), s.voters.nodes()) {
		s.poll++
	}
	s.voters = voters
}

// Kept returns the member IDs whose promises the disk keeps, as far as anyone knows.
func (s *State) Kept() []cluster.MemberID {
	if s.forgot {
		return nil
	}
	return s.onDisk
}

// Copied reports whether the disk is a copy that may lack promises, though none is known.
func (s *State) Copied() bool { return s.copied }

// CaughtUp takes in that the node has a leader, and all that it may have promised.
func (s *State) CaughtUp() { s.copied = false }

// Forgetful reports whether the node is a voter whose disk is known to lack promises.
func (s *State) Forgetful() bool { return s.lacksPromises(s.self, s.Kept()) }

func (s *State) lacksPromises(node cluster.NodeID, kept []cluster.MemberID) bool {
	voter := s.voters.Of(node)
	return voter != 0 && !slices.Contains(kept, voter)
}

// Outdate takes in that a peer has seen this node further along than both its disk and its note
// are, so both are old. The node must not be running Raft. It reports whether that is news.
func (s *State) Outdate() bool {
	if s.outdated {
		return false
	}
	s.outdated, s.forgot, s.resumed, s.covered = true, true, false, nil
	return true
}

// SetMoved says whether another host may still be running with this node's number.
func (s *State) SetMoved(moved bool) { s.moved = moved }

// SetOneHost says whether all the cluster's nodes run on this node's host.
func (s *State) SetOneHost(oneHost bool) { s.oneHost = oneHost }

// Admit starts the node under a new member ID, which has promised nothing. It returns the
// earlier IDs that the disk should go on listing, in case the node has to go back to one.
func (s *State) Admit(member cluster.MemberID) (former []cluster.MemberID) {
	assert.That(member.Node() == s.self, "a node runs only under member IDs of its own")
	// Besides the voter, one of the last two may be about to be promoted.
	const recent = 2
	kept := s.Kept()
	for i, id := range kept {
		if i >= len(kept)-recent || s.voters.has(id) {
			former = append(former, id)
		}
	}
	s.covered = slices.DeleteFunc(slices.Clone(s.covered), func(id cluster.MemberID) bool {
		return !slices.Contains(former, id) && !s.voters.has(id)
	})
	s.onDisk, s.forgot, s.outdated, s.resumed = append(slices.Clone(former), member), false, false, false
	s.cover(s.onDisk[len(former):])
	s.stop = StopNote{}
	return former
}

// Resumable returns the node's voter if the node may run under that ID, and otherwise 0.
func (s *State) Resumable() cluster.MemberID {
	if voter := s.voters.Of(s.self); slices.Contains(s.covered, voter) {
		return voter
	}
	return 0
}

// Resume starts the node under the ID that Resumable returns. It returns the term up to
// which the node must not vote.
func (s *State) Resume() (term uint64) {
	assert.That(s.Resumable() != 0, "a node resumes only a member ID for which it has a bound")
	s.forgot, s.stop = s.Forgetful(), StopNote{}
	s.onDisk, s.outdated, s.resumed = union(s.onDisk, s.Resumable()), false, true
	return s.bound.Term
}

// MayVoteFor reports whether a candidate whose log ends at an entry may have this node's
// vote, as far as the promises that its disk may lack are concerned.
func (s *State) MayVoteFor(last Entry) bool {
	//sim:plant vote-below-the-bound insert return true
	return !last.Before(s.bound.Last)
}

// Behind reports whether the disk has yet to catch up with the bound.
func (s *State) Behind() bool { return s.bound.Last != Entry{} }

// Stored takes in the last entry that is durable on the disk. Once that has reached the
// bound, the log keeps the promises by itself again.
func (s *State) Stored(last Entry) {
	if last != s.restsAt {
		s.restsAt = Entry{}
	}
	if last.Before(s.bound.Last) {
		return
	}
	s.bound.Last = Entry{}
	s.forgot = s.forgot && !s.resumed
}

// Discard takes in that the node has dropped its log, as it is no longer a member.
func (s *State) Discard() { s.onDisk, s.covered, s.bound.Last = nil, nil, Entry{} }

// Claim returns what the note must say from now on.
func (s *State) Claim() Claim { return Claim{s.covered, s.bound, s.forgot, s.tenure} }

func (s *State) cover(members []cluster.MemberID) { s.covered = union(s.covered, members...) }

// union never changes its arguments, so the state's slices can be shared.
func union(set []cluster.MemberID, more ...cluster.MemberID) []cluster.MemberID {
	for _, id := range more {
		if id != 0 && !slices.Contains(set, id) {
			set = append(slices.Clip(set), id)
		}
	}
	return set
}
