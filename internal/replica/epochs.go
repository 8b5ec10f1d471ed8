package replica

import (
	"context"

	"golang.org/x/sync/errgroup"

	"readgate"
	"readgate/internal/core/event"
)

// DropEpoch has every partition drop a retired epoch's tombstones, through the log.
// Each of its sessions is pruned from then on, and no reset mends it.
func (s *Store) DropEpoch(ctx context.Context, epoch readgate.Epoch) error {
	var group errgroup.Group // so that they share rounds
	for partition := range s.Directory.Map().Partitions {
		group.Go(func() error {
			return s.Spend(ctx, partition, &event.Spent{Retired: []readgate.Epoch{epoch}, Again: epoch == 0})
		})
	}
	return group.Wait()
}

// retire drops an epoch's tombstones. Its sessions and outcomes stay until they are pruned or expire as usual.
// With wasRetired, epoch 0 keeps those of its keys, which may have been used since.
func (r *replica) retire(epoch readgate.Epoch, wasRetired bool) {
	r.catchUpAll() // these events came first
	if wasRetired {
		r.tombstones.RestoreRetired(epoch)
	} else {
		r.tombstones.Retire(epoch)
	}
	r.dropRevivals(epoch)
	r.changedNames++
	for i := range r.sessions.items {
		if s := r.sessions.items[i].value; s != nil {
			s.standing = standing{}
		}
	}
}
