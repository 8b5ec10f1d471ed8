package node_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"readgate/internal/node/nodetest"
)

// This is the soak's row on memory, for the part that failed it, in less time. Most shards are seldom read.
func TestTheCacheLevelsOffUnderASteadyLoad(t *testing.T) {
	if testing.Short() {
		t.Skip("it makes 24,000 requests, one after another")
	}
	play(t, nodetest.Options{}, func(s *stage) {
		const shards, readsPerThird = 1000, 6000
		s.create(0, shards, 2000)
		random, cache := rand.New(rand.NewPCG(1, 1)), s.Nodes[0].Bodies()
		var sums [3]int64
		for i := range len(sums) * readsPerThird {
			agent, shard := fmt.Sprint("agent", i), fmt.Sprint("doc", random.IntN(shards))
			if read(s.t, s.Nodes[0], agent, shard); random.IntN(3) == 0 {
				s.mustAccept(agent + " append " + shard + " x")
			}
			time.Sleep(2 * time.Minute / readsPerThird)
			sums[i/readsPerThird] += cache.Bytes()
		}
		if middle, last := sums[1]/readsPerThird, sums[2]/readsPerThird; middle == 0 || last > middle*105/100 {
			s.t.Errorf("the cache has %d bytes in the middle third, and %d in the last", middle, last)
		}
	})
}

func TestARemoteShardStaysCachedThoughItIsNotRead(t *testing.T) {
	play(t, nodetest.Options{Nodes: 2, Replicas: 1}, func(s *stage) {
		const shards = 20
		s.create(0, shards, 2000)
		for i := range shards {
			read(s.t, s.Nodes[0], "reader", fmt.Sprint("doc", i))
		}
		cache := s.Nodes[0].Bodies()
		time.Sleep(5 * time.Second)
		before := cache.Bytes()
		if time.Sleep(time.Minute); before == 0 || cache.Bytes() != before {
			s.t.Errorf("the cache went from %d bytes to %d", before, cache.Bytes())
		}
	})
}
