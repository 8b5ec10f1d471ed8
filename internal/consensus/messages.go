package consensus

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/rejoin"
	"readgate/internal/core/sequencer"
	"readgate/internal/net/wire"
	"readgate/internal/storage/raftlog"
)

// An envelope carries a Raft message, and the sender's mark for the receiver to remember.
type envelope struct {
	generation raftlog.Generation
	committed  raftlog.Landmark
	message    *pb.Message
}

func (e *envelope) Fields(c *wire.Codec) {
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

// BulkBytes implements rpc.Sized.
func (e *envelope) BulkBytes() int { return proto.Size(e.message) }

// A heartbeat is a node's regular word to the members.
type heartbeat struct {
	report     cluster.Report
	generation raftlog.Generation
	committed  raftlog.Landmark
	round      uint64 // for the reply to repeat
}

func (p *heartbeat) Fields(c *wire.Codec) {
	p.report.Fields(c)
	p.generation.Fields(c)
	p.committed.Fields(c)
	wire.Int(c, &p.round)
}

// A heartbeatReply answers a heartbeat.
type heartbeatReply struct {
	rejoin.Reply
	asker   uint64             // the asker's incarnation
	member  cluster.MemberID   // under which it is running Raft, or 0
	leads   uint64             // the term in which it is ordering operations, or 0
	follows bool               // it has lately heard from a leader other than the asker
	yours   raftlog.Generation // the furthest it has known the asker's disk
	stamp   cluster.Stamp
	cluster *cluster.Map     // if the asker's is older
	silent  []cluster.NodeID // from a leader: nodes that have stopped reporting

	committed raftlog.Landmark
	differs   bool // its log contradicts the asker's
	serving   bool // it has a leader, and the cluster has formed
}

func (e *heartbeatReply) Fields(c *wire.Codec) {
	wire.Int(c, &e.From)
	wire.Int(c, &e.Incarnation)
	wire.Int(c, &e.Round)
	e.Progress.Fields(c)
	wire.Ints(c, &e.Kept)
	e.Voters.Fields(c)
	wire.Int(c, &e.asker)
	wire.Int(c, &e.member)
	wire.Int(c, &e.leads)
	c.Bool(&e.follows)
	e.yours.Fields(c)
	e.stamp.Fields(c)
	wire.Optional(c, &e.cluster)
	wire.Ints(c, &e.silent)
	e.committed.Fields(c)
	c.Bool(&e.differs)
	c.Bool(&e.serving)
}

// A stream numbers one client's submissions. A leader takes only those meant
// for its term, and only in order, so once a client has the results of one it
// knows that the earlier ones were placed before it or never will be.
type stream struct {
	term, client, number uint64
}

func (s *stream) Fields(c *wire.Codec) {
	wire.Int(c, &s.term)
	wire.Int(c, &s.client)
	wire.Int(c, &s.number)
}

// A submission is a client's operations since its last.
type submission struct {
	stream
	ops []byte // encoded one after the other
	// ticking is set if its node gathers requests by the tick, and so will soon send another.
	ticking bool

	// These are not sent.
	from    string
	decoded *decoded
}

func (s *submission) Fields(c *wire.Codec) {
	s.stream.Fields(c)
	c.Bytes(&s.ops)
	c.Bool(&s.ticking)
}

// verdicts answers a submission, once the batch that it went into has committed.
type verdicts struct {
	stream
	tick      time.Duration // the least that the client should leave between submissions
	stamp     cluster.Stamp
	barrier   readgate.Position
	horizon   readgate.Position
	inherited inheritance
	results   []sequencer.Result

	sessionHorizon readgate.Position
	maxReads       int // of the batch's header
}

func (v *verdicts) Fields(c *wire.Codec) {
	v.stream.Fields(c)
	wire.Int(c, &v.tick)
	v.stamp.Fields(c)
	wire.Int(c, &v.barrier)
	wire.Int(c, &v.horizon)
	v.inherited.Fields(c)
	wire.Int(c, &v.sessionHorizon)
	wire.Int(c, &v.maxReads)
	wire.Slice(c, &v.results)
}

// A feedRequest asks for some partitions' events after a log index.
type feedRequest struct {
	after      uint64
	partitions cluster.PartitionSet
}

func (r *feedRequest) Fields(c *wire.Codec) {
	wire.Int(c, &r.after)
	c.Array(r.partitions[:])
}

// A subscription asks a member to send stretches as they commit, for feedLease.
type subscription struct {
	feedRequest
	id      uint64
	address string
	every   time.Duration // the least time between two
}

func (s *subscription) Fields(c *wire.Codec) {
	s.feedRequest.Fields(c)
	wire.Int(c, &s.id)
	c.String(&s.address)
	wire.Int(c, &s.every)
}

// A push is one stretch of a subscription.
type push struct {
	Stretch
	id uint64
}

func (p *push) Fields(c *wire.Codec) {
	p.Stretch.Fields(c)
	wire.Int(c, &p.id)
}

// An Entry is a committed batch of events.
type Entry struct {
	Index uint64
	Batch []byte // empty in the entries that Raft makes for itself
}

// Fields implements wire.Message.
func (e *Entry) Fields(c *wire.Codec) {
	wire.Int(c, &e.Index)
	c.Bytes(&e.Batch)
}

// A Stretch is consecutive entries of the log.
type Stretch struct {
	Entries []Entry
	// More is set if its source had already committed later ones.
	More bool
}

// Fields implements wire.Message.
func (s *Stretch) Fields(c *wire.Codec) {
	wire.Slice(c, &s.Entries)
	c.Bool(&s.More)
}

// A nodeRequest names the node that an operator's command is about.
type nodeRequest struct{ node cluster.NodeID }

func (r *nodeRequest) Fields(c *wire.Codec) { wire.Int(c, &r.node) }

// state is all that members replicate besides the events: Raft's snapshot.
type state struct {
	stamp    cluster.Stamp
	cluster  *cluster.Map
	sentSets event.SentSets
}

func (s *state) Fields(c *wire.Codec) {
	s.stamp.Fields(c)
	wire.Optional(c, &s.cluster)
	wire.Slice(c, (*[]event.SentSet)(&s.sentSets))
}

// decode also takes a snapshot that ends before the count of sent sets. Format 1 wrote those,
// and a directory that was migrated to format 4 keeps its last one until the log is next cut.
func (s *state) decode(data []byte) error {
	if wire.Unmarshal(data, s) == nil {
		return nil
	}
	return wire.Unmarshal(slices.Concat(data, []byte{0}), s)
}
