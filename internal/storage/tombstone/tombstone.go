// Package tombstone remembers for ever which keys have been used and which sessions have been pruned,
// in about five bytes of disk each and a fixed amount of memory.
//
// A tombstone is a Mark: 62 bits of an ID, and a Kind. The invariants are:
//
//  1. A mark is never removed, unless its epoch is retired. Every ID of that epoch then has every mark; but see Retire.
//  2. A lookup that cannot read what it needs fails. It never says "absent".
//  3. Two IDs may share a mark, so a mark may only ever cause a refusal. With n marks of a kind in a partition
//     and an epoch, that happens to n in 2^62 new IDs. How the marks are filed makes no difference to it.
//
// Each partition has a Set, with a shelf for each epoch. A mark moves through three places:
//
//	pending      in memory, and in records that the set's owner stores with its checkpoint
//	young runs   immutable files, each with a Bloom filter in memory; a lookup seldom reads one
//	old runs     one or two immutable files; a lookup reads the one page of each that its hash names
//
// The list of runs is one of those records too. So a mark is durable exactly when the checkpoint is, and
// an old disk or a copy has the marks of its own position. A file is deleted once no checkpoint on disk names it.
//
// Damage makes a hole: a range of marks in which lookups fail, until it has been filled from another replica.
// journal/tombstones.md has the reasons and the figures.
package tombstone

import (
	"encoding/binary"
	"errors"
	"math"

	"readgate"
	"readgate/internal/net/wire"
)

// A Kind says what a mark means.
type Kind uint8

// The kinds. Their numbers are part of the disk format.
const (
	UsedKey      Kind = iota // the key has had an outcome
	PrunedName               // the session has been pruned
	UnlistedKeys             // the session has used keys that its record does not list

	kindMask = 3
)

// Kinds is a set of them.
type Kinds uint8

const allKinds Kinds = 1<<(kindMask+1) - 1

// Has reports whether the set has a kind.
func (k Kinds) Has(kind Kind) bool { return k&(1<<kind) != 0 }

// With returns the set with a kind added.
func (k Kinds) With(kind Kind) Kinds { return k | 1<<kind }

// A Mark is a tombstone. Those of one ID differ only in their lowest bits, so one read finds them all.
type Mark uint64

// MarkOf returns an ID's mark of a kind.
func MarkOf(id readgate.ID, kind Kind) Mark {
	return Mark(binary.BigEndian.Uint64(id[8:])&^kindMask | uint64(kind))
}

// Kind returns what the mark means.
func (m Mark) Kind() Kind { return Kind(m & kindMask) }

// A Range is the marks from First to Last, both included.
type Range struct{ First, Last Mark }

var everything = Range{0, math.MaxUint64}

// RangeOf returns the range of an ID's marks.
func RangeOf(id readgate.ID) Range { return Range{MarkOf(id, 0), MarkOf(id, kindMask)} }

// Overlaps reports whether two ranges share a mark.
func (r Range) Overlaps(other Range) bool { return r.First <= other.Last && other.First <= r.Last }

// Fields implements wire.Message.
func (r *Range) Fields(c *wire.Codec) {
	wire.Int(c, &r.First)
	wire.Int(c, &r.Last)
}

// Marks is a list of marks. Sorted ones have no duplicates.
type Marks []Mark

// Fields implements wire.Message.
func (m *Marks) Fields(c *wire.Codec) {
	var word [8]byte
	for i := range wire.Len(c, (*[]Mark)(m)) {
		binary.BigEndian.PutUint64(word[:], uint64((*m)[i]))
		if c.Array(word[:]); c.Reading() {
			(*m)[i] = Mark(binary.BigEndian.Uint64(word[:]))
		}
	}
}

// union appends to into the marks of two sorted lists, sorted. One is mostly far longer, so it copies stretches of that.
func union(into, few, many Marks) Marks {
	if len(few) > len(many) {
		few, many = many, few
	}
	for _, m := range few {
		n := 0
		for n < len(many) && many[n] < m {
			n++
		}
		if into, many = append(into, many[:n]...), many[n:]; len(many) == 0 || many[0] != m {
			into = append(into, m)
		}
	}
	return append(into, many...)
}

// ErrDamaged means that the marks asked for may be among some that this node has lost.
var ErrDamaged = errors.New("a file of tombstones is damaged")
