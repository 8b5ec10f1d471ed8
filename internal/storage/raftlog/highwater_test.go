package raftlog

import (
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"readgate/internal/storage/pebbledb"
)

const highWaterPath = "/log/tally"

// rewrite replaces the contents of a file.
func rewrite(t *testing.T, disk vfs.FS, path string, change func([]byte) []byte) {
	t.Helper()
	f, err := disk.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	content, readErr := io.ReadAll(f)
	if f, err = disk.Create(path, vfs.WriteCategoryUnspecified); err == nil {
		_, err = f.Write(change(content))
	}
	if err := errors.Join(readErr, err); err != nil {
		t.Fatal(err)
	}
}

func halve(content []byte) []byte { return content[:len(content)/2] }

func newestSegment(t *testing.T, disk vfs.FS) string {
	t.Helper()
	names, err := disk.List("/log")
	if err != nil {
		t.Fatal(err)
	}
	return "/log/" + slices.Max(names)
}

// runningLog returns the disk of a log that has four records and is still open.
func runningLog(t *testing.T) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	l := mustOpen(t, disk)
	t.Cleanup(func() { l.Close() })
	for index := range uint64(4) {
		appendDurably(l, []*pb.Entry{entry(index+1, 1, 0)}, nil)
	}
	return disk
}

func kill(disk *vfs.MemFS) *vfs.MemFS { return loseUnsynced(disk, 100, 0) }

// expectDamage opens twice, since a node that cannot start is started again.
func expectDamage(t *testing.T, disk vfs.FS) {
	t.Helper()
	for attempt := range 2 {
		if _, err := Open(env(disk), cacheBytes); !errors.Is(err, pebbledb.ErrDamaged) {
			t.Fatalf("attempt %d: %v", attempt+1, err)
		}
	}
}

func TestLogWithoutItsEndIsDamaged(t *testing.T) {
	for name, change := range map[string]func([]byte) []byte{
		"emptied":   func([]byte) []byte { return nil },
		"cut short": halve,
		"zeroed":    func(segment []byte) []byte { clear(segment[len(segment)/2:]); return segment },
	} {
		t.Run(name, func(t *testing.T) {
			disk := kill(runningLog(t))
			rewrite(t, disk, newestSegment(t, disk), change)
			expectDamage(t, disk)
		})
	}
}

func TestLogWithoutItsEndAndItsHighWaterIsDamaged(t *testing.T) {
	for name, change := range map[string]func([]byte) []byte{
		"removed":   nil,
		"emptied":   func([]byte) []byte { return nil },
		"zeroed":    func(highWater []byte) []byte { clear(highWater); return highWater },
		"cut short": halve,
		"garbled":   func(highWater []byte) []byte { highWater[7]--; return highWater },
	} {
		t.Run(name, func(t *testing.T) {
			disk := kill(runningLog(t))
			rewrite(t, disk, newestSegment(t, disk), halve)
			if change != nil {
				rewrite(t, disk, highWaterPath, change)
			} else if err := disk.Remove(highWaterPath); err != nil {
				t.Fatal(err)
			}
			expectDamage(t, disk)
		})
	}
}

func TestAStartBringsTheHighWaterUpToDate(t *testing.T) {
	disk := loseUnsynced(runningLog(t), 0, 0)
	defer mustOpen(t, disk).Close()
	disk = loseUnsynced(disk, 0, 0)
	rewrite(t, disk, newestSegment(t, disk), halve)
	expectDamage(t, disk)
}

func TestAPowerLossWhileALogIsMadeIsNoDamage(t *testing.T) {
	for operations, stopped := 0, true; stopped; operations++ {
		disk, left := vfs.NewCrashableMem(), operations
		l, err := Open(env(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if stopped && op.Kind != errorfs.OpFileClose {
				if left--; left < 0 {
					return errorfs.ErrInjected
				}
			}
			return nil
		}))), cacheBytes)
		if stopped = err != nil; !stopped {
			defer l.Close()
		}
		for _, percent := range []int{0, 50, 100} {
			after := loseUnsynced(disk, percent, uint64(operations))
			next := mustOpen(t, after)
			appendDurably(next, []*pb.Entry{entry(1, 1, 0)}, nil)
			if got, want := contentsOnDisk(t, loseUnsynced(after, 0, 0)), contents(t, next); got != want {
				t.Errorf("after %d operations and a second power loss it has %s, not %s", operations, got, want)
			}
			next.Close()
		}
	}
}
