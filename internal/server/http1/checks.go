package http1

import (
	"sync"
	"time"
)

// slotLength is how much later than it is due a watched answer may be looked at.
const slotLength = 4 * time.Millisecond

// A slot is a time, in whole slotLengths since the server began.
type slot int64

// checks has the connections whose answers are to be looked at. Those of a slot share one timer.
// A timer for each connection would be set and stopped for every fetch.
type checks struct {
	began time.Time

	mu    sync.Mutex
	slots map[slot][]*Conn
}

func (k *checks) slotAfter(wait time.Duration) slot {
	return slot((time.Since(k.began) + wait + slotLength - 1) / slotLength)
}

func (k *checks) add(c *Conn, at slot) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.slots[at] == nil {
		time.AfterFunc(time.Duration(at)*slotLength-time.Since(k.began), func() {
			for _, c := range k.take(at) {
				c.checkAcknowledged(at)
			}
		})
	}
	k.slots[at] = append(k.slots[at], c)
}

func (k *checks) take(at slot) []*Conn {
	k.mu.Lock()
	defer k.mu.Unlock()
	defer delete(k.slots, at)
	return k.slots[at]
}
