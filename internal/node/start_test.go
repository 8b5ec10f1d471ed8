package node_test

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"readgate/internal/node"
	"readgate/internal/transport/memnet"
)

// Pebble calls a failure to write its manifest fatal, and must not go on after it.
func TestStartGivesUpOnAFullDisk(t *testing.T) {
	var failed atomic.Bool
	files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync && strings.Contains(op.Path, "MANIFEST") {
			failed.Store(true)
			return syscall.ENOSPC
		}
		return nil
	}))
	_, err := node.Start(node.Config{
		ClusterID: "test", Address: "n0", FS: files, Dir: "/data",
		Network: memnet.New(1).Attach("n0"), Logger: slog.New(slog.DiscardHandler), MemoryBytes: 64 << 20,
	})
	if !failed.Load() || err == nil || !strings.Contains(err.Error(), syscall.ENOSPC.Error()) {
		t.Errorf("got %v, want an error that says the disk is full", err)
	}
}
