package sequencer

import (
	"cmp"

	"readgate"
	"readgate/internal/net/wire"
)

// A Status says whether an Op was placed, and if not, what to refresh.
type Status uint8

// The statuses.
const (
	Placed   Status = iota
	Behind          // the view of the session or the key is too old
	Moved           // the window does not bear out some checks
	Restage         // a blob is not on a majority of today's replicas
	Expired         // the commit is older than timing.CommitLifetime
	Shed            // the log is at its bound, or a partition is in arrears
	Unheard         // no sent set bears out some fetches
	Outdated        // the cluster has other rules
	Lapsed          // the token has expired
	Doubted         // the token has been revoked, or the window cannot tell
	Flagged         // the register does not bear out Commit.Doubts
)

// A Result answers an Op. It is true only once its batch has committed.
type Result struct {
	Status Status
	// Position is the Op's own if it placed events, or else the one before it.
	Position readgate.Position
	Version  readgate.Position // that a Read found; see also Allows
	Moved    []int             // indexes into Commit.Checks, or Commit.Fetches if Unheard; or the nodes to ask if Flagged
	// For a read: whether its session may have any read that it could replace, or may have had a take-back; and
	// a position after which the session has had no decision, take-back or cancelled call.
	Replaceable bool
	Decided     readgate.Position
	// ReadSetMoved is set, with the status Moved, if Commit.ReadSet or Commit.Pack is not borne out.
	ReadSetMoved bool
	// PackKept is set if later claims of Commit.Pack may leave out its hashes.
	PackKept bool
	// Writes answers Commit.WritesAfter.
	Writes *Writes
	// Written is set, with the status Moved, if Commit.Folders is not borne out.
	Written *Written
	// Rejection, unless it is empty, is the body of the decision that was placed instead of the Op's events.
	Rejection []byte
	// Link is set if the Op placed an event of a session.
	Link Link
	// Renamings is cluster.Naming.Changes at Position.
	Renamings uint64

	stale []byte // as in bundle.Ruling, until Split.Complete has made the Rejection of it
}

// A resultCodec codes the results of one Split. It gives each one's positions by their distance from its own.
type resultCodec struct {
	wire.Codec
	count     int
	position  readgate.Position
	renamings uint64
}

// begin codes what comes before the first result.
func (c *resultCodec) begin() {
	wire.Int(&c.Codec, &c.count)
	wire.Int(&c.Codec, &c.position)
	wire.Int(&c.Codec, &c.renamings)
}

func (c *resultCodec) result(r *Result) {
	w := &c.Codec
	flags := bit(r.Position > c.position, 0) | bit(r.Replaceable, 1) | bit(r.Link.Recent, 2) |
		bit(r.Version != 0, 3) | bit(r.Decided != 0, 4) | bit(r.Link.Previous != 0, 5) | bit(r.Status != Placed || len(r.stale) > 0, 6) | bit(r.Written != nil, 7) |
		bit(r.PackKept, 8) | bit(r.Writes != nil, 9) | bit(r.Link.Spared != 0, 10)
	wire.Int(w, &flags)
	c.position += readgate.Position(flags & 1)
	r.Position, r.Renamings, r.Replaceable, r.Link.Recent = c.position, c.renamings, has(flags, 1), has(flags, 2)
	if r.PackKept = has(flags, 8); has(flags, 9) {
		r.Writes = cmp.Or(r.Writes, new(Writes))
		r.Writes.Fields(w)
	}
	if has(flags, 3) {
		c.earlier(&r.Version)
	}
	if has(flags, 4) {
		c.earlier(&r.Decided)
	}
	if has(flags, 5) {
		c.earlier(&r.Link.Previous)
	}
	if has(flags, 10) {
		c.earlier(&r.Link.Spared)
	}
	if has(flags, 6) {
		wire.Int(w, &r.Status)
		wire.Ints(w, &r.Moved)
		c.Bool(&r.ReadSetMoved)
		if has(flags, 7) {
			r.Written = cmp.Or(r.Written, new(Written))
			r.Written.Fields(w) // wire.Optional would move every codec to the heap
		}
		c.Bytes(&r.stale)
	}
}

func (c *resultCodec) earlier(p *readgate.Position) {
	distance := c.position - *p
	wire.Int(&c.Codec, &distance)
	*p = c.position - distance
}

// DecodeResults returns what Sequencer.Order has said of some operations, in the memory of room. Split.Complete must follow.
func DecodeResults(encoded []byte, room []Result) ([]Result, error) {
	c := resultCodec{Codec: wire.Reader(encoded)}
	if c.begin(); c.count < 0 || c.count > len(encoded) {
		return nil, wire.ErrMalformed
	}
	results := append(room[:0], make([]Result, c.count)...)
	for i := range results {
		c.result(&results[i])
	}
	return results, c.Finish()
}

// A Divider shares out encoded results among the Splits that were appended to each other, so that each can be decoded apart.
type Divider struct{ in resultCodec }

// Divide returns a divider that stands before the first result.
func Divide(encoded []byte) Divider {
	d := Divider{resultCodec{Codec: wire.Reader(encoded)}}
	d.in.begin()
	return d
}

// Next appends the encoding of the next few results to a buffer.
func (d *Divider) Next(buf []byte, count int) []byte {
	out, rest := resultCodec{wire.Writer(buf), count, d.in.position, d.in.renamings}, d.in.Buffer()
	out.begin()
	var skipped Result
	for range count {
		d.in.result(&skipped)
	}
	d.in.count -= count
	return append(out.Buffer(), rest[:len(rest)-len(d.in.Buffer())]...)
}

// Finish returns an error unless exactly all the results have been taken.
func (d *Divider) Finish() error {
	if d.in.count != 0 {
		return wire.ErrMalformed
	}
	return d.in.Finish()
}

// Fields implements wire.Message, for a result that travels alone.
func (r *Result) Fields(c *wire.Codec) {
	alone := resultCodec{Codec: *c, position: r.Position, renamings: r.Renamings}
	alone.begin()
	alone.result(r)
	*c = alone.Codec
}
