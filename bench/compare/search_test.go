package main

import (
	"slices"
	"testing"
)

func TestSearchEndsNearTheCapacity(t *testing.T) {
	for _, capacity := range []float64{0, 0.07, 0.55, 1, 3.3, 6.4, 1000} {
		var tried []float64
		best := 0.0
		err := search(func(load float64) (bool, error) {
			if tried = append(tried, load); load <= capacity {
				best = max(best, load)
			}
			return load <= capacity, nil
		})
		if err != nil || tried[0] != 1 || len(tried) > 12 || slices.Max(tried) > maxLoad {
			t.Errorf("capacity %g: tried %v, error %v", capacity, tried, err)
		}
		if capacity < maxLoad && best*resolution < capacity {
			t.Errorf("capacity %g: found only %g", capacity, best)
		}
	}
}
