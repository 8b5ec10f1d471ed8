package replica

import (
	"errors"
	"testing"

	"readgate/internal/replica/route"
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
