package replica

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/storage/blob"
)

// A walk that goes by the map from before the end of a custody leaves the blobs alone, whenever it was asked for.
func TestTheSweepWalksAgainOnceItsOwnMapEndsACustody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newLoneStore(t)
		defer s.Close()
		s.withdraw(s.replica())
		learn := func(custody cluster.PartitionSet) {
			m := s.Directory.Map().Clone()
			m.Epoch, m.Nodes[0].Custody, m.Partitions[0].Replicas = m.Epoch+1, custody, []cluster.NodeID{1}
			s.Directory.Learn(cluster.Stamp{Time: time.Hour}, m)
			time.Sleep(2 * idleReviewEvery)
		}
		id, stored := blob.ID{Nonce: 1}, make(chan error)
		s.blobs.Put(id, []byte("a secret"), func(err error) { stored <- err })
		s.must(<-stored)
		learn(cluster.PartitionSet{1})

		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		s.workers.Go(func() { s.sweep(ctx) })
		if learn(cluster.PartitionSet{1}); !s.blobs.Has(id) {
			t.Fatal("a blob in custody was deleted")
		}
		if learn(cluster.PartitionSet{}); s.blobs.Has(id) {
			t.Error("the blob has outlasted the custody")
		}
	})
}
