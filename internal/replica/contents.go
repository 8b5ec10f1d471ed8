package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
	"readgate/internal/replica/route"
	"readgate/internal/storage/arena"
	"readgate/internal/storage/blob"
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
	return s.router.Source(s.Directory.Map().PartitionOf(shard))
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

// serveContents answers calls for several shards. Nearly all are answered from memory, and so need no goroutine.
func (s *Store) serveContents() {
	atOnce := func(requests *contentRequests) *lentContents {
		answer, _ := findContents(s, *requests, false) // the patient search meets any error again
		return answer
	}
	rpc.OnCallAtOnce(s.RPC, rpc.Contents, atOnce, func(_ context.Context, requests *contentRequests) (*lentContents, error) {
		return findContents(s, *requests, true)
	})
}

// findContents fails with blob.ErrWouldWait if it is not patient, and would have to wait for the disk or for a replica.
func findContents(s *Store, requests contentRequests, patient bool) (*lentContents, error) {
	if s.Directory.Map() == nil || s.lagging() {
		return nil, route.ErrBehind
	}
	for _, request := range requests {
		s.Bodies.Expect(request.Shard)
	}
	answer, room := &lentContents{contents: make(contents, len(requests))}, maxContentsBytes
	for i := 0; i < len(requests) && room >= 0; i++ {
		switch t, err := answer.find(s, requests[i], patient); {
		case err == nil:
			answer.contents[i], room = t, room-t.bytes()
		case errors.Is(err, blob.ErrWouldWait):
			answer.Release()
			return nil, err
		}
	}
	return answer, nil
}

// lentContents is an answer whose whole bodies are still in the arena.
type lentContents struct {
	contents
	bodies []arena.Body
}

// find is LocalContent, but takes the version whole from the arena if the asker has nothing of its chain.
func (l *lentContents) find(s *Store, request ContentRequest, patient bool) (*Content, error) {
	r := s.local(request.Shard, max(request.Want, request.AtLeast))
	if r == nil {
		return nil, route.ErrBehind
	}
	if !patient {
		if request.Room = new(Room); !hasHeadAtHand(r, request.Shard) {
			return nil, blob.ErrWouldWait
		}
	}
	var now Head
	var needsWhole bool
	_ = r.with(func() { // LocalContent will meet the same error
		h := r.head(request.Shard)
		now = Head{Version: h.version, AsOf: r.asOf(h.version)}
		needsWhole = h.staged && request.Have < h.links[0].version && cmp.Or(request.Want, h.version) == h.version
	})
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

// hasHeadAtHand reports whether a replica is not busy, and knows a shard's head without the database.
func hasHeadAtHand(r *replica, shard readgate.ID) bool {
	if !r.mu.TryLock() {
		return false
	}
	defer r.mu.Unlock()
	return r.heads.get(shard) != nil || !r.storedHeads.has(shard)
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
