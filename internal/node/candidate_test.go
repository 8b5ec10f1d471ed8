package node_test

import (
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"readgate/internal/core/cluster"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// A lineWatcher is called with each line of a log.
type lineWatcher func(string)

func (w lineWatcher) Write(line []byte) (int, error) {
	w(string(line))
	return len(line), nil
}

// One that won could be killed with no record of its term, and win that term again.
func TestACandidateCannotWinBeforeItsTermIsOnItsDisk(t *testing.T) {
	var stalls, wonInStall [3]atomic.Bool
	var armed atomic.Bool
	configure := func(cfg *node.Config) {
		id := cfg.ID
		cfg.Logger = slog.New(slog.NewTextHandler(lineWatcher(func(line string) {
			if strings.Contains(line, "role=StateCandidate") && armed.CompareAndSwap(true, false) {
				stalls[id].Store(true)
			} else if strings.Contains(line, "role=StateLeader") && stalls[id].Load() {
				wonInStall[id].Store(true)
			}
		}), &slog.HandlerOptions{Level: slog.LevelDebug}))
		cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			for op.Kind == errorfs.OpFileSyncData && strings.Contains(op.Path, "/raft/") && stalls[id].Load() {
				time.Sleep(time.Millisecond)
			}
			return nil
		}))
	}
	play(t, nodetest.Options{Nodes: 3, Configure: configure}, func(s *stage) {
		s.Run("ann put plan 1 => accepted v1 \n sleep 2s")
		leader := s.Leader()
		next := (leader + 1) % 3
		armed.Store(true)
		ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
		defer cancel()
		_ = s.Nodes[leader].MoveLead(ctx, cluster.NodeID(next)) // it cannot succeed in that time
		stood := stalls[next].Swap(false)
		if !stood || wonInStall[next].Load() {
			s.t.Errorf("node %d stood: %t, and won before its sync had ended: %t", next, stood, wonInStall[next].Load())
		}
		s.Run("sleep 2s \n ann put plan 2 => accepted v2")
	})
}
