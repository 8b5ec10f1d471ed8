package staging

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// reserveBytes of disk are kept from blobs, so that the log and checkpoints can go on.
	reserveBytes = 512 << 20
	// A node whose disk has been low takes no partition for a while, which doubles each time.
	minFullFor, maxFullFor = 10 * time.Second, time.Hour
)

// Space is what a node's disk has room for.
type Space struct {
	tight, low, full atomic.Bool
	// NoteDisk owns these.
	lastLow time.Time
	fullFor time.Duration
}

// NoteDisk takes a new reading. Only one goroutine at a time may call it.
func (s *Space) NoteDisk(disk vfs.DiskUsage) {
	s.tight.Store(Tight(disk))
	low := disk.AvailBytes < reserveOf(disk)
	switch s.low.Store(low); {
	case low:
		if s.lastLow = time.Now(); !s.full.Swap(true) {
			s.fullFor = min(max(2*s.fullFor, minFullFor), maxFullFor)
		}
	case !Tight(disk) && time.Since(s.lastLow) > s.fullFor:
		s.full.Store(false)
	}
}

// LowDisk reports whether blobs are being refused.
func (s *Space) LowDisk() bool { return s.low.Load() }

// Full reports whether the node should be given no partitions. That outlasts LowDisk:
// a move that is called off frees room, and would otherwise begin again at once.
func (s *Space) Full() bool { return s.full.Load() }

// reserveOf returns the bytes that must be free for blobs to be taken.
func reserveOf(disk vfs.DiskUsage) uint64 { return min(reserveBytes, disk.TotalBytes/10) }

// Tight reports whether a disk has too little room for its node to be given partitions again.
func Tight(disk vfs.DiskUsage) bool { return disk.AvailBytes < 2*reserveOf(disk) }

// TooFullForCommits reports whether half of the reserve has gone too, although blobs are being refused.
func TooFullForCommits(disk vfs.DiskUsage) bool { return disk.AvailBytes < reserveOf(disk)/2 }

// TooFullForReads reports whether half of the rest has gone. What is left is for checkpoints, compactions and operators.
func TooFullForReads(disk vfs.DiskUsage) bool { return disk.AvailBytes < reserveOf(disk)/4 }

// RoomForTrash returns the bytes that a disk takes before it is Tight.
func RoomForTrash(disk vfs.DiskUsage) int64 {
	return max(0, int64(disk.AvailBytes)-int64(2*reserveOf(disk)))
}
