package cluster

import (
	"math/bits"
	"time"

	"readgate"
	"readgate/internal/net/wire"
)

// A PartitionSet is a set of partition numbers.
type PartitionSet [MaxPartitions / 8]byte

// Add puts partition p in the set.
func (s *PartitionSet) Add(p int) { s[p/8] |= 1 << (p % 8) }

// Remove takes partition p out of the set.
func (s *PartitionSet) Remove(p int) { s[p/8] &^= 1 << (p % 8) }

// Len returns the number of partitions.
func (s *PartitionSet) Len() (n int) {
	for _, b := range s {
		n += bits.OnesCount8(b)
	}
	return n
}

// Has reports whether partition p is in the set.
func (s *PartitionSet) Has(p int) bool { return uint(p) < MaxPartitions && s[p/8]&(1<<(p%8)) != 0 }

// A Report is what a node tells the leader about itself, several times a second.
type Report struct {
	// Node gives its ID, addresses, zone and incarnation, and the member ID that it is
	// running in, if any.
	Node Node
	// Offer is a member ID that it has never used, for the leader to grant.
	Offer MemberID
	// Kept lists the member IDs that have run on its disk, and so run nowhere else.
	Kept []MemberID
	// Formed is set if it has ever known the cluster to have formed.
	Formed bool
	// Epoch is that of the map which Whole answers to.
	Epoch uint64
	// Stored holds the partitions that it has on disk, up to the log index
	// Durable at least.
	Stored  PartitionSet
	Durable uint64
	// Whole holds those of them that lack no body, as of a position that is not before the partition's Since in that map.
	Whole PartitionSet
	// Current holds those that lack only old versions. It is empty before version 8, and Fields leaves it to the heartbeat to code.
	Current PartitionSet
	// Stranded lists those that lack only bodies which their sources have denied having.
	Stranded []int
	// WholeGroups lists the groups of which its disk has every bundle that the log names, from the cut up to that map at least.
	WholeGroups []GroupID
	// BundleBytes is the size of its bundles that the log names after the cut.
	BundleBytes int64
	// Blocked is set if its replicas have stopped at BlockedAt, before a bundle that every holder denies having.
	// Furthest is then the position of the one that has come furthest.
	Blocked             bool
	BlockedAt, Furthest readgate.Position
	// Stopped then holds the partitions that are at BlockedAt. It is like Current.
	Stopped PartitionSet
	// Full is set if its disk has no room for more partitions.
	Full bool
	// Stuck is set if the moves to it have stood still, and none has ended since.
	Stuck bool
	// Lags is set if its replicas are well behind the log.
	Lags bool
	// Stalled is how long its disk has not answered, or 0 if that is not long.
	Stalled time.Duration
	// Hears is how many nodes it has just heard from, if it is a member.
	Hears int
	// WouldLead is set if it is a member that is ready to be given the lead.
	WouldLead bool
	// StolenPercent is how much of the time that its cores want their host withholds. It is 0 before version 10, and is coded like Current.
	StolenPercent int
}

// Fields implements wire.Message.
func (r *Report) Fields(c *wire.Codec) {
	r.Node.Fields(c)
	c.Bool(&r.Node.PreferMember)
	wire.Int(c, &r.Node.Host)
	wire.Int(c, &r.Offer)
	wire.Ints(c, &r.Kept)
	c.Bool(&r.Formed)
	wire.Int(c, &r.Epoch)
	c.Array(r.Whole[:])
	c.Array(r.Stored[:])
	wire.Int(c, &r.Durable)
	wire.Int(c, &r.Stalled)
	c.Bool(&r.Full)
	c.Bool(&r.Stuck)
	c.Bool(&r.Lags)
	wire.Ints(c, &r.Stranded)
	wire.Int(c, &r.Hears)
	wire.Ints(c, &r.WholeGroups)
	wire.Int(c, &r.BundleBytes)
	c.Bool(&r.Blocked)
	wire.Int(c, &r.BlockedAt)
	wire.Int(c, &r.Furthest)
	c.Bool(&r.WouldLead)
	c.Bool(&r.Node.Stopping)
	wire.Int(c, &r.Node.Version)
}

// Health is the leader's knowledge of one node.
type Health struct {
	// Report is the node's latest. It is nil if this leader has had none.
	Report *Report
	// Silent is the time since that report, or else for which this leader and those before it have had none.
	// A node whose disk has stalled has been silent since then.
	Silent time.Duration
	// BehindCut is set if the log may be dropped past the report's Durable. A restart
	// would then cost the node its partitions, however far they have come in memory.
	BehindCut bool
}
