package session

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// fetch reads a version. It returns what resets the connection that the answer came on.
func (a *agent) fetch(shard string, version readgate.Position) (reset func()) {
	receipt := a.read(shard, version)
	again := &event.Again{First: a.now, Version: version, Fetch: true, Unproved: true}
	if !a.Alone(receipt) {
		a.deliver(receipt)
	}
	return func() {
		a.now, receipt.Again = a.now+1, again
		a.Settle(&a.header, a.now, event.KindBroken, receipt)
	}
}

// mayWrite reports whether the session may overwrite a version.
func (a *agent) mayWrite(shard string, version readgate.Position) bool {
	reads := slices.DeleteFunc(a.view().Reads, func(r Counted) bool { return r.Name != shard })
	return slices.ContainsFunc(reads, func(r Counted) bool { return r.Fetched }) &&
		!slices.ContainsFunc(reads, func(r Counted) bool { return r.Version != version })
}

func TestResetsCostAtMostOneRejectionForEachShard(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, shards := newAgent(), []string{"a", "b", "c"}
		a.now = 1000
		lost := map[string]int{}
		for version := range readgate.Position(8) {
			for _, shard := range shards {
				var resets []func()
				for range rapid.IntRange(1, 3).Draw(t, "fetches") {
					if reset := a.fetch(shard, version+1); rapid.Bool().Draw(t, "reset") {
						resets = append(resets, reset)
					}
				}
				for _, reset := range rapid.Permutation(resets).Draw(t, "order") {
					reset()
				}
				if !a.mayWrite(shard, version+1) {
					lost[shard]++
				}
				if lost[shard] > 1 {
					t.Fatalf("%s has failed twice: %+v", shard, a.view().Reads)
				}
			}
			a.decide(event.Rejected, a.now)
			if rapid.Bool().Draw(t, "stored") {
				stored := wire.Marshal(&a.State)
				a.State = State{}
				if err := wire.Unmarshal(stored, &a.State); err != nil {
					t.Fatal(err)
				}
			}
		}
	})
}

func TestAcceptedCommitEndsTheSparingOfFetches(t *testing.T) {
	for _, rejectedFirst := range []bool{false, true} {
		a := newAgent()
		a.now = 1000
		a.fetch("plan", 1)()
		if rejectedFirst {
			a.decide(event.Rejected, a.now)
			a.fetch("plan", 1)
		}
		a.decide(event.Accepted, a.now)
		if a.fetch("plan", 2)(); a.mayWrite("plan", 2) {
			t.Errorf("with a rejection first: %v, a fetch that was dropped permits a write", rejectedFirst)
		}
	}
}
