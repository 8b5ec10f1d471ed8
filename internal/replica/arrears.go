package replica

import (
	"context"
	"errors"
	"slices"

	"readgate/internal/base/wait"
	"readgate/internal/consensus/feed"
	"readgate/internal/core/cluster"
)

// passCut sees to the replicas that the log has left behind. Those that a copy of arrears continues apply it.
// The others are withdrawn, and will be copied from a peer.
func passCut(ctx context.Context, s *Store, at *cursor) {
	cut, m := s.Directory.Cut()
	if cut <= at.index() { // the map may not name the copy yet
		wait.For(ctx, reviewEvery)
		return
	}
	var continued replicaSet
	for _, r := range at.replicas {
		if r == nil {
			continue
		}
		// A progress may be shared, so with arrears all that are behind the cut go one way or the other.
		switch index := r.progress.Load().index; {
		case index > at.index() && (index >= cut || m.Arrears == nil):
		case m != nil && m.Arrears.Continues(r.number, index):
			continued[r.number] = r
		default:
			s.withdraw(r)
		}
	}
	if continued != (replicaSet{}) {
		applyArrears(ctx, s, &continued, m.Arrears)
	}
}

// applyArrears takes some replicas to the end of a copy, unless that is replaced by a later one meanwhile.
func applyArrears(ctx context.Context, s *Store, replicas *replicaSet, arrears *cluster.Arrears) {
	//sim:probe arrears applied
	at := new(cursor)
	at.point(replicas)
	err := s.Peer.Feeds().ReadArrears(ctx, arrears, func(stretch *feed.Stretch) bool {
		if shown := slices.ContainsFunc(stretch.Entries, at.showsLost); shown || at.hasLost(s.Directory.Map()) {
			s.Env.Fatal(s.diverged(ctx, at, shown))
			<-ctx.Done()
			return false
		}
		s.applying.Lock()
		s.apply(at, stretch)
		s.applying.Unlock()
		s.bells.keep.ring()
		return s.awaitCheckpoints(ctx)
	})
	if errors.Is(err, feed.ErrCut) {
		wait.For(ctx, reviewEvery)
	} else if err != nil && ctx.Err() == nil {
		s.Env.Fatal(err)
		<-ctx.Done()
	}
}
