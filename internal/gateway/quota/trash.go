package quota

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"readgate"
)

// The trash takes whatever room the disks have, and frees none for days. So that one agent cannot get everybody's deletes refused,
// a session may keep no more there than the room that is left, and a holder's sessions holderFactor times that. One session
// then stops at about half of the room, and one holder at seven eighths. See journal/bugs/one-agent-fills-the-trash.md.

const (
	holderFactor = 7
	// freeTrashBytes are allowed to a session however little room is left. Only the disks refuse those.
	freeTrashBytes = 32 << 20
	// entryBytes is about what an entry takes besides its content.
	entryBytes = 256
	// The trash is counted again once all gateways together may have filled the room over countShare.
	countShare = 8
)

// TrashShares keeps sessions to their shares of the trash, on one gateway. It goes by a count that its owner makes when it is Wanted.
type TrashShares struct {
	// room returns the bytes of entries for which the disks have room, and how many gateways may be adding to them. It may not know.
	room func() (bytes int64, gateways int, known bool)
	// Wanted is sent on, without waiting, for a new count.
	Wanted chan struct{}

	added atomic.Int64 // by this gateway, since it last wanted a count
	mu    sync.Mutex
	large TrashCount // only those over freeTrashBytes
}

// NewTrashShares takes the function that tells the room.
func NewTrashShares(room func() (bytes int64, gateways int, known bool)) *TrashShares {
	return &TrashShares{room: room, Wanted: make(chan struct{}, 1)}
}

// A TrashCount has the bytes that each session keeps in the trash, and under "holder/" those of all a holder's.
type TrashCount map[string]int64

// Add counts an entry.
func (c TrashCount) Add(by string, bytes int) {
	c[by] += int64(bytes + entryBytes)
	if all, held := allOf(by); held {
		c[all] += int64(bytes + entryBytes)
	}
}

func allOf(session string) (string, bool) {
	holder, _, held := strings.Cut(session, "/")
	return holder + "/", held
}

// Counted takes a new count.
func (t *TrashShares) Counted(all TrashCount) {
	large := TrashCount{}
	for by, bytes := range all {
		if bytes > freeTrashBytes {
			large[by] = bytes
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.large = large
}

// Admit returns the refusal of an entry, if its session or its holder is over its share. It takes the session as the entry's label has it.
func (t *TrashShares) Admit(by string, bytes int) *readgate.Refusal {
	room, gateways, known := t.room()
	if !known {
		return nil
	}
	all, held := allOf(by)
	t.mu.Lock()
	own, holders := t.large[by], t.large[all]
	t.mu.Unlock()
	switch allowed := max(room, freeTrashBytes); {
	case own > allowed:
		return t.refuse("this session keeps")
	case held && holders > holderFactor*allowed:
		return t.refuse("this token's sessions keep")
	}
	if t.added.Add(int64(bytes+entryBytes)) > max(room/int64(countShare*gateways), freeTrashBytes/2) {
		t.added.Store(0)
		t.want()
	}
	return nil
}

func (t *TrashShares) refuse(who string) *readgate.Refusal {
	t.want() // it may have been purged
	return &readgate.Refusal{Code: readgate.Unavailable, Detail: fmt.Sprintf(
		"Nothing was changed, because %s so much in the trash that the rest of the disks' room is left to others: "+
			"have an operator make room, as with readgate trash purge, and then send the same request again.", who)}
}

func (t *TrashShares) want() {
	select {
	case t.Wanted <- struct{}{}:
	default:
	}
}
