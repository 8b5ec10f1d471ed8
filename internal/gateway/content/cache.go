// Package content finds the content of a shard's version for a gateway: in the node's arena, in its
// replica, or on another node. It never decides which version a request gets, so all
// that it keeps or forecasts can cost time, but cannot make an answer wrong.
package content

import (
	"cmp"
	"context"
	"math"
	"sync"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/gateway/admission"
	"readgate/internal/replica"
	"readgate/internal/storage/arena"
)

// A Cache puts the versions that requests need in the arena. A version never changes, so nothing is
// ever invalidated: one that is there is either the one wanted or a base for the deltas that lead to it.
type Cache struct {
	partitions *replica.Store
	bodies     *arena.Arena
	loads      loads
	prefetcher prefetcher
	inquiries  sync.Map // the open call that asks about each session
}

// New returns a cache in a store's arena.
func New(partitions *replica.Store) *Cache {
	return &Cache{partitions: partitions, bodies: partitions.Bodies, loads: loads{running: map[replica.ContentRequest]*load{}}}
}

// Cached returns some version of a shard, or the zero value.
func (c *Cache) Cached(shard readgate.ID) Document {
	body, _ := c.bodies.Get(shard)
	return Document{Body: body}
}

// Confirm notes a position at which a version was current.
func (c *Cache) Confirm(shard readgate.ID, version, at readgate.Position) {
	c.bodies.Confirm(shard, version, at)
}

// Version returns a given version of a shard, or replica.ErrGone. Its content is withheld
// if more than maxBytes would have to be loaded for it.
func (c *Cache) Version(ctx context.Context, shard readgate.ID, version readgate.Position, maxBytes int) (Document, error) {
	return c.VersionFrom(ctx, shard, version, maxBytes, new(Document))
}

// VersionFrom is Version for a request that holds some version already. The arena follows
// the log, so on a busy shard it has passed the one wanted, and only that can be built on.
func (c *Cache) VersionFrom(ctx context.Context, shard readgate.ID, version readgate.Position, maxBytes int, held *Document) (Document, error) {
	if doc, ok := c.VersionHere(shard, version, maxBytes, held); ok {
		return doc, nil
	}
	return c.loadOnce(ctx, replica.ContentRequest{Shard: shard, Want: version, MaxBytes: maxBytes}, held)
}

// nearest returns the cached or the held version, whichever is the later that does not follow some version.
func (c *Cache) nearest(shard readgate.ID, version readgate.Position, held *Document) Document {
	doc := c.Cached(shard)
	if doc.Version > version {
		doc.Replace(Document{})
	}
	if doc.Version < held.Version && held.Version <= version && !held.Withheld() {
		doc.Replace(held.share())
	}
	return doc
}

// rooms are the memory in which a local version's parts are read. Each grows to admission.SmallBytes.
var rooms = sync.Pool{New: func() any { return new(replica.Room) }}

// VersionHere is VersionFrom without another node or the disk, and reports whether that was enough. It loads only
// small content, since requests for the same large content should share one load.
func (c *Cache) VersionHere(shard readgate.ID, version readgate.Position, maxBytes int, held *Document) (_ Document, ok bool) {
	if version == 0 {
		return Document{}, true
	}
	have := c.nearest(shard, version, held)
	if have.Version == version {
		return have, true
	}
	defer have.Release()
	room := rooms.Get().(*replica.Room)
	defer rooms.Put(room)
	limit := cmp.Or(maxBytes, math.MaxInt)
	parts, err := c.partitions.LocalContent(replica.ContentRequest{
		Shard: shard, Have: have.Version, Want: version, MaxBytes: min(limit, admission.SmallBytes), Room: room,
	})
	if err != nil || parts.WithheldBytes > 0 && parts.WithheldBytes <= limit {
		return Document{}, false
	}
	doc, err := c.build(shard, &have, parts) // a load will meet the same error
	return doc, err == nil
}

// Load asks a replica for what it takes to make a version from the one that is cached or held, and builds it.
func (c *Cache) Load(ctx context.Context, request replica.ContentRequest, held *Document) (Document, error) {
	have := c.nearest(request.Shard, cmp.Or(request.Want, replica.Unknown), held)
	defer have.Release()
	request.Have = have.Version
	parts, err := c.partitions.Content(ctx, request)
	if err != nil {
		return Document{}, err
	}
	return c.build(request.Shard, &have, parts)
}

// Fetch returns a version without the arena, which is for what agents read.
func (c *Cache) Fetch(ctx context.Context, shard readgate.ID, version readgate.Position) (readgate.Document, error) {
	parts, err := c.partitions.Content(ctx, replica.ContentRequest{Shard: shard, Want: version})
	if err != nil {
		return readgate.Document{}, err
	}
	return parts.Document()
}

// build makes a version from its parts and the version that they were asked with, and caches it.
func (c *Cache) build(shard readgate.ID, have *Document, parts *replica.Content) (doc Document, _ error) {
	if have.Version == parts.Version && have.Version != 0 {
		doc = have.share()
	} else {
		doc = c.Cached(shard) // the log's follower or another request may have been quicker
	}
	if doc.Version == parts.Version && doc.AsOf != 0 {
		doc.AsOf = max(doc.AsOf, parts.AsOf)
		c.Confirm(shard, doc.Version, doc.AsOf)
		return doc, nil
	}
	size := parts.Revision.Bytes
	doc.Replace(Document{Body: parts.Describe()})
	if parts.WithheldBytes > 0 {
		doc.withheldSize, doc.loadBytes = size, parts.WithheldBytes
		return doc, nil
	}
	if !c.bodies.Allot(&doc.Body, size, arena.Displaces) {
		//sim:probe body outside the arena
		doc.Content = make([]byte, size)
	}
	var ok bool
	if doc.Checksum, ok = parts.Build(doc.Content, have.Content); !ok {
		doc.Release()
		c.bodies.Drop(shard, have.Version+1)
		return Document{}, parts.Mismatch()
	}
	c.bodies.Keep(shard, &doc.Body)
	return doc, nil
}

// NoteWrite takes in a version that this gateway has written. The log brings only those of local shards.
func (c *Cache) NoteWrite(shard readgate.ID, version readgate.Position, rev *event.Revision, content []byte) {
	if !c.partitions.Remote(shard) {
		return
	}
	next := replica.Describe(version, version, rev)
	if rev.Form == event.Delta {
		c.bodies.Advance(shard, rev.Base, rev.Data, next)
	} else {
		next.Content = content
		c.bodies.Put(shard, next, arena.Displaces)
	}
}
