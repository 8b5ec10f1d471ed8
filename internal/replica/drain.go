package replica

import (
	"context"

	"readgate/internal/core/cluster"
)

// Applying sessions' events can take more than a core, as when a fleet's agents all fork long sessions. The one goroutine that
// follows the log must not do that, or the node falls behind with its other cores idle. So a backlog that is full
// goes to a drainer, and takes further events meanwhile. The log waits only for one that has come to twice its size.

const (
	// maxBacklogBytes is the size at which a backlog is full, unless its share of the memory is less.
	maxBacklogBytes = 1 << 20
	drainers        = 4
)

// A drainage says how far a full backlog has come.
type drainage uint8

const (
	undrained drainage = iota
	draining
	drained // but for the events that have come since, so emptying it is quick
)

// fullBacklogs has the replicas that wait for a drainer.
type fullBacklogs chan *replica

func newFullBacklogs() fullBacklogs { return make(fullBacklogs, cluster.MaxPartitions) }

// review hands a backlog over if that is over a size, and reports whether the caller is to empty it. It requires Store.backlogs.
func (f fullBacklogs) review(r *replica, fullBytes int) (empty bool) {
	b := &r.backlog
	if b.bytes > fullBytes && b.drainage == undrained {
		select {
		case f <- r:
			b.drainage = draining
		default:
		}
	}
	return b.drainage == drained || b.bytes > 2*fullBytes
}

// drain is a drainer, until ctx ends.
func (f fullBacklogs) drain(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case r := <-f:
			if r.store.live.Load()[r.number] != r { // it has gone, or whoever is copying it owns it
				continue
			}
			//sim:probe backlog drained beside the log
			r.catchUpGently()
			r.store.backlogs.Lock()
			if r.backlog.drainage == draining { // or it has been emptied meanwhile
				r.backlog.drainage = drained
			}
			r.store.backlogs.Unlock()
		}
	}
}
