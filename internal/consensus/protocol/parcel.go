package protocol

import (
	"readgate/internal/core/bundle"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// A Relay is what a gateway sends the leader by way of a relay: a submission, or sent sets.
type Relay struct {
	// Group is to store the payloads.
	Group      cluster.GroupID
	Submission *Submission // or nil
	SentSets   []event.SentSet
}

// Fields implements wire.Message.
func (r *Relay) Fields(c *wire.Codec) {
	wire.Int(c, &r.Group)
	wire.Optional(c, &r.Submission)
	wire.Slice(c, &r.SentSets)
}

// Relayed is a relay's word that its group's disks are working, and that it awaits the leader on the gateway's behalf.
// It is sent only while verdicts are slow to come.
type Relayed struct{ Client uint64 }

// Fields implements wire.Message.
func (r *Relayed) Fields(c *wire.Codec) { wire.Int(c, &r.Client) }

// A Parcel is submissions whose payloads a relay has stored as one bundle, in their order. They have only their claims here.
// It goes to every member: the leader orders it, and the others keep their windows up with it.
//
// Each submission keeps its Stream, so to a gateway and to the leader a relay is only a network that may delay or lose them.
// All are for one term, so the log names a bundle once at most.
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
type Returned struct {
	// Group and Number are those of the bundle's name.
	Group    cluster.GroupID
	Number   uint64
	Verdicts []Verdicts
}

// Fields implements wire.Message.
func (r *Returned) Fields(c *wire.Codec) {
	wire.Int(c, &r.Group)
	wire.Int(c, &r.Number)
	var summary []byte
	for i := range wire.Len(c, &r.Verdicts) {
		if r.Verdicts[i].ownFields(c); r.Verdicts[i].HasReceipt() {
			summary = r.Verdicts[i].Summary
		}
	}
	if !c.Added(1, summary != nil) {
		return
	}
	c.Bytes(&summary)
	for i := range r.Verdicts {
		if r.Verdicts[i].Receipt.Fields(c); c.Reading() && r.Verdicts[i].HasReceipt() {
			r.Verdicts[i].Summary = summary
		}
	}
}
