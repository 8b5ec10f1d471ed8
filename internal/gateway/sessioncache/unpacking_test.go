package sessioncache

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestManyStaleReadsAreCountedBeforeAnyLeavesItsPack(t *testing.T) {
	const shards, few = 2000, 64
	for _, stale := range []int{0, few, few + 1, shards} {
		synctest.Test(t, func(t *testing.T) {
			r := newReader(shards)
			r.think()
			earlier := r.view("plan")
			for n := range stale {
				r.write(fmt.Sprint("library/", n))
			}
			time.Sleep(2 * maxPause)
			synctest.Wait()
			bytes := r.cache.table.budgets[long].bytes.Load()
			switch got := r.cache.Unpacks(agent, few); {
			case stale <= few && got != 0, stale > few && got != stale:
				t.Errorf("%d stale reads are counted as %d", stale, got)
			case stale > few && r.cache.table.budgets[long].bytes.Load() != bytes:
				t.Errorf("to count %d stale reads took memory", stale)
			}
			if v := r.view("plan"); v.Packed.Len() != shards-stale || earlier.Packed.Len() != shards {
				t.Errorf("with %d stale reads, %d are packed, and %d in an earlier view", stale, v.Packed.Len(), earlier.Packed.Len())
			}
		})
	}
}
