package node_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/gateway"
	"readgate/internal/net/rpc"
	"readgate/internal/node"
)

// keepReading has a node read one shard 500 times a second, until the function is called.
func (s *stage) keepReading(n *node.Node) (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var readers sync.WaitGroup
	readers.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
			readers.Go(func() {
				if _, _, err := n.Gateway().Read(s.t.Context(), gateway.ReadRequest{Session: "poller", Shard: "absent", Head: true}); err != nil {
					s.t.Error(err)
				}
			})
		}
	})
	time.Sleep(2 * time.Second)
	return func() {
		cancel()
		readers.Wait()
	}
}

func TestATickingNodeIsPushedToAtLeisureUntilARequestWaitsForTheLog(t *testing.T) {
	playOn(t, []int{6}, nil, func(s *stage) {
		for _, n := range s.Nodes {
			n.Gateway().SetTick(hop)
		}
		defer s.keepReading(s.Nodes[0])()
		if pushes, most := s.measure(func() { time.Sleep(time.Second) })[rpc.Push].frames, 3*int(2*time.Second/timing.FeedLeisure); pushes > most {
			s.t.Errorf("three nodes had %d pushes in a second", pushes)
		}
		var longest time.Duration
		for i := range 20 {
			shard := fmt.Sprint("fresh", i)
			put(s.t, s.Nodes[0], "writer", shard, []byte(shard), readgate.Accepted)
			began := time.Now()
			read(s.t, s.Nodes[4], "reader", shard)
			longest = max(longest, time.Since(began))
			time.Sleep(2 * timing.HurryFor)
		}
		if longest > 10*hop {
			s.t.Errorf("the read of a new version took %v", longest)
		}
	})
}
