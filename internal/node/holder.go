package node

import (
	"cmp"
	"fmt"

	"readgate/internal/consensus/feed"
	"readgate/internal/consensus/holder"
	"readgate/internal/storage/pebbledb"
)

// BundlesDir has the bundles of the node's groups.
const BundlesDir = "bundles"

func (n *Node) openHolder(env pebbledb.Env) (err error) {
	const segmentBytes = 32 << 20
	n.useRelays()
	n.holder, err = holder.Open(holder.Config{
		Self: n.self, Env: env.In(BundlesDir), RPC: n.endpoint, Directory: n.directory, Feeds: n.peer.Feeds(),
		Tick: n.sequencer.Tick, LowDisk: func() bool { return n.store.LowDisk() },
		LogBytes: n.cfg.LogBytes, CacheBytes: int(n.cfg.percent(logPercent)), SegmentBytes: cmp.Or(n.cfg.SegmentBytes, segmentBytes),
	})
	return err
}

// describeUnreached says what an operator must do about a bundle that is out of reach.
func describeUnreached(u *feed.Unreached) string {
	switch {
	case u == nil:
		return ""
	case len(u.Awaited) == 0:
		return fmt.Sprintf("no holder of group %d has a bundle that it names. Put back the directory of one that has lost its disk, or see readgate cluster give-up-bundles", u.Group)
	case len(u.Awaited) == 1:
		return fmt.Sprintf("a bundle of group %d is out of reach. Node %d must return with its disk", u.Group, u.Awaited[0])
	}
	return fmt.Sprintf("a bundle of group %d is out of reach. One of nodes %v must return with its disk", u.Group, u.Awaited)
}
