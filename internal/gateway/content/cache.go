// Package content finds the content of a shard's version for a gateway: in its cache, in this
// node's replica, or on another node. It never decides which version a request gets, so all
// that it keeps or forecasts can cost time, but cannot make an answer wrong.
package content

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/maypok86/otter/v2"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/singleflight"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/core/event"
	"readgate/internal/gateway/admission"
	"readgate/internal/replica"
	"readgate/internal/storage/delta"
)

// A Cache holds the latest version that this node has seen of each shard. A
// version never changes, so nothing is ever invalidated: a cached one is either
// the one wanted or a base for the deltas that lead to it.
type Cache struct {
	partitions  *replica.Store
	latest      *otter.Cache[readgate.ID, *Document]
	loads       singleflight.Group
	misses      misses
	budgetBytes int64
	prefetcher  prefetcher
}

// How long a shard stays in the cache unused. A cached version is followed by its successors,
// so without a limit every local shard that was ever in demand would stay, and the cache would
// grow for as long as its budget let it. A remote one saves a call however seldom it is read.
const (
	maxLocalIdle  = 30 * time.Second
	maxRemoteIdle = 24 * time.Hour
)

// New returns an empty cache.
func New(partitions *replica.Store, budgetBytes int64) *Cache {
	const overheadBytes = 256
	return &Cache{partitions: partitions, budgetBytes: budgetBytes, latest: otter.Must(&otter.Options[readgate.ID, *Document]{
		MaximumWeight: uint64(budgetBytes),
		Weigher:       func(_ readgate.ID, d *Document) uint32 { return uint32(d.Body.MemoryBytes() + overheadBytes) },
		ExpiryCalculator: otter.ExpiryAccessingFunc(func(e otter.Entry[readgate.ID, *Document]) time.Duration {
			if partitions.Remote(e.Key) {
				return maxRemoteIdle
			}
			return maxLocalIdle
		}),
	})}
}

// Bytes returns what the cache holds.
func (c *Cache) Bytes() int64 { return int64(c.latest.WeightedSize()) }

// Stop ends the cache's upkeep.
func (c *Cache) Stop() { c.latest.StopAllGoroutines() }

// Limit sets the most that the cache may hold, between its budget and a small part of that.
func (c *Cache) Limit(bytes int64) {
	c.latest.SetMaximum(uint64(min(max(bytes, c.budgetBytes/16), c.budgetBytes)))
}

// Version returns a given version of a shard, or replica.ErrGone. Its content is withheld
// if more than maxBytes would have to be loaded for it. The caller may release it.
func (c *Cache) Version(ctx context.Context, shard readgate.ID, version readgate.Position, maxBytes int) (*Document, error) {
	if doc := c.VersionWithin(shard, version, maxBytes); doc != nil && doc.withheld == nil {
		return doc, nil
	}
	have := c.Cached(shard)
	wait.Before(ctx)
	// When a shard that everyone reads changes, one of them fetches it.
	key := binary.AppendUvarint(binary.BigEndian.AppendUint64(shard[:], uint64(version)), uint64(maxBytes))
	wanted, giveUp := context.WithCancel(context.Background()) // a request's own may be reused once it is over
	defer giveUp()
	load := func() (any, error) {
		return c.Load(wanted, have, replica.ContentRequest{Shard: shard, Want: version, MaxBytes: maxBytes})
	}
	for {
		select {
		case loaded := <-c.loads.DoChan(string(key), load):
			if anotherGaveUp := errors.Is(loaded.Err, context.Canceled); !anotherGaveUp {
				return loaded.Val.(*Document), loaded.Err
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Cached returns some version of a shard, or nil.
func (c *Cache) Cached(shard readgate.ID) *Document {
	doc, _ := c.latest.GetIfPresent(shard)
	return doc
}

// VersionHere is version without another node or the disk. It returns nil if that is not enough.
func (c *Cache) VersionHere(shard readgate.ID, version readgate.Position) *Document {
	return c.VersionWithin(shard, version, admission.SmallBytes)
}

// VersionWithin is versionHere with a limit. Only small content is ever loaded, since
// requests for the same large content should share one load.
func (c *Cache) VersionWithin(shard readgate.ID, version readgate.Position, maxBytes int) *Document {
	if version == 0 {
		return new(Document)
	}
	have := c.Cached(shard)
	if have.versionOrNone() == version {
		return have
	}
	maxBytes = min(cmp.Or(maxBytes, admission.SmallBytes), admission.SmallBytes)
	request := replica.ContentRequest{Shard: shard, Have: have.versionOrNone(), Want: version, MaxBytes: maxBytes}
	if have == nil && !c.misses.frequent(shard, version) {
		return c.borrow(request)
	}
	return c.Keep(shard, c.buildHere(have, request, new(buffer)))
}

// buildHere makes a version from this node's replica, or returns nil.
func (c *Cache) buildHere(have *Document, request replica.ContentRequest, in *buffer) *Document {
	request.Room = &in.parts
	parts, err := c.partitions.LocalContent(request)
	if err != nil {
		return nil
	}
	doc, _ := c.build(request.Shard, have, parts, &in.made) // version will meet the same error
	return doc
}

// Load fetches a version and caches it.
func (c *Cache) Load(ctx context.Context, have *Document, request replica.ContentRequest) (*Document, error) {
	doc, err := c.Fetch(ctx, have, request)
	return c.Keep(request.Shard, doc), err
}

// Fetch asks a replica for what it takes to make a version from the one at hand, if any, and builds it.
func (c *Cache) Fetch(ctx context.Context, have *Document, request replica.ContentRequest) (*Document, error) {
	request.Have = have.versionOrNone()
	parts, err := c.partitions.Content(ctx, request)
	if err != nil {
		return nil, err
	}
	return c.build(request.Shard, have, parts, new([]byte))
}

// build makes a version from its parts. It keeps those, and room.
func (c *Cache) build(shard readgate.ID, have *Document, parts *replica.Content, room *[]byte) (_ *Document, err error) {
	if have != nil && have.Version == parts.Version {
		have.Confirm(parts.AsOf)
		return have, nil
	}
	body, rev := delta.Whole(parts.Base), &parts.Revision.Revision
	if parts.WithheldBytes > 0 {
		doc := NewDocument(parts.Version, parts.AsOf, rev, body)
		doc.withheld = &withheld{rev.Bytes, parts.WithheldBytes}
		return doc, nil
	}
	if len(parts.Deltas) > 0 && !parts.Whole {
		body = have.Body
	}
	body, err = body.ApplyIn(room, parts.Deltas...) // which checks what it makes
	if err != nil || len(parts.Deltas) == 0 && rev.Form != event.Deleted && xxh3.Hash(parts.Base) != rev.Checksum {
		c.latest.Invalidate(shard)
		return nil, fmt.Errorf("version %d of %q does not match its checksum", parts.Version, rev.Shard)
	}
	return NewDocument(parts.Version, parts.AsOf, rev, body), nil
}

// Whole returns a version with its content. If that has to be put together, the
// cache keeps it so, for others who need it in one piece.
func (c *Cache) Whole(shard readgate.ID, doc *Document) readgate.Document {
	whole, flat := doc.Document, false
	if whole.Content, flat = doc.Body.Flat(); flat {
		return whole
	}
	whole.Content = doc.Body.AppendTo(make([]byte, 0, doc.Body.Len()))
	c.latest.ComputeIfPresent(shard, func(cached *Document) (*Document, otter.ComputeOp) {
		if cached != doc {
			return cached, otter.CancelOp
		}
		joined := &Document{Document: doc.Document, Body: delta.Whole(whole.Content), Depth: doc.Depth, DeltaBytes: doc.DeltaBytes}
		joined.Confirm(doc.Head().AsOf)
		return joined, otter.WriteOp
	})
	return whole
}

// Keep caches a version, unless a later one is there, and returns it.
func (c *Cache) Keep(shard readgate.ID, doc *Document) *Document {
	if doc == nil || doc.withheld != nil {
		return doc
	}
	c.latest.Compute(shard, func(old *Document, found bool) (*Document, otter.ComputeOp) {
		if found && old.Version >= doc.Version {
			return old, otter.CancelOp
		}
		return doc, otter.WriteOp
	})
	return doc
}
