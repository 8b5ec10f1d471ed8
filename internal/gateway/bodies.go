package gateway

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/maypok86/otter/v2"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/singleflight"

	"readgate"
	"readgate/internal/delta"
	"readgate/internal/event"
	"readgate/internal/partition"
)

// A document is one version of a shard. Only asOf ever changes.
type document struct {
	readgate.Document
	depth, deltaBytes int           // of its chain
	asOf              atomic.Uint64 // the latest position at which it is known to be current
}

func newDocument(version, asOf readgate.Position, rev *event.Revision, content []byte) *document {
	doc := &document{
		Document: readgate.Document{Version: version, Exists: rev.Form != event.Deleted, ContentType: rev.ContentType, Content: content},
		depth:    rev.Depth, deltaBytes: rev.DeltaBytes,
	}
	doc.confirm(asOf)
	return doc
}

// confirm notes a position at which the version was current. A race may keep an
// earlier one, which is as true.
func (d *document) confirm(at readgate.Position) {
	if uint64(at) > d.asOf.Load() {
		d.asOf.Store(uint64(at))
	}
}

func (d *document) head() partition.Head {
	return partition.Head{Version: d.Version, AsOf: readgate.Position(d.asOf.Load())}
}

// bodies caches the latest version that this node has seen of each shard. A
// version never changes, so nothing is ever invalidated: a cached one is either
// the one wanted or a base for the deltas that lead to it.
type bodies struct {
	partitions *partition.Store
	cache      *otter.Cache[readgate.ID, *document]
	loads      singleflight.Group
}

func newBodies(partitions *partition.Store, budgetBytes int64) *bodies {
	const overheadBytes = 256
	return &bodies{partitions: partitions, cache: otter.Must(&otter.Options[readgate.ID, *document]{
		MaximumWeight: uint64(budgetBytes),
		Weigher:       func(_ readgate.ID, d *document) uint32 { return uint32(cap(d.Content) + overheadBytes) },
	})}
}

// version returns a given version of a shard, or partition.ErrGone.
func (b *bodies) version(ctx context.Context, shard readgate.ID, version readgate.Position) (*document, error) {
	if version == 0 {
		return new(document), nil
	}
	have := b.cached(shard)
	if have != nil && have.Version == version {
		return have, nil
	}
	// When a shard that everyone reads changes, one of them fetches it.
	key := binary.BigEndian.AppendUint64(shard[:], uint64(version))
	for {
		doc, err, _ := b.loads.Do(string(key), func() (any, error) {
			return b.load(ctx, have, partition.ContentRequest{Shard: shard, Want: version})
		})
		if err == nil {
			return doc.(*document), nil
		}
		if othersGaveUp := errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled); !othersGaveUp || ctx.Err() != nil {
			return nil, err
		}
	}
}

// cached returns some version of a shard, or nil.
func (b *bodies) cached(shard readgate.ID) *document {
	doc, _ := b.cache.GetIfPresent(shard)
	return doc
}

// load builds a version and caches it.
func (b *bodies) load(ctx context.Context, have *document, request partition.ContentRequest) (*document, error) {
	doc, err := b.build(ctx, have, request)
	if err == nil && doc != have {
		b.keep(request.Shard, doc)
	}
	return doc, err
}

// build asks a replica for what it takes to make a version from the one at hand, if any.
func (b *bodies) build(ctx context.Context, have *document, request partition.ContentRequest) (*document, error) {
	if have != nil {
		request.Have = have.Version
	}
	parts, err := b.partitions.Content(ctx, request)
	if err != nil {
		return nil, err
	}
	if have != nil && have.Version == parts.Version {
		have.confirm(parts.AsOf)
		return have, nil
	}
	content, rev := parts.Base, &parts.Revision.Revision
	if len(parts.Deltas) > 0 {
		if !parts.Whole {
			content = have.Content
		}
		if content, err = delta.Apply(content, parts.Deltas...); err != nil {
			return nil, err
		}
	}
	if rev.Form != event.Deleted && xxh3.Hash(content) != rev.Checksum {
		b.cache.Invalidate(request.Shard)
		return nil, fmt.Errorf("version %d of %q does not match its checksum", parts.Version, rev.Shard)
	}
	return newDocument(parts.Version, parts.AsOf, rev, content), nil
}

// keep caches a version, unless a later one is there.
func (b *bodies) keep(shard readgate.ID, doc *document) {
	b.cache.Compute(shard, func(old *document, found bool) (*document, otter.ComputeOp) {
		if found && old.Version >= doc.Version {
			return old, otter.CancelOp
		}
		return doc, otter.WriteOp
	})
}
