package http1

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"readgate/internal/base/prefetch"
)

// slotLength is how much later than it is due a watched answer may be looked at.
const slotLength = 4 * time.Millisecond

// A slot is a time, in whole slotLengths since the server began.
type slot int64

// checks has the connections whose answers are to be looked at. Those of a slot share one timer.
// A timer for each connection would be set and stopped for every fetch.
type checks struct {
	began time.Time
	run   func(func()) // a timer's own goroutine would have to grow its stack each time

	looking sync.Mutex // is held until the connections that have been taken have been looked at

	mu    sync.Mutex
	lists []checkList // by their slots
}

type checkList struct {
	at    slot
	conns []*Conn
}

func (k *checks) slotOf(t time.Time) slot {
	return slot((t.Sub(k.began) + slotLength - 1) / slotLength)
}

func (k *checks) add(c *Conn, at slot) {
	k.mu.Lock()
	defer k.mu.Unlock()
	i, found := slices.BinarySearchFunc(k.lists, at, func(l checkList, at slot) int { return cmp.Compare(l.at, at) })
	if !found {
		k.lists = slices.Insert(k.lists, i, checkList{at: at})
		time.AfterFunc(time.Duration(at)*slotLength-time.Since(k.began), func() { k.run(k.look) })
	}
	k.lists[i].conns = append(k.lists[i].conns, c)
}

// look looks at the connections that are due. It returns once all have been that were due when it was called.
func (k *checks) look() {
	k.looking.Lock()
	defer k.looking.Unlock()
	for due := k.takeDue(); due.conns != nil; due = k.takeDue() {
		for _, c := range due.conns {
			prefetch.Object(&c.watch)
		}
		for _, c := range due.conns {
			c.checkAcknowledged(due.at)
		}
	}
}

// takeDue returns the earliest list, if it is due.
func (k *checks) takeDue() (due checkList) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.lists) > 0 && k.lists[0].at <= slot(time.Since(k.began)/slotLength) {
		due = k.lists[0]
		k.lists = slices.Delete(k.lists, 0, 1)
	}
	return due
}
