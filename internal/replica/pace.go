package replica

import (
	"context"
	"time"

	"readgate/internal/base/cores"
	"readgate/internal/base/wait"
)

// maxHeldBack is how long one page of a rebuild waits for its source. So a rebuild is slowed, but never stopped.
const maxHeldBack = 500 * time.Millisecond

// giveWay begins a page of another node's rebuild, and returns the function that ends it. This node's own replicas go first if they
// lag. While the other has no copy, the log cannot be cut until they have saved it.
func (s *Store) giveWay(ctx context.Context) (done func()) {
	for began := time.Now(); s.lagging() && time.Since(began) < maxHeldBack && ctx.Err() == nil; {
		wait.For(ctx, reviewEvery)
	}
	return cores.Yield(ctx)
}

// Refilling reports whether the node has started without some of its partitions, and is getting on with copying them.
// Partitions that it is given later do not count, since it then has agents whose sessions it keeps.
func Refilling(s *Store) bool {
	last := s.firstStageAdvanced.Load()
	return !s.hasFilled.Load() && (last == nil || time.Since(*last) < 3*stuckAfter) && len(s.uncopied()) > 0
}
