package replica

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/batchrepr"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
	"readgate/internal/replica/route"
	"readgate/internal/storage/pebbledb"
)

// The server recovers from a panic in an operator's route, which may have called into a replica.
func TestAPanicInAReplicaStopsTheNodeAndDoesNotHangIt(t *testing.T) {
	s := newLoneStore(t)
	defer s.Close()
	var fatal error
	s.Env.Fatal = func(err error) { fatal = err }
	r := s.replica()
	func() {
		defer func() { _ = recover() }()
		_ = r.with(func() { panic("a bug") })
	}()
	free := r.mu.TryLock()
	r.mu.Unlock()
	if !free || fatal == nil {
		t.Fatalf("after a panic the mutex is free: %v, and the node was told %v", free, fatal)
	}
	if err := r.with(func() {}); !errors.Is(err, route.ErrNotHere) {
		t.Errorf("the replica is still in use: %v", err)
	}
}

func TestACheckpointWhoseBatchCannotBeBuiltSavesNothing(t *testing.T) {
	s := newScript(t)
	var fatal error
	s.Env.Fatal = func(err error) { fatal = err }
	r := s.replica()
	s.next(event.KindRevision, readgate.ShardID("plan"), &event.Revision{Shard: "plan", Form: event.Inline})
	r.reader()
	r.batch.Repr()[batchrepr.HeaderLen] = 0xfe // which is no kind of record
	s.checkpoint(r)
	value, _, err := pebbledb.Get(s.db, r.key(checkpoints))
	var saved checkpoint
	if s.must(errors.Join(err, wire.Unmarshal(value, &saved))); fatal == nil || saved.stamp.Position >= s.header.Position {
		t.Errorf("the node was told %v, and has a checkpoint at %d that lacks its writes", fatal, saved.stamp.Position)
	}
}
