package replica

import (
	"context"
	"errors"
	"slices"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/replica/staging"
	"readgate/internal/storage/blob"
)

// BodyIsLost reports whether a version rests on a blob that no node has. It is false unless every node that could have it says so,
// or is down and has had its versions given up. If only nodes that are down could still have it, it returns those.
func (s *Store) BodyIsLost(ctx context.Context, shard readgate.ID, version readgate.Position) (lost bool, awaited []cluster.NodeID) {
	rev := event.Revision{Form: event.Delta, Base: version}
	for rev.Form == event.Delta {
		described, err := s.Content(ctx, ContentRequest{Shard: shard, Want: rev.Base, MaxBytes: 1})
		if err != nil || described.WithheldBytes == 0 { // the replica has just sent all of it
			return false, nil
		}
		rev = described.Revision.Revision
	}
	if rev.Form != event.Staged {
		return false, nil
	}
	m, silent := s.Directory.Map(), s.Peer.Silent()
	var asked []string
	for _, n := range m.Nodes {
		if n.ID == s.Self.ID || !slices.Contains(silent, n.ID) {
			asked = append(asked, n.Address)
		}
	}
	if _, _, err := s.stager.Fetch(ctx, asked, []blob.ID{rev.Blob}, int64(rev.Bytes)); !errors.Is(err, staging.ErrNoBlob) {
		return false, nil
	}
	partition := m.PartitionOf(shard)
	awaited = slices.DeleteFunc(m.BodyHolders(partition), func(id cluster.NodeID) bool { return slices.Contains(asked, m.Node(id).Address) || m.GivenUp(id) })
	return len(awaited) == 0 && s.askedAll(partition, asked), awaited
}
