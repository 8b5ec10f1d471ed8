package replica

import (
	"context"

	"readgate"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
	"readgate/internal/replica/route"
)

// maxContentsBytes is the size past which an answer leaves out the remaining shards.
const maxContentsBytes = 1 << 20

// Remote reports whether this node has no replica of a shard.
func (s *Store) Remote(shard readgate.ID) bool { return s.local(shard, 0) == nil }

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

// Contents is Content for several shards, in one call to one node. It tries only once,
// and its result is nil for each request that the node could not answer at once.
func (s *Store) Contents(ctx context.Context, source string, requests []ContentRequest) []*Content {
	var answer contents
	timeout := 2 * s.router.HedgeAfter() // for which a stalled node can hold up the reads
	if s.RPC.Call(ctx, timeout, source, rpc.Contents, (*contentRequests)(&requests), &answer) != nil || len(answer) != len(requests) {
		s.router.Failed(source)
		return make([]*Content, len(requests))
	}
	return answer
}

func (s *Store) serveContents(_ context.Context, requests *contentRequests) (*contents, error) {
	if s.Directory.Map() == nil || s.lagging() {
		return nil, route.ErrBehind
	}
	answer, room := make(contents, len(*requests)), maxContentsBytes
	for i, request := range *requests {
		if t, err := s.LocalContent(request); err == nil {
			if answer[i], room = t, room-t.bytes(); room < 0 {
				break
			}
		}
	}
	return &answer, nil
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
