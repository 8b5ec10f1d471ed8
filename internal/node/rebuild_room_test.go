package node_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// A fedDisk is nearly full once a link has carried fedDiskBytes.
type fedDisk struct {
	vfs.FS
	link *slowLink
}

const fedDiskBytes = 1 << 20

func (d fedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.link.carried.Load() > fedDiskBytes {
		return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 20}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 39}, nil
}

// emptyBehind starts node 2 on an empty disk, behind a link of 4 MiB a second.
func (s *stage) emptyBehind(link *slowLink) {
	s.Crash(2)
	s.Disks[2] = vfs.NewCrashableMem()
	link.carried.Store(0)
	link.bytesPerSecond.Store(4 << 20)
	s.Restart(2)
}

func TestARebuildStopsAsSoonAsTheDiskIsNearlyFull(t *testing.T) {
	link := newSlowLink(2)
	play(t, nodetest.Options{Nodes: 3, Configure: func(cfg *node.Config) {
		if link.attach(cfg); cfg.ID == 2 {
			cfg.FS = fedDisk{cfg.FS, link}
		}
	}}, func(s *stage) {
		const shards, bodyBytes = 300, 16 << 10
		s.create(0, shards, bodyBytes)
		s.emptyBehind(link)
		time.Sleep(5 * time.Second)
		if stored := (shards - s.usage(2).MissingBlobs) * bodyBytes; stored > 2*fedDiskBytes {
			s.t.Errorf("it stored %d bytes, with room for %d", stored, fedDiskBytes)
		}
	})
}
