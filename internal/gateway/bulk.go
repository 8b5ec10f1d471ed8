package gateway

import (
	"context"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
)

// A node applies the log on one core. Small commits cannot outrun that core, since each costs its gateway more than it costs to
// apply. Bulk commits can: as long as the leader's own replicas kept up, those of slower nodes would fall behind without bound.
const (
	minBulkWrites = 16
	// A join is such a commit too: each replica puts its copies into the session one by one.
	minBulkCopies = 2000
	// maxBulkWait slows a loader that waits for its answers, and leaves a commit time to be answered.
	maxBulkWait = time.Second
)

// awaitReplicas holds a bulk commit back while most replicas of some partition lag.
func (k *keyed) awaitReplicas(ctx context.Context) {
	if !k.g.Partitions.Peer.ReplicasLag() {
		return
	}
	//sim:probe bulk commit held back
	k.bill.pass.Rest()
	k.beforeWaiting()
	k.barrier.Hold(k.name) // its wait may outlast the replicas' memory of its arrival
	for began := time.Now(); k.g.Partitions.Peer.ReplicasLag() && time.Since(began) < maxBulkWait && ctx.Err() == nil; {
		wait.For(ctx, timing.RaftTick)
	}
}
