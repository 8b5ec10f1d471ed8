package node_test

import (
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/node/nodetest"
)

func TestAChangeOfTheRulesIsNotMadeAgainOverALaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3})
		leader, slow := c.Nodes[c.Leader()], (c.Leader()+1)%3
		first := make(chan error)
		go func() {
			_, err := c.Nodes[slow].Choose(t.Context(), cluster.Choices{cluster.Observe: "true"})
			first <- err
		}()
		for !leader.Map().Settings.Rules.Observe {
			time.Sleep(100 * time.Microsecond)
		}
		c.Net.Pause(nodetest.Address(slow))
		if _, err := leader.Choose(t.Context(), cluster.Choices{cluster.Observe: "false"}); err != nil {
			t.Fatal(err)
		}
		c.Net.Resume(nodetest.Address(slow))
		result := <-first
		if settings, err := leader.Gateway().Settings(t.Context()); err != nil || settings.Rules.Observe {
			t.Errorf("the later change was undone (%v), and the first ended with %v", err, result)
		}
	})
}
