package continuous

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/semaphore"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/storage/archive"
	"readgate/internal/storage/delta"
)

// A replay turns a chain into the records of a backup at one position.
//
// It reads the segments from the newest to the oldest, and then the base. The first version that it meets
// of a shard is thus the one that is wanted. If that is a delta, it collects the deltas before it until it
// meets whole content. So each shard is built once, and only deltas are held. To go forward would take
// room for every shard's content, and would build every version that there ever was.
type replay struct {
	visit   func(archive.Record) error
	done    map[readgate.ID]bool
	pending map[readgate.ID]*pendingShard
	keys    map[int][]readgate.ID // by partition
}

// A pendingShard is one whose wanted version still lacks its base.
type pendingShard struct {
	name, contentType string
	version           readgate.Position
	deltas            [][]byte // newest first
	needs             readgate.Position
}

const (
	keysInRecord = 4096
	// Segments are read ahead up to readAheadBytes, as stored. Each counts for leastReadBytes at least.
	readAheadBytes, leastReadBytes = 32 << 20, 1 << 20
)

// replay visits the records of the backup at a position, which lies in the chain's last segment or is its base's.
func (p *Place) replay(ctx context.Context, c chain, at readgate.Position, visit func(archive.Record) error) error {
	r := replay{visit, map[readgate.ID]bool{}, map[readgate.ID]*pendingShard{}, map[int][]readgate.ID{}}
	if err := p.eachCommitBackward(ctx, c, at, r.commit); err != nil {
		return err
	}
	for _, partition := range slices.Sorted(maps.Keys(r.keys)) {
		if err := r.flushKeys(partition); err != nil {
			return err
		}
	}
	err := p.eachInBase(ctx, c.base, func(record archive.Record) error {
		shard, ok := record.(*archive.Shard)
		if !ok {
			return visit(record)
		}
		id := readgate.ShardID(shard.Name)
		if s := r.pending[id]; s != nil && s.needs > c.base.Position {
			return s.lacksBase()
		}
		return r.whole(id, shard)
	})
	for _, s := range r.pending {
		if err == nil {
			err = s.lacksBase()
		}
	}
	return err
}

// eachCommitBackward visits a chain's commits from a position down to its base.
func (p *Place) eachCommitBackward(ctx context.Context, c chain, at readgate.Position, visit func(*commit) error) error {
	type loaded struct {
		commits []commit
		err     error
		weight  int64
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	room, ahead := semaphore.NewWeighted(readAheadBytes), make(chan chan loaded, readAheadBytes/leastReadBytes)
	go func() {
		defer close(ahead)
		for i, segment := range slices.Backward(c.segments) {
			weight := min(max(segment.bytes, leastReadBytes), readAheadBytes)
			if room.Acquire(ctx, weight) != nil {
				return
			}
			next := make(chan loaded, 1)
			ahead <- next
			go func() {
				_, commits, err := p.commits(ctx, segment, c.before(i).Position, at)
				next <- loaded{commits, err, weight}
			}()
		}
	}()
	for next := range ahead {
		segment := <-next
		for i := len(segment.commits) - 1; i >= 0 && segment.err == nil; i-- {
			segment.err = visit(&segment.commits[i])
		}
		if segment.err != nil {
			return segment.err
		}
		room.Release(segment.weight)
	}
	return ctx.Err()
}

func (r *replay) commit(c *commit) error {
	if c.Key != (readgate.ID{}) {
		if r.keys[c.Partition] = append(r.keys[c.Partition], c.Key); len(r.keys[c.Partition]) == keysInRecord {
			if err := r.flushKeys(c.Partition); err != nil {
				return err
			}
		}
	}
	for _, v := range c.versions {
		if err := r.version(c.Position, v); err != nil {
			return err
		}
	}
	return nil
}

func (r *replay) flushKeys(partition int) error {
	defer delete(r.keys, partition)
	return r.visit(&archive.Keys{Partition: partition, Spent: event.Spent{Keys: r.keys[partition]}})
}

func (r *replay) version(position readgate.Position, v *archive.Version) error {
	id := readgate.ShardID(v.Name)
	switch s := r.pending[id]; {
	case r.done[id]:
	case s != nil && s.needs != position:
		return s.lacksBase()
	case v.Base == 0:
		return r.whole(id, &archive.Shard{Name: v.Name, ContentType: v.ContentType, Content: v.Data, Deleted: v.Deleted})
	case s == nil:
		r.pending[id] = &pendingShard{v.Name, v.ContentType, position, [][]byte{v.Data}, v.Base}
	default:
		s.deltas, s.needs = append(s.deltas, v.Data), v.Base
	}
	return nil
}

// whole finishes a shard, given the latest of its versions that is no delta.
func (r *replay) whole(id readgate.ID, shard *archive.Shard) error {
	if r.done[id] {
		return nil
	}
	r.done[id] = true
	if s := r.pending[id]; s != nil {
		delete(r.pending, id)
		var err error
		if shard, err = s.build(shard.Content); err != nil {
			return fmt.Errorf("version %d of %.80q is not what was committed: %w", s.version, s.name, err)
		}
	}
	return r.visit(shard)
}

// build tests the content against the checksum that the commit's gateway made.
func (s *pendingShard) build(base []byte) (*archive.Shard, error) {
	last, err := delta.Parse(s.deltas[0])
	if err != nil {
		return nil, err
	}
	slices.Reverse(s.deltas)
	shard := &archive.Shard{Name: s.name, ContentType: s.contentType, Content: make([]byte, last.Size)}
	return shard, delta.Apply(shard.Content, base, s.deltas...)
}

func (s *pendingShard) lacksBase() error {
	return fmt.Errorf("version %d of %.80q rests on version %d, which the backup lacks", s.version, s.name, s.needs)
}
