package replica

// The arena is the node's cache of content, and has the current version of as many of its shards as fit. Store.follow applies
// each write there before it advances the replica's position, so a read of a local shard needs neither a replica's lock nor a
// blob. A write to a shard that nobody reads uses only spare room. Reads may displace other shards; see package content.

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/core/event"
	"readgate/internal/net/transport"
	"readgate/internal/storage/arena"
	"readgate/internal/storage/blob"
	"readgate/internal/storage/delta"
	"readgate/internal/storage/packed"
)

// Describe returns the version that a revision made, without its content.
func Describe(version, asOf readgate.Position, rev *event.Revision) arena.Body {
	return arena.Body{
		Document: readgate.Document{Version: version, Exists: rev.Form != event.Deleted, ContentType: rev.ContentType},
		AsOf:     asOf, Depth: rev.Depth, DeltaBytes: rev.DeltaBytes,
	}
}

// Describe returns the version that the parts make, without its content.
func (t *Content) Describe() arena.Body {
	b := Describe(t.Version, t.AsOf, &t.Revision.Revision)
	b.WallMillis = t.Revision.WallMillis
	return b
}

// servesFromArena reports whether hardly anyone will need the deltas of a version that is in the arena.
// That is so if the arena has room for all shards, and every node has its own replica of each.
func (s *Store) servesFromArena() bool {
	m := s.Directory.Map()
	return m != nil && len(m.Nodes) <= m.Settings.Replicas && s.Bodies.HasRoom()
}

// followBody applies a revision to the arena, and reports whether that now has it.
func (s *Store) followBody(e *event.Event, wallMillis int64) (kept bool) {
	var rev outline
	if rev.read(e.Body) != nil {
		return false // the replica reports it
	}
	next := Describe(e.Position, e.Position, &event.Revision{
		Form: rev.Form, ContentType: s.Bodies.Intern(rev.ContentType), Depth: rev.Depth, DeltaBytes: rev.DeltaBytes,
	})
	if next.WallMillis = wallMillis; rev.Form == event.Delta {
		return s.Bodies.Advance(e.Owner, rev.Base, rev.Data, next)
	}
	if rev.Form == event.Inline {
		next.Content = rev.Data
		kept = s.Bodies.Put(e.Owner, next, s.urgency(e.Owner))
	} else if o, ok := s.unnamed.take(rev.Blob); ok {
		if kept = o.checksum == rev.Checksum; kept {
			next.Content = o.Content
			o.Document, o.AsOf, o.WallMillis = next.Document, next.AsOf, wallMillis
			s.Bodies.Keep(e.Owner, &o.Body)
		}
		o.Release()
	}
	s.Bodies.Drop(e.Owner, e.Position) // an earlier chain is of no use, and a deleted shard should take no room
	return kept
}

func (s *Store) urgency(shard readgate.ID) arena.Urgency { return arena.Urgency(s.Bodies.InUse(shard)) }

// unnamedBlobs are the blobs that have lately been staged here, and that no revision has named yet. They are
// copied as they arrive, which spares the follower a read of each. The zero value is empty.
type unnamedBlobs struct {
	mu           sync.Mutex
	newer, older map[blob.ID]unnamedBlob
	newerBytes   int64
	aging        *time.Timer // nil while there are none
}

type unnamedBlob struct {
	arena.Body
	checksum uint64
}

// The older blobs are given up once the newer ones take this part of the arena, as a divisor, and after this time.
const (
	unnamedShare = 128
	unnamedAge   = time.Second
)

// takeInBlob copies a blob that is being staged, for the blob store to write. It keeps the content for the revision that will name it.
func (s *Store) takeInBlob(id blob.ID, data []byte, contentBytes int) (copied arena.Body) {
	urgency := s.urgency(id.Shard)
	if !s.Bodies.Allot(&copied, len(data), urgency) {
		copied.Content = transport.Keep(data)
		return copied
	}
	copy(copied.Content, data)
	var content arena.Body
	switch {
	case contentBytes == len(data):
		content = copied.Share()
	case contentBytes > readgate.MaxShardBytes || !s.Bodies.Allot(&content, contentBytes, urgency):
		return copied
	case packed.Unpack(content.Content, data) != nil: // a read will meet the same error
		content.Release()
		return copied
	}
	content.Checksum = delta.ChecksumOf(content.Content) // while it is in the processor's cache; its first delta needs that
	s.unnamed.add(id, unnamedBlob{content, xxh3.Hash(content.Content)}, s.Bodies.LimitBytes()/unnamedShare)
	return copied
}

// add takes over a blob's content. The older ones go if the newer ones take more than some bytes.
func (f *unnamedBlobs) add(id blob.ID, o unnamedBlob, maxBytes int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.aging == nil {
		f.newer, f.aging = map[blob.ID]unnamedBlob{}, time.AfterFunc(unnamedAge, f.ageByTime)
	} else if f.newerBytes > maxBytes {
		f.age()
	}
	if _, twice := f.newer[id]; twice {
		o.Release()
		return
	}
	f.newer[id], f.newerBytes = o, f.newerBytes+int64(len(o.Content))
}

// age gives up the older blobs. It requires f.mu.
func (f *unnamedBlobs) age() {
	for _, o := range f.older {
		o.Release()
	}
	f.newer, f.older, f.newerBytes = map[blob.ID]unnamedBlob{}, f.newer, 0
}

func (f *unnamedBlobs) ageByTime() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.age(); len(f.older) > 0 {
		f.aging.Reset(unnamedAge)
	} else {
		f.aging = nil
	}
}

func (f *unnamedBlobs) take(id blob.ID) (o unnamedBlob, ok bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if o, ok = f.newer[id]; ok {
		delete(f.newer, id)
		f.newerBytes -= int64(len(o.Content))
	} else if o, ok = f.older[id]; ok {
		delete(f.older, id)
	}
	return o, ok
}

func (f *unnamedBlobs) clear() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.age()
	f.age()
}

// Build fills target, which has the version's size, from the parts and the content of the version that was at hand.
// It returns the checksum if it has found that out, and false if the content is not what was written.
func (t *Content) Build(target, have []byte) (sum delta.Checksum, ok bool) {
	if t.Whole || len(t.Deltas) == 0 {
		have = t.Base
	}
	if delta.Apply(target, have, t.Deltas...) != nil { // which checks what deltas make
		return 0, false
	}
	if len(t.Deltas) > 0 {
		last, _ := delta.Parse(t.Deltas[len(t.Deltas)-1])
		return last.Checksum, true
	}
	// A delta without its chain has come whole from a replica's arena, which has checked it.
	form := t.Revision.Form
	return 0, form == event.Deleted || form == event.Delta || xxh3.Hash(target) == t.Revision.Checksum
}

// Document builds a version on the heap, from parts that were asked for with no version at hand.
func (t *Content) Document() (readgate.Document, error) {
	doc := t.Describe().Document
	doc.Content = make([]byte, t.Revision.Bytes)
	if _, ok := t.Build(doc.Content, nil); !ok {
		return readgate.Document{}, t.Mismatch()
	}
	return doc, nil
}

// Mismatch returns the error for parts that Build has refused.
func (t *Content) Mismatch() error {
	return fmt.Errorf("version %d of %q does not match its checksum", t.Version, t.Revision.Shard)
}

const (
	// Filling rests for fillRest times as long as it has worked, after each fillStep of bytes.
	fillRest = 3
	fillStep = 4 << 20
	// fillSeekBytes is what a shard counts for besides its size.
	fillSeekBytes = 4 << 10
)

// fillBodies loads the shards that the node had at its start into the arena, for as long as that has room to spare.
// Without it the first read of each would wait for the disk. A replica that comes later is left to its reads.
func (s *Store) fillBodies(ctx context.Context) {
	began, bytes := time.Now(), 0
	for _, r := range s.replicas() {
		for _, shard := range r.loadedShards() {
			size, full := s.fillBody(r, shard)
			if full || ctx.Err() != nil {
				return
			}
			if bytes += size + fillSeekBytes; bytes >= fillStep {
				wait.For(ctx, fillRest*time.Since(began))
				began, bytes = time.Now(), 0
			}
		}
	}
}

// loadedShards lists the shards whose heads are in memory. Loading the others would take them over their budget.
func (r *replica) loadedShards() (shards []readgate.ID) {
	_ = r.with(func() { // if it has gone, so has the need
		for i := range r.heads.items {
			if h := &r.heads.items[i]; h.value.exists {
				shards = append(shards, h.id)
			}
		}
	})
	return shards
}

func (s *Store) fillBody(r *replica, shard readgate.ID) (size int, full bool) {
	if s.Bodies.InUse(shard) {
		return 0, false
	}
	parts, err := (&contentQuery{ContentRequest: ContentRequest{Shard: shard}}).answer(r)
	if err != nil || parts.Revision.Form == event.Deleted {
		return 0, false
	}
	b, size := parts.Describe(), parts.Revision.Bytes
	if !s.Bodies.Allot(&b, size, arena.IfSpare) {
		return 0, s.Bodies.Bytes() > s.Bodies.LimitBytes()/2
	}
	defer b.Release()
	var ok bool
	if b.Checksum, ok = parts.Build(b.Content, nil); ok {
		//sim:probe body loaded after a start
		s.Bodies.Keep(shard, &b)
	}
	return size, false
}
