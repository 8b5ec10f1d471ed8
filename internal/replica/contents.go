package replica

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
	"readgate/internal/replica/route"
	"readgate/internal/storage/arena"
)

// maxContentsBytes is the size past which an answer leaves out the remaining shards.
const maxContentsBytes = 1 << 20

// Remote reports whether this node has no replica of a shard.
func (s *Store) Remote(shard readgate.ID) bool {
	return s.live.Load()[s.Directory.Map().PartitionOf(shard)] == nil
}

// Source returns the node to ask about a shard, unless this one has a replica or none is up.
func (s *Store) Source(shard readgate.ID) (address string, ok bool) {
	if !s.Remote(shard) {
		return "", false
	}
	sources := s.router.Sources(s.Directory.Map().PartitionOf(shard), true)
	if len(sources) == 0 {
		return "", false
	}
	return sources[0], true
}

// Contents is Content for several shards, in one call to one node. It tries only once, and calls then as rpc.Ask
// does. An answer is nil where the node could not give it at once. Detach one that is to outlast that call.
func (s *Store) Contents(source string, requests []ContentRequest, then func([]*Content)) {
	began, timeout := time.Now(), 2*s.router.HedgeAfter() // the longest that a stalled node can hold up the reads
	s.RPC.Ask(timeout, source, rpc.Contents, (*contentRequests)(&requests), func(reply rpc.Reply) {
		var answer contents
		if reply.Into(&answer) != nil || len(answer) != len(requests) {
			s.router.Failed(source)
			answer = make(contents, len(requests))
		} else {
			s.router.Took(source, time.Since(began))
		}
		then(answer)
	})
}

// Detach gives t its own copy of the bytes that it was decoded from.
func (t *Content) Detach() {
	t.Base, t.Revision.Data = bytes.Clone(t.Base), bytes.Clone(t.Revision.Data)
	for i, d := range t.Deltas {
		t.Deltas[i] = bytes.Clone(d)
	}
}

func (s *Store) serveContents(_ context.Context, requests *contentRequests) (*lentContents, error) {
	if s.Directory.Map() == nil || s.lagging() {
		return nil, route.ErrBehind
	}
	for _, request := range *requests {
		s.Bodies.Expect(request.Shard)
	}
	answer, room := lentContents{contents: make(contents, len(*requests))}, maxContentsBytes
	for i, request := range *requests {
		if t, err := answer.find(s, request); err == nil {
			if answer.contents[i], room = t, room-t.bytes(); room < 0 {
				break
			}
		}
	}
	return &answer, nil
}

// lentContents is an answer whose whole bodies are still in the arena.
type lentContents struct {
	contents
	bodies []arena.Body
}

// find is LocalContent, but takes the version whole from the arena if the asker has nothing of its chain.
func (l *lentContents) find(s *Store, request ContentRequest) (*Content, error) {
	var now Head
	var needsWhole bool
	if r := s.local(request.Shard, max(request.Want, request.AtLeast)); r != nil {
		_ = r.with(func() { // LocalContent will meet the same error
			h := r.head(request.Shard)
			now = Head{Version: h.version, AsOf: r.asOf(h.version)}
			needsWhole = h.staged && request.Have < h.links[0].version && cmp.Or(request.Want, h.version) == h.version
		})
	}
	if !needsWhole {
		return s.LocalContent(request)
	}
	b, _ := s.Bodies.Get(request.Shard)
	if b.Version != now.Version || request.MaxBytes > 0 && len(b.Content) > request.MaxBytes {
		b.Release()
		return s.LocalContent(request)
	}
	//sim:probe body sent from the arena
	l.bodies = append(l.bodies, b)
	rev := event.Revision{Form: event.Delta, ContentType: b.ContentType, Bytes: len(b.Content), Depth: b.Depth, DeltaBytes: b.DeltaBytes}
	return &Content{Version: now.Version, AsOf: now.AsOf, Revision: Revision{Revision: rev}, Whole: true, Base: b.Content}, nil
}

// Release implements rpc.Lent.
func (l *lentContents) Release() {
	for i := range l.bodies {
		l.bodies[i].Release()
	}
}

func (t *Content) bytes() int {
	n := len(t.Base)
	for _, d := range t.Deltas {
		n += len(d)
	}
	return n
}

type contentRequests []ContentRequest

func (r *contentRequests) Fields(c *wire.Codec) {
	for i := range wire.Len(c, (*[]ContentRequest)(r)) {
		request := &(*r)[i]
		c.Array(request.Shard[:])
		wire.Int(c, &request.Have)
		wire.Int(c, &request.Want)
		wire.Int(c, &request.AtLeast)
		wire.Int(c, &request.MaxBytes)
	}
}

type contents []*Content

func (t *contents) Fields(c *wire.Codec) {
	for i := range wire.Len(c, (*[]*Content)(t)) {
		wire.Optional(c, &(*t)[i])
	}
}
