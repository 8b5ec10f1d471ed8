package session

import (
	"testing"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

func TestARejectionVoidsTheHoldingThatItNamesHoweverEarlyItsCommitIsDated(t *testing.T) {
	a, list := newAgent(), readgate.Subject{Name: "list"}
	a.now = 10
	read := &event.Read{Receipt: event.Receipt{Subject: list, RequestID: 1}, Fetch: true, Declared: true}
	a.Read(&a.header, a.now, 5, read)
	a.deliver(&read.Receipt)
	if h := a.view().Reads[0].Holding; h == nil || h.Void {
		t.Fatalf("the read has %+v", h)
	}
	var outcome event.Outcome
	outcome.Verdict, outcome.Stale = readgate.StaleRead, []readgate.Stale{{Read: readgate.Read{Subject: list, Version: 5}}}
	a.now++
	a.Apply(&a.header, &Event{kind: event.KindDecision, at: a.now, Decision: event.Decision{Effect: event.Rejected, View: 1, Remembered: true, Outcome: wire.Marshal(&outcome)}})
	if !a.view().Reads[0].Holding.Void {
		t.Error("the read can still hold for the next commit")
	}
}
