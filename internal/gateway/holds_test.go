package gateway_test

import (
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
)

// A client can have its answer before the sequencer has heard that it was sent. A diff
// that is asked for just then used to be answered with the whole content.
func TestHoldsWaitsToHearOfAFetch(t *testing.T) {
	for name, announced := range map[string]bool{"heard of late": true, "never heard of": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := nodetest.Start(t, nodetest.Options{Nodes: 3})
				c.Script().Run("alice put plan draft => accepted v1")
				g := c.Nodes[0].Gateway()
				doc, receipt, err := g.Read(t.Context(), gateway.ReadRequest{Session: "bob", Shard: "plan"})
				if err != nil {
					t.Fatal(err)
				}
				if announced {
					time.AfterFunc(100*time.Millisecond, func() { g.Announce(receipt) })
				}
				if held, err := g.Holds(t.Context(), "bob", "plan", doc.Version, 0); held != announced || err != nil {
					t.Errorf("got %v, %v", held, err)
				}
			})
		})
	}
}
