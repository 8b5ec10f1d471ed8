package room

import (
	"context"
	"errors"
	"log/slog"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/base/wait"
)

// ReserveDir is the folder of the reserve, in a node's directory.
const ReserveDir = "reserve"

const (
	maxReserveBytes, reserveShare = 64 << 20, 80
	// It goes in pieces, since whatever has filled the disk may take all that is freed.
	pieces      = 16
	refillEvery = time.Second
)

func reserveBytes(disk vfs.DiskUsage) uint64 {
	return min(maxReserveBytes, disk.TotalBytes/reserveShare)
}

// A reserve is room that no other program can take. Its files are empty, and have blocks allocated past their ends.
// So they cost no writes, and a copy of the directory is no larger. A file system that cannot allocate so has no reserve.
type reserve struct {
	files     vfs.FS
	home, dir string
	logger    *slog.Logger

	changing chan struct{} // a lock that is held while the disk is waited for
	spent    atomic.Int64  // the number of pieces, ever
	wanting  chan struct{}
}

func newReserve(files vfs.FS, home string, logger *slog.Logger) *reserve {
	return &reserve{
		files: files, home: home, dir: files.PathJoin(home, ReserveDir), logger: logger,
		changing: make(chan struct{}, 1), wanting: make(chan struct{}, 1),
	}
}

// spend frees a piece, unless one has been freed since spent had some value. It reports false if there is none.
func (r *reserve) spend(spent int64) bool {
	r.changing <- struct{}{}
	defer func() { <-r.changing }()
	if r.spent.Load() != spent {
		return true
	}
	names, _ := r.files.List(r.dir) // a new node has none
	for _, name := range names {
		if r.files.Remove(r.files.PathJoin(r.dir, name)) != nil {
			continue
		}
		//sim:probe reserve spent
		r.logger.Warn("the disk is full, so the node is using up its reserve: free some room on it", "pieces_left", len(names)-1)
		r.sync(r.dir) // its blocks may be free only once the removal is durable
		r.spent.Add(1)
		select {
		case r.wanting <- struct{}{}:
		default:
		}
		return true
	}
	return false
}

// ReserveLeft returns the bytes that needed writes can still take once a disk is full.
func (f *FS) ReserveLeft(disk vfs.DiskUsage) int64 {
	names, _ := f.List(f.reserve.dir) // a new node has none
	return int64(len(names)) * int64(reserveBytes(disk)/pieces)
}

// KeepReserve makes the reserve whole whenever there is room for that, until ctx ends.
func (f *FS) KeepReserve(ctx context.Context) {
	for {
		if f.reserve.fill() {
			select {
			case <-f.reserve.wanting:
			case <-ctx.Done():
			}
		}
		if !wait.For(ctx, refillEvery) {
			return
		}
	}
}

// fill reports false if it should be called again. It allocates the pieces that exist too, since a copy of the directory leaves them empty.
// It leaves twice the reserve free, which is where the node refuses reads.
func (r *reserve) fill() bool {
	for i := range pieces {
		disk, err := r.files.GetDiskUsage(r.home)
		if err != nil {
			return true
		}
		bytes := reserveBytes(disk) / pieces
		if disk.AvailBytes < 2*reserveBytes(disk)+bytes || isFull(r.allocate(strconv.Itoa(i), int64(bytes))) {
			return false
		}
	}
	r.sync(r.dir)
	r.sync(r.home)
	return true
}

// sync leaves any fault of the disk for the stores to report.
func (r *reserve) sync(path string) {
	if dir, err := r.files.OpenDir(path); err == nil {
		_ = errors.Join(dir.Sync(), dir.Close())
	}
}

func (r *reserve) allocate(name string, bytes int64) error {
	r.changing <- struct{}{}
	defer func() { <-r.changing }()
	if err := r.files.MkdirAll(r.dir, 0o700); err != nil {
		return err
	}
	piece, err := r.files.OpenReadWrite(r.files.PathJoin(r.dir, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(piece.Preallocate(0, bytes), piece.Close())
}
