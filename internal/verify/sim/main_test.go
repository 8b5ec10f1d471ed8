package main

import (
	"bytes"
	"fmt"
	"testing"
)

// A few seeds show that the simulation works. The command runs many, and .ci/run calls it.
func TestSeedsPassAndRepeatExactly(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds the simulation")
	}
	c := &campaign{keepDir: "sim-failures", trace: true, out: t.Output()}
	binary, err := build(t.Context(), t.TempDir(), probes)
	if err != nil {
		t.Fatal(err)
	}
	for seed := uint64(1); seed <= 4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			first := c.runSeed(t.Context(), binary, seed)
			if first.failure != "" {
				t.Error(first.failure)
				if err := c.keep(first); err != nil {
					t.Error(err)
				}
			} else if second := c.runSeed(t.Context(), binary, seed); !bytes.Equal(first.log, second.log) {
				t.Error("two runs have different logs")
			}
		})
	}
}
