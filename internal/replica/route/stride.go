package route

import (
	"sync/atomic"
	"time"
)

// The bounds of a Stride.
const (
	MinStrideBytes = 256 << 10
	MaxStrideBytes = 4 * MinStrideBytes
)

// A call that takes under quickCall leaves room for more. Commits' blobs wait behind such calls, so none should take over slowCall.
const quickCall, slowCall = 12 * time.Millisecond, 30 * time.Millisecond

// A Stride is how much a rebuild asks for in one call, of which it has a few under way. On a fast link a call's time is
// mostly its round trip, and small calls leave the link idle. On a slow one, large calls hold up all else. The zero value is the least.
type Stride struct{ doublings atomic.Int32 }

// Bytes returns the present stride.
func (s *Stride) Bytes() int64 { return MinStrideBytes << s.doublings.Load() }

// Took notes a call that has ended, and the bytes that it brought.
func (s *Stride) Took(bytes int64, took time.Duration) {
	switch was := s.doublings.Load(); {
	case took > slowCall && was > 0:
		s.doublings.CompareAndSwap(was, was-1)
	case took < quickCall && 2*bytes > MinStrideBytes<<was && MinStrideBytes<<was < MaxStrideBytes:
		s.doublings.CompareAndSwap(was, was+1)
	}
}
