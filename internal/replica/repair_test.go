package replica

import (
	"testing"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/storage/blob"
)

func TestAMissingBlobIsDatedByItsOwnVersionAndNotByItsDeltas(t *testing.T) {
	s, shard := newScript(t), readgate.ShardID("plan")
	s.next(event.KindRevision, shard, &event.Revision{Shard: "plan", Form: event.Staged, Blob: blob.ID{Shard: shard}, Bytes: 2000})
	staged := s.header.Position
	s.next(event.KindRevision, shard, &event.Revision{Shard: "plan", Form: event.Delta, Base: staged, Depth: 1, Bytes: 2001})
	s.must(s.Close())
	if s.open(); s.replica().whole(staged) {
		t.Error("it vouches for a position whose blob it lacks")
	}
}
