package event

import (
	"bytes"
	"iter"

	"readgate"
	"readgate/internal/net/wire"
)

// PlainCopies are copies of whole shards, each the only copy of its name, in the order of those. They are nearly all of a long
// session's fork, and are used as they lie in the message: most who handle the event only pass them on or store them.
//
// After their number, each is given by how it differs from the one before.
type PlainCopies []byte

// A PlainCopy is one of them.
type PlainCopy struct {
	Name          []byte
	Version, AsOf readgate.Position
}

// SplitCopies divides copies that are in order.
func SplitCopies(copies []Copy) (plain PlainCopies, others []Copy) {
	var list wire.Codec
	var names SortedTexts
	n, before := 0, new(Copy)
	for i := range copies {
		r := &copies[i]
		isAlone := (i == 0 || copies[i-1].Subject.Name != r.Subject.Name) && (i == len(copies)-1 || copies[i+1].Subject.Name != r.Subject.Name)
		if !isAlone || r.Subject.Name <= before.Subject.Name || *r != (Copy{Subject: readgate.Subject{Name: r.Subject.Name}, Version: r.Version, AsOf: r.AsOf}) {
			others = append(others, *r)
			continue
		}
		names.Next(&list, r.Subject.Name)
		NumberAfter(&list, &r.Version, before.Version)
		NumberAfter(&list, &r.AsOf, before.AsOf)
		n, before = n+1, r
	}
	if n == 0 {
		return nil, others
	}
	var head wire.Codec
	wire.Int(&head, &n)
	return append(head.Buffer(), list.Buffer()...), others
}

// Len returns their number.
func (p PlainCopies) Len() (n int) {
	c := wire.Reader(p)
	wire.Int(&c, &n)
	return n
}

// All yields each, in memory that is good until the next.
func (p PlainCopies) All() iter.Seq[*PlainCopy] {
	return func(yield func(*PlainCopy) bool) { p.each(yield) }
}

// each reports whether they are well formed, as far as it has gone.
func (p PlainCopies) each(yield func(*PlainCopy) bool) bool {
	var names SortedTexts
	var r PlainCopy
	left, c := 0, wire.Reader(p)
	for wire.Int(&c, &left); left > 0 && len(c.Buffer()) > 0; left-- {
		r.Name = names.Next(&c, "")
		NumberAfter(&c, &r.Version, r.Version)
		NumberAfter(&c, &r.AsOf, r.AsOf)
		if !yield(&r) {
			return false
		}
	}
	return left == 0 && c.Finish() == nil
}

// Fields implements wire.Message. Reading checks their order.
func (p *PlainCopies) Fields(c *wire.Codec) {
	var last []byte
	isNext := func(r *PlainCopy) bool {
		follows := bytes.Compare(last, r.Name) < 0
		last = append(last[:0], r.Name...)
		return follows
	}
	if c.Bytes((*[]byte)(p)); c.Reading() && !p.each(isNext) {
		c.Fail()
	}
}
