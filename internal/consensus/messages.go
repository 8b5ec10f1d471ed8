package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"readgate/internal/consensus/lateness"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/rejoin"
	"readgate/internal/core/sequencer"
	"readgate/internal/net/wire"
	"readgate/internal/storage/raftlog"
)

// An envelope carries a Raft message, and the sender's disk generation for the receiver to remember.
type envelope struct {
	tenure     cluster.Tenure
	grants     []cluster.Grant
	losses     []cluster.LossID
	generation raftlog.Generation
	committed  raftlog.Landmark
	message    *pb.Message
}

func (e *envelope) Fields(c *wire.Codec) {
	wire.Int(c, &e.tenure)
	wire.Slice(c, &e.grants)
	wire.Ints(c, &e.losses)
	e.generation.Fields(c)
	e.committed.Fields(c)
	var encoded []byte
	if c.Reading() {
		c.Bytes(&encoded)
		e.message = new(pb.Message)
		if proto.Unmarshal(encoded, e.message) != nil {
			c.Fail()
		}
		return
	}
	// A message may hold a megabyte of entries, so it is encoded in place.
	size := proto.Size(e.message)
	wire.Int(c, &size)
	encoded, _ = proto.MarshalOptions{}.MarshalAppend(c.Buffer(), e.message) // it has no field that can be invalid
	*c = wire.Writer(encoded)
}

// A heartbeat is a node's regular word to the members.
type heartbeat struct {
	report     cluster.Report
	tenure     cluster.Tenure
	wants      bool // it asks for that tenure to be granted
	generation raftlog.Generation
	committed  raftlog.Landmark
	poll       uint64            // for the reply to repeat
	measures   lateness.Measures // from version 9 on
}

func (p *heartbeat) Fields(c *wire.Codec) {
	p.report.Fields(c)
	wire.Int(c, &p.tenure)
	c.Bool(&p.wants)
	p.generation.Fields(c)
	p.committed.Fields(c)
	wire.Int(c, &p.poll)
	if c.Added(1, p.report.Current != cluster.PartitionSet{}) {
		c.Array(p.report.Current[:])
	}
	if c.Added(2, p.report.Stopped != cluster.PartitionSet{}) {
		c.Array(p.report.Stopped[:])
	}
	// Group 3 was version 8's.
	if c.Added(4, p.measures.Stops > 0 || len(p.measures.Links) > 0) {
		p.measures.Fields(c)
	}
	if c.Added(5, p.report.StolenPercent > 0) {
		wire.Int(c, &p.report.StolenPercent)
	}
}

// A heartbeatReply answers a heartbeat.
type heartbeatReply struct {
	rejoin.Reply
	host    cluster.HostID
	tenure  cluster.Tenure
	roster  cluster.Roster
	asker   uint64             // the asker's incarnation
	member  cluster.MemberID   // under which it is running Raft, or 0
	leads   uint64             // the term in which it is ordering operations, or 0
	follows bool               // it has lately heard from a leader other than the asker
	yours   raftlog.Generation // the furthest it has known the asker's disk
	stamp   cluster.Stamp
	cluster *cluster.Map     // if the asker's is older
	silent  []cluster.NodeID // from a leader: nodes that have stopped reporting
	heardAt []string         // from a node that has no leader: where it hears the voters

	committed raftlog.Landmark
	unproven  bool // it withholds its vote for want of proof
	differs   bool // its log contradicts the asker's
	serving   bool // it has a leader and a map
	unbroken  bool // as in member
	lag       bool // as in controller, if it leads

	silences []silence        // from a leader to a member
	slow     []cluster.NodeID // from a leader; there are none before version 9
	cut      orderedCut       // from a leader, from version 9 on
	backedUp bool             // likewise; see Strained
}

func (e *heartbeatReply) Fields(c *wire.Codec) {
	wire.Int(c, &e.From)
	wire.Int(c, &e.Incarnation)
	wire.Int(c, &e.Poll)
	e.Progress.Fields(c)
	wire.Ints(c, &e.Kept)
	e.Voters.Fields(c)
	e.Testimony.Fields(c)
	wire.Int(c, &e.tenure)
	wire.Int(c, &e.host)
	e.roster.Fields(c)
	wire.Ints(c, &e.roster.Losses)
	wire.Int(c, &e.asker)
	wire.Int(c, &e.member)
	wire.Int(c, &e.leads)
	c.Bool(&e.follows)
	e.yours.Fields(c)
	e.stamp.Fields(c)
	wire.Optional(c, &e.cluster)
	wire.Ints(c, &e.silent)
	c.Bool(&e.lag)
	c.Strings(&e.heardAt)
	e.committed.Fields(c)
	c.Bool(&e.differs)
	c.Bool(&e.serving)
	c.Bool(&e.unbroken)
	c.Bool(&e.unproven)
	if c.Added(1, len(e.silences) > 0) {
		wire.Slice(c, &e.silences)
	}
	e.Copied = c.Added(2, e.Copied) // only a directory of version 8 can tell
	if c.Added(3, len(e.slow) > 0) {
		wire.Ints(c, &e.slow)
	}
	if c.Added(4, e.cut != orderedCut{}) {
		wire.Int(c, &e.cut.index)
		wire.Int(c, &e.cut.epoch)
	}
	if c.Added(5, e.backedUp) {
		c.Bool(&e.backedUp)
	}
}

// A refusal answers a heartbeat whose sender may not speak for its node.
type refusal struct {
	asker   uint64             // the asker's incarnation
	granted cluster.Tenure     // the latest of that node
	barred  string             // why the asker is, if it is
	live    string             // another address at which the node is alive, if any
	yours   raftlog.Generation // as in a reply
}

func (r *refusal) Fields(c *wire.Codec) {
	wire.Int(c, &r.asker)
	wire.Int(c, &r.granted)
	c.String(&r.barred)
	c.String(&r.live)
	r.yours.Fields(c)
}

// A nodeRequest names the node that an operator's command is about.
type nodeRequest struct{ node cluster.NodeID }

func (r *nodeRequest) Fields(c *wire.Codec) { wire.Int(c, &r.node) }

// state is all that members replicate besides the events: Raft's snapshot.
type state struct {
	stamp    cluster.Stamp
	cluster  *cluster.Map
	sentSets event.SentSets
	// savedWatch is nil at the genesis, and before version 10.
	savedWatch *sequencer.Watch
}

func (s *state) Fields(c *wire.Codec) {
	s.stamp.Fields(c)
	wire.Optional(c, &s.cluster)
	s.sentSets.Fields(c)
	if c.Added(1, s.savedWatch != nil) {
		wire.Optional(c, &s.savedWatch)
	}
}

// decode also takes a snapshot that ends before the count of sent sets. Format 1 wrote those,
// and a directory that was migrated to format 4 keeps its last one until the log is next cut.
func (s *state) decode(data []byte) error {
	if wire.Unmarshal(data, s) == nil {
		return nil
	}
	return wire.Unmarshal(slices.Concat(data, []byte{0}), s)
}
