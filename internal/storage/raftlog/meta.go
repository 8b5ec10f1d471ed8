package raftlog

import (
	"maps"
	"slices"

	"readgate/internal/core/cluster"
	"readgate/internal/core/rejoin"
	"readgate/internal/net/wire"
)

// A Generation says how far a node's disk has come. It only grows, so a node whose
// peers remember a later mark than its disk has knows that the disk is old.
type Generation struct {
	Epoch uint64 // of the map that granted the node's member ID
	Syncs uint64 // under that member ID
}

// Before reports whether m is earlier than other.
func (m Generation) Before(other Generation) bool {
	return m.Epoch < other.Epoch || m.Epoch == other.Epoch && m.Syncs < other.Syncs
}

// Fields implements wire.Message.
func (m *Generation) Fields(c *wire.Codec) {
	wire.Int(c, &m.Epoch)
	wire.Int(c, &m.Syncs)
}

// Standing is how far a log has come.
type Standing struct {
	MemberID                  cluster.MemberID
	Generation                Generation
	Term, LastTerm, LastIndex uint64
	Committed                 Landmark
}

// Last returns the entry at which the log ends.
func (s Standing) Last() rejoin.Entry { return rejoin.Entry{Term: s.LastTerm, Index: s.LastIndex} }

// Behind reports whether the log would lose an election to the other.
func (s Standing) Behind(other Standing) bool { return s.Last().Before(other.Last()) }

// meta is rewritten with every record, so it always agrees with the entries.
type meta struct {
	memberID           cluster.MemberID
	former             []cluster.MemberID // whose promises the disk also keeps
	generation         Generation
	term, vote, commit uint64
	last               uint64 // entries beyond it are leftovers
	peers              map[cluster.NodeID]Generation
	contacts           []string
	successors         rejoin.VoterSet // the voters when the log was last discarded
	roster             cluster.Roster
	outdated           bool // its member IDs have come further on another disk
	stop               rejoin.StopNote
}

func newMeta() meta { return meta{peers: map[cluster.NodeID]Generation{}} }

func (m *meta) Fields(c *wire.Codec) {
	wire.Int(c, &m.memberID)
	wire.Ints(c, &m.former)
	m.generation.Fields(c)
	wire.Int(c, &m.term)
	wire.Int(c, &m.vote)
	wire.Int(c, &m.commit)
	wire.Int(c, &m.last)
	c.Strings(&m.contacts)
	ids := slices.Sorted(maps.Keys(m.peers))
	wire.Ints(c, &ids)
	for _, id := range ids {
		generation := m.peers[id]
		generation.Fields(c)
		m.peers[id] = generation
	}
	if c.Added(1, m.successors.At.Index != 0) {
		m.successors.Fields(c)
	}
	if c.Added(2, !m.roster.IsZero()) {
		m.roster.Fields(c)
	}
	if c.Added(3, m.outdated) {
		c.Bool(&m.outdated)
	}
	if c.Added(7, len(m.roster.Losses) > 0) {
		wire.Ints(c, &m.roster.Losses)
	}
	if c.Added(8, m.stop.Tenure != 0) {
		m.stop.Fields(c)
	}
}
