package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
)

// Some of a node's reasons are that nothing has happened for a while. The watch measures that
// in its own ticks, so a process that has been paused does not blame its disk or its leader.

const (
	watchEvery    = 250 * time.Millisecond
	ticksInSecond = int(time.Second / watchEvery)
	// An append that ends one of the log's files and begins the next takes up to syncsPerAppend, and each may be slow.
	syncsPerAppend = 5
	// probeFile is synced once a second, since a node that is no member may write nothing else for long.
	probeFile = "probe"
)

// A watch holds what Node.keepWatch has seen.
type watch struct {
	probing atomic.Bool
	// diskWait is how long a write has been pending, and logWait how long nothing has committed.
	diskWait, logWait atomic.Int64
	// settled is a position that had committed a second ago.
	settled atomic.Uint64
}

// stalledFor returns how long the node's disk has not answered, or 0 if that is not long.
func (n *Node) stalledFor() time.Duration {
	if waited := time.Duration(n.watch.diskWait.Load()); waited >= timing.StalledAfter {
		return waited
	} else if n.room.Waits() { // which will not pass by itself
		return timing.StalledAfter
	}
	return 0
}

// keepWatch runs until ctx ends.
func (n *Node) keepWatch(ctx context.Context) {
	var (
		probeWait, appendWait, logWait time.Duration
		positions                      [ticksInSecond]readgate.Position
		logged                         Reasons
	)
	count := func(waited *time.Duration, waits bool) {
		if *waited += watchEvery; !waits {
			*waited = 0
		}
	}
	disk, stamp := n.log.Standing().Generation, n.directory.Stamp()
	for tick := 0; wait.For(ctx, watchEvery); tick++ {
		log, now := n.log.Standing(), n.directory.Stamp()
		_, led := n.directory.Leader()
		count(&probeWait, n.watch.probing.Load())
		count(&appendWait, log.Generation == disk && log.Last() != n.log.Durable().Last)
		count(&logWait, led && now == stamp)
		disk, stamp = log.Generation, now
		n.watch.diskWait.Store(int64(max(probeWait, appendWait-(syncsPerAppend-1)*timing.StalledAfter)))
		n.watch.logWait.Store(int64(logWait))
		n.watch.settled.Store(uint64(positions[tick%ticksInSecond]))
		if positions[tick%ticksInSecond] = now.Position; tick%ticksInSecond != 0 {
			continue
		}
		if !n.watch.probing.Swap(true) {
			probeWait = 0 // the last one may have ended since it was counted above
			n.watchers.Go(n.probe)
		}
		logged = n.logChanges(logged)
	}
}

// probe writes to the disk, and waits for it. The stores report its failures, and know which are fatal.
func (n *Node) probe() {
	defer n.watch.probing.Store(false)
	f, err := n.cfg.FS.OpenReadWrite(n.cfg.FS.PathJoin(n.cfg.Dir, probeFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	defer f.Close()
	if _, err := f.WriteAt([]byte{'\n'}, 0); err == nil {
		_ = f.SyncData()
	}
}

// logChanges logs the faults that have come or gone since it returned before.
func (n *Node) logChanges(before Reasons) (now Reasons) {
	for _, r := range n.Reasons() {
		if !kinds[r.Code].logged {
			continue
		}
		if now = append(now, r); !before.Has(r.Code) {
			n.cfg.Logger.Warn(r.Text, "reason", r.Code)
		}
	}
	for _, r := range before {
		if !now.Has(r.Code) {
			n.cfg.Logger.Info("a fault has passed", "reason", r.Code)
		}
	}
	return now
}
