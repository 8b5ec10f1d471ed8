package node_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"readgate/internal/gateway"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport/memnet"
)

// readSteadily has a node begin a read every 5 ms, and returns once all have ended.
func (s *stage) readSteadily(node int, lasting time.Duration) {
	var readers sync.WaitGroup
	for i := range lasting / (5 * hop) {
		readers.Go(func() {
			request := gateway.ReadRequest{Session: fmt.Sprint("reader", int(i)%100), Shard: "plan", Head: true}
			if _, _, err := s.Nodes[node].Gateway().Read(s.t.Context(), request); err != nil {
				s.t.Error(err)
			}
		})
		time.Sleep(5 * hop)
	}
	readers.Wait()
}

func TestLateLinksAddNoWork(t *testing.T) {
	for _, roundTrip := range []time.Duration{40 * hop, 100 * hop} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			relayed(t, func(s *stage, home, _ int) {
				read := func() { s.readSteadily(home, 2*time.Second) }
				quick := s.measure(read)
				s.Net.SetConditions(memnet.Conditions{Delay: roundTrip / 2})
				read() // in which the nodes learn of that
				late := s.measure(read)
				for _, kind := range []rpc.Kind{rpc.Feed, rpc.Subscribe, rpc.Push, rpc.Submission, rpc.Relay} {
					if 4*late[kind].frames > 5*quick[kind].frames {
						s.t.Errorf("%s: %d messages became %d", rpc.Purpose(byte(kind)), quick[kind].frames, late[kind].frames)
					}
				}
			})
		})
	}
}
