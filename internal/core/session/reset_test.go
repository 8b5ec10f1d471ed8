package session

import (
	"slices"
	"testing"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// endsOfAMemory are the decisions after which an agent starts from scratch.
var endsOfAMemory = map[string]event.Effect{"a reset": event.Reset, "an accept in scope commit": event.AcceptedOnly}

// permitsInDoubt reports whether a commit that arrived somewhere in a span may write.
func (a *agent) permitsInDoubt(from, to readgate.Position) bool {
	v, _ := a.Between(from, to)
	return slices.ContainsFunc(v.Reads, func(r Counted) bool { return r.Fetched && !r.Retired })
}

func TestAReplacedReadPermitsNothingOnceItsMemoryMayHaveEnded(t *testing.T) {
	for end, effect := range endsOfAMemory {
		for how, replace := range map[string]func(*agent){
			"a fetch": func(a *agent) { a.deliver(a.call(2, 10)) },
			"its write": func(a *agent) {
				a.now++
				a.Decide(&a.header, a.now, &event.Decision{Effect: event.Accepted, View: a.now - 1, Written: []string{"plan"}})
			},
		} {
			a := newAgent()
			a.deliver(a.call(1, 10))
			a.decide(event.Rejected, a.now)
			from := a.now
			replace(a)
			replaced := a.now
			a.decide(effect, a.now)
			if !a.permitsInDoubt(from, replaced) {
				t.Errorf("%s, then %s: a commit that came before the end may not write", how, end)
			}
			if a.permitsInDoubt(from, a.now) {
				t.Errorf("%s, then %s: a commit that may have come after the end may write", how, end)
			}
			if a.cancel(2); a.permitsInDoubt(from, a.now) {
				t.Errorf("%s, then %s: a cancellation lets that commit write", how, end)
			}
		}
	}
}

// The second fetch is made while the decision is on its way, and so outlasts it.
func TestACancellationBringsBackNoPermitFromAnEndedMemory(t *testing.T) {
	for end, effect := range endsOfAMemory {
		a := newAgent()
		a.deliver(a.call(1, 10))
		a.decide(event.Rejected, a.now)
		arrived := a.now
		a.deliver(a.call(2, 20))
		a.now++
		a.Decide(&a.header, a.now, &event.Decision{Effect: effect, View: arrived, Dated: true})
		a.cancel(2)
		if oldest, fetched := a.standing(); fetched || oldest != 10 {
			t.Errorf("after %s: %+v", end, a.view().Reads)
		}
	}
}

// The commit may be the earlier agent's, so it retires nothing. It may be the next one's too.
func TestAnAcceptWhoseSpanHoldsAResetLeavesNoPermit(t *testing.T) {
	a := newAgent()
	a.now++
	earliest := a.now
	a.decide(event.Reset, a.now)
	a.deliver(a.read("plan", 10))
	latest := a.now
	a.deliver(a.read("later", 10))
	a.now++
	a.Decide(&a.header, a.now, &event.Decision{Effect: event.AcceptedOnly, View: earliest, Doubted: latest})
	reads := a.view().Reads
	if len(reads) != 2 || slices.ContainsFunc(reads, func(r Counted) bool { return r.Fetched != (r.Name == "later") }) {
		t.Errorf("%+v", reads)
	}
}

func TestAResetWhoseSpanHoldsAnotherStillDivides(t *testing.T) {
	a := newAgent()
	a.now++
	earliest := a.now
	a.decide(event.Reset, a.now)
	a.deliver(a.read("plan", 10))
	a.now++
	a.Decide(&a.header, a.now, &event.Decision{Effect: event.Reset, View: earliest, Dated: true})
	if v := a.view(); len(v.Reads) != 1 || v.Reads[0].Fetched || v.Reset != a.now || v.Changed != a.now {
		t.Errorf("%+v", v)
	}
}

func TestAnAcceptWhoseSpanHoldsAResetLeavesNoPermitInAReplacedRead(t *testing.T) {
	a := newAgent()
	a.now++
	earliest := a.now
	a.decide(event.Reset, a.now)
	a.deliver(a.read("plan", 10))
	a.decide(event.Rejected, a.now)
	from := a.now
	a.deliver(a.read("plan", 10))
	a.now++
	a.Decide(&a.header, a.now, &event.Decision{Effect: event.AcceptedOnly, View: earliest, Doubted: a.now - 1})
	if a.permitsInDoubt(from, a.now) {
		t.Error("a commit that may have come after the accept may write")
	}
}

// An accept in scope commit ends the read while its answer is on its way.
func TestALateAnswerComesBackUnlessItWasSurelyAnEarlierMemorys(t *testing.T) {
	for _, resetCameFirst := range []bool{true, false} {
		a := newAgent()
		arrived := a.now
		receipt := a.read("plan", 10)
		receipt.Again = &event.Again{Version: 10, First: a.now, Fetch: true}
		if !resetCameFirst {
			arrived = a.now
		}
		a.now++
		a.Decide(&a.header, a.now, &event.Decision{Effect: event.Reset, View: arrived, Dated: true})
		a.decide(event.AcceptedOnly, a.now)
		var stored State
		if err := wire.Unmarshal(wire.Marshal(&a.State), &stored); err != nil {
			t.Fatal(err)
		}
		a.State = stored
		a.now++
		a.Late(&a.header, a.now, receipt)
		a.deliver(receipt)
		if reads := a.view().Reads; (len(reads) == 1) != resetCameFirst || a.permitsInDoubt(a.now, a.now) {
			t.Errorf("the reset came first: %t; reads: %+v", resetCameFirst, reads)
		}
	}
}
