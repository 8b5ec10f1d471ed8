package replica

import (
	"context"
	"errors"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/replica/staging"
	"readgate/internal/storage/blob"
)

// BodyIsLost reports whether a version rests on a blob that no node has. It is false unless every node that could have it says so.
func (s *Store) BodyIsLost(ctx context.Context, shard readgate.ID, version readgate.Position) bool {
	rev := event.Revision{Form: event.Delta, Base: version}
	for rev.Form == event.Delta {
		described, err := s.Content(ctx, ContentRequest{Shard: shard, Want: rev.Base, MaxBytes: 1})
		if err != nil || described.WithheldBytes == 0 { // the replica has just sent all of it
			return false
		}
		rev = described.Revision.Revision
	}
	if rev.Form != event.Staged {
		return false
	}
	var nodes []string
	for _, n := range s.Directory.Map().Nodes {
		nodes = append(nodes, n.Address)
	}
	_, _, err := s.stager.Fetch(ctx, nodes, []blob.ID{rev.Blob}, int64(rev.Bytes))
	return errors.Is(err, staging.ErrNoBlob)
}
