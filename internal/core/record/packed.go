package record

import (
	"encoding/binary"
	"errors"
	"slices"

	"readgate"
	"readgate/internal/net/wire"
)

// A gateway keeps most of a long session's reads in a pack, and never goes through those for a commit. So from version 9 on an
// entry may have two sets: the loose reads, and the pack. The pack is logged once, and later entries name that entry, their baseline.
//
//	packed set  the baseline's position or 0, packedMark, the pack's size, the numbers of its reads that have been taken out,
//	            the length of the set of loose reads, that set, and without a baseline the pack's set

// packedMark stands where a whole set has the flags of its first read, and firstMark does for a set that is First.
const packedMark, firstMark = 126, 125

// A PackedSet stands for an encoded read set.
type PackedSet struct {
	// Baseline, unless it is 0, has the pack. None of those reads is carried if the set is of its session's First accept, and otherwise all are.
	Baseline readgate.Position
	First    bool
	// The pack has so many Reads. Out is sorted.
	Reads       int
	Out         []int
	Loose, Pack []byte
}

// AppendTo adds the set to a body that ends with its summary.
func (s *PackedSet) AppendTo(buf []byte) []byte {
	mark := byte(packedMark)
	if s.First {
		mark = firstMark
	}
	buf = append(binary.AppendUvarint(buf, uint64(s.Baseline)), mark)
	buf = binary.AppendUvarint(binary.AppendUvarint(buf, uint64(s.Reads)), uint64(len(s.Out)))
	last := 0
	for _, number := range s.Out {
		buf, last = binary.AppendUvarint(buf, uint64(number-last)), number
	}
	return append(append(binary.AppendUvarint(buf, uint64(len(s.Loose))), s.Loose...), s.Pack...)
}

// PackedSetIn returns the one that an entry of KindReadSet has, if it has one.
func PackedSetIn(body []byte) (s PackedSet, is bool) {
	var mark uint8
	c := wire.Reader(body)
	wire.Int(&c, &s.Baseline)
	if wire.Int(&c, &mark); mark != packedMark && mark != firstMark {
		return PackedSet{}, false
	}
	s.First = mark == firstMark
	wire.Int(&c, &s.Reads)
	wire.Ints(&c, &s.Out)
	for i := 1; i < len(s.Out); i++ {
		s.Out[i] += s.Out[i-1]
	}
	c.Bytes(&s.Loose)
	s.Pack = c.Buffer()
	return s, true
}

// Whole returns the encoded read set. baseline is the body of that entry, if the set has one.
// If it is no longer kept, the packed reads are only counted.
func (s *PackedSet) Whole(baseline []byte) ([]byte, error) {
	var loose, pack ReadSet
	err := loose.read(s.Loose)
	switch {
	case s.Baseline == 0:
		err = errors.Join(err, pack.read(s.Pack))
	case baseline != nil:
		err = errors.Join(err, pack.readPack(baseline))
	default:
		//sim:probe read set outlived its pack
		loose.Omitted += max(0, s.Reads-len(s.Out))
	}
	if err != nil {
		return nil, wire.ErrMalformed
	}
	all, newest := loose.Reads, readgate.Position(0)
	for number, r := range pack.Reads {
		//sim:plant record-keeps-unpacked-read true
		if _, out := slices.BinarySearch(s.Out, number); !out {
			r.Carried = !s.First && (r.Carried || s.Baseline != 0)
			all = append(all, r)
		}
	}
	slices.SortFunc(all, func(a, b Read) int { return a.Compare(b.Subject) })
	for i := range all {
		newest = max(newest, all[i].Version)
	}
	w := BeginSet(nil, newest)
	w.omitted = loose.Omitted
	for i := range all {
		w.Add(&all[i].Read, all[i].Answer)
	}
	return w.End(loose.Unknown), nil
}
