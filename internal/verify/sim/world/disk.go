package world

import (
	"io"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const dataDir = "/data"

// A disk is a host's files, and what is wrong with the device. Unsynced writes
// outlive a killed process, and some of them a loss of power.
type disk struct {
	files *vfs.MemFS

	slowBy           time.Duration // the most that a sync takes, if more than usual
	nearlyFull, full bool
	// leftBytes is what a nearly full disk says that it has free.
	leftBytes    uint64
	failNextSync bool
	// stalledUntil is when writes may go on.
	stalledUntil time.Time
	// trip, if set, runs in place of the write or sync that takes fuse to 0.
	trip func()
	fuse int
}

func (d *disk) losePower() {
	d.files = d.files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: pick(0, 0, 30, 70, 95), RNG: rand.New(rand.NewPCG(rand.Uint64(), 0))})
}

// image returns a copy of all that is synced.
func (d *disk) image() *vfs.MemFS { return d.files.CrashClone(vfs.CrashCloneCfg{}) }

// mount returns the files as one incarnation sees them.
func (d *disk) mount(l *incarnation) vfs.FS {
	return mount{errorfs.Wrap(d.files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		err := d.perform(op.Kind)
		l.excused = l.excused || err != nil
		enter(&l.process) // a process that has been killed gets no further
		return err
	})), d}
}

func (d *disk) perform(op errorfs.OpKind) error {
	if op.ReadOrWrite() == errorfs.OpIsRead {
		return nil
	}
	if left := time.Until(d.stalledUntil); left > 0 {
		time.Sleep(left)
	}
	if d.fuse--; d.trip != nil && d.fuse <= 0 {
		d.trip()
	}
	switch op {
	case errorfs.OpFileSync, errorfs.OpFileSyncData:
		time.Sleep(spread(100*time.Microsecond, 2*time.Millisecond) + rand.N(d.slowBy+1))
		if d.failNextSync {
			d.failNextSync = false
			return syscall.EIO
		}
	case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt:
		if d.full {
			return syscall.ENOSPC
		}
	}
	return nil
}

type mount struct {
	vfs.FS
	disk *disk
}

// Lock locks nothing: a host runs one process at a time, and a killed one cannot unlock.
func (mount) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (m mount) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if m.disk.nearlyFull || m.disk.full {
		return vfs.DiskUsage{TotalBytes: 1 << 40, UsedBytes: 1<<40 - m.disk.leftBytes, AvailBytes: m.disk.leftBytes}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40}, nil
}

// corrupt flips a bit, or zeroes a run of bytes, in some file beneath dir, and returns its path.
func (d *disk) corrupt(dir string) string {
	paths := d.paths(dir)
	if len(paths) == 0 {
		return ""
	}
	path := pick(paths...)
	f := must(d.files.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
	defer f.Close()
	content := must(io.ReadAll(f))
	if at := rand.IntN(len(content)); chance(0.7) {
		content[at] ^= 1 << rand.IntN(8)
	} else {
		clear(content[at:min(len(content), at+512)])
	}
	must(f.WriteAt(content, 0))
	must(0, f.Sync())
	return path
}

// paths lists the files beneath dir that are not empty.
func (d *disk) paths(dir string) (paths []string) {
	names, _ := d.files.List(dir) // an empty disk has no directory
	for _, name := range slices.Sorted(slices.Values(names)) {
		path := d.files.PathJoin(dir, name)
		if info, err := d.files.Stat(path); err != nil { // a node that runs has just deleted it
			continue
		} else if info.IsDir() {
			paths = append(paths, d.paths(path)...)
		} else if info.Size() > 0 {
			paths = append(paths, path)
		}
	}
	return paths
}

// must is for what cannot fail on files in memory.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
