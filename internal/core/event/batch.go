// Package event is the format in which replicas get the sequencer's log.
//
// Each entry stands for a batch (see package bundle), which is a header followed by events.
// An event is a decided fact about one session, shard or folder. Applying it
// needs no other partition's state and cannot fail, so every replica that
// applies the same events holds the same thing.
package event

import (
	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/net/wire"
)

// A Header opens a batch.
type Header struct {
	// Stamp is the batch's log time and the last position in it.
	cluster.Stamp
	// Barrier is a position that covers every answer given before the batch's
	// operations reached the leader.
	Barrier readgate.Position
	// WallMillis is the leader's Unix time. It is only ever shown to people.
	WallMillis int64
	// MaxReads and Restored repeat the map's settings, so that a replica applies
	// a batch under the settings of its place in the log.
	MaxReads int
	Restored bool
	// Cut is the log index up to which members may drop the log.
	Cut uint64
	// Map is the encoded cluster.Map in force from this batch on, if it changed.
	Map []byte
}

// Fields implements wire.Message.
func (h *Header) Fields(c *wire.Codec) {
	h.Stamp.Fields(c)
	wire.Int(c, &h.Barrier)
	wire.Int(c, &h.WallMillis)
	wire.Int(c, &h.MaxReads)
	c.Bool(&h.Restored)
	wire.Int(c, &h.Cut)
	c.Bytes(&h.Map)
}

// A Kind says what an event's body is, and what its owner is.
type Kind uint8

// The kinds of event. Their numbers are part of the disk format.
const (
	KindRead       Kind = iota + 1 // a Read, of a session
	KindDelivered                  // a Receipt, of a session: the answer was written
	KindBroken                     // a Receipt, of a session: some of the answer may have arrived
	KindWithdrawn                  // a Receipt, of a session: nothing was revealed
	KindDecision                   // a Decision, of a session
	KindPrune                      // a Prune, of a partition
	KindRevision                   // a Revision, of a shard
	KindTouch                      // a Touch, of a folder
	KindSpent                      // a Spent, of a partition
	KindSentSet                    // a SentSet, of no partition; these come first in a batch
	KindLate                       // a Receipt, of a session: the answer is completed only after this position
	KindCancel                     // a Notice, of a session: its client will ignore the answer
	KindAttachment                 // an Attachment, of the partition of the session whose decision follows
	KindObserved                   // an observe.Report, of the partition of the session that it counts
	KindOffer                      // an Offer, of a session
	KindCommit                     // what package record keeps of an accepted commit, of the partition of the session whose decision follows
	KindGlimpse                    // a Glimpse, of a session
	KindHorizon                    // a cluster.Stamp, of a partition: old versions that were replaced by then may be dropped
)

// Writes reports whether an event of this kind gives its owner a new version.
func (k Kind) Writes() bool { return k == KindRevision || k == KindTouch }

// An Event is one entry of a batch. The gateway supplies its kind, owner and
// body, and the sequencer the rest. All events of a commit share its position.
type Event struct {
	Partition int
	Kind      Kind
	Owner     readgate.ID
	Position  readgate.Position
	Version   readgate.Position // that a KindRead read
	Body      []byte
}

// New returns an event for the sequencer to place.
func New(kind Kind, owner readgate.ID, body wire.Message) Event {
	return Event{Kind: kind, Owner: owner, Body: wire.Marshal(body)}
}

// Fields implements wire.Message.
func (e *Event) Fields(c *wire.Codec) {
	wire.Int(c, &e.Partition)
	wire.Int(c, &e.Kind)
	c.Array(e.Owner[:])
	wire.Int(c, &e.Position)
	wire.Int(c, &e.Version)
	c.Bytes(&e.Body)
}

// A Reader steps through one batch.
type Reader struct {
	Header Header
	Event  Event // its body points into the batch
	codec  wire.Codec
}

// Open returns a reader that has read the batch's header.
func Open(batch []byte) *Reader {
	r := &Reader{codec: wire.Reader(batch)}
	r.Header.Fields(&r.codec)
	return r
}

// Next reads the next event, and reports whether there was one.
func (r *Reader) Next() bool {
	if len(r.codec.Buffer()) == 0 {
		return false
	}
	r.Event.Fields(&r.codec)
	return r.codec.Buffer() != nil
}

// Err returns the reason, other than the batch's end, why Next returned false.
func (r *Reader) Err() error { return r.codec.Finish() }
