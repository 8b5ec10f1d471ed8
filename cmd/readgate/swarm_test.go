package main

import "testing"

func TestTheSwarmLoadsItsWorkloadBeforeItAsksWhetherThatCanBeChecked(t *testing.T) {
	typeIn(t, "", "error: .*declared shards", "swarm", "--workload", "team-plain", "--check")
	typeIn(t, "", "error: .*start a cluster", "swarm", "--workload", "closed", "--check", "--cluster", t.TempDir()+"/none")
}
