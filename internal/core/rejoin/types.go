package rejoin

import (
	"cmp"
	"slices"

	"readgate/internal/core/cluster"
	"readgate/internal/net/wire"
)

// An Entry names an entry of the Raft log.
type Entry struct{ Term, Index uint64 }

// Before reports whether a log that ends at e would lose an election to one that ends at other.
func (e Entry) Before(other Entry) bool {
	return e.Term < other.Term || e.Term == other.Term && e.Index < other.Index
}

// Fields implements wire.Message.
func (e *Entry) Fields(c *wire.Codec) {
	wire.Int(c, &e.Term)
	wire.Int(c, &e.Index)
}

// Progress is how far a member has come: its term, and the end of its log.
type Progress struct {
	Term uint64
	Last Entry
}

// Lacks reports whether p is short of other in either respect.
func (p Progress) Lacks(other Progress) bool { return p.Term < other.Term || p.Last.Before(other.Last) }

// Fields implements wire.Message.
func (p *Progress) Fields(c *wire.Codec) {
	wire.Int(c, &p.Term)
	p.Last.Fields(c)
}

// A Bound is at least as late as every vote and every acknowledgement that a member has given.
type Bound Progress

// boundAfter returns a bound for promises that reach as far as p. Its term is one more, which
// deposes a leader that still counts on entries that the disk has lost. It also covers a vote
// for a candidate that lost power before it had stored its new term.
func boundAfter(p Progress) Bound { return Bound{Term: p.Term + 1, Last: p.Last} }

func (b Bound) raisedTo(other Bound) Bound {
	if b.Last.Before(other.Last) {
		b.Last = other.Last
	}
	b.Term = max(b.Term, other.Term)
	return b
}

// A Claim is the part of a State that the node's next process can use.
type Claim struct {
	Covered []cluster.MemberID
	Bound   Bound
	Forgot  bool
	// Tenure is the one under which they are covered. It is 0 in a note of format 5.
	Tenure cluster.Tenure
}

// A Note is what a process leaves for the next one. It is kept outside the node's directory,
// in memory that ends with the host's boot, so it is never put back together with a disk.
type Note struct {
	Claim
	// Written is how far the disk had come. It is noted after each sync, and before any
	// vote or acknowledgement that rests on that sync is sent.
	Written Progress
	// Grants are the latest tenures that it had stored for other nodes. They are promises too.
	Grants []cluster.Grant
	// Vouch is the operator's latest vouch that may have lost commits, if the claim may rest on one.
	Vouch Vouch
}

// Fields implements wire.Message.
func (n *Note) Fields(c *wire.Codec) {
	wire.Ints(c, &n.Covered)
	(*Progress)(&n.Bound).Fields(c)
	c.Bool(&n.Forgot)
	n.Written.Fields(c)
	if c.Added(1, n.Tenure != 0) {
		wire.Int(c, &n.Tenure)
	}
	if c.Added(2, len(n.Grants) > 0) {
		wire.Slice(c, &n.Grants)
	}
	if c.Added(7, n.Vouch != Vouch{}) {
		wire.Int(c, &n.Vouch.Member)
		wire.Int(c, &n.Vouch.Loss)
	}
}

// A Vouch records that an operator has vouched for a member ID whose log may lack commits. Running under that ID causes a loss.
type Vouch struct {
	Member cluster.MemberID
	Loss   cluster.LossID
}

// A VoterSet lists the voters as of a committed entry.
type VoterSet struct {
	At      Entry
	Members []cluster.MemberID
	// Outgoing is set during joint consensus, when a majority of these is needed too.
	Outgoing []cluster.MemberID
}

// Of returns a node's voter, the incoming one if it has two, or 0.
func (v VoterSet) Of(node cluster.NodeID) cluster.MemberID {
	return cmp.Or(MemberOf(node, v.Members), MemberOf(node, v.Outgoing))
}

// MemberOf returns the first of some member IDs that is a node's, or 0.
func MemberOf(node cluster.NodeID, members []cluster.MemberID) cluster.MemberID {
	for _, member := range members {
		if member.Node() == node {
			return member
		}
	}
	return 0
}

func (v VoterSet) has(member cluster.MemberID) bool {
	return slices.Contains(v.Members, member) || slices.Contains(v.Outgoing, member)
}

// hasPair reports whether two voters must both agree to every commit.
func (v VoterSet) hasPair() bool { return len(v.Members) == 2 || len(v.Outgoing) == 2 }

func (v VoterSet) nodes() (nodes []cluster.NodeID) {
	for _, member := range slices.Concat(v.Members, v.Outgoing) {
		nodes = append(nodes, member.Node())
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// Fields implements wire.Message.
func (v *VoterSet) Fields(c *wire.Codec) {
	v.At.Fields(c)
	wire.Ints(c, &v.Members)
	wire.Ints(c, &v.Outgoing)
}

// NeedsJoint reports whether a change from one number of voters to the next must go through
// joint consensus. That is so between an even number and the odd one above it.
//
// Take the voters A and B, who add C in one entry. A applies it, and commits with C alone, while
// B does not know that the change has committed. If A's disk is then put back, A and B have heard
// from all the voters that they know of, and still lack a commit. With joint consensus nothing
// commits without B until B has stored the entry that ends it, and so knows of C.
func NeedsJoint(from, to int) bool { return min(from, to)%2 == 0 }
