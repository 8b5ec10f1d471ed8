package session

import (
	"testing"

	"readgate"
	"readgate/internal/core/event"
)

func TestChangesDoNotCrowdOutAFetchThatAwaitsItsProof(t *testing.T) {
	a := newAgent()
	show := func(version readgate.Position) {
		a.decide(event.Rejected, a.now)
		a.now++
		a.Show(&a.header, a.now, &event.Offer{ID: 1, Rejection: a.now - 1, Shown: []event.Fact{{Subject: readgate.Subject{Name: "plan"}, Version: version}}})
	}
	a.now = 10
	a.deliver(a.read("plan", 1))
	show(2)
	show(3)
	fetch := a.read("plan", 3)
	for range 4 {
		a.read("plan", 3)
		show(3)
	}
	a.deliver(fetch)
	if oldest := a.view().Reads[0].Version; oldest != 3 {
		t.Errorf("version %d still counts", oldest)
	}
}
