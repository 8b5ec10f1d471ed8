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

func TestAwaitDoomEndsSoonAfterAChangeOnEveryNode(t *testing.T) {
	for _, change := range []string{"owner put docs/plan 2", "owner put docs/new 1", "agent get one-too-many"} {
		synctest.Test(t, func(t *testing.T) {
			c := nodetest.Start(t, nodetest.Options{Nodes: 6, MaxReads: 2})
			script := c.Script()
			for _, line := range []string{"owner put docs/plan 1", "agent get docs/plan", "agent list docs/"} {
				script.Do(line)
			}
			ended := make(chan bool, len(c.Nodes))
			for _, n := range c.Nodes {
				go func() {
					n.Gateway().AwaitDoom(t.Context(), "agent", nil)
					ended <- true
				}()
			}
			script.Do("other put elsewhere 1")
			time.Sleep(10 * time.Second)
			if len(ended) > 0 {
				t.Fatalf("%d waits ended with nothing stale", len(ended))
			}
			script.Do(change)
			time.Sleep(300 * time.Millisecond)
			if len(ended) < len(c.Nodes) {
				t.Errorf("%d waits had ended after %q", len(ended), change)
			}
		})
	}
}
