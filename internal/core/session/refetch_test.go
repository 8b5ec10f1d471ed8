package session

import (
	"testing"

	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

func TestAFetchInDoubtIsStillTheFirstOfTwoAfterARestart(t *testing.T) {
	a := newAgent()
	receipt := a.read("plan", 0)
	a.now++
	a.Settle(&a.header, a.now, event.KindBroken, receipt)
	stored := wire.Marshal(&a.State)
	a.State = State{}
	if err := wire.Unmarshal(stored, &a.State); err != nil {
		t.Fatal(err)
	}
	if a.isRefetched(receipt.Subject) {
		t.Error("one fetch marked the shard")
	}
	if a.deliver(a.read("plan", 0)); !a.isRefetched(receipt.Subject) {
		t.Error("two fetches did not mark the shard")
	}
}
