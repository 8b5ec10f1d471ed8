// Package prefetch starts loading memory into the processor's cache, and does not wait for it.
//
// A miss takes 200 to 450 ns alone, and under 30 ns when 16 are in flight. So code that is
// about to visit many cold objects in turn first names them all; see journal/system-calls.md.
package prefetch

import "unsafe"

// Object prefetches all of *p, to be written. It never faults, so p may be nil.
func Object[T any](p *T) { lines(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Room prefetches a slice up to its capacity, but no more than its first KiB.
func Room[T any](s []T) {
	const mostBytes = 1 << 10
	if first := unsafe.SliceData(s); first != nil {
		lines(unsafe.Pointer(first), min(uintptr(cap(s))*unsafe.Sizeof(*first), mostBytes))
	}
}

// Text prefetches the start of a string, as Object does.
func Text(s string) { lines(unsafe.Pointer(unsafe.StringData(s)), 1) }

// Slice prefetches the elements of a slice, but no more than fit in the processor's nearer caches.
func Slice[T any](s []T) {
	const mostBytes = 64 << 10
	if len(s) > 0 {
		lines(unsafe.Pointer(&s[0]), min(uintptr(len(s))*unsafe.Sizeof(s[0]), mostBytes))
	}
}
