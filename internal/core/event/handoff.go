package event

import (
	"slices"
	"time"

	"readgate"
	"readgate/internal/net/wire"
)

// A Handoff is the part of a Decision that carries reads from one memory into another.
type Handoff struct {
	// Kept has, in order, the shards and listings whose reads a Compacted decision spares.
	Kept []readgate.Subject
	// Copies are the reads that a Copied decision adds. Pruned is set instead if their session has lost some.
	Copies []Copy
	Pruned bool
	// Plain has more of them. If IsBaseline, those begin a long session, and the record of commits keeps them. Both need version 9.
	Plain      PlainCopies
	IsBaseline bool
	// Inherited, unless it is 0, is a position up to which an earlier memory of the session may have changed a copied listing.
	Inherited readgate.Position
}

// A Copy is a read that another session made.
type Copy struct {
	Subject readgate.Subject
	// Version was current at AsOf.
	Version, AsOf readgate.Position
	Answer        readgate.Digest
	// Empty is set for a listing that stands for a take's finding that its folder is empty.
	Empty bool
	// Reserve is set if the read had been replaced, and may count again. It needs version 9.
	Reserve *Reserve
}

// A Reserve says when a copied read counts: once its giver has undone the fetch that had replaced it.
type Reserve struct {
	Giver readgate.ID
	// Call is the ID in the notice that undoes the fetch, or 0 if any may.
	Call  CallID
	Fetch Served
	// After is the log time of the giver's last notice before the hand-off.
	After time.Duration
}

// Fields implements wire.Message.
func (r *Reserve) Fields(c *wire.Codec) {
	c.Array(r.Giver[:])
	r.Call.Fields(c)
	wire.Int(c, &r.Fetch.At)
	wire.Int(c, &r.Fetch.By)
	wire.Int(c, &r.After)
}

// Fields implements wire.Message.
func (h *Handoff) Fields(c *wire.Codec) {
	for i := range wire.Len(c, &h.Kept) {
		Subject(c, &h.Kept[i])
	}
	wire.Slice(c, &h.Copies)
	c.Bool(&h.Pruned)
	wire.Int(c, &h.Inherited)
}

// CopiesFields codes only the copies, in full.
func (h *Handoff) CopiesFields(c *wire.Codec) {
	if c.Bytes((*[]byte)(&h.Plain)); c.Reading() { // a view outlives its message
		h.Plain = append(PlainCopies(nil), h.Plain...)
	}
	for i := range wire.Len(c, &h.Copies) {
		h.Copies[i].Fields(c)
		wire.Optional(c, &h.Copies[i].Reserve)
	}
}

// AllCopies returns both kinds in order, and reports whether they are well formed.
func (h *Handoff) AllCopies() (all []Copy, ok bool) {
	all = make([]Copy, 0, h.Plain.Len()+len(h.Copies))
	ok = h.Plain.Each(func(r *PlainCopy) {
		all = append(all, Copy{Subject: readgate.Subject{Name: string(r.Name)}, Version: r.Version, AsOf: r.AsOf})
	})
	all = append(all, h.Copies...)
	slices.SortStableFunc(all, func(a, b Copy) int { return a.Subject.Compare(b.Subject) })
	return all, ok
}

// handoffFields codes a decision's Handoff, as groups of its added fields.
func (d *Decision) handoffFields(c *wire.Codec, group, plainGroup uint8) {
	if c.Added(group, d.Handoff != nil) {
		wire.Optional(c, &d.Handoff)
	}
	if h := d.Handoff; h != nil && c.Added(plainGroup, h.Plain != nil) {
		c.Bytes((*[]byte)(&h.Plain))
		c.Bool(&h.IsBaseline)
	}
}

// reserveFields codes the copies' marks, as a group of its decision's added fields. It may be called on nil.
func (h *Handoff) reserveFields(c *wire.Codec, group uint8) {
	if h != nil && c.Added(group, slices.ContainsFunc(h.Copies, func(r Copy) bool { return r.Reserve != nil })) {
		for i := range h.Copies {
			wire.Optional(c, &h.Copies[i].Reserve)
		}
	}
}

// Fields implements wire.Message.
func (r *Copy) Fields(c *wire.Codec) {
	Subject(c, &r.Subject)
	wire.Int(c, &r.Version)
	wire.Int(c, &r.AsOf)
	Answer(c, r.Subject, &r.Answer)
	c.Bool(&r.Empty)
}
