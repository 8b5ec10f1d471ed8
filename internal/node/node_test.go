package node_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

func read(t *testing.T, n *node.Node, session, shard string) readgate.ShownDocument {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	doc, receipt, err := n.Gateway().Read(ctx, gateway.ReadRequest{Session: session, Shard: shard})
	if err != nil {
		t.Fatal(err)
	}
	n.Gateway().Announce(receipt)
	n.Gateway().Settle(receipt, true)
	return doc
}

func put(t *testing.T, n *node.Node, session, shard string, content []byte, want readgate.Verdict) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	outcome, err := n.Gateway().Commit(ctx, gateway.CommitRequest{Session: session, Writes: []readgate.Write{{Shard: shard, Content: content}}})
	if err != nil || outcome.Verdict != want {
		t.Fatalf("put %s: got %+v, %v; want verdict %d", shard, outcome, err, want)
	}
}

func text(n int) []byte {
	return fmt.Appendf(bytes.Repeat([]byte("some words and more\n"), 300), "edition %d", n)
}

func TestEveryNodeInTurnComesBackOnEveryKindOfDisk(t *testing.T) {
	for _, nodes := range []int{3, 6} {
		for _, disk := range []string{"own", "empty", "old"} {
			t.Run(fmt.Sprintf("%d nodes, %s disk", nodes, disk), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c := nodetest.Start(t, nodetest.Options{Nodes: nodes, Configure: func(cfg *node.Config) { cfg.LogBytes = 1 << 20 }})
					put(t, c.Nodes[0], "writer", "plan", text(0), readgate.Accepted)
					for i := range nodes {
						other := c.Nodes[(i+1)%nodes]
						old := c.Disks[i].CrashClone(vfs.CrashCloneCfg{})
						read(t, c.Nodes[i], "reader", "plan")
						put(t, c.Nodes[i], "writer", fmt.Sprint("note", i), text(i), readgate.Accepted)
						time.Sleep(25 * time.Second)
						c.Crash(i)
						put(t, other, "writer", "plan", text(i+1), readgate.Accepted)
						switch disk {
						case "empty":
							c.Disks[i] = vfs.NewCrashableMem()
						case "old":
							c.Disks[i] = old
						}
						c.Restart(i)
						c.AwaitReady()
						put(t, c.Nodes[i], "reader", "summary", nil, readgate.StaleRead)
					}
					for i := range nodes {
						if got := read(t, c.Nodes[0], "auditor", fmt.Sprint("note", i)); !bytes.Equal(got.Content, text(i)) {
							t.Errorf("note %d is not what was written", i)
						}
					}
				})
			})
		}
	}
}

func TestPowerLossOfEveryNodeLosesNothing(t *testing.T) {
	for _, all := range [][]int{{0}, {0, 1, 2}, {0, 1, 2, 3, 4, 5}} {
		t.Run(fmt.Sprint(len(all), " nodes"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := nodetest.Start(t, nodetest.Options{Nodes: len(all)})
				for round := range 4 {
					read(t, c.Nodes[0], "reader", "plan")
					put(t, c.Nodes[0], "writer", "plan", text(round), readgate.Accepted)
					c.Crash(all...)
					for _, i := range all {
						c.Restart(i)
					}
					c.AwaitReady()
					put(t, c.Nodes[0], "reader", "summary", nil, readgate.StaleRead)
					if got := read(t, c.Nodes[len(all)-1], "auditor", "plan"); !bytes.Equal(got.Content, text(round)) {
						t.Fatalf("round %d: the plan is not what was written", round)
					}
					time.Sleep(time.Duration(round) * 7 * time.Second)
				}
			})
		})
	}
}
