package gateway_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/net/transport/memnet"
	"readgate/internal/node/nodetest"
)

// A launcher stops its agent on a stale mark, so the agent's own commits must never cause one.
func TestASessionsOwnCommitsNeverSeemStale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 6})
		c.Net.SetConditions(memnet.Conditions{Delay: time.Millisecond, Jitter: 2 * time.Millisecond})
		ctx, stop := context.WithCancel(t.Context())
		looks := make(chan int)
		for _, n := range c.Nodes {
			go func() {
				count := 0
				for ; ctx.Err() == nil; count++ {
					standing, _ := n.Gateway().Standing(ctx, "agent")
					for _, r := range standing.Reads {
						if r.Current != r.Version {
							t.Errorf("%s seems stale: %+v", r.Name, r)
						}
					}
				}
				looks <- count
			}()
		}
		script := c.Script()
		for i := range 50 {
			script.Run(fmt.Sprintf("agent put plan x => accepted v%d", i+1))
		}
		stop()
		for range c.Nodes {
			if n := <-looks; n < 5 {
				t.Errorf("a node looked only %d times", n)
			}
		}
	})
}
