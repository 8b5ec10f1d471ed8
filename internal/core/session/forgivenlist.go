package session

import (
	"cmp"
	"math"
	"slices"
	"unsafe"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// maxForgiven is how many are kept as they were. Past that, only a folder or a search that the session still has a read of adds one for long.
const maxForgiven, maxForgivenInVersion9 = 256, 32

// Forgiven has a session's forgiven reads; see forgiven.go. It is never changed, so views share it.
type Forgiven struct {
	reads []forgivenRead
	// From is the earliest position from which the session has held one of them, or one that they stand for; see held.go.
	From readgate.Position
	// at is the position of the last answer that replaced one, or of the last accept or reset that spared them.
	at readgate.Position
	// named is set once a rejection has named one; see also forgiving.overwritten. The next fetch ends those that it has.
	named bool
	// These need endingVersion. isRoomy is set if the list was begun then. offer, unless it is 0, was open when a read was added.
	isRoomy bool
	offer   event.OfferID
	// newerFrom, unless it is 0, is From for the reads that were added since the list was cut down to uncovered ones.
	newerFrom readgate.Position
}

type forgivenRead struct {
	event.Fact
	asOf readgate.Position
	told bool // see Counted.Fact
	marks
}

// marks are what a forgivenRead has from endingVersion on.
type marks struct {
	reserve *event.Reserve // see Counted.Reserve
	named   bool           // by a rejection
	// standsIn is set if it stands for reads that a full list has left out. It then ends only with the whole list.
	standsIn bool
	// uncovered is set if the read that took its place can stay current when it does not. It therefore outlasts an accept that it was current for.
	uncovered bool
}

// rejectsAll reports whether the read is stale for good, and for any commit. Others may not be stale, may change back, or may be set aside.
func (r forgivenRead) rejectsAll() bool { return r.Subject.Whole() && !r.told && r.reserve == nil }

// Fields implements wire.Message. It leaves some to MarksFields.
func (f *Forgiven) Fields(c *wire.Codec) {
	if c.Reading() {
		*f = Forgiven{}
	}
	for i := range wire.Len(c, &f.reads) {
		f.reads[i].Fields(c)
		wire.Int(c, &f.reads[i].asOf)
		c.Bool(&f.reads[i].told)
	}
	wire.Int(c, &f.From)
	wire.Int(c, &f.at)
	c.Bool(&f.named)
}

// MarksFields codes what needs endingVersion, as an added group with some number. It may be called on nil.
func (f *Forgiven) MarksFields(c *wire.Codec, number uint8) {
	if f != nil && c.Added(number, f.isRoomy || f.offer != 0 || slices.ContainsFunc(f.reads, func(r forgivenRead) bool { return r.marks != marks{} })) {
		c.Bool(&f.isRoomy)
		wire.Int(c, &f.offer)
		wire.Int(c, &f.newerFrom)
		for i := range f.reads {
			wire.Optional(c, &f.reads[i].reserve)
			flagsField(c, &f.reads[i].named, &f.reads[i].standsIn, &f.reads[i].uncovered)
		}
	}
}

// To returns a position by which all of them had been replaced.
func (f *Forgiven) To() readgate.Position { return f.at }

// NewerFrom is From, but need not reach back to the uncovered reads. Those may stay for good, and must not make every later one count.
func (f *Forgiven) NewerFrom() readgate.Position { return cmp.Or(f.newerFrom, f.From) }

// Precede reports whether all of them had been replaced before an open offer was first made. A commit that echoes it was then planned later.
func (f *Forgiven) Precede(offer event.OfferID) bool { return f.offer != offer }

// with adds a read that was held from one position until an answer replaced it. moved says that its shard is known to have
// a later version.
func (f *Forgiven) with(read forgivenRead, moved bool, from, answer readgate.Position) *Forgiven {
	next := new(*f)
	next.From, next.at = min(f.From, from), max(f.at, answer)
	next.newerFrom = min(f.newerFrom, from)
	if f.isFull() {
		if read.reserve = nil; !read.Subject.Listing {
			if !moved && read.Version != 0 { // version 0 stands in, as it does for a dropped fetch
				read.Version, read.asOf, moved = 0, 0, true
			}
			read.Subject.Question, read.Answer, read.told = "", "", !moved
		}
	}
	i := slices.IndexFunc(f.reads, func(r forgivenRead) bool {
		return r.Subject == read.Subject && r.told == read.told && r.Version <= read.Version && r.reserve == nil
	})
	oldestSuffices := read.Subject.Question == "" || read.Subject.Question == readgate.Feed
	switch {
	case f.isFull() && slices.ContainsFunc(f.reads, forgivenRead.rejectsAll), i >= 0 && oldestSuffices: // another stands for it
	case i >= 0 && !moved && f.reads[i].Version == read.Version:
	case f.isFull() && i >= 0:
		next.reads = slices.Clone(f.reads)
		next.reads[i].Answer = Mixed
	default:
		next.reads = append(slices.Clip(f.reads), read)
	}
	return next
}

// naming returns the list after a rejection that has named it, and some of its reads.
func (f *Forgiven) naming(isNamed func(forgivenRead) bool) *Forgiven {
	next := new(*f)
	next.reads, next.named = slices.Clone(f.reads), true
	for i, r := range next.reads {
		next.reads[i].named = r.named || isNamed(r)
	}
	return next
}

// without returns the list as of a position, without some of its reads, or nil if none is left.
// A full list may have left reads out, so from endingVersion on it keeps the one that has stood for those.
func (f *Forgiven) without(ends func(forgivenRead) bool, at readgate.Position, version cluster.Version) *Forgiven {
	next := new(*f)
	if next.at = at; !slices.ContainsFunc(f.reads, ends) {
		return next
	}
	reads := slices.Clone(f.reads)
	//sim:plant left-out-reads-end false 2
	if i := slices.IndexFunc(reads, forgivenRead.rejectsAll); version >= endingVersion && f.isFull() && i >= 0 {
		reads[i].standsIn = true
	}
	if next.reads = slices.DeleteFunc(reads, func(r forgivenRead) bool { return !r.standsIn && ends(r) }); len(next.reads) == 0 {
		return nil
	}
	return next
}

// uncovered returns what is left after an accept that was judged by the list, or nil.
func (f *Forgiven) uncovered(isWritten func(forgivenRead) bool, at readgate.Position) *Forgiven {
	next := new(*f)
	next.reads = slices.DeleteFunc(slices.Clone(f.reads), func(r forgivenRead) bool { return !r.uncovered || isWritten(r) })
	if next.at, next.newerFrom = at, math.MaxInt64; len(next.reads) == 0 {
		return nil
	}
	return next
}

// Has reports whether the reads may include one of a subject.
func (f *Forgiven) Has(subject readgate.Subject) bool {
	return f.isFull() || slices.ContainsFunc(f.reads, func(r forgivenRead) bool { return r.standsIn || r.Subject.Name == subject.Name })
}

// HasBesidesReserves is Has without the session's own reserves, which a join has brought back. Those count only if another of its reads does.
func (f *Forgiven) HasBesidesReserves(subject readgate.Subject, session readgate.ID) bool {
	return f.isFull() || slices.ContainsFunc(f.reads, func(r forgivenRead) bool {
		return r.standsIn || r.Subject.Name == subject.Name && (r.reserve == nil || r.reserve.Giver != session)
	})
}

func (f *Forgiven) isFull() bool {
	return len(f.reads) >= maxForgiven || !f.isRoomy && len(f.reads) >= maxForgivenInVersion9
}

// memoryBytes leaves out the names. It may be called on nil.
func (f *Forgiven) memoryBytes() int {
	if f == nil {
		return 0
	}
	return cap(f.reads) * int(unsafe.Sizeof(forgivenRead{}))
}

// CountForgiven makes all the view's forgiven reads count again, or only the uncovered ones, unless they do. Some may be in reserve.
func (v *View) CountForgiven(all bool) {
	for _, f := range v.Forgiven.reads {
		if !all && !f.uncovered {
			continue
		}
		read := Counted{Read: readgate.Read{Subject: f.Subject, Version: f.Version, Carried: f.asOf <= v.Progress}, AsOf: f.asOf, Answer: f.Answer, Fact: f.told, Reserve: f.reserve, Forgiven: true}
		i, has := slices.BinarySearchFunc(v.Reads, read, func(a, b Counted) int { return cmp.Or(a.Compare(b.Subject), cmp.Compare(a.AsOf, b.AsOf)) })
		if !has || v.Reads[i].Reserve != nil {
			v.Reads = slices.Insert(slices.Clip(v.Reads), i, read)
		}
	}
}
