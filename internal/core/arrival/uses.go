package arrival

import (
	"slices"
	"sync"
	"time"

	"readgate/internal/base/recent"
)

// A Use is a sort of ToolLook that comes with most of a tool's requests, so that only a few can be kept for each tag.
type Use uint8

// The uses.
const (
	Taken  Use = iota // an object has been downloaded or copied
	Listed            // a folder has been listed
	useSorts
)

// maxUsesPerTag has room for the listings of eight open connections, however many pages each asks for.
var maxUsesPerTag = [useSorts]int{Taken: 2, Listed: 16}

// uses is the part of a Table that has one sort, which can push out nothing else.
// It has its own lock, so that a download does not hold the table's while it asks the kernel about connections.
type uses struct {
	mu    sync.Mutex
	byTag recent.Map[Tag, []used]
}

// A Client is a connection. It must be comparable, and must not block or keep an ended connection in memory.
type Client interface{ Ended() bool }

type used struct {
	serial uint64
	at     time.Duration
	client Client
}

func (u used) isOver(now time.Duration) bool { return u.at+keepSightingsFor <= now || u.client.Ended() }

// SightUse enters a ToolLook that counts until its client hangs up. A tag keeps the earliest that still count, and the latest.
// It keeps only the first and last of each client, whose pages would otherwise push out the listing of another.
func (t *Table) SightUse(now time.Time, tag Tag, sort Use, serial uint64, client Client) {
	u, at := &t.uses[sort], t.Since(now)
	u.mu.Lock()
	defer u.mu.Unlock()
	all, _ := u.byTag.Get(tag)
	all = slices.DeleteFunc(all, func(old used) bool { return old.isOver(at) })
	isOwn := func(old used) bool { return old.client == client }
	if after := slices.IndexFunc(all, isOwn) + 1; after > 0 {
		all = all[:after+len(slices.DeleteFunc(all[after:], isOwn))]
	}
	u.byTag.Put(tag, append(all[:min(len(all), maxUsesPerTag[sort]-1)], used{serial, at, client}))
}

func (u *uses) appendTo(doubts []Doubt, tag Tag, now time.Duration) []Doubt {
	u.mu.Lock()
	defer u.mu.Unlock()
	all, _ := u.byTag.Get(tag)
	for _, s := range all {
		if !s.isOver(now) {
			doubts = append(doubts, Doubt{Tag: tag, Sighting: Sighting{Kind: ToolLook, Serial: s.serial}, FirstByte: s.at, Dated: true})
		}
	}
	return doubts
}
