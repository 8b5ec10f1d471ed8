package replica

import (
	"context"
	"sync"

	"readgate/internal/consensus/feed"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
)

const (
	// Store.MemoryBytes over spoolShare is the memory for one spool. Applying it takes a few times that.
	spoolShare = 32
	// bytesPerSpooledEntry is what an entry takes besides its batch.
	bytesPerSpooledEntry = 48
)

// A spool keeps one partition's events while its checkpoint is on the way, since the log does not wait for a copy.
// That is a small part of the log, so a copy can take far longer than the log lasts. A spool that is full
// just stops, and the log may still have the rest.
type spool struct {
	stop    context.CancelFunc
	running sync.WaitGroup
	kept    feed.Stretch
}

// startSpool keeps a partition's events after an index, until finish.
func (s *Store) startSpool(ctx context.Context, partition int, after uint64) *spool {
	p, log := new(spool), s.Peer.Feeds().Feed()
	var one cluster.PartitionSet
	one.Add(partition)
	ctx, p.stop = context.WithCancel(ctx)
	p.running.Go(func() {
		for room := s.MemoryBytes / spoolShare; room > 0 && ctx.Err() == nil; {
			stretch, err := log.Next(ctx, after, &one)
			if err != nil {
				return // and so will the replica's own reading of the log
			}
			for _, e := range stretch.Entries {
				if len(e.Batch) > 0 { // the node's own log gives every partition's events
					sorted, err := event.Sort(e.Batch)
					if err != nil {
						return
					}
					//sim:plant spool-drops-events insert one := cluster.PartitionSet{}
					e.Batch = sorted.Select(&one)
				}
				p.kept.Entries = append(p.kept.Entries, e)
				after, room = e.Index, room-bytesPerSpooledEntry-int64(len(e.Batch))
			}
		}
	})
	return p
}

// finish returns the entries that follow the index, perhaps none. A nil spool has none.
func (p *spool) finish() *feed.Stretch {
	if p == nil {
		return new(feed.Stretch)
	}
	p.stop()
	p.running.Wait()
	return &p.kept
}
