package httpapi_test

import (
	"context"
	"sync/atomic"
	"testing"

	"readgate/internal/core/arrival"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/httpapi"
	"readgate/internal/verify/knownbug"
)

// countsSightings is a gateway that adds up the sightings that it finds.
type countsSightings struct {
	*gateway.Gateway
	found *atomic.Int64
}

func (g countsSightings) Sightings(ctx context.Context, tags ...arrival.Tag) ([]arrival.Doubt, error) {
	all, err := g.Gateway.Sightings(ctx, tags...)
	g.found.Add(int64(len(all)))
	return all, err
}

func TestANodeWithMountsKeepsFewOfRclonesDownloads(t *testing.T) {
	const downloads, few = 100, 20
	keptWith := func(mounts []httpapi.ShardMount) int64 {
		const rclone = "User-Agent: rclone/v1.73.3"
		g := countsSightings{nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway(), new(atomic.Int64)}
		ann := serveS3On(t, httpapi.Config{Gateway: g, ShardMounts: mounts}).as("ann", "none")
		ann.do("PUT", "/team/task", "hall").ok()
		for range downloads {
			ann.do("GET", "/team/task", "", rclone).ok()
		}
		g.found.Store(0)
		ann.do("DELETE", "/team/task", "", rclone) // whatever its verdict, it asks for all that bear on the shard
		return g.found.Load()
	}
	if kept := keptWith(nil); kept > few {
		t.Fatalf("a node without mounts has %d sightings", kept)
	}
	kept := keptWith(twoBuckets)
	knownbug.Open(t, "downloads-fill-memory", kept <= few, "%d downloads of one object left %d sightings", downloads, kept)
}
