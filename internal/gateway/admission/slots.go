package admission

import "sync/atomic"

// A session's shares are counted in a slot, which is its own for as long as it has requests on the node.
// It takes a free one in the group that its hash picks. Only if others have all of those does it share one.
//
// Requests that enter just as a slot comes free may find different ones. Their session then has two shares for a while.

const (
	slotsPerGroup = 8
	// The low bits of a slot count its requests, and the rest are those of their session's hash.
	requestBits = 24
	requestMask = 1<<requestBits - 1
)

type slots [sessionSlots]atomic.Uint64

// take returns a session's slot, and whether that is its own, which it must then release.
func (s *slots) take(hash uint64) (slot int, own bool) {
	home, owner := int(hash%sessionSlots), hash&^requestMask
	for {
		found, entry := -1, uint64(0)
		for i := range slotsPerGroup {
			at := home ^ i
			e := s[at].Load()
			if e&^requestMask == owner {
				found, entry = at, e
				break
			}
			if found < 0 && e&requestMask == 0 {
				found, entry = at, e
			}
		}
		if found < 0 {
			return home, false
		}
		if s[found].CompareAndSwap(entry, owner|(entry&requestMask+1)) {
			return found, true
		}
	}
}

func (s *slots) release(slot int) { s[slot].Add(^uint64(0)) }
