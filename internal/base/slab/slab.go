// Package slab hands out short-lived values from memory that is used again.
package slab

import "unsafe"

// maxBlockBytes bounds what a Slab keeps. Larger requests go to the heap.
const maxBlockBytes = 16 << 10

// A Slab stands in for new and make. What it hands out is zero, and good until Reset. The zero value is ready.
//
// A block that is full is left to whoever still refers to it, so nothing moves.
type Slab[T any] struct{ block []T }

// New is like new(T).
func (s *Slab[T]) New() *T { return &s.Make(1)[0] }

// Make is like make([]T, n).
func (s *Slab[T]) Make(n int) []T {
	if s.block == nil || n > cap(s.block)-len(s.block) {
		most := maxBlockBytes / int(unsafe.Sizeof(s.block[0]))
		if n > most {
			return make([]T, n)
		}
		s.block = make([]T, 0, min(most, max(n, 2*cap(s.block))))
	}
	from := len(s.block)
	s.block = s.block[:from+n]
	return s.block[from : from+n : from+n]
}

// Reset takes back all that has been handed out.
func (s *Slab[T]) Reset() {
	clear(s.block)
	s.block = s.block[:0]
}
