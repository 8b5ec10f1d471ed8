package turns

import (
	"slices"
	"testing"
)

func TestOnlyALongListForManyNodesIsHeldBack(t *testing.T) {
	list := func(n int) []string { return slices.Repeat([]string{"plans/2030/first/budget.md"}, n) }
	if wait := max(announceAfter(list(1024), 3), announceAfter(list(10), 350)); wait > reviewEvery {
		t.Errorf("a small cluster, or a short list, waits for %v", wait)
	}
	if wait := announceAfter(list(maxHot), 120); wait != announceEvery {
		t.Errorf("120 nodes get the longest list every %v", wait)
	}
}
