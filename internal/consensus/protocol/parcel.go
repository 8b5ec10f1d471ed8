package protocol

import (
	"readgate/internal/core/bundle"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// A Parcel is submissions whose payloads a relay has stored as one bundle, in their order. They have only their claims here.
//
// Each keeps its Stream, so to a gateway and to the leader a relay is only a network that may delay or lose them.
// The leader drops a parcel whose group is not in the map. No node is a relay yet; bench/claims stands in for some.
type Parcel struct {
	Bundle bundle.Name
	// Incarnations are those of the holders that have the bundle on disk.
	Incarnations []uint64
	Submissions  []Submission
	SentSets     []event.SentSet
}

// Fields implements wire.Message.
func (p *Parcel) Fields(c *wire.Codec) {
	p.Bundle.Fields(c)
	wire.Ints(c, &p.Incarnations)
	wire.Slice(c, &p.Submissions)
	wire.Slice(c, &p.SentSets)
}

// Returned answers a parcel. It leaves out the submissions that the leader did not take.
type Returned struct{ Verdicts []Verdicts }

// Fields implements wire.Message.
func (r *Returned) Fields(c *wire.Codec) { wire.Slice(c, &r.Verdicts) }
