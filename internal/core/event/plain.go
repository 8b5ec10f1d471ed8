package event

import (
	"bytes"
	"encoding/binary"

	"readgate"
)

// PlainCopies are copies of whole shards, each the only copy of its name, in the order of those. They are nearly all of a long
// session's fork, and are used as they lie in the message: most who handle the event only pass them on or store them.
//
// After their number, each has four numbers and the middle of its name. Those are the length of the start that the name shares with
// the one before, the middle's length with below it that of the shared end, and the bits in which Version and AsOf differ.
type PlainCopies []byte

const endBits = 3

// A PlainCopy is one of them.
type PlainCopy struct {
	Name          []byte
	Version, AsOf readgate.Position
}

// SplitCopies divides copies that are in order.
func SplitCopies(copies []Copy) (plain PlainCopies, others []Copy) {
	const usualBytes = 12
	list, n, before := make([]byte, 0, usualBytes*len(copies)), uint64(0), new(Copy)
	for i := range copies {
		r, name, last := &copies[i], copies[i].Subject.Name, before.Subject.Name
		isAlone := (i == 0 || copies[i-1].Subject.Name != name) && (i == len(copies)-1 || copies[i+1].Subject.Name != name)
		if !isAlone || name <= last || r.AsOf == 0 || *r != (Copy{Subject: readgate.Subject{Name: name}, Version: r.Version, AsOf: r.AsOf}) {
			others = append(others, *r)
			continue
		}
		start, end, most := 0, 0, min(len(name), len(last))
		for start < most && name[start] == last[start] {
			start++
		}
		for end < min(most-start, 1<<endBits-1) && name[len(name)-1-end] == last[len(last)-1-end] {
			end++
		}
		middle := name[start : len(name)-end]
		for _, number := range [...]uint64{uint64(start), uint64(len(middle)<<endBits | end), uint64(r.Version ^ before.Version), uint64(r.AsOf ^ before.AsOf)} {
			list = binary.AppendUvarint(list, number)
		}
		list, n, before = append(list, middle...), n+1, r
	}
	if n == 0 {
		return nil, others
	}
	return append(binary.AppendUvarint(nil, n), list...), others
}

// Len returns their number.
func (p PlainCopies) Len() int {
	n, _ := binary.Uvarint(p)
	return int(min(n, uint64(len(p))))
}

// Each visits each, in memory that is good until the next. It stops and reports false if they are malformed.
func (p PlainCopies) Each(visit func(*PlainCopy)) (ok bool) {
	var r PlainCopy
	var spare []byte
	left, size := binary.Uvarint(p)
	for p = p[max(0, size):]; left > 0; left-- {
		var numbers [4]uint64
		for i := range numbers {
			if numbers[i], size = binary.Uvarint(p); size <= 0 {
				return false
			}
			p = p[size:]
		}
		last, start, middle, end := r.Name, numbers[0], numbers[1]>>endBits, int(numbers[1]%(1<<endBits))
		if start > uint64(len(last)) || middle > uint64(len(p)) || end > len(last) {
			return false
		}
		r.Name, spare, p = append(append(append(spare[:0], last[:start]...), p[:middle]...), last[len(last)-end:]...), last, p[middle:]
		if bytes.Compare(r.Name[start:], last[start:]) <= 0 {
			return false
		}
		r.Version, r.AsOf = r.Version^readgate.Position(numbers[2]), r.AsOf^readgate.Position(numbers[3])
		visit(&r)
	}
	return len(p) == 0
}
