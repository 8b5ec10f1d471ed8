package slab

import (
	"slices"
	"testing"
)

func TestValuesAreZeroAndApartUntilReset(t *testing.T) {
	var s Slab[int]
	for range 3 {
		var taken [][]int
		for _, n := range []int{0, 1, 3, 2, 100, maxBlockBytes, 7, 2000, 2000} {
			values := s.Make(n)
			if values == nil || len(values) != n || slices.ContainsFunc(values, func(v int) bool { return v != 0 }) {
				t.Fatalf("Make(%d) is not like make", n)
			}
			for i := range values {
				values[i] = len(taken) + 1
			}
			taken = append(taken, values)
		}
		for i, values := range taken {
			if values = append(values, i+1); slices.Max(values) != i+1 || slices.Min(values) != i+1 {
				t.Fatalf("slice %d shares its memory", i)
			}
		}
		s.Reset()
	}
}

func TestRepeatedUseAllocatesNothing(t *testing.T) {
	var s Slab[string]
	use := func() {
		s.Make(9)
		s.New()
		s.Reset()
	}
	if use(); testing.AllocsPerRun(100, use) != 0 {
		t.Error("it allocates")
	}
}
