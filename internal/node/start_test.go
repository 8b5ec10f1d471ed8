package node_test

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"readgate/internal/core/cluster"
	"readgate/internal/core/placement"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/node"
)

func TestCloseGivesUpOnAFullDisk(t *testing.T) {
	var full atomic.Bool
	files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileSync && strings.Contains(op.Path, "MANIFEST") {
			return syscall.ENOSPC
		}
		return nil
	}))
	founder := cluster.Node{Address: "n0", MemberID: cluster.NewMemberID(0, 0)}
	genesis := placement.Genesis([]cluster.Node{founder}, 1, cluster.Settings{Replicas: 1})
	if err := node.Format(files, "/data", "test", 0, genesis); err != nil {
		t.Fatal(err)
	}
	n, err := node.Start(configOn(files))
	if err != nil {
		t.Fatal(err)
	}
	full.Store(true)
	if err := n.Close(); err == nil || !strings.Contains(err.Error(), syscall.ENOSPC.Error()) {
		t.Errorf("got %v, want an error that says the disk is full", err)
	}
}

func configOn(files vfs.FS) node.Config {
	return node.Config{
		ClusterID: "test", Address: "n0", FS: files, Dir: "/data",
		Network: memnet.New(1).Attach("n0"), Logger: slog.New(slog.DiscardHandler), MemoryBytes: 64 << 20,
	}
}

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
	_, err := node.Start(configOn(files))
	if !failed.Load() || err == nil || !strings.Contains(err.Error(), syscall.ENOSPC.Error()) {
		t.Errorf("got %v, want an error that says the disk is full", err)
	}
}

// Pebble panics if it cannot sync its directory after it has moved a marker.
func TestStartGivesUpOnAFailedSyncOfAnyDirectory(t *testing.T) {
	for syncs := int32(1); ; syncs++ {
		var seen atomic.Int32
		files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync && op.Path == "/data/partitions" && seen.Add(1) == syncs {
				return syscall.EIO
			}
			return nil
		}))
		n, err := node.Start(configOn(files))
		if err == nil {
			if seen.Store(syncs); syncs == 1 || n.Close() != nil {
				t.Error("it started, and should have synced its directory and closed cleanly")
			}
			return
		}
		if !strings.Contains(err.Error(), syscall.EIO.Error()) {
			t.Fatalf("with sync %d failing, got %v", syncs, err)
		}
	}
}
