package gateway_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/gateway/admission"
	"readgate/internal/node/nodetest"
)

func TestAwaitDoomLooksOnlyInItsTurnAndRestsBetween(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{})
		script := c.Script()
		script.Do("agent get plan")

		// Each of these takes a quarter of the session's share of medium work, and so all must find it free.
		node := admission.New(admission.Config{})
		var waiter admission.Pass
		var others [4]admission.Pass
		node.Enter(&waiter, "", "agent")
		ended := make(chan bool, 1)
		go func() {
			c.Nodes[0].Gateway().AwaitDoom(admission.With(t.Context(), &waiter), "agent", nil)
			ended <- true
		}()
		time.Sleep(1100 * time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		for i := range others {
			node.Enter(&others[i], "", "agent")
			if err := others[i].Work(ctx, readgate.MaxShardBytes/8, nil); err != nil {
				t.Fatalf("the wait holds work between its looks: %v", err)
			}
		}

		script.Do("owner put plan 1")
		time.Sleep(10 * time.Second)
		if len(ended) > 0 {
			t.Error("it looked while the session had no share left")
		}
		others[0].Leave()
		<-ended
	})
}
