package gateway_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// TestContract plays each script in testdata on each shape of cluster. Requests go
// to the nodes in turn, over a network slow enough that their replicas lag. With
// a window of 1 the sequencer can prove almost nothing, and most checks go back.
func TestContract(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatal("no scripts", err)
	}
	for _, path := range paths {
		lines, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, nodes := range []int{1, 3, 6} {
			for name, window := range map[string]int{"default": 0, "tiny": 1} {
				t.Run(fmt.Sprintf("%s/%d nodes/%s window", filepath.Base(path), nodes, name), func(t *testing.T) {
					t.Parallel()
					synctest.Test(t, func(t *testing.T) {
						c := nodetest.Start(t, nodetest.Options{
							Nodes: nodes, MaxReads: 5, Configure: func(cfg *node.Config) { cfg.WindowSize = window },
							Found: func(s *cluster.Settings) { s.Rules.Parts = "*" },
						})
						c.Net.SetConditions(memnet.Conditions{Delay: time.Millisecond, Jitter: 2 * time.Millisecond})
						c.Script().Run(string(lines))
					})
				})
			}
		}
	}
}

// TestContractBeforeAnUpgradeIsFinal plays each script on a cluster that still speaks the last release's version.
func TestContractBeforeAnUpgradeIsFinal(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatal("no scripts", err)
	}
	for _, path := range paths {
		lines, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := nodetest.Start(t, nodetest.Options{
					Nodes: 3, MaxReads: 5, Version: cluster.OldestVersion,
					Found: func(s *cluster.Settings) { s.Rules.Parts = "*" },
				})
				c.Net.SetConditions(memnet.Conditions{Delay: time.Millisecond, Jitter: 2 * time.Millisecond})
				c.Script().Run(string(lines))
			})
		})
	}
}
