package main

import "testing"

func TestAMarkCoversOnlyOneFailureOfItsSeed(t *testing.T) {
	for seed, bug := range openBugs {
		if got := (result{seed: seed, failure: bug.failure}).openBug(); got != bug.name {
			t.Errorf("seed %d is marked as %q", seed, got)
		}
		for _, other := range []result{{seed: 0, failure: bug.failure}, {seed: seed, failure: "panic: nil map"}, {seed: seed}} {
			if other.openBug() != "" {
				t.Errorf("%+v is taken for the open bug", other)
			}
		}
	}
}
