package register

import (
	"encoding/binary"
	"slices"
	"time"

	"readgate"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/net/wire"
)

// A Mark is what one node vouches for. It stays true.
type Mark struct {
	// Whatever came to the node before the order had reached Filed is decided or flagged.
	Filed readgate.Position
	// So is whatever it could parse of what came before the leader's clock showed Looked. Half a head holds back only Filed.
	Looked time.Duration
	// Its fetches up to Final can no longer be taken back, or have been.
	Final readgate.Position
	// It has forgotten no copy or notice from after Since.
	Since readgate.Position
}

// fields codes the mark by its distance from a stamp, which is shorter.
func (m *Mark) fields(c *wire.Codec, now cluster.Stamp) {
	before(c, &m.Filed, now.Position)
	before(c, &m.Looked, now.Time)
	before(c, &m.Final, m.Filed)
	wire.Int(c, &m.Since)
}

func before[T readgate.Position | time.Duration](c *wire.Codec, v *T, later T) {
	distance := later - *v
	if wire.Int(c, &distance); c.Reading() {
		*v = later - distance
	}
}

// A Report is a node's word to the leader of one term.
type Report struct {
	Node              cluster.NodeID
	Incarnation, Term uint64
	// Serial orders the node's reports. Made is on its own clock, and comes back in a Receipt.
	Serial uint64
	Made   time.Duration
	// Each Edition begins with no flags. Its changes are numbered, and these begin at From. More is set if they end before the last.
	Edition, From uint64
	Changes       []arrival.Change
	More          bool
	// Mark holds once the register has all of those. FiledAt is Filed by the leader's clock, or 0, so that the node need not first hear of a position.
	Mark
	FiledAt time.Duration
	// Wanted is set while the node has commits. Asks is set if it would like a summary.
	Wanted, Asks bool
	// Awaits, unless it is 0, is a time of the leader's. A request at the node waits for every node's word from after that.
	Awaits time.Duration
	// Rides is set if each of the node's ticks is going to bring another.
	Rides bool
}

// Fields implements wire.Message.
func (r *Report) Fields(c *wire.Codec) {
	wire.Int(c, &r.Node)
	wire.Int(c, &r.Incarnation)
	wire.Int(c, &r.Term)
	wire.Int(c, &r.Serial)
	wire.Int(c, &r.Made)
	wire.Int(c, &r.Edition)
	wire.Int(c, &r.From)
	for i := range wire.Len(c, &r.Changes) {
		flagField(c, &r.Changes[i].Flag)
		wire.Int(c, &r.Changes[i].Origin)
		c.Bool(&r.Changes[i].Ends)
	}
	c.Bool(&r.More)
	wire.Int(c, &r.Filed)
	wire.Int(c, &r.Looked)
	wire.Int(c, &r.Final)
	wire.Int(c, &r.Since)
	wire.Int(c, &r.FiledAt)
	c.Bool(&r.Wanted)
	c.Bool(&r.Asks)
	wire.Int(c, &r.Awaits)
	c.Bool(&r.Rides)
}

func flagField(c *wire.Codec, f *arrival.Flag) {
	var word [4]byte
	binary.LittleEndian.PutUint32(word[:], uint32(*f))
	if c.Array(word[:]); c.Reading() {
		*f = arrival.Flag(binary.LittleEndian.Uint32(word[:]))
	}
}

// A Receipt says what the register has had from one node.
type Receipt struct {
	Incarnation uint64
	// It has the changes of Edition before Has. Lacks is set if it knows of later ones.
	Edition, Has uint64
	Lacks        bool
	// The latest report was Made by the node's clock, and Came by the leader's. Came is 0 before the first.
	Made, Came time.Duration
}

// Fields implements wire.Message.
func (r *Receipt) Fields(c *wire.Codec) {
	wire.Int(c, &r.Incarnation)
	wire.Int(c, &r.Edition)
	wire.Int(c, &r.Has)
	c.Bool(&r.Lacks)
	wire.Int(c, &r.Made)
	wire.Int(c, &r.Came)
}

// A Standing is one node in a summary.
type Standing struct {
	Node cluster.NodeID
	Mark
	// Silence is how long it had not reported for, in whole milliseconds rounded up.
	Silence time.Duration
	// Out is set if no new mark is to be expected soon: the node does not answer the leader, or is still sending its flags.
	Out bool
}

func (s *Standing) fields(c *wire.Codec, now cluster.Stamp) {
	both := uint64(s.Node) << 1
	if s.Out {
		both++
	}
	if wire.Int(c, &both); c.Reading() {
		s.Node, s.Out = cluster.NodeID(both>>1), both&1 == 1
	}
	millis := s.Silence.Milliseconds()
	if wire.Int(c, &millis); c.Reading() {
		s.Silence = time.Duration(millis) * time.Millisecond
	}
	s.Mark.fields(c, now)
}

// A Summary has every node's mark, and no flags.
type Summary struct {
	// Era changes with the leader, and whenever a node comes, goes or loses its flags.
	Term, Era uint64
	// Now has a position that had been answered when the summary was made.
	Now   cluster.Stamp
	Nodes []Standing
	// Wanted is set while some node has commits, so that more summaries are to follow. Hurried is set while those wait for marks.
	Wanted, Hurried bool
}

// Fields implements wire.Message.
func (s *Summary) Fields(c *wire.Codec) {
	wire.Int(c, &s.Term)
	wire.Int(c, &s.Era)
	s.Now.Fields(c)
	for i := range wire.Len(c, &s.Nodes) {
		s.Nodes[i].fields(c, s.Now)
	}
	c.Bool(&s.Wanted)
	c.Bool(&s.Hurried)
}

// A Call is the leader's word to a node that has no verdicts coming.
type Call struct {
	Receipt Receipt
	Summary []byte
	// Asks is set if the node is to report.
	Asks bool
}

// Fields implements wire.Message.
func (k *Call) Fields(c *wire.Codec) {
	k.Receipt.Fields(c)
	c.Bytes(&k.Summary)
	c.Bool(&k.Asks)
}

// A Claim says that no node has any of some flags, but for those that a request has asked.
type Claim struct {
	// Era is that of the summary whose marks the request rests on. With 0 it rests only on what the members have been told.
	Era uint64
	// Origin stands for the request's own process. What that has told others is no news to it.
	Origin uint32
	Flags  []arrival.Flag
	// Asked begins with its own node.
	Asked []cluster.NodeID
	// Unasked are flags that it has asked only that one about.
	Unasked []arrival.Flag
}

// IsEmpty reports whether nothing is claimed.
func (k *Claim) IsEmpty() bool { return len(k.Asked) == 0 }

// Fields implements wire.Message.
func (k *Claim) Fields(c *wire.Codec) {
	wire.Int(c, &k.Era)
	wire.Int(c, &k.Origin)
	for i := range wire.Len(c, &k.Flags) {
		flagField(c, &k.Flags[i])
	}
	wire.Ints(c, &k.Asked)
	for i := range wire.Len(c, &k.Unasked) {
		flagField(c, &k.Unasked[i])
	}
}

// Clone returns a claim with memory of its own.
func (k *Claim) Clone() Claim {
	return Claim{k.Era, k.Origin, slices.Clone(k.Flags), slices.Clone(k.Asked), slices.Clone(k.Unasked)}
}

// A Finding answers a Claim that goes with no commit.
type Finding struct {
	Holds   bool
	Holders []int
}

// Fields implements wire.Message.
func (f *Finding) Fields(c *wire.Codec) {
	c.Bool(&f.Holds)
	wire.Ints(c, &f.Holders)
}
