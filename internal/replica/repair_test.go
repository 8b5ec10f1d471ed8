package replica

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"readgate"
	"readgate/internal/core/cluster"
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

func TestBlobsThatOnlyAnAbsentNodeHasMakeWayForOthers(t *testing.T) {
	s, shard := newScript(t), readgate.ShardID("plan")
	r, blobs := s.replica(), 40*s.maxListed()+2*recordsPerLock
	for i := range blobs + 1 {
		s.next(event.KindRevision, shard, &event.Revision{Shard: "plan", Form: event.Staged, Blob: blob.ID{Shard: shard, Nonce: uint64(i)}, Bytes: 20_000})
	}
	asked := map[blob.ID]bool{}
	deny := func(page []missingBlob) {
		for _, b := range page {
			asked[b.id] = true
			s.must(r.with(func() { r.failed(b.id, true, false) }))
		}
	}
	deny(slices.Collect(maps.Values(r.missing[oldBlobs].listed)))
	for _, search := r.reviewMissing(oldBlobs); search; _, search = r.reviewMissing(oldBlobs) {
		deny(r.searchMissing(oldBlobs))
	}
	if listed := len(r.missing[oldBlobs].listed); len(asked) != blobs || listed > s.maxListed() || !r.missing[oldBlobs].denied.Load() {
		t.Errorf("of %d blobs it has asked for %d, and lists %d", blobs, len(asked), listed)
	}
	if counted, _ := r.lacking(); counted != int64(blobs+1) {
		t.Errorf("it counts %d of %d as missing", counted, blobs+1)
	}
}

func TestAReplicaBehindInTheLogDoesNotVouchForANodeThatHasLeft(t *testing.T) {
	s := newScript(t)
	r, p := s.replica(), &cluster.Partition{Incoming: cluster.NoNode}
	r.assignment.Store(new(assignment))
	if !r.vouches(oldBlobs, p) {
		t.Fatal("it does not vouch, though it lacks nothing")
	}
	s.Directory.Learn(cluster.Stamp{Position: r.position() + 1}, nil)
	if p.Since++; r.vouches(oldBlobs, p) {
		t.Error("it vouches for a change of holders that it has not reached")
	}
}
