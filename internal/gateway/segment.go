package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/record"
	"readgate/internal/replica"
	"readgate/internal/storage/archive"
)

// Most versions are small and cost a round trip, so many are fetched at once. Large ones cost memory, and wait until they are known to fit.
const (
	smallVersionBytes                        = 64 << 10
	smallVersionsAtOnce, largeVersionsAtOnce = 128, 4
)

// fetchVersionsFor is how long each of those two sorts is begun for. A follower leaves a node that is silent for two seconds, and all that work is then lost.
const fetchVersionsFor = 400 * time.Millisecond

// VersionsOf returns what each of the first few of some commits wrote, as it is stored: as a delta where there is one.
// It stops after the commit with which they reach maxBytes, or have taken their time. It fails with readgate.VersionGone if one is no longer kept.
func (g *Gateway) VersionsOf(ctx context.Context, commits []record.Commit, maxBytes int) ([][]archive.Version, error) {
	var versions [][]archive.Version
	var sizes [][]int
	var fetched atomic.Int64
	small, running := errgroup.WithContext(ctx)
	small.SetLimit(smallVersionsAtOnce)
	if g.Partitions.HoldsAll() {
		small.SetLimit(largeVersionsAtOnce) // there is no round trip, and more would only hold agents up
	}
	began := time.Now()
	isLate := func(taken int) bool { return taken > 0 && time.Since(began) > fetchVersionsFor }
	for _, c := range commits {
		if fetched.Load() >= int64(maxBytes) || isLate(len(versions)) {
			break
		}
		into, size := make([]archive.Version, len(c.Writes)), make([]int, len(c.Writes))
		versions, sizes = append(versions, into), append(sizes, size)
		for i, w := range c.Writes {
			small.Go(func() (err error) {
				into[i], size[i], err = g.storedVersion(running, c.Position, w, smallVersionBytes)
				fetched.Add(int64(size[i]))
				return err
			})
		}
	}
	if err := small.Wait(); err != nil {
		return nil, err
	}
	large, running := errgroup.WithContext(ctx)
	large.SetLimit(largeVersionsAtOnce)
	taken, began := 0, time.Now()
	for room := maxBytes; taken < len(versions) && room > 0 && !isLate(taken); taken++ {
		c, into := commits[taken], versions[taken]
		for i, size := range sizes[taken] {
			if room -= size; len(into[i].Data) < size {
				large.Go(func() (err error) {
					into[i], _, err = g.storedVersion(running, c.Position, c.Writes[i], 0)
					return err
				})
			}
		}
	}
	return versions[:taken], large.Wait()
}

// storedVersion returns a version and the size of its data. It leaves out content of more than maxBytes, unless that is 0.
func (g *Gateway) storedVersion(ctx context.Context, position readgate.Position, w record.Write, maxBytes int) (v archive.Version, size int, err error) {
	if v.Name, v.Deleted = w.Shard, w.Deleted; w.Deleted || ctx.Err() != nil {
		return v, 0, ctx.Err()
	}
	parts, err := patiently(ctx, func(ctx context.Context) (*replica.Content, error) {
		return g.Partitions.Content(ctx, replica.ContentRequest{Shard: readgate.ShardID(w.Shard), Have: w.Before, Want: position, MaxBytes: maxBytes})
	})
	if err != nil {
		return v, 0, err
	}
	rev := &parts.Revision
	switch v.ContentType = rev.ContentType; {
	case rev.Form != event.Delta:
		v.Data, v.Checksum = parts.Base, rev.Checksum
		return v, rev.Bytes, nil
	case parts.WithheldBytes > 0: // a delta is small, however large its shard
		return g.storedVersion(ctx, position, w, 0)
	}
	v.Data, v.Base = parts.Deltas[len(parts.Deltas)-1], rev.Base
	return v, len(v.Data), nil
}

// LocalContent returns what this node's replica has of a small shard, or nil. That may be out of date.
func (g *Gateway) LocalContent(shard string) []byte {
	if g.Directory.Map() == nil {
		return nil
	}
	parts, err := g.Partitions.LocalContent(replica.ContentRequest{Shard: readgate.ShardID(shard)})
	if err != nil {
		return nil
	}
	content := make([]byte, parts.Revision.Bytes)
	if _, ok := parts.Build(content, nil); !ok {
		return nil
	}
	return content
}
