package node_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"readgate/internal/net/transport"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// A countedNetwork counts the frames that nodes send.
type countedNetwork struct {
	transport.Network
	frames *atomic.Int64
}

func (n countedNetwork) Send(to string, lane transport.Lane, frame []byte) bool {
	n.frames.Add(1)
	return n.Network.Send(to, lane, frame)
}

func TestIdleTakersShareTheirListings(t *testing.T) {
	var frames atomic.Int64
	play(t, nodetest.Options{Nodes: 6, Configure: func(cfg *node.Config) { cfg.Network = countedNetwork{cfg.Network, &frames} }}, func(s *stage) {
		const tasks, takesForEach = 40, 8
		s.Net.SetConditions(memnet.Conditions{Delay: time.Millisecond})
		frames.Store(0)
		var takes []func() string
		for i := range tasks {
			put := s.Go(fmt.Sprintf("p%d put open/%02[1]d x", i))
			defer put()
			for j := range takesForEach {
				takes = append(takes, s.Go(fmt.Sprintf("w%d-%d take open/ doing/ key=k node=%d", i, j, j%2)))
			}
			time.Sleep(10 * time.Millisecond)
		}
		taken := 0
		for _, answer := range takes {
			if got := answer(); strings.HasPrefix(got, "accepted") {
				taken++
			} else if got != "nothing_to_take" {
				s.t.Errorf("a take got %s", got)
			}
		}
		if each := frames.Load() / int64(len(takes)); each > 65 {
			s.t.Errorf("a take took %d frames", each)
		}
		if left := strings.Count(s.Do("auditor list open/"), "open/"); taken+left != tasks {
			s.t.Errorf("%d tasks were taken, and %d are left", taken, left)
		}
	})
}
