package session

import (
	"testing"

	"readgate/internal/core/event"
)

func TestACallsReceiptDoesNotRaiseTheStoredFloor(t *testing.T) {
	a := newAgent()
	a.deliver(a.call(1, 0))
	a.decide(event.Rejected, a.now)
	fetch := a.call(2, 2)
	arrival := a.now // of a commit that is sent as soon as the fetch is answered
	a.deliver(fetch)
	if floor := a.StoredFloor(); floor != arrival {
		t.Errorf("the floor is %d, and the last read ended at %d", floor, arrival)
	}
	a.decide(event.AcceptedOnly, a.now)
	if floor := a.StoredFloor(); floor != a.now {
		t.Errorf("the floor is %d, and the last read ended at %d", floor, a.now)
	}
}
