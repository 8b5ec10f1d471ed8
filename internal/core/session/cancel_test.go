package session

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// call records a fetch of the plan that can be cancelled.
func (a *agent) call(id event.CallID, version readgate.Position) *event.Receipt {
	a.header.Barrier = a.now
	a.now++
	read := &event.Read{
		Receipt: event.Receipt{Subject: readgate.Subject{Name: "plan"}, RequestID: event.RequestID(a.now)},
		Fetch:   true, Call: event.Call{ID: id, After: a.header.Barrier},
	}
	a.Read(&a.header, a.now, version, read)
	return &read.Receipt
}

func (a *agent) cancel(id event.CallID) {
	a.now++
	a.Cancel(&a.header, a.now, id)
}

// standing returns what decides a write of the plan: the oldest version that counts, and whether it was fetched.
func (a *agent) standing() (oldest readgate.Position, fetched bool) {
	reads := a.view().Reads
	return reads[0].Version, slices.ContainsFunc(reads, func(r Counted) bool { return r.Fetched })
}

func TestCancelledReadReplacesNothingWheneverItsNoticeComes(t *testing.T) {
	for name, steps := range map[string]func(*agent){
		"before the record":   func(a *agent) { a.cancel(2); a.deliver(a.call(2, 20)) },
		"before the delivery": func(a *agent) { r := a.call(2, 20); a.cancel(2); a.deliver(r) },
		"after the delivery":  func(a *agent) { a.deliver(a.call(2, 20)); a.cancel(2) },
		"after a decision":    func(a *agent) { a.deliver(a.call(2, 20)); a.decide(event.Rejected, a.now); a.cancel(2) },
	} {
		a := newAgent()
		steps(a)
		if _, fetched := a.standing(); fetched {
			t.Errorf("%s: the read permits a write", name)
		}

		a = newAgent()
		a.deliver(a.call(1, 10))
		a.decide(event.Rejected, a.now)
		steps(a)
		if oldest, fetched := a.standing(); oldest != 10 || !fetched {
			t.Errorf("%s: the earlier read is lost: %+v", name, a.view())
		}
		// A client that has reconnected uses the ID again. A notice that came after its read may be for this call.
		if a.deliver(a.call(2, 20)); name != "before the record" {
			if oldest, _ := a.standing(); oldest != 10 {
				t.Errorf("%s: the notice was spent on the earlier call: %+v", name, a.view())
			}
			a.deliver(a.call(2, 20))
		}
		if oldest, fetched := a.standing(); oldest != 20 || !fetched {
			t.Errorf("%s: the next read replaces nothing: %+v", name, a.view())
		}
	}
}

func TestRepeatedCallsBringNoReplacedReadBack(t *testing.T) {
	a := newAgent()
	a.deliver(a.call(1, 10))
	a.decide(event.Rejected, a.now)
	for id := range event.CallID(5 * maxPerSubject) {
		a.deliver(a.call(2+id, 20))
	}
	a.cancel(1 + 5*maxPerSubject)
	if oldest, fetched := a.standing(); oldest != 20 || !fetched || a.pages.count() > maxPerSubject {
		t.Errorf("%+v", a.view())
	}
}

// The reference is the rule itself, applied to the whole history with every notice known.
func TestCancellingNeverForgivesMoreThanTheRule(t *testing.T) {
	type read struct {
		version, at, decided readgate.Position
		cancelled            bool
	}
	rapid.Check(t, func(t *rapid.T) {
		a, reads := newAgent(), []*read{}
		fetch := func(*rapid.T) {
			r := &read{version: a.now, at: a.now + 1}
			reads = append(reads, r)
			a.deliver(a.call(event.CallID(len(reads)), r.version))
		}
		fetch(t)
		t.Repeat(map[string]func(*rapid.T){
			"fetch": fetch,
			"decide": func(*rapid.T) {
				a.decide(event.Rejected, a.now)
				for _, r := range reads {
					if r.decided == 0 {
						r.decided = a.now
					}
				}
			},
			"cancel": func(t *rapid.T) {
				i := len(reads) - 1 - rapid.IntRange(0, len(reads)-1).Draw(t, "back")
				reads[i].cancelled = true
				a.cancel(event.CallID(i + 1))
			},
			"store": func(t *rapid.T) {
				var loaded State
				if err := wire.Unmarshal(wire.Marshal(&a.State), &loaded); err != nil {
					t.Fatal(err)
				}
				a.State = loaded
			},
			"": func(t *rapid.T) {
				counts := func(old *read) bool {
					return !slices.ContainsFunc(reads, func(r *read) bool { return !r.cancelled && old.decided != 0 && old.decided < r.at })
				}
				want := reads[slices.IndexFunc(reads, counts)].version
				permitted := slices.ContainsFunc(reads, func(r *read) bool { return !r.cancelled })
				if oldest, fetched := a.standing(); oldest > want || fetched && !permitted {
					t.Fatalf("oldest %d, want at most %d; fetched %t, permitted %t", oldest, want, fetched, permitted)
				}
			},
		})
	})
}

func TestFetchNeedsProofIfACancellationWouldLeaveItAStaleReadToReplace(t *testing.T) {
	for _, decided := range []bool{false, true} {
		a := newAgent()
		a.deliver(a.call(1, 10))
		a.decide(event.Rejected, a.now)
		a.deliver(a.call(2, 20))
		if decided {
			a.decide(event.Rejected, a.now)
		}
		fetch := a.call(0, 20)
		stake := a.StakeOf(fetch, a.now)
		a.cancel(2)
		before, _ := a.standing()
		a.deliver(fetch)
		if after, _ := a.standing(); before != 10 || after != 20 || !stake.Replaces || stake.Oldest != 10 || stake.Untried {
			t.Errorf("the fetch moved the oldest read from %d to %d, and its stake was %+v", before, after, stake)
		}
	}
}

func TestACancellationBringsBackTheSameMarksAfterAReload(t *testing.T) {
	var states [2][]byte
	for i := range states {
		a := newAgent()
		broken := a.call(1, 0)
		a.now++
		a.Settle(&a.header, a.now, event.KindBroken, broken)
		a.deliver(a.call(2, 0))
		a.decide(event.Rejected, a.now)
		if a.deliver(a.call(3, 2)); i == 1 {
			stored := wire.Marshal(&a.State)
			if a.State = (State{}); wire.Unmarshal(stored, &a.State) != nil {
				t.Fatal("the state does not decode")
			}
		}
		a.cancel(3)
		states[i] = wire.Marshal(&a.State)
	}
	if !slices.Equal(states[0], states[1]) {
		t.Errorf("the session is %x, and after a reload %x", states[0], states[1])
	}
}
