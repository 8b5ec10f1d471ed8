// Package bundle is the format of the entries in the sequencer's log.
//
// An operation has two halves. Its claims are what the sequencer checks, and are never stored. Its
// payload is its events, which only replicas read. A bundle is some payloads, and an entry gives a
// ruling on each. An entry either carries a bundle, or names one that a group of nodes has stored.
//
// Join makes the batch of events that an entry stands for; see package event. It is a pure function,
// so every node gets the same batch. Only a ruling makes an event: a payload alone is no part of the order.
package bundle

import (
	"bytes"
	"encoding/binary"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// prefix opens an entry. Up to format 6 an entry was a plain batch, as the one that follows a loss still is.
// A batch opens with a number, and no writer pads one with a zero like this.
var prefix = []byte{0x80, 0}

// A Name says which stored bundle is meant. The same name always stands for the same bytes.
type Name struct {
	Group cluster.GroupID
	// Relay is the incarnation of the node that made the bundle, which numbers its own from 1 up.
	Relay, Number uint64
	// Born is a log time before any holder had it.
	Born     time.Duration
	Bytes    int
	Checksum uint64 // XXH3
}

// Fields implements wire.Message.
func (n *Name) Fields(c *wire.Codec) {
	wire.Int(c, &n.Group)
	wire.Int(c, &n.Relay)
	wire.Int(c, &n.Number)
	wire.Int(c, &n.Born)
	wire.Int(c, &n.Bytes)
	wire.Int(c, &n.Checksum)
}

// A Ruled is one bundle of an entry, with what became of it. It can be joined without the entry's other bundles.
type Ruled struct {
	// Name is nil if the entry carries the bundle.
	Name    *Name
	Carried []byte
	// Its operations have the positions after After, up to and including Through.
	After, Through readgate.Position

	rulings []byte
	// writes has the tag of each shard and folder that the sequencer took to be written.
	writes []byte
}

// Fields implements wire.Message.
func (r *Ruled) Fields(c *wire.Codec) {
	wire.Optional(c, &r.Name)
	wire.Int(c, &r.After)
	wire.Int(c, &r.Through)
	c.Bytes(&r.rulings)
	c.Bytes(&r.writes)
	c.Bytes(&r.Carried)
}

// Bytes returns about what the bundle takes in its entry.
func (r *Ruled) Bytes() int { return len(r.Carried) + len(r.rulings) + len(r.writes) }

// Writes calls visit for each write, in order. That takes no payload.
func (r *Ruled) Writes(visit func(Tag, readgate.Position)) error {
	list := wire.Reader(r.writes)
	for len(list.Buffer()) > 0 {
		var w write
		if w.fields(&list, r.After); list.Buffer() != nil {
			visit(w.tag, w.at)
		}
	}
	return list.Finish()
}

// LastWrite returns the position of the last write of a tag, or 0. It is quick if there is none.
func (r *Ruled) LastWrite(tag Tag) (last readgate.Position, err error) {
	var head [8]byte
	if binary.BigEndian.PutUint64(head[:], tag.Head); !bytes.Contains(r.writes, head[:]) {
		return 0, nil
	}
	err = r.Writes(func(written Tag, at readgate.Position) {
		if written == tag {
			last = at
		}
	})
	return last, err
}

type write struct {
	tag Tag
	at  readgate.Position
}

func (w *write) fields(c *wire.Codec, after readgate.Position) {
	w.tag.Fields(c)
	offset := w.at - after
	wire.Int(c, &offset)
	w.at = after + offset
}

// An Entry is one entry of the log. It points into its encoding.
type Entry struct {
	Header event.Header
	// Partitions is the number in the map.
	Partitions int
	SentSets   []event.SentSet
	Bundles    []Ruled
	// Arrears is a piece of a copy of earlier events, which is no part of the batch; see cluster.Arrears.
	Arrears []byte
	// Plain is set in place of Partitions and Bundles if the entry is a batch already.
	Plain []byte
}

// Fields implements wire.Message, for an entry that is not plain.
func (e *Entry) Fields(c *wire.Codec) {
	e.Header.Fields(c)
	wire.Int(c, &e.Partitions)
	wire.Slice(c, &e.SentSets)
	wire.Slice(c, &e.Bundles)
	if c.Added(1, len(e.Arrears) > 0) {
		c.Bytes(&e.Arrears)
	}
	if e.Partitions < 1 && c.Reading() {
		c.Fail()
	}
}

// Open decodes an entry of any format.
func Open(data []byte) (*Entry, error) {
	e := new(Entry)
	if rest, found := bytes.CutPrefix(data, prefix); found {
		return e, wire.Unmarshal(rest, e)
	}
	batch := event.Open(data)
	e.Header, e.Plain = batch.Header, data
	for batch.Next() {
		if batch.Event.Kind != event.KindSentSet {
			return e, nil
		}
		var l event.SentSet
		if err := wire.Unmarshal(batch.Event.Body, &l); err != nil {
			return e, err
		}
		e.SentSets = append(e.SentSets, l)
	}
	return e, batch.Err()
}
