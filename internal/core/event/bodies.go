package event

import (
	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/net/wire"
)

// A RequestID tells one request from every other. It is never 0. Those of fetches
// are numbered, for a SentSet, and the rest are random.
type RequestID uint64

// Fields implements wire.Message.
func (t *RequestID) Fields(c *wire.Codec) { wire.Int(c, t) }

// A Receipt names a read.
type Receipt struct {
	Subject   readgate.Subject
	RequestID RequestID
	// Reach is set for a listing that shows less than all the names beneath its prefix.
	Reach *Reach
	// Again is set in a KindLate, and in a KindBroken that takes a delivery back. Format 5 lacked it.
	Again *Again
	// Nested has a take-back also reach a fetch that a cancellation could bring back. It needs version 8.
	Nested bool
	// Overtaken is set in a KindDelivered if the session may have had a decision between the request's
	// arrival and its record. The order had reached Began by that arrival.
	// In the Read of a feed, Began is the position that the page follows.
	Overtaken bool
	Began     readgate.Position
	// Renewal may be set in a KindDelivered.
	Renewal Renewal
	// Answer is that of a part or a search. A part's Read lacks it, since that is recorded before its content is known.
	Answer readgate.Digest
	// Server is set for a fetch from version 9 on.
	Server Server
	// Unproved is set in a KindDelivered if the fetch may replace a stale read, though its client was asked for
	// no proof. It is set in the take-back of such a fetch too. It needs version 9.
	Unproved bool
}

// An Again is what it takes to record a read a second time.
type Again struct {
	// The first record was at position First, and read Version. The rest is as in a Read.
	First, Version readgate.Position
	Fetch          bool
	Call           Call
}

// Fields implements wire.Message.
func (a *Again) Fields(c *wire.Codec) {
	wire.Int(c, &a.First)
	wire.Int(c, &a.Version)
	c.Bool(&a.Fetch)
	c.Bool(new(bool)) // in format 6 this let a session overlook a take-back
	a.Call.ID.Fields(c)
	wire.Int(c, &a.Call.After)
}

// Fields implements wire.Message.
func (r *Receipt) Fields(c *wire.Codec) {
	r.nameFields(c)
	Answer(c, r.Subject, &r.Answer)
	r.reachFields(c)
	if c.Reading() {
		r.Again = nil
	}
	if c.Added(3, r.Again != nil) {
		wire.Optional(c, &r.Again)
	}
	if r.Overtaken = c.Added(4, r.Overtaken); r.Overtaken {
		wire.Int(c, &r.Began)
	}
	r.Renewal.Added(c, 5)
	if nested := c.Added(6, r.Nested); c.Reading() {
		r.Nested = nested
	}
	r.serverField(c, 7)
	if c.Added(8, r.Unproved) {
		c.Bool(&r.Unproved)
	} else if c.Reading() {
		r.Unproved = false
	}
}

func (r *Receipt) serverField(c *wire.Codec, group uint8) {
	if c.Added(group, r.Server != UnnamedServer) {
		wire.Int(c, &r.Server)
	} else if c.Reading() {
		r.Server = UnnamedServer
	}
}

func (r *Receipt) nameFields(c *wire.Codec) {
	Subject(c, &r.Subject)
	r.RequestID.Fields(c)
}

func (r *Receipt) reachFields(c *wire.Codec) {
	if c.Reading() {
		r.Reach = nil
	}
	if c.Added(2, r.Reach != nil) { // in a Read it follows group 1
		wire.Optional(c, &r.Reach)
	}
}

// A Reach is the names that a page of a listing covers. The zero value is all of them.
type Reach struct {
	// The names follow After, and go up to and including Through, or to the end if that is empty.
	After, Through string
	// Shallow is set if each subfolder is shown as one name.
	Shallow bool
}

// Fields implements wire.Message.
func (r *Reach) Fields(c *wire.Codec) {
	c.String(&r.After)
	c.String(&r.Through)
	c.Bool(&r.Shallow)
}

// A Read says that a session is about to be shown a subject. A gateway that
// retries may record it twice; the first counts.
type Read struct {
	Receipt
	// Fetch is set for a GET or a listing, and not for a HEAD.
	Fetch bool
	// Call is set if the client can cancel the read.
	Call Call
	// Senders may be set with Call. It needs version 9.
	Senders Senders
	// Fact is set if the session is about to be told the outcome at position Outcome, and not the present.
	Fact    *Fact
	Outcome readgate.Position
	// FirstHand is set if that is no replay. It needs version 8.
	FirstHand bool
	// Inherited is as in a Handoff, for a fact that is a listing.
	Inherited readgate.Position
	// FoundAt is set for what a search or a listing found at that position, before it could be recorded. Version is the one that it found.
	FoundAt, Version readgate.Position
	// Held needs version 8.
	Held Held
	// Declared is set for the whole of a declared shard, whose read has a Holding.
	Declared bool
	// Bare may be set with it, and is as in the Holding.
	Bare bool
}

// Held names a version of a shard that a session has fetched, and whose text an answer may therefore leave out. Zero names none.
type Held struct {
	Version readgate.Position
	// Diff is set if the answer does that for a later version. Otherwise it does so for the same, as a 304.
	Diff bool
}

// Supplies reports whether an answer that shows some version leaves out the held text.
func (h Held) Supplies(shown readgate.Position) bool {
	return h.Version != 0 && h.Diff == (shown > h.Version)
}

// WasFound reports whether FoundAt and Version are set. The first search of a new cluster is at position 0.
func (r *Read) WasFound() bool { return r.FoundAt != 0 || r.Subject.IsSearch() }

// Fields implements wire.Message.
func (r *Read) Fields(c *wire.Codec) {
	r.nameFields(c)
	c.Bool(&r.Fetch)
	r.Call.added(c, 1)
	r.reachFields(c)
	if c.Added(3, r.Fact != nil) {
		wire.Optional(c, &r.Fact)
		wire.Int(c, &r.Outcome)
		wire.Int(c, &r.Inherited)
	} else if c.Reading() {
		r.Fact = nil
	}
	if c.Added(4, r.WasFound()) {
		wire.Int(c, &r.FoundAt)
		wire.Int(c, &r.Version)
		Answer(c, r.Subject, &r.Answer)
	} else if c.Reading() {
		r.FoundAt, r.Version = 0, 0
	}
	if c.Added(5, r.Subject.Question == readgate.Feed) {
		wire.Int(c, &r.Began)
	}
	if first := c.Added(6, r.FirstHand); c.Reading() {
		r.FirstHand = first
	}
	if c.Added(7, r.Held.Version != 0) {
		wire.Int(c, &r.Held.Version)
		c.Bool(&r.Held.Diff)
	} else if c.Reading() {
		r.Held = Held{}
	}
	r.serverField(c, 8)
	if c.Added(9, r.Senders != Senders{}) {
		wire.Int(c, &r.Senders[0])
		wire.Int(c, &r.Senders[1])
	} else if c.Reading() {
		r.Senders = Senders{}
	}
	if declared := c.Added(20, r.Declared); c.Reading() {
		r.Declared = declared
	}
	if bare := c.Added(21, r.Bare); c.Reading() {
		r.Bare = bare
	}
}

// An Effect is what a decision does to its session's reads.
type Effect uint8

// The effects.
const (
	Rejected     Effect = iota // the validated reads may now be replaced
	Accepted                   // so may they, and the written shards' are
	AcceptedOnly               // in scope commit: the validated reads retire
	Reset                      // all earlier reads retire
	Compacted                  // so do all but those that are kept, and a pruned session stays so
	Copied                     // another session's reads are added
)

// A Decision is the end of a commit, a reset, a fork or a join.
type Decision struct {
	Effect Effect
	// View is the position as of which the session's reads were validated.
	View readgate.Position
	// Written names the shards of an Accepted commit.
	Written []string
	Key     readgate.ID
	// Outcome is the encoded Outcome to keep under Key.
	Outcome []byte
	// Interrupted names those of Written that another session wrote after the commit had arrived.
	Interrupted []string
	// Dated is set in a Reset that spares the reads after View. Those of format 5 spared none.
	Dated bool
	// Straddles is set if the commit may have arrived on either side of a reset.
	Straddles bool
	// Doubted is set in AcceptedOnly if the commit may have arrived well after View, and as late as this.
	Doubted readgate.Position
	// Refetched has, in AcceptedOnly, the retired shards of which the session had fetched one version twice.
	Refetched ShardFilter
	// Advanced has the parts that an accepted commit has changed, of shards that are not in Written.
	Advanced []Advance
	Blind    *Blind
	// Echoed is the offer that the commit was judged with, or 0.
	Echoed OfferID
	// Handoff is set in Compacted and Copied.
	Handoff *Handoff
	// Remembered has the session keep the position of a rejection, and the fetches that a write or an echo rests on. Version 7 never set it, and stored neither.
	Remembered bool
	// SparesForgiven is set in an Accepted commit that was not judged by its session's forgiven reads. Version 7 had none.
	SparesForgiven bool
	// Bases has, for each of Written, the shard whose text the new one was made from, or "". It may end early. Version 7 had none.
	Bases []string
	// Version is the one that the cluster spoke, or 0 before version 9.
	Version cluster.Version
	// BesideCopy is set in an Accepted commit if a node has the first copy of another of its session's. Version 8 had none.
	BesideCopy bool
	// Unwitnessed is set in an Accepted commit that was judged by forgiven reads, for want of a witness. It needs version 10.
	Unwitnessed bool
	// Declared has some of the declared shards that the commit writes.
	Declared []Declared
}

// Fields implements wire.Message.
func (d *Decision) Fields(c *wire.Codec) {
	wire.Int(c, &d.Effect)
	wire.Int(c, &d.View)
	c.Strings(&d.Written)
	c.Array(d.Key[:])
	c.Bytes(&d.Outcome)
	if c.Reading() {
		d.Interrupted, d.Dated, d.Straddles, d.Doubted, d.Refetched = nil, false, false, 0, 0
	}
	if c.Added(1, len(d.Interrupted) > 0) {
		c.Strings(&d.Interrupted)
	}
	if c.Added(2, d.Dated || d.Straddles) {
		c.Bool(&d.Dated)
		c.Bool(&d.Straddles)
	}
	if c.Added(3, d.Doubted != 0) {
		wire.Int(c, &d.Doubted)
	}
	if c.Added(4, d.Refetched != 0) {
		wire.Int(c, &d.Refetched)
	}
	if c.Added(9, len(d.Advanced) > 0) {
		wire.Slice(c, &d.Advanced)
	} else if c.Reading() {
		d.Advanced = nil
	}
	if c.Added(10, d.Blind != nil) {
		wire.Optional(c, &d.Blind)
	} else if c.Reading() {
		d.Blind = nil
	}
	if c.Reading() {
		d.Echoed, d.Handoff = 0, nil
	}
	if c.Added(11, d.Echoed != 0) {
		wire.Int(c, &d.Echoed)
	}
	d.handoffFields(c, 12, 52)
	d.Remembered = c.Added(13, d.Remembered)
	d.SparesForgiven = c.Added(14, d.SparesForgiven)
	if c.Added(15, len(d.Bases) > 0) {
		c.Strings(&d.Bases)
	} else if c.Reading() {
		d.Bases = nil
	}
	d.Handoff.reserveFields(c, 16)
	if c.Added(30, d.Version != 0) {
		wire.Int(c, &d.Version)
	} else if c.Reading() {
		d.Version = 0
	}
	d.BesideCopy = c.Added(31, d.BesideCopy)
	d.Unwitnessed = c.Added(32, d.Unwitnessed)
	if c.Reading() {
		d.Declared = nil // sessions keep parts of it
	}
	if c.Added(40, len(d.Declared) > 0) {
		wire.Slice(c, &d.Declared)
	}
}

// A Hash is a way to make a request's digest.
type Hash uint8

// The hashes. Their numbers are part of the disk format.
const (
	XXH3    Hash = iota // in format 4
	SHA256              // in formats 5 and 6
	Highway             // a random seed of 8 bytes, and the HighwayHash-64 that is keyed by it
)

// An Outcome is what a key is remembered by.
type Outcome struct {
	// Internal marks a key that the gateway made up for a request without one.
	// No client can send it again, so it leaves no tombstone.
	Internal  bool
	Digest    [16]byte  // of the request
	RequestID RequestID // of the request that ran, which is not told that it is a replay
	Verdict   readgate.Verdict
	Stale     []readgate.Stale
	Shards    []string
	// Hash is the one that made Digest.
	Hash Hash
	// Observed is as in readgate.Outcome.
	Observed readgate.Verdict
	// Attached, if set, has Stale, Shards and Versions, which are then empty here. See Attachment.
	Attached *BlobID
	// Undelivered is as in readgate.Outcome.
	Undelivered bool
	// Taken is as in readgate.Outcome. Fact is what OutOfBounds or NothingToTake tells.
	Taken string
	Fact  *Fact
	// Copied is the answer to a fork or a join.
	Copied readgate.Copied
	// Versions has, in an UnreadTarget, the version of each of Shards, or 0 if it did not exist. It needs version 9.
	Versions []readgate.Position
	// These are as in readgate.Outcome.
	Merged    []string
	NotMerged string
	// Cancelled is as in readgate.Outcome. It needs version 10.
	Cancelled bool
}

// Fields implements wire.Message.
func (o *Outcome) Fields(c *wire.Codec) {
	c.Bool(&o.Internal)
	c.Array(o.Digest[:])
	o.RequestID.Fields(c)
	wire.Int(c, &o.Verdict)
	plain, packed := &o.Stale, !c.Reading() && len(o.Stale) > maxPlainStale
	if packed {
		plain = new([]readgate.Stale)
	}
	for i := range wire.Len(c, plain) {
		s := &o.Stale[i]
		Subject(c, &s.Subject)
		wire.Int(c, &s.Version)
		c.Bool(&s.Carried)
		wire.Int(c, &s.Current)
		c.String(&s.By)
	}
	c.Strings(&o.Shards)
	if c.Added(1, o.Hash != XXH3) {
		wire.Int(c, &o.Hash)
	}
	if c.Added(2, o.Observed != 0) {
		wire.Int(c, &o.Observed)
	}
	if c.Added(3, packed) {
		(*packedStale)(&o.Stale).Fields(c)
	}
	if c.Reading() {
		o.Attached = nil
	}
	if c.Added(4, o.Attached != nil) {
		wire.Optional(c, &o.Attached)
	}
	if undelivered := c.Added(5, o.Undelivered); c.Reading() {
		o.Undelivered = undelivered
	}
	if c.Reading() {
		o.Taken, o.Fact, o.Copied = "", nil, readgate.Copied{}
	}
	if c.Added(6, o.Taken != "" || o.Fact != nil) {
		c.String(&o.Taken)
		wire.Optional(c, &o.Fact)
	}
	if c.Added(7, o.Copied != readgate.Copied{}) {
		wire.Int(c, &o.Copied.Reads)
		c.Bool(&o.Copied.Pruned)
	}
	if c.Added(8, len(o.Versions) > 0) {
		wire.Ints(c, &o.Versions)
	} else if c.Reading() {
		o.Versions = nil
	}
	if c.Added(20, len(o.Merged) > 0 || o.NotMerged != "") {
		c.Strings(&o.Merged)
		c.String(&o.NotMerged)
	} else if c.Reading() {
		o.Merged, o.NotMerged = nil, ""
	}
	if cancelled := c.Added(21, o.Cancelled); c.Reading() {
		o.Cancelled = cancelled
	}
}

// A Prune drops the reads of all of a partition's sessions that have had no event after Idle.
type Prune struct {
	Idle readgate.Position
	// All is set if the log may have lost reads, so that even a session with none is pruned.
	All bool
	// Marked has the sequencer take note of Idle, so that it can tell gateways which sessions were spared. It needs version 9.
	Marked bool
}

// Fields implements wire.Message.
func (p *Prune) Fields(c *wire.Codec) {
	wire.Int(c, &p.Idle)
	if c.Added(1, p.All) {
		c.Bool(&p.All)
	}
	if c.Added(2, p.Marked) {
		c.Bool(&p.Marked)
	}
}

// A Form says where a revision's content is.
type Form uint8

// The forms.
const (
	Deleted Form = iota // there is none
	Inline              // in Data
	Staged              // in Blob
	Delta               // Data turns version Base into it
	purging             // stands in the encoding for Deleted with Purges
)

// A Revision is one version of a shard. A chain is a revision that is no Delta
// and the Deltas that follow it.
type Revision = RevisionOf[string]

// RevisionOf is a Revision with some type of text. Byte slices point into the encoding, so that decoding allocates nothing.
type RevisionOf[T string | []byte] struct {
	Shard       T
	Session     T
	ContentType T
	Bytes       int
	Checksum    uint64 // XXH3 of the content; a delta has its own, and may leave this 0
	Form        Form
	Purges      bool // it is Deleted, and erases the content of all earlier versions; this needs version 9
	Data        []byte
	Blob        BlobID
	Base        readgate.Position
	// Depth and DeltaBytes measure the chain's deltas, this one included.
	Depth, DeltaBytes int
}

// Fields implements wire.Message.
func (r *RevisionOf[T]) Fields(c *wire.Codec) {
	r.names(c)
	wire.Text(c, &r.ContentType)
	wire.Int(c, &r.Bytes)
	wire.Int(c, &r.Checksum)
	if c.Reading() {
		r.Data, r.Blob, r.Base, r.Depth, r.DeltaBytes, r.Purges = nil, BlobID{}, 0, 0, 0, false
	} else if r.Purges {
		wire.Int(c, new(purging))
		return
	}
	switch wire.Int(c, &r.Form); r.Form {
	case Deleted:
	case purging:
		r.Form, r.Purges = Deleted, true
	case Inline:
		c.Bytes(&r.Data)
	case Staged:
		r.Blob.Fields(c)
	case Delta:
		c.Bytes(&r.Data)
		wire.Int(c, &r.Base)
		wire.Int(c, &r.Depth)
		wire.Int(c, &r.DeltaBytes)
	default:
		c.Fail()
	}
}

func (r *RevisionOf[T]) names(c *wire.Codec) {
	wire.Text(c, &r.Shard)
	wire.Text(c, &r.Session)
}

// A Touch says that a session created or deleted a shard beneath a folder.
type Touch struct{ Session string }

// Fields implements wire.Message.
func (t *Touch) Fields(c *wire.Codec) { c.String(&t.Session) }

// Spent lists idempotency keys that the cluster behind a backup had used, or whole epochs that are over.
type Spent struct {
	// Keys are whole IDs, as up to format 6.
	Keys []readgate.ID
	// Marks are the tombstones of keys of one epoch, each of MarkBytes; see package tombstone.
	Epoch readgate.Epoch
	Marks []byte
	// Retired are epochs whose tombstones are to be dropped.
	Retired []readgate.Epoch
	// FromBackup is set if those were retired before the backup. Its keys may have been used since, and stay.
	FromBackup bool
	// Again, from version 8 on, drops their tombstones also if they have been retired before. Only epoch 0 has any then.
	Again bool
}

// MarkBytes is the size of a tombstone in a Spent.
const MarkBytes = 8

// Count returns the number of keys.
func (s *Spent) Count() int { return len(s.Keys) + len(s.Marks)/MarkBytes }

// Fields implements wire.Message.
func (s *Spent) Fields(c *wire.Codec) {
	for i := range wire.Len(c, &s.Keys) {
		c.Array(s.Keys[i][:])
	}
	if c.Added(1, len(s.Marks) > 0) {
		wire.Int(c, &s.Epoch)
		if c.Bytes(&s.Marks); len(s.Marks)%MarkBytes != 0 {
			c.Fail()
		}
	}
	if c.Added(2, len(s.Retired) > 0) {
		wire.Ints(c, &s.Retired)
	}
	if c.Added(3, s.FromBackup) {
		c.Bool(&s.FromBackup)
	}
	if c.Added(4, s.Again) {
		c.Bool(&s.Again)
	}
}

// Subject codes a subject.
func Subject(c *wire.Codec, s *readgate.Subject) {
	c.String(&s.Name)
	SubjectKind(c, s)
}

// RevisionNames returns the start of an encoded Revision, which is its Shard and its Session.
func RevisionNames(encoded []byte) []byte {
	var r RevisionOf[[]byte]
	c := wire.Reader(encoded)
	r.names(&c)
	return encoded[:len(encoded)-len(c.Buffer())]
}
