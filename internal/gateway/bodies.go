package gateway

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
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

// A document is one version of a shard. Only asOf ever changes.
type document struct {
	readgate.Document // without its content
	body              delta.Body
	depth, deltaBytes int           // of its chain
	asOf              atomic.Uint64 // the latest position at which it is known to be current
	withheld          *withheld     // set in place of body, if that was larger than asked for
	// buffer is set if the body lies in a borrowed one; see borrow.go.
	buffer *buffer
}

// withheld describes content that has not been loaded.
type withheld struct{ size, loadBytes int }

// size returns the length of the content.
func (d *document) size() int {
	if d.withheld != nil {
		return d.withheld.size
	}
	return d.body.Len()
}

// bytes returns the memory that the content takes, or that loading it would.
func (d *document) bytes() int {
	if d.withheld != nil {
		return max(d.withheld.size, d.withheld.loadBytes)
	}
	return d.body.Len()
}

// small reports whether the content is there, and a request needs no permission to hold it.
func (d *document) small() bool { return d.withheld == nil && d.body.Len() <= admission.SmallBytes }

// These are limits on the content to load.
const (
	anySize   = 0
	noContent = 1
)

func newDocument(version, asOf readgate.Position, rev *event.Revision, body delta.Body) *document {
	doc := &document{
		Document: readgate.Document{Version: version, Exists: rev.Form != event.Deleted, ContentType: rev.ContentType},
		body:     body,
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

func (d *document) versionOrNone() readgate.Position {
	if d == nil {
		return 0
	}
	return d.Version
}

func (d *document) head() replica.Head {
	return replica.Head{Version: d.Version, AsOf: readgate.Position(d.asOf.Load())}
}

// bodies caches the latest version that this node has seen of each shard. A
// version never changes, so nothing is ever invalidated: a cached one is either
// the one wanted or a base for the deltas that lead to it.
type bodies struct {
	partitions *replica.Store
	cache      *otter.Cache[readgate.ID, *document]
	loads      singleflight.Group
	misses     misses
}

// How long a shard stays in the cache unused. A cached version is followed by its successors,
// so without a limit every local shard that was ever in demand would stay, and the cache would
// grow for as long as its budget let it. A remote one saves a call however seldom it is read.
const (
	maxLocalIdle  = 30 * time.Second
	maxRemoteIdle = 24 * time.Hour
)

func newBodies(partitions *replica.Store, budgetBytes int64) *bodies {
	const overheadBytes = 256
	return &bodies{partitions: partitions, cache: otter.Must(&otter.Options[readgate.ID, *document]{
		MaximumWeight: uint64(budgetBytes),
		Weigher:       func(_ readgate.ID, d *document) uint32 { return uint32(d.body.MemoryBytes() + overheadBytes) },
		ExpiryCalculator: otter.ExpiryAccessingFunc(func(e otter.Entry[readgate.ID, *document]) time.Duration {
			if partitions.Remote(e.Key) {
				return maxRemoteIdle
			}
			return maxLocalIdle
		}),
	})}
}

// version returns a given version of a shard, or replica.ErrGone. Its content is withheld
// if more than maxBytes would have to be loaded for it. The caller may release it.
func (b *bodies) version(ctx context.Context, shard readgate.ID, version readgate.Position, maxBytes int) (*document, error) {
	if doc := b.versionWithin(shard, version, maxBytes); doc != nil && doc.withheld == nil {
		return doc, nil
	}
	have := b.cached(shard)
	wait.Before(ctx)
	// When a shard that everyone reads changes, one of them fetches it.
	key := binary.AppendUvarint(binary.BigEndian.AppendUint64(shard[:], uint64(version)), uint64(maxBytes))
	wanted, giveUp := context.WithCancel(context.Background()) // a request's own may be reused once it is over
	defer giveUp()
	load := func() (any, error) {
		return b.load(wanted, have, replica.ContentRequest{Shard: shard, Want: version, MaxBytes: maxBytes})
	}
	for {
		select {
		case loaded := <-b.loads.DoChan(string(key), load):
			if anotherGaveUp := errors.Is(loaded.Err, context.Canceled); !anotherGaveUp {
				return loaded.Val.(*document), loaded.Err
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// cached returns some version of a shard, or nil.
func (b *bodies) cached(shard readgate.ID) *document {
	doc, _ := b.cache.GetIfPresent(shard)
	return doc
}

// versionHere is version without another node or the disk. It returns nil if that is not enough.
func (b *bodies) versionHere(shard readgate.ID, version readgate.Position) *document {
	return b.versionWithin(shard, version, admission.SmallBytes)
}

// versionWithin is versionHere with a limit. Only small content is ever loaded, since
// requests for the same large content should share one load.
func (b *bodies) versionWithin(shard readgate.ID, version readgate.Position, maxBytes int) *document {
	if version == 0 {
		return new(document)
	}
	have := b.cached(shard)
	if have.versionOrNone() == version {
		return have
	}
	maxBytes = min(cmp.Or(maxBytes, admission.SmallBytes), admission.SmallBytes)
	request := replica.ContentRequest{Shard: shard, Have: have.versionOrNone(), Want: version, MaxBytes: maxBytes}
	if have == nil && !b.misses.frequent(shard, version) {
		return b.borrow(request)
	}
	return b.keep(shard, b.buildHere(have, request, new(buffer)))
}

// buildHere makes a version from this node's replica, or returns nil.
func (b *bodies) buildHere(have *document, request replica.ContentRequest, in *buffer) *document {
	request.Room = &in.parts
	parts, err := b.partitions.LocalContent(request)
	if err != nil {
		return nil
	}
	doc, _ := b.build(request.Shard, have, parts, &in.made) // version will meet the same error
	return doc
}

// load fetches a version and caches it.
func (b *bodies) load(ctx context.Context, have *document, request replica.ContentRequest) (*document, error) {
	doc, err := b.fetch(ctx, have, request)
	return b.keep(request.Shard, doc), err
}

// fetch asks a replica for what it takes to make a version from the one at hand, if any, and builds it.
func (b *bodies) fetch(ctx context.Context, have *document, request replica.ContentRequest) (*document, error) {
	request.Have = have.versionOrNone()
	parts, err := b.partitions.Content(ctx, request)
	if err != nil {
		return nil, err
	}
	return b.build(request.Shard, have, parts, new([]byte))
}

// build makes a version from its parts. It keeps those, and room.
func (b *bodies) build(shard readgate.ID, have *document, parts *replica.Content, room *[]byte) (_ *document, err error) {
	if have != nil && have.Version == parts.Version {
		have.confirm(parts.AsOf)
		return have, nil
	}
	body, rev := delta.Whole(parts.Base), &parts.Revision.Revision
	if parts.WithheldBytes > 0 {
		doc := newDocument(parts.Version, parts.AsOf, rev, body)
		doc.withheld = &withheld{rev.Bytes, parts.WithheldBytes}
		return doc, nil
	}
	if len(parts.Deltas) > 0 && !parts.Whole {
		body = have.body
	}
	body, err = body.ApplyIn(room, parts.Deltas...) // which checks what it makes
	if err != nil || len(parts.Deltas) == 0 && rev.Form != event.Deleted && xxh3.Hash(parts.Base) != rev.Checksum {
		b.cache.Invalidate(shard)
		return nil, fmt.Errorf("version %d of %q does not match its checksum", parts.Version, rev.Shard)
	}
	return newDocument(parts.Version, parts.AsOf, rev, body), nil
}

// whole returns a version with its content. If that has to be put together, the
// cache keeps it so, for others who need it in one piece.
func (b *bodies) whole(shard readgate.ID, doc *document) readgate.Document {
	whole, flat := doc.Document, false
	if whole.Content, flat = doc.body.Flat(); flat {
		return whole
	}
	whole.Content = doc.body.AppendTo(make([]byte, 0, doc.body.Len()))
	b.cache.ComputeIfPresent(shard, func(cached *document) (*document, otter.ComputeOp) {
		if cached != doc {
			return cached, otter.CancelOp
		}
		joined := &document{Document: doc.Document, body: delta.Whole(whole.Content), depth: doc.depth, deltaBytes: doc.deltaBytes}
		joined.confirm(doc.head().AsOf)
		return joined, otter.WriteOp
	})
	return whole
}

// keep caches a version, unless a later one is there, and returns it.
func (b *bodies) keep(shard readgate.ID, doc *document) *document {
	if doc == nil || doc.withheld != nil {
		return doc
	}
	b.cache.Compute(shard, func(old *document, found bool) (*document, otter.ComputeOp) {
		if found && old.Version >= doc.Version {
			return old, otter.CancelOp
		}
		return doc, otter.WriteOp
	})
	return doc
}
