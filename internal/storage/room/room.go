// Package room is the file system of a node whose disk may fill. No store sees a write fail for want of room, unless it can do without that write.
//
//   - A write that the node needs takes a piece of the reserve (reserve.go). Once that has gone it waits, and the disk counts as stalled.
//   - A write that can be put off, as of a compaction or a copy, fails with ErrPutOff. Its caller deletes the file, and so gives the room back.
//
// A failed sync is passed on, since the kernel may have dropped the pages. See journal/full-disks.md.
package room

import (
	"errors"
	"io"
	"log/slog"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CanWait is the category of a file whose writer takes ErrPutOff calmly.
const CanWait vfs.DiskWriteCategory = "can-wait"

// ErrPutOff says that a file should be deleted, and made again later. The next try is made to wait, so its caller need not.
var ErrPutOff = errors.New("the disk has no room for this work now")

const (
	retryEvery = 100 * time.Millisecond
	// putOffFor keeps work that does not fit from filling the disk again and again.
	putOffFor = 10 * time.Second
)

// An FS has the files beneath a node's directory.
type FS struct {
	vfs.FS
	reserve *reserve
	logger  *slog.Logger

	giveUp   <-chan struct{}
	stopped  chan struct{}
	stopOnce sync.Once

	// shortages counts the times that a write which is needed has found no room.
	shortages atomic.Int64
	waiting   atomic.Int64
	putOffAt  atomic.Pointer[time.Time]
}

// New changes nothing on the disk. Once giveUp closes, no write waits.
func New(files vfs.FS, dir string, logger *slog.Logger, giveUp <-chan struct{}) *FS {
	return &FS{FS: files, reserve: newReserve(files, dir, logger), logger: logger, giveUp: giveUp, stopped: make(chan struct{})}
}

// Stop ends all waits, now and later. Those writes fail as the disk had them fail.
func (f *FS) Stop() { f.stopOnce.Do(func() { close(f.stopped) }) }

// Waits reports whether a write is waiting for room.
func (f *FS) Waits() bool { return f.waiting.Load() > 0 }

func isFull(err error) bool {
	return err != nil && (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT))
}

// insist repeats an operation for as long as it fails for want of room.
func (f *FS) insist(operation func() error) error {
	for waits := false; ; {
		spent := f.reserve.spent.Load()
		err := operation()
		if !isFull(err) {
			return err
		}
		if f.shortages.Add(1); f.reserve.spend(spent) {
			continue
		}
		if !waits {
			//sim:probe write waited for room
			if waits = true; f.waiting.Add(1) == 1 {
				f.logger.Error("the disk is full, so the node waits: free some room on it", "error", err)
			}
			defer f.waiting.Add(-1)
		}
		if !f.pause(retryEvery) {
			return err
		}
	}
}

func (f *FS) pause(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-f.giveUp:
	case <-f.stopped:
	}
	return false
}

func (f *FS) putOff() error {
	f.putOffAt.Store(new(time.Now()))
	return ErrPutOff
}

// isShort reports whether less is free than some bytes and some times the reserve.
func (f *FS) isShort(bytes int64, reserves float64) bool {
	disk, err := f.GetDiskUsage(f.reserve.home)
	return err == nil && float64(disk.AvailBytes) < float64(bytes)+reserves*float64(reserveBytes(disk))
}

func (f *FS) open(open func() (vfs.File, error)) (vfs.File, error) {
	var opened vfs.File
	if err := f.insist(func() (err error) { opened, err = open(); return err }); err != nil {
		return nil, err
	}
	return neededFile{opened, f}, nil
}

// Create implements vfs.FS.
func (f *FS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	create := func() (vfs.File, error) { return f.FS.Create(path, category) }
	if category != CanWait && category != "pebble-compaction" && category != "pebble-blob-file-rewrite" {
		return f.open(create)
	}
	if at := f.putOffAt.Load(); at != nil && time.Since(*at) < putOffFor {
		f.pause(putOffFor - time.Since(*at))
	}
	// Pebble survives no failed write to a file of values. So one is begun only if there is room, and is needed from then on.
	ofValues := strings.HasSuffix(path, ".blob")
	if ofValues && f.isShort(0, 0.5) {
		return nil, f.putOff()
	}
	switch created, err := create(); {
	case isFull(err):
		return nil, f.putOff()
	case err != nil:
		return nil, err
	case ofValues:
		return neededFile{created, f}, nil
	default:
		return waivedFile{created, f, f.shortages.Load()}, nil
	}
}

// OpenReadWrite implements vfs.FS.
func (f *FS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.open(func() (vfs.File, error) { return f.FS.OpenReadWrite(path, category, options...) })
}

// MkdirAll implements vfs.FS.
func (f *FS) MkdirAll(path string, permissions os.FileMode) error {
	return f.insist(func() error { return f.FS.MkdirAll(path, permissions) })
}

// Rename implements vfs.FS.
func (f *FS) Rename(from, to string) error {
	return f.insist(func() error { return f.FS.Rename(from, to) }) //nolint:forbidigo // its caller syncs
}

// Link implements vfs.FS.
func (f *FS) Link(from, to string) error {
	return f.insist(func() error { return f.FS.Link(from, to) })
}

// Remove implements vfs.FS. It needs room where the file system copies on write.
func (f *FS) Remove(path string) error {
	return f.insist(func() error { return f.FS.Remove(path) })
}

// Lock implements vfs.FS.
func (f *FS) Lock(path string) (lock io.Closer, _ error) {
	err := f.insist(func() (err error) { lock, err = f.FS.Lock(path); return err })
	return lock, err
}

// Unwrap implements vfs.FS.
func (f *FS) Unwrap() vfs.FS { return f.FS }
