package session

import (
	"testing"

	"readgate/internal/core/event"
)

func TestAFetchThatIsRetiredBeforeItsProofStillReplaces(t *testing.T) {
	a := newAgent()
	a.deliver(a.call(1, 0))
	a.decide(event.Rejected, a.now)
	fetch := a.call(2, 2)
	fetched := a.now
	a.decide(event.AcceptedOnly, a.now)
	if a.StakeOf(fetch, fetched).Alone {
		t.Error("its gateway would send no receipt")
	}
	if v, _ := a.View(fetched); !v.Unsettled {
		t.Error("a commit in flight does not wait for the proof")
	}
	a.deliver(fetch)
	if v, _ := a.View(fetched); v.Unsettled || len(v.Reads) != 1 || v.Reads[0].Version != 2 {
		t.Errorf("after the proof, that commit is judged by %+v", v)
	}
	a.cancel(2)
	if v, _ := a.View(fetched); v.Unsettled || v.Reads[0].Version != 0 {
		t.Errorf("after a cancellation, it is judged by %+v", v)
	}
}
