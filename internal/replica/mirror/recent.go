package mirror

import (
	"sync"
	"unsafe"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
	"readgate/internal/storage/arena"
)

const (
	// maxContentBytes is the size past which a body is left to its readers. One that is large has few, and takes long to send.
	maxContentBytes = 64 << 10
	// An answer ends once it has maxAnswerBytes. With its last body it is then still sent without a copy on the heap,
	// and hardly holds up a commit's blob, which takes the same lane.
	maxAnswerBytes = 96 << 10
)

// recent is a numbered list of the versions that this node's replicas have lately applied. It knows nothing of who asks.
type recent struct {
	mu           sync.Mutex
	older, newer generation
}

// A generation is only added to, so a copy of it can be read without the lock.
type generation struct {
	first    uint64 // the number of its first version
	versions []version
	data     []byte
}

func (g *generation) end() uint64 { return g.first + uint64(len(g.versions)) }

func (g *generation) keep(data []byte) []byte {
	g.data = append(g.data, data...)
	return g.data[len(g.data)-len(data):]
}

// Note lists a revision that a replica has applied. Of a whole body it keeps only the name, since the arena has the content.
func (m *Mirror) Note(shard readgate.ID, position readgate.Position, rev *event.RevisionOf[[]byte]) {
	v := version{shard: shard, position: position}
	if rev.Form == event.Delta {
		v.form, v.base, v.contentType, v.data, v.depth, v.deltaBytes = changed, rev.Base, rev.ContentType, rev.Data, rev.Depth, rev.DeltaBytes
	}
	m.recent.mu.Lock()
	defer m.recent.mu.Unlock()
	g := &m.recent.newer
	if len(g.versions) == cap(g.versions) || len(g.data)+len(v.contentType)+len(v.data) > cap(g.data) {
		m.recent.older, *g = *g, generation{
			first: max(1, g.end()), versions: make([]version, 0, 1+m.RecentBytes/8/int(unsafe.Sizeof(v))), data: make([]byte, 0, m.RecentBytes/8*3),
		}
	}
	v.contentType, v.data = g.keep(v.contentType), g.keep(v.data)
	g.versions = append(g.versions, v)
}

// serve skips to the end of its list for a gateway that is new or far behind. Catching up would add to whatever has held that back.
func (m *Mirror) serve(r *request, send func(wire.Message, error)) {
	m.recent.mu.Lock()
	generations := [...]generation{m.recent.older, m.recent.newer}
	m.recent.mu.Unlock()
	a, layout, room := answers.Get().(*answer), m.Directory.Map(), maxAnswerBytes
	defer a.release()
	a.next = r.from
	if end := generations[1].end(); a.next < max(1, generations[0].first) || a.next > end {
		a.next = max(1, end)
	}
	for _, g := range generations {
		for ; a.next < g.end() && room > 0; a.next++ {
			v := g.versions[a.next-g.first]
			if !r.partitions.Has(layout.PartitionOf(v.shard)) {
				continue
			}
			if v.form == bare {
				a.lent = append(a.lent, v.fillFrom(m.Bodies))
			}
			a.versions, room = append(a.versions, v), room-len(v.data)-len(v.contentType)-len(v.shard)
		}
	}
	a.more = a.next < generations[1].end()
	send(a, nil)
}

// fillFrom makes a bare version whole, if an arena has that or a later one. Its data is good until the body is released.
func (v *version) fillFrom(bodies *arena.Arena) arena.Body {
	b := bodies.Peek(v.shard)
	if b.Version >= v.position && b.Exists && len(b.Content) <= maxContentBytes {
		v.position, v.form, v.contentType, v.data = b.Version, whole, []byte(b.ContentType), b.Content
		v.depth, v.deltaBytes, v.checksum = b.Depth, b.DeltaBytes, b.Checksum
	}
	return b
}
