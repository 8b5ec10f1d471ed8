//go:build !race

package delta

import "testing"

// The race detector makes a sync.Pool drop some of what it is given, so this holds only without it.
func TestAChainAllocatesOnlyItsResult(t *testing.T) {
	base, _, deltas := chain(t, 16)
	if n := testing.AllocsPerRun(10, func() { _, _ = Whole(base).Apply(deltas...) }); n != 1 {
		t.Errorf("%v allocations", n)
	}
}
