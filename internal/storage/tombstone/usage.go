package tombstone

import (
	"sync"
	"sync/atomic"
	"time"
)

// Usage is what a store holds and has done.
type Usage struct {
	Marks, DiskBytes int64
	// BytesPerDay is how fast new marks have been taking the disk, over the last day or two, or since the start.
	BytesPerDay float64
	// MemoryBytes is the store's budget.
	MemoryBytes int64
	// Holes counts the ranges of marks that are lost, and the damaged files that will become some.
	Holes int
	// Reads counts the pages that lookups have read since the start.
	Reads int64
}

// Usage returns the store's present size.
func (s *Store) Usage() Usage {
	u := Usage{BytesPerDay: s.growth.marksPerDay() * usualBytesPerMark, MemoryBytes: s.MemoryBytes, Reads: s.reads.Load()}
	s.eachShelf(func(_ *Set, sh *shelf) {
		u.Marks, u.Holes = u.Marks+countOf(sh.runs)+int64(sh.pendingCount()), u.Holes+len(sh.holes)
		for _, r := range sh.runs {
			if u.DiskBytes += r.pages * pageBytes; r.damaged.Load() {
				u.Holes++
			}
		}
	})
	return u
}

const (
	// usualBytesPerMark holds for 5 million marks on a shelf. More take less.
	usualBytesPerMark = 5.7
	day               = 24 * time.Hour
)

// A growth measures the rate at which marks are made. It looks back a whole day if it can, since loads vary with the hour.
type growth struct {
	added atomic.Int64

	mu           sync.Mutex
	older, newer reading
}

type reading struct {
	at    time.Time
	added int64
}

func (g *growth) begin() { g.older.at, g.newer.at = time.Now(), time.Now() }

func (g *growth) marksPerDay() float64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := reading{time.Now(), g.added.Load()}
	if now.at.Sub(g.newer.at) >= day {
		g.older, g.newer = g.newer, now
	}
	return float64(now.added-g.older.added) * float64(day) / float64(max(time.Second, now.at.Sub(g.older.at)))
}
