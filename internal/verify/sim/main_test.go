package main

import (
	"bytes"
	"runtime"
	"testing"
)

func newCampaign(t *testing.T, seeds int) *campaign {
	if testing.Short() {
		t.Skip("it builds the simulation")
	}
	return &campaign{from: 1, seeds: seeds, parallel: runtime.GOMAXPROCS(0), keepDir: "sim-failures", out: t.Output()}
}

func TestAFewSeedsPass(t *testing.T) {
	if err := newCampaign(t, 2*runtime.GOMAXPROCS(0)).verify(t.Context()); err != nil {
		t.Fatal(err)
	}
}

func TestASeedRepeatsExactly(t *testing.T) {
	c := newCampaign(t, 1)
	c.trace = true
	binary, err := build(t.Context(), t.TempDir(), probes)
	if err != nil {
		t.Fatal(err)
	}
	for seed := range uint64(4) {
		if first, second := c.runSeed(t.Context(), binary, seed+1), c.runSeed(t.Context(), binary, seed+1); !bytes.Equal(first.log, second.log) {
			t.Errorf("two runs of seed %d have different logs", seed+1)
		}
	}
}
