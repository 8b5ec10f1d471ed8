package httpapi_test

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/monitor"
)

// watchNode is pipeNode for a node that has its monitor.
func watchNode(t *testing.T, n *node.Node) *pipedNode {
	piped, m := pipeNode(t, n, 0), monitor.New(n, slog.New(slog.DiscardHandler))
	go m.Run(t.Context())
	piped.Unfit = m.Unfit
	return piped
}

func TestANodeThatIsCutOffSendsItsAgentsElsewhere(t *testing.T) {
	const call = `{"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": {"name": "read", "arguments": {"shard": "budget"}}}`
	withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, leader, follower int, cut func()) {
		sound, cutOff := watchNode(t, c.Nodes[leader]), watchNode(t, c.Nodes[follower])
		cut()
		if a := cutOff.do("GET "+bobsBudget, "", asAdmin); a.status != 503 || !a.closes {
			t.Errorf("a fetch got %d, and the end of its connection: %t", a.status, a.closes)
		}
		if a := cutOff.do("POST /s/bob/mcp", call, asAdmin); a.status != 200 || !a.closes {
			t.Errorf("a tool's call got %d, and the end of its connection: %t", a.status, a.closes)
		}
		if sound.do("PUT /s/ann/v1/shards/a", "1", asAdmin).ok().closes {
			t.Error("a sound node ended a connection")
		}
		c.Net.Heal()
		time.Sleep(5 * time.Second)
		if cutOff.do("PUT /s/ann/v1/shards/b", "1", asAdmin).ok().closes {
			t.Error("the node still ends connections after the cut")
		}
	})
}

func TestAgentsStayWhereTheyAreIfNoNodeIsBetterOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 5})
		var lost []int
		var n *pipedNode
		for _, each := range c.Nodes[0].Map().Nodes {
			if each.MemberID != 0 && len(lost) < 2 {
				lost = append(lost, int(each.ID))
			} else {
				n = watchNode(t, c.Nodes[each.ID])
			}
		}
		c.Crash(lost...)
		time.Sleep(10 * time.Second)
		if a := n.do("PUT /s/ann/v1/shards/a", "1", asAdmin); a.status != 503 || a.closes {
			t.Errorf("a commit got %d, and the end of its connection: %t", a.status, a.closes)
		}
	})
}
