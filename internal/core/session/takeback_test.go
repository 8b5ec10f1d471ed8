package session

import (
	"bytes"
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
	again := &event.Again{First: a.now, Version: version, Fetch: true}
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

func TestNoNumberOfDropsPermitsAWrite(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		a := newAgent()
		a.now = 1000
		for version := range readgate.Position(8) {
			for _, shard := range []string{"a", "b", "c"} {
				var resets []func()
				for range rapid.IntRange(1, 3).Draw(r, "fetches") {
					resets = append(resets, a.fetch(shard, version+1))
				}
				for _, reset := range rapid.Permutation(resets).Draw(r, "order") {
					reset()
				}
				if a.mayWrite(shard, version+1) {
					r.Fatalf("%s may be written: %+v", shard, a.view().Reads)
				}
			}
			a.decide(event.Rejected, a.now)
			if rapid.Bool().Draw(r, "stored") {
				a.reload(t)
			}
		}
		if a.fetch("a", 9); !a.mayWrite("a", 9) {
			r.Fatalf("a fetch that is taken does not help: %+v", a.view().Reads)
		}
	})
}

func (a *agent) stake(shard string) Stake {
	return a.StakeOf(&event.Receipt{Subject: readgate.Subject{Name: shard}, RequestID: 1 << 60}, a.now+1)
}

func TestTakeBackIsRememberedUntilAReset(t *testing.T) {
	a := newAgent()
	a.fetch("plan", 1)()
	for _, effect := range []event.Effect{event.Rejected, event.Accepted, event.AcceptedOnly, event.Reset} {
		a.decide(effect, a.now)
		if a.reload(t); a.stake("spec").TakenBack != (effect != event.Reset) {
			t.Errorf("after effect %d the stake is %+v", effect, a.stake("spec"))
		}
	}
}

func TestStakeHasTheOldestReadThatAFetchMayReplace(t *testing.T) {
	a := newAgent()
	a.now = 1000
	a.fetch("plan", 3)
	a.fetch("plan", 5)
	if got := a.stake("plan"); got != (Stake{Untried: true}) {
		t.Errorf("before a decision: %+v", got)
	}
	a.decide(event.Rejected, a.now)
	if plan, spec := a.stake("plan"), a.stake("spec"); plan != (Stake{Replaces: true, Oldest: 3}) || spec != (Stake{Alone: true}) {
		t.Errorf("after one: %+v and %+v", plan, spec)
	}
	receipt := a.read("plan", 7)
	at := a.now
	if a.decide(event.AcceptedOnly, at-1); a.StakeOf(receipt, at).Oldest != 3 {
		t.Errorf("a replica that is ahead of the fetch says %+v", a.StakeOf(receipt, at))
	}
}

// Format 6 overlooked such a take-back in such a session.
func TestSessionAndTakeBackOfFormat6SpareNothing(t *testing.T) {
	a := newAgent()
	receipt := a.read("plan", 1)
	const suspicionsGroup, habit, spared = 4, 4, 2
	if err := wire.Unmarshal(append(wire.Marshal(&a.State), suspicionsGroup, habit, spared), &a.State); err != nil || !a.stake("plan").TakenBack {
		t.Fatalf("%v: %+v", err, a.stake("plan"))
	}
	receipt.Again = &event.Again{First: a.now, Version: 1, Fetch: true}
	body := wire.Marshal(receipt)
	body[len(body)-len(wire.Marshal(&receipt.Again.Call.ID))-2] = 1 // it was for a reset
	var decoded Event
	if err := decoded.Decode(&event.Event{Kind: event.KindBroken, Position: a.now + 1, Body: body}); err != nil || *decoded.read.Again != *receipt.Again {
		t.Fatalf("%v: %+v", err, decoded.read.Again)
	}
	a.now++
	if a.Apply(&a.header, &decoded); a.mayWrite("plan", 1) {
		t.Error("the fetch permits a write")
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

// Only a replica that has not restarted still has the record of the append, which rests on the first fetch.
func TestAnUndoneFetchChangesTheSameOnAReplicaThatHasRestarted(t *testing.T) {
	for _, byMCP := range []bool{false, true} {
		var stored [2][]byte
		for restarts := range stored {
			f := &fickle{agent: newAgent(), current: 1}
			f.now, f.version = f.current, endingVersion
			f.get(byMCP, false)
			f.now++
			f.current = f.now
			f.Decide(&f.header, f.now, &event.Decision{Effect: event.Accepted, View: f.now - 1, Written: []string{plan.Name}, Bases: []string{plan.Name}, Remembered: true})
			f.now++
			f.current = f.now
			f.get(false, false)
			f.now++
			f.Show(&f.header, f.now, &event.Offer{ID: 1, Shown: []event.Fact{{Subject: readgate.Subject{Name: "news"}}}})
			if restarts == 1 {
				f.reload(t)
			}
			f.undos[0]()
			stored[restarts] = wire.Marshal(&f.State)
		}
		if !bytes.Equal(stored[0], stored[1]) {
			t.Errorf("by MCP %v: one stores %x, and the other %x", byMCP, stored[0], stored[1])
		}
	}
}
