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

// maxUsesPerTag has room for the first listing by each side of a move, however often it tries again.
var maxUsesPerTag = [useSorts]int{Taken: 2, Listed: 4}

// uses is the part of a Table that has one sort, which can push out nothing else.
// It has its own lock, so that a download does not hold the table's while it asks the kernel about connections.
type uses struct {
	mu    sync.Mutex
	byTag recent.Map[Tag, []used]
}

type used struct {
	serial uint64
	at     time.Duration
	hungUp func() bool
}

func (u used) isOver(now time.Duration) bool { return u.at+keepSightingsFor <= now || u.hungUp() }

// SightUse enters a ToolLook that counts until its client hangs up. A tag keeps the earliest that still count, and the latest.
// hungUp must not block, or keep an ended connection in memory.
func (t *Table) SightUse(now time.Time, tag Tag, sort Use, serial uint64, hungUp func() bool) {
	u, at := &t.uses[sort], t.Since(now)
	u.mu.Lock()
	defer u.mu.Unlock()
	all, _ := u.byTag.Get(tag)
	all = slices.DeleteFunc(all, func(old used) bool { return old.isOver(at) })
	u.byTag.Put(tag, append(all[:min(len(all), maxUsesPerTag[sort]-1)], used{serial, at, hungUp}))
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
