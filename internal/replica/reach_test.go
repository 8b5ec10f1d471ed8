package replica

import (
	"math"
	"testing"
)

func TestOldVersionsTakeOnlyRoomThatNothingElseNeeds(t *testing.T) {
	const gib = 1 << 30
	for name, c := range map[string]struct {
		budget int64
		use    historyUse
		room   int64
		limit  HistoryLimit
	}{
		"an empty disk":      {math.MaxInt64, historyUse{freeBytes: 104 * gib}, 50 * gib, LimitedByDisk},
		"half of it taken":   {math.MaxInt64, historyUse{bytes: 50 * gib, indexBytes: 1 << 20, freeBytes: 54 * gib}, 50 * gib, LimitedByDisk},
		"a full disk":        {math.MaxInt64, historyUse{bytes: 2 * gib, indexBytes: 1 << 20}, gib / 2, LimitedByDisk},
		"twice their memory": {math.MaxInt64, historyUse{bytes: 8 * gib, indexBytes: gib / 4, freeBytes: 100 * gib}, 4 * gib, LimitedByMemory},
		"a budget":           {3 * gib, historyUse{bytes: gib, indexBytes: 1 << 20, freeBytes: 100 * gib}, 3 * gib, LimitedByBudget},
	} {
		b := Budgets{MemoryBytes: gib, HistoryBytes: gib / 2, MaxHistoryBytes: c.budget}
		if room, limit := b.historyRoom(c.use); room != c.room || limit != c.limit {
			t.Errorf("with %s there is room for %d bytes, limited by %s; want %d, by %s", name, room, limit, c.room, c.limit)
		}
	}
}
