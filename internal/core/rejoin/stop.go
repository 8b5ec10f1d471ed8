package rejoin

import (
	"slices"

	"readgate/internal/core/cluster"
	"readgate/internal/net/wire"
)

// What a clean stop proves, among three voters.
//
// A node that stops cleanly leaves a StopNote on its disk. That alone proves nothing: a copy of the
// stopped disk has the note too, and may be put back after the node has run again. The note counts
// only on the word of a peer that would know of any such run. No peer is sure to know, since either
// one makes a majority with the node. So the node names one, its deputy, and gives up every way to
// run that the deputy would not hear of:
//
//   - It revokes the Note in its host's memory. Its next process therefore takes a new tenure.
//   - A proof from every voter, a new member ID and the stop note itself all need the deputy,
//     which stores that tenure first.
//
// Two things follow for as long as the deputy knows of no later tenure:
//
//  1. The node has promised nothing since it stopped. So the first process to which the deputy
//     grants a tenure may take the stop note for a Note.
//  2. The node's log still ends where it did. So the deputy may answer for it, when the third
//     voter needs a reply from every other.
//
// So a node may run without a deputy for which the third voter answers. Such a deputy says neither thing; see mayTestify.
//
// A node that stops together with both peers names no deputy, and keeps its Note. Its stop note counts in only one
// case. Let A, B and C stop together, and let an empty host take C's address. If B has lost its Note and has not run
// since, it may confirm A's stop note. Only one disk of three may be lost at a time, and that is C's, so A's is sound.
//
// The stop note of a disk that is known to be a copy counts in no case.
//
// journal/clean-stops.md has the histories that defeat each simpler rule.

// maxStopVoters is the most nodes with a vote among which a stop note counts. Among more, a node can get a new member ID without its deputy.
const maxStopVoters = 3

// A StopNote is what a clean stop leaves on the node's disk. The disk drops it with its next promise.
type StopNote struct {
	// Tenure is that of the process that stopped. It is 0 if there is no note.
	Tenure  cluster.Tenure
	Covered []cluster.MemberID
	Bound   Bound
	// Deputy is a member ID of the peer without which the node does not run again, or 0.
	Deputy cluster.MemberID
}

// Fields implements wire.Message.
func (n *StopNote) Fields(c *wire.Codec) {
	wire.Int(c, &n.Tenure)
	wire.Ints(c, &n.Covered)
	(*Progress)(&n.Bound).Fields(c)
	wire.Int(c, &n.Deputy)
}

func (n StopNote) names(deputy cluster.NodeID) bool {
	return n.Deputy != 0 && n.Deputy.Node() == deputy
}

// An Absentee is a voter that has stopped, and how far it had come. Its Voter is 0 if there is none.
type Absentee struct {
	Voter cluster.MemberID
	Progress
}

func (a Absentee) is(node cluster.NodeID) bool { return a.Voter != 0 && a.Voter.Node() == node }

// A Testimony is what a Reply says about clean stops.
type Testimony struct {
	// Follows is the latest tenure of the asker's node, but for the asker's own. It is 0 if the peer cannot be sure.
	Follows cluster.Tenure
	// Absentee is the voter whose deputy the peer is.
	Absentee Absentee
	// Rested is set if the peer stopped with no deputy and lost its Note, and its log has not changed since.
	Rested bool
	// Farewell is set in the last reply of a process that has stopped, with the asker as its deputy.
	Farewell bool
}

// Fields implements wire.Message.
func (t *Testimony) Fields(c *wire.Codec) {
	wire.Int(c, &t.Follows)
	wire.Int(c, &t.Absentee.Voter)
	t.Absentee.Fields(c)
	c.Bool(&t.Rested)
	c.Bool(&t.Farewell)
}

// A succession is a change of a node's latest tenure that this process has seen.
type succession struct {
	node     cluster.NodeID
	from, to cluster.Tenure
}

// Stop ends the state of a node that has stopped Raft for good, and returns the note for its disk.
// The deputy may be cluster.NoNode. The new Claim must be noted before the stop note is stored or a farewell sent.
//
// It reports false, and changes nothing, if the node has no proof to leave. Any stop note on its disk then stays true.
func (s *State) Stop(deputy cluster.NodeID) (note StopNote, left bool) {
	if s.Resumable() == 0 || s.Forgetful() || len(s.voters.nodes()) > maxStopVoters {
		return note, false
	}
	note = StopNote{Tenure: s.tenure, Covered: s.covered, Bound: s.bound, Deputy: MemberOf(deputy, s.voters.Members)}
	//sim:plant note-outlives-deputy true
	if note.Deputy == 0 {
		s.tenure++ // which outranks no other host's, and shows a peer that the node has run again
	} else {
		s.covered, s.tenure = nil, 0
	}
	return note, true
}

// Granted takes in that a node's latest tenure has changed.
func (s *State) Granted(node cluster.NodeID, from, to cluster.Tenure) {
	if s.absentee.is(node) {
		s.absentee = Absentee{}
	}
	s.successions = slices.DeleteFunc(slices.Clone(s.successions), func(c succession) bool { return c.node == node })
	if s.mayTestify(node) {
		s.successions = append(s.successions, succession{node, from, to})
	}
}

// mayTestify is false if a node may have run without this one's knowing: this one's disk has
// forgotten or is a copy, or its own deputy may have answered for it.
func (s *State) mayTestify(about cluster.NodeID) bool {
	return !s.Forgetful() && !s.copied && (s.stop.Deputy == 0 || s.stop.names(about))
}

// Testify returns what a reply says to a process with a tenure, given the latest that its node has been granted.
func (s *State) Testify(asker cluster.NodeID, tenure, granted cluster.Tenure) Testimony {
	if !s.mayTestify(asker) {
		return Testimony{}
	}
	t := Testimony{Absentee: s.absentee, Rested: s.restsAt != Entry{}}
	if granted != tenure {
		t.Follows = granted
	} else if i := slices.IndexFunc(s.successions, func(c succession) bool { return c.node == asker && c.to == tenure }); i >= 0 {
		t.Follows = s.successions[i].from
	}
	return t
}

// DeputyOf returns the node that has stopped with this one as its deputy, or cluster.NoNode.
func (s *State) DeputyOf() cluster.NodeID {
	if s.absentee.Voter == 0 {
		return cluster.NoNode
	}
	return s.absentee.Voter.Node()
}

// testifies reports whether a reply's testimony counts in a poll.
func (s *State) testifies(r Reply, poll uint64) bool {
	return r.Poll >= poll && MemberOf(r.From, s.voters.Members) != 0 && !s.lacksPromises(r.From, r.Kept) && len(s.voters.nodes()) <= maxStopVoters
}

// stopConfirmed reports whether a peer has said, in a poll or a later one, that the node has not run since its stop note.
func (s *State) stopConfirmed(poll uint64) bool {
	if !slices.Contains(s.stop.Covered, s.voters.Of(s.self)) || s.Forgetful() {
		return false
	}
	return slices.ContainsFunc(s.replies, func(r Reply) bool {
		besideEmptyHost := s.stop.Deputy == 0 && r.Rested && s.voters.has(s.emptied)
		//sim:plant any-peer-is-deputy true
		entitled := s.stop.names(r.From) || besideEmptyHost
		return entitled && r.Follows == s.stop.Tenure && s.testifies(r, poll)
	})
}

// useStopNote takes the bound from a stop note that a peer has confirmed.
func (s *State) useStopNote() {
	//sim:probe stop note confirmed
	s.bound = s.bound.raisedTo(s.stop.Bound)
	s.cover(s.stop.Covered)
	s.stop = StopNote{}
}

// unanswered returns the other voters for which neither they nor a deputy has replied in a poll, or a later one.
func (s *State) unanswered(poll uint64) []cluster.NodeID {
	return slices.DeleteFunc(s.unheard(poll), func(id cluster.NodeID) bool {
		return slices.ContainsFunc(s.replies, func(r Reply) bool { return r.Absentee.is(id) && s.testifies(r, poll) })
	})
}

// boundOfAbsentees covers the voters for which only a deputy has replied in this poll.
func (s *State) boundOfAbsentees() (bound Bound) {
	for _, r := range s.replies {
		if slices.ContainsFunc(s.unheard(s.poll), r.Absentee.is) {
			//sim:probe deputy answered for a voter
			bound = bound.raisedTo(boundAfter(r.Absentee.Progress))
		}
	}
	return bound
}
