package session

import (
	"bytes"
	"fmt"
	"testing"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

func TestTheShortFormHoldsAllThatTheLongOneDoes(t *testing.T) {
	a := newAgent()
	copies := []event.Copy{{Subject: readgate.Subject{Name: "a/", Listing: true}}, {Subject: readgate.Subject{Name: "plan", Question: "q"}, Answer: "a"}}
	for i := range readgate.Position(500) {
		copies = append(copies, event.Copy{Subject: readgate.Subject{Name: fmt.Sprintf("library/reports/%05d.md", 3*i)}, Version: i, AsOf: i + 1})
	}
	a.now += 1 << 30
	a.Decide(&a.header, a.now, &event.Decision{Effect: event.Copied, Handoff: &event.Handoff{Copies: copies}})
	for i := range 200 {
		if a.read(fmt.Sprintf("library/reports/%05d.md", 7*i), readgate.Position(i)); i%50 == 0 {
			a.decide(event.Rejected, a.now)
		}
	}
	long := wire.Marshal(&a.State)
	a.version = 9
	short := wire.Marshal(&a.State)
	var got State
	err := wire.Unmarshal(short, &got)
	if got.version = 0; err != nil || !bytes.Equal(wire.Marshal(&got), long) || 2*len(short) > len(long) {
		t.Errorf("%d bytes became %d, and were read back with %v, or differ", len(long), len(short), err)
	}
}
