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

	looking sync.Mutex // is held until the connections that have been taken have been looked at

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
		time.AfterFunc(time.Duration(at)*slotLength-time.Since(k.began), k.look)
	}
	k.slots[at] = append(k.slots[at], c)
}

// look looks at the connections that are due. It returns once all have been that were due when it was called.
func (k *checks) look() {
	k.looking.Lock()
	defer k.looking.Unlock()
	for at, due := k.takeDue(); due != nil; at, due = k.takeDue() {
		for _, c := range due {
			c.checkAcknowledged(at)
		}
	}
}

// takeDue returns the earliest slot and its connections, if it is due.
func (k *checks) takeDue() (at slot, due []*Conn) {
	k.mu.Lock()
	defer k.mu.Unlock()
	at = slot(time.Since(k.began) / slotLength)
	for listed := range k.slots {
		at = min(at, listed)
	}
	defer delete(k.slots, at)
	return at, k.slots[at]
}
