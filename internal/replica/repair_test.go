package replica

import (
	"fmt"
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

func TestASearchFindsEveryUnlistedBlobSavedOrNot(t *testing.T) {
	s := newScript(t)
	r, blobs := s.replica(), s.maxListed()+2*recordsPerLock
	for i := range blobs {
		name := fmt.Sprint("plan", i/2) // so that half of them are history
		shard := readgate.ShardID(name)
		s.next(event.KindRevision, shard, &event.Revision{Shard: name, Form: event.Staged, Blob: blob.ID{Shard: shard, Nonce: uint64(i)}, Bytes: 20_000})
	}
	if counted, _ := r.lacking(); len(r.missing) > s.maxListed() || counted != int64(blobs) {
		t.Fatalf("of %d blobs it lists %d and counts %d", blobs, len(r.missing), counted)
	}
	for r.searchMissing(); r.unlisted.next != nil; {
		r.searchMissing()
	}
	if counted, _ := r.lacking(); len(r.missing) != blobs || counted != int64(blobs) {
		t.Errorf("of %d blobs it has found %d, and counts %d", blobs, len(r.missing), counted)
	}
}
