package node_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

// This is the soak's row on memory, for the one part that fails it, in less time. Most shards are seldom read.
func TestTheCacheLevelsOffUnderASteadyLoad(t *testing.T) {
	play(t, nodetest.Options{}, func(s *stage) {
		const shards, readsPerThird = 200, 400
		s.create(0, shards, 2000)
		random, cache := rand.New(rand.NewPCG(1, 1)), s.Nodes[0].Gateway().Cache()
		var means [3]int64
		for third := range means {
			for range readsPerThird {
				read(s.t, s.Nodes[0], "reader", fmt.Sprint("doc", random.IntN(shards)))
				time.Sleep(20 * time.Second / readsPerThird)
				means[third] += cache.Bytes() / readsPerThird
			}
		}
		knownbug.Open(s.t, "KB18", means[2] <= means[1]*105/100, "the cache has %d bytes in the middle third, and %d in the last", means[1], means[2])
	})
}
