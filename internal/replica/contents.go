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

// A Lack is what a gateway asks one node for in one call. Sessions need version 10.
type Lack struct {
	Shards []ContentRequest
	// Sessions may be new. The question is for each one's EmptyPast.
	Sessions []readgate.ID
}

// A Supply answers each question of a Lack, or has nil where the node could not at once.
type Supply struct {
	Contents []*Content
	Pasts    []*Past
}

func noSupply(lack *Lack) Supply {
	return Supply{make([]*Content, len(lack.Shards)), make([]*Past, len(lack.Sessions))}
}

// Contents is Content for several shards, and EmptyPast for several sessions, in one call to one node.
// It tries only once, and calls then as rpc.Ask does. Detach a content that is to outlast that call.
func (s *Store) Contents(source string, lack *Lack, then func(Supply)) {
	began, timeout := time.Now(), 2*s.router.HedgeAfter() // the longest that a stalled node can hold up the reads
	s.RPC.Ask(timeout, source, rpc.Contents, lack, func(reply rpc.Reply) {
		var answer Supply
		if reply.Into(&answer) != nil || len(answer.Contents) != len(lack.Shards) || len(answer.Pasts) != len(lack.Sessions) {
			s.router.Failed(source)
			answer = noSupply(lack)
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
	atOnce := func(lack *Lack) *lentContents {
		answer, _ := findContents(s, lack, false) // the patient search meets any error again
		return answer
	}
	rpc.OnCallAtOnce(s.RPC, rpc.Contents, atOnce, func(_ context.Context, lack *Lack) (*lentContents, error) {
		return findContents(s, lack, true)
	})
}

// findContents fails with blob.ErrWouldWait if it is not patient, and would have to wait for the disk or for a replica.
func findContents(s *Store, lack *Lack, patient bool) (*lentContents, error) {
	requests := lack.Shards
	if s.Directory.Map() == nil || s.lagging() {
		return nil, route.ErrBehind
	}
	for _, request := range requests {
		s.Bodies.Expect(request.Shard)
	}
	for _, expect := range []func(*replica, readgate.ID){(*replica).expectSlot, (*replica).expectHead} {
		for _, request := range requests {
			if r := s.local(request.Shard, 0); r != nil && r.mu.TryLock() {
				expect(r, request.Shard)
				r.mu.Unlock()
			}
		}
	}
	answer, room := &lentContents{Supply: noSupply(lack), bodies: make([]arena.Body, 0, len(requests))}, maxContentsBytes
	for i := 0; i < len(requests) && room >= 0; i++ {
		switch t, err := answer.find(s, requests[i], patient); {
		case err == nil:
			answer.Contents[i], room = t, room-t.bytes()
		case errors.Is(err, blob.ErrWouldWait):
			answer.Release()
			return nil, err
		}
	}
	for i, id := range lack.Sessions {
		if past, ok := AtHandIn(s).EmptyPast(PastRequest{Session: id}); ok {
			answer.Pasts[i] = &past
		}
	}
	return answer, nil
}

// lentContents is an answer whose whole bodies are still in the arena.
type lentContents struct {
	Supply
	bodies []arena.Body
}

// find is LocalContent, but takes the current version whole from the arena if its parts would have to come from the disk.
func (l *lentContents) find(s *Store, request ContentRequest, patient bool) (*Content, error) {
	r := s.local(request.Shard, max(request.Want, request.AtLeast))
	if r == nil {
		return nil, route.ErrBehind
	}
	if now, partsAtHand, ok := peekHead(r, request); ok && cmp.Or(request.Want, now.Version) == now.Version {
		if now.Version == request.Have {
			return &Content{Version: now.Version, AsOf: now.AsOf}, nil
		}
		if !partsAtHand {
			if t := l.lendWhole(s.Bodies, request, now); t != nil {
				return t, nil
			}
		}
	} else if !ok && !patient {
		return nil, blob.ErrWouldWait
	}
	if !patient {
		request.Room = new(Room)
	}
	return s.LocalContent(request)
}

// peekHead returns a shard's version, and whether all its parts after the asker's version are in memory.
// It reports false if the replica is busy, or would need the database.
func peekHead(r *replica, request ContentRequest) (now Head, partsAtHand, ok bool) {
	if !r.mu.TryLock() {
		return now, false, false
	}
	defer r.mu.Unlock()
	if r.batch == nil || r.err != nil || r.heads.get(request.Shard) == nil && r.storedHeads.has(request.Shard) {
		return now, false, false
	}
	h := r.head(request.Shard)
	h.sought, partsAtHand = true, !h.staged || request.Have >= h.start()
	for _, l := range h.links {
		partsAtHand = partsAtHand && (l.version <= request.Have || l.from < l.to)
	}
	return Head{Version: h.version, AsOf: r.asOf(h.version)}, partsAtHand, true
}

// lendWhole returns nil if the arena lacks the version, or that is too large or does not exist.
func (l *lentContents) lendWhole(bodies *arena.Arena, request ContentRequest, now Head) *Content {
	b, _ := bodies.Get(request.Shard)
	if b.Version != now.Version || !b.Exists || request.MaxBytes > 0 && len(b.Content) > request.MaxBytes {
		b.Release()
		return nil
	}
	//sim:probe body sent from the arena
	l.bodies = append(l.bodies, b)
	rev := event.Revision{Form: event.Delta, ContentType: b.ContentType, Bytes: len(b.Content), Depth: b.Depth, DeltaBytes: b.DeltaBytes}
	return &Content{Version: now.Version, AsOf: now.AsOf, Revision: Revision{b.WallMillis, rev}, Whole: true, Base: b.Content}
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

// Fields implements wire.Message.
func (l *Lack) Fields(c *wire.Codec) {
	for i := range wire.Len(c, &l.Shards) {
		request := &l.Shards[i]
		c.Array(request.Shard[:])
		wire.Int(c, &request.Have)
		wire.Int(c, &request.Want)
		wire.Int(c, &request.AtLeast)
		wire.Int(c, &request.MaxBytes)
	}
	if c.Added(1, len(l.Sessions) > 0) {
		for i := range wire.Len(c, &l.Sessions) {
			c.Array(l.Sessions[i][:])
		}
	}
}

// Fields implements wire.Message.
func (s *Supply) Fields(c *wire.Codec) {
	for i := range wire.Len(c, &s.Contents) {
		wire.Optional(c, &s.Contents[i])
	}
	if c.Added(1, len(s.Pasts) > 0) {
		for i := range wire.Len(c, &s.Pasts) {
			wire.Optional(c, &s.Pasts[i])
		}
	}
}
