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
	r, blobs := s.replica(), 2*(s.maxListed()+2*recordsPerLock)
	for i := range blobs {
		name := fmt.Sprint("plan", i/2) // so that half of them are history
		shard := readgate.ShardID(name)
		s.next(event.KindRevision, shard, &event.Revision{Shard: name, Form: event.Staged, Blob: blob.ID{Shard: shard, Nonce: uint64(i)}, Bytes: 20_000})
	}
	for st := range stages {
		m := &r.missing[st]
		if counted, _ := r.lacking(); len(m.listed) > s.maxListed() || counted != int64(blobs) {
			t.Fatalf("of %d blobs stage %d lists %d, and it counts %d", blobs, st, len(m.listed), counted)
		}
		for r.searchMissing(st); m.next != nil; {
			r.searchMissing(st)
		}
		if counted, _ := r.lacking(); len(m.listed) != blobs/2 || counted != int64(blobs) {
			t.Errorf("of %d blobs stage %d has found %d, and it counts %d", blobs, st, len(m.listed), counted)
		}
	}
}
