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
	"readgate/internal/net/transport/memnet"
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

func TestANodeThatIsBehindHasSeveralStretchesOnTheirWay(t *testing.T) {
	playOn(t, []int{4}, func(cfg *node.Config) { cfg.LogBytes, cfg.MemoryBytes = 1<<30, 2<<30 }, func(s *stage) {
		const commits, roundTrip = 54, 40 * time.Millisecond
		mendPulls, mendPushes := s.lose(rpc.Feed, 3, anyNode), s.lose(rpc.Push, anyNode, 3)
		time.Sleep(time.Second)
		for i := range commits {
			request := gateway.CommitRequest{Session: fmt.Sprint("writer", i)}
			for j := range notes {
				request.Writes = append(request.Writes, readgate.Write{Shard: fmt.Sprint(i, "-", j), Content: make([]byte, 900)})
			}
			if outcome, err := s.Nodes[0].Gateway().Commit(s.t.Context(), request); err != nil || outcome.Verdict != readgate.Accepted {
				s.t.Fatalf("got %+v, %v", outcome, err)
			}
		}
		applied := func() readgate.Position { return s.Nodes[3].Status().Usage.Applied }
		before, end := applied(), s.Nodes[0].Status().Usage.Applied
		s.Net.SetConditions(memnet.Conditions{Delay: roundTrip / 2})
		mendPulls()
		for mendPushes(); applied() == before; {
			time.Sleep(hop)
		}
		began := time.Now()
		stretches := s.measure(func() {
			for applied() < end {
				time.Sleep(hop)
			}
		})[rpc.Push].frames
		if took := time.Since(began); stretches < 6 || took > time.Duration(stretches)*roundTrip/2 {
			s.t.Errorf("%d stretches took %v", stretches, took)
		}
	})
}
