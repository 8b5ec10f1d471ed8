package session

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/verify/knownbug"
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
	reads := slices.DeleteFunc(a.view().Reads, func(c Counted) bool { return c.Name != shard })
	return slices.ContainsFunc(reads, func(c Counted) bool { return c.Fetched }) &&
		!slices.ContainsFunc(reads, func(c Counted) bool { return c.Version != version })
}

func TestResetsCostAtMostOneRejectionForEachShard(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		a, shards := newAgent(), []string{"a", "b", "c"}
		a.now = 1000
		lost := map[string]int{}
		for version := range readgate.Position(8) {
			for _, shard := range shards {
				var resets []func()
				for range rapid.IntRange(1, 3).Draw(r, "fetches") {
					if reset := a.fetch(shard, version+1); rapid.Bool().Draw(r, "reset") {
						resets = append(resets, reset)
					}
				}
				for _, reset := range rapid.Permutation(resets).Draw(r, "order") {
					reset()
				}
				if !a.mayWrite(shard, version+1) {
					lost[shard]++
				}
				if lost[shard] > 1 {
					r.Fatalf("%s has failed twice: %+v", shard, a.view().Reads)
				}
			}
			a.decide(event.Rejected, a.now)
			if rapid.Bool().Draw(r, "stored") {
				a.reload(t)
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

func TestClientThatAlwaysResetsIsRejectedOnceUntilItsMemoryEnds(t *testing.T) {
	a := newAgent()
	a.now = 1000
	for _, end := range []event.Effect{event.Reset, event.AcceptedOnly, event.Reset} {
		if a.fetch("plan", 1)(); a.mayWrite("plan", 1) {
			t.Fatal("a new memory's first reset takes nothing back")
		}
		a.decide(event.Rejected, a.now)
		for _, shard := range []string{"plan", "spec", "notes"} {
			if a.fetch(shard, 1)(); !a.mayWrite(shard, 1) {
				t.Fatalf("it may not write %s", shard)
			}
			a.decide(event.Accepted, a.now)
			a.reload(t)
		}
		a.decide(end, a.now)
	}
}

func TestClientThatAlwaysResetsGetsThroughThoughItLogsEachAttempt(t *testing.T) {
	a := newAgent()
	a.now = 1000
	through := false
	for range 10 {
		a.decide(event.AcceptedOnly, a.now)
		a.fetch("plan", 1)()
		through = through || a.mayWrite("plan", 1)
		a.decide(event.Rejected, a.now)
	}
	knownbug.Open(t, "resetting-logger-rejected-for-ever", through, "it was rejected ten times")
	if a.fetch("plan", 1)(); !a.mayWrite("plan", 1) {
		t.Error("it does not get through by reading again at once")
	}
}

func TestReadThatStandsInIsNotCalledCarried(t *testing.T) {
	a := newAgent()
	a.now = 1000
	a.fetch("plan", 1)
	a.decide(event.Rejected, a.now)
	a.fetch("plan", 2)()
	if reads := a.view().Reads; len(reads) != 2 || reads[0].Carried {
		t.Errorf("%+v", reads)
	}
}

func TestTwoDropsDoNotSpareALaterOneOnceTheClientHasStoppedResetting(t *testing.T) {
	a := newAgent()
	a.now = 1000
	a.fetch("plan", 1)()
	a.decide(event.Rejected, a.now)
	a.fetch("plan", 1)()
	for range habitAccepts {
		a.decide(event.Accepted, a.now)
	}
	if a.fetch("spec", 1)(); a.mayWrite("spec", 1) {
		t.Error("a fetch that was dropped permits a write")
	}
}
