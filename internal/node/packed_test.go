package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/core/cluster"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

func TestALargeBodyIsPackedAndReadsTheSameFromEverywhere(t *testing.T) {
	for _, version := range []cluster.Version{cluster.OldestVersion, cluster.NewestVersion} {
		for name, arenaBytes := range map[string]int64{"in the arena": 0, "too large for it": 16 << 10} {
			t.Run(fmt.Sprint(version, " ", name), func(t *testing.T) {
				configure := func(cfg *node.Config) { cfg.BodyBytes = arenaBytes }
				play(t, nodetest.Options{Nodes: 4, Version: version, Configure: configure}, func(s *stage) {
					body := strings.Repeat(marked("plan"), 10)
					readAll := func(want string) {
						for _, i := range s.all() {
							s.on(i, "reader get plan => "+want)
						}
					}
					s.Run("agent put plan " + body + " => accepted v1")
					readAll("v1 " + body)
					plain := 0
					for _, i := range s.all() {
						plain += s.copies(i, "plan")
					}
					if plain != 0 {
						s.t.Errorf("the disks have %d plain copies of its text", plain)
					}
					s.Run("agent put plan " + body + "! => accepted v2")
					for _, i := range s.all() {
						s.Crash(i)
						s.Disks[i] = vfs.NewCrashableMem()
						s.Restart(i)
						s.AwaitReady()
						time.Sleep(5 * time.Second)
					}
					readAll("v2 " + body + "!")
				})
			})
		}
	}
}
