package replica

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/consensus/feed"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// A progress is how far some replicas have applied the log. Their state may already show a later event.
//
// All replicas that are in step share one, so that a batch costs nothing for a partition that has
// no event in it. A replica that is no longer given events must therefore be closed first: it
// would seem to go on.
type progress struct {
	index    uint64        // Store.applying guards it, once a replica is live
	applied  atomic.Uint64 // a copy of index, or 0 until that has moved
	position atomic.Uint64
	logTime  atomic.Int64
}

func (p *progress) reach(stamp cluster.Stamp) {
	p.position.Store(uint64(stamp.Position))
	p.logTime.Store(int64(stamp.Time))
}

func (r *replica) position() readgate.Position {
	return readgate.Position(r.progress.Load().position.Load())
}

func (r *replica) logTime() time.Duration { return time.Duration(r.progress.Load().logTime.Load()) }

// A replicaSet is replicas by partition number.
type replicaSet [cluster.MaxPartitions]*replica

// A cursor is the place in the log of a set of replicas. It belongs to the goroutine that applies the log to them.
type cursor struct {
	replicas   *replicaSet
	partitions cluster.PartitionSet
	// progresses has each of the replicas' once, the earliest first.
	progresses []*progress

	// events are those that Store.apply has yet to apply.
	events []routedEvent
}

// point makes it the cursor of a set, and has the replicas that have come into step share their progress.
func (c *cursor) point(set *replicaSet) {
	if c.replicas == set && len(c.progresses) <= 1 {
		return
	}
	c.replicas, c.partitions, c.progresses = set, cluster.PartitionSet{}, c.progresses[:0]
	for _, r := range set {
		if r == nil {
			continue
		}
		c.partitions.Add(r.number)
		own := r.progress.Load()
		i, found := slices.BinarySearchFunc(c.progresses, own, func(a, b *progress) int { return cmp.Compare(a.index, b.index) })
		if found {
			r.progress.Store(c.progresses[i])
		} else {
			c.progresses = slices.Insert(c.progresses, i, own)
		}
	}
}

// index returns the index that all the replicas have applied, or 0 if there are none.
func (c *cursor) index() uint64 {
	if len(c.progresses) == 0 {
		return 0
	}
	return c.progresses[0].index
}

// leadsTo reports whether a stretch can be what follows the earliest replicas. It cannot if they were saved from a
// history that the cluster has lost. The first batch is enough to tell: it starts no earlier than its barrier, and no later than it ends.
func (c *cursor) leadsTo(stretch *feed.Stretch) bool {
	j := slices.IndexFunc(stretch.Entries, func(e feed.Entry) bool { return len(e.Batch) > 0 })
	if j < 0 {
		return true
	}
	if slices.ContainsFunc(stretch.Entries[j:], c.showsLost) {
		return false
	}
	at, next := c.progresses[0], event.Open(stretch.Entries[j].Batch).Header
	position := readgate.Position(at.position.Load())
	if next.Restored && position == 0 && at.logTime.Load() == 0 {
		return true // it has applied no batch yet, and a restored cluster's positions do not begin at 0
	}
	return next.Barrier <= position && position <= next.Position && time.Duration(at.logTime.Load()) <= next.Time
}

// showsLost reports whether an entry is the batch that follows a loss, and some replica has applied entries of that loss.
// The batch spans all their positions, so it would seem to follow any of them.
func (c *cursor) showsLost(e feed.Entry) bool {
	if len(e.Batch) == 0 {
		return false
	}
	batch := event.Open(e.Batch)
	if !batch.Header.Restored || !batch.Next() || batch.Event.Kind != event.KindPrune {
		return false
	}
	if prune := new(event.Prune); wire.Unmarshal(batch.Event.Body, prune) != nil || !prune.All {
		return false
	}
	return slices.ContainsFunc(c.progresses, func(p *progress) bool {
		position := readgate.Position(p.position.Load())
		return position < batch.Header.Position && (position > batch.Header.Barrier || p.index >= e.Index)
	})
}

// hasLost reports whether a map shows some replica to have applied the entries of a loss. One that is
// beyond the log's end is not given the batch that follows the loss.
func (c *cursor) hasLost(m *cluster.Map) bool {
	return slices.ContainsFunc(c.progresses, func(p *progress) bool { return m.Lost(readgate.Position(p.position.Load())) })
}
