package node_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"readgate/internal/net/transport"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// These show that a slow link costs time, and that what is on its way is not asked for again and again.

// A slowLink is the way into one node. Its connections share it evenly, and each keeps its order.
type slowLink struct {
	to             int
	bytesPerSecond atomic.Int64 // or 0 while it is fast
	carried        atomic.Int64

	mu     sync.Mutex
	queues map[connection][]*frameOnLink
}

type connection struct {
	from transport.Network
	lane transport.Lane
}

type frameOnLink struct {
	frame []byte
	left  int
}

func newSlowLink(to int) *slowLink { return &slowLink{to: to, queues: map[connection][]*frameOnLink{}} }

func (l *slowLink) attach(cfg *node.Config) { cfg.Network = overLink{cfg.Network, l} }

type overLink struct {
	transport.Network
	link *slowLink
}

func (o overLink) Send(to string, lane transport.Lane, frame []byte) bool {
	l := o.link
	if to != nodetest.Address(l.to) || l.bytesPerSecond.Load() == 0 {
		return o.Network.Send(to, lane, frame)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queues) == 0 {
		time.AfterFunc(linkTick, l.carry)
	}
	c := connection{o.Network, lane}
	l.queues[c] = append(l.queues[c], &frameOnLink{frame, len(frame)})
	return true
}

const linkTick = 5 * time.Millisecond

// carry moves one tick's bytes, and comes again while any are left.
func (l *slowLink) carry() {
	l.mu.Lock()
	defer l.mu.Unlock()
	share := int(l.bytesPerSecond.Load()) / int(time.Second/linkTick) / len(l.queues)
	for c, queue := range l.queues {
		for room := share; room > 0 && len(queue) > 0; {
			first := queue[0]
			bytes := min(room, first.left)
			l.carried.Add(int64(bytes))
			if room, first.left = room-bytes, first.left-bytes; first.left == 0 {
				c.from.Send(nodetest.Address(l.to), c.lane, first.frame)
				queue = queue[1:]
			}
		}
		if l.queues[c] = queue; len(queue) == 0 {
			delete(l.queues, c)
		}
	}
	if len(l.queues) > 0 {
		time.AfterFunc(linkTick, l.carry)
	}
}

// expectAtMost fails the test if the link has carried more than a multiple of what had to cross it.
func (l *slowLink) expectAtMost(t *testing.T, times, neededBytes int) {
	t.Helper()
	if carried := int(l.carried.Load()); carried > times*neededBytes {
		t.Errorf("the link carried %d bytes for %d", carried, neededBytes)
	}
}

// createSmall makes shards that go in the log, 200 in a commit, and returns their size.
func (s *stage) createSmall(node, commits int) (bytes int) {
	s.t.Helper()
	for c := range commits {
		var writes []string
		for i := range 200 {
			writes = append(writes, fmt.Sprintf("put doc%d.%d %s", c, i, strings.Repeat("x", 1000)))
		}
		s.mustAccept(fmt.Sprintf("task%d %s node=%d", c, strings.Join(writes, " + "), node))
		time.Sleep(20 * time.Millisecond)
	}
	return commits * 200 * 1000
}

func TestANodeOnASlowLinkCatchesUpWithTheLog(t *testing.T) {
	link := newSlowLink(3) // which is no member
	play(t, nodetest.Options{Nodes: 4, Configure: link.attach}, func(s *stage) {
		s.Stop(3)
		missed := s.createSmall(0, 40)
		link.bytesPerSecond.Store(1 << 20)
		s.restart(3)
		link.expectAtMost(s.t, 2, missed)
	})
}

func TestANodeOnASlowLinkGetsItsShareOfThePartitions(t *testing.T) {
	link := newSlowLink(1)
	play(t, nodetest.Options{Configure: link.attach}, func(s *stage) {
		stored := s.createSmall(0, 30)
		link.bytesPerSecond.Store(100 << 10)
		s.awaitShare(s.Add())
		link.expectAtMost(s.t, 1, stored)
	})
}

func TestANodeOnASlowLinkFetchesTheBodiesThatItLacks(t *testing.T) {
	link := newSlowLink(3)
	play(t, nodetest.Options{Nodes: 4, Configure: link.attach}, func(s *stage) {
		s.Stop(3)
		s.create(0, manyShards, 20_000)
		link.bytesPerSecond.Store(100 << 10)
		s.restart(3)
		link.expectAtMost(s.t, 1, manyShards*20_000)
	})
}

func TestALargeShardIsReadOverASlowLink(t *testing.T) {
	link := newSlowLink(5)
	play(t, nodetest.Options{Nodes: 6, Configure: link.attach}, func(s *stage) {
		const shards, bytes = 6, 1 << 20
		s.create(0, shards, bytes)
		time.Sleep(time.Second)
		link.bytesPerSecond.Store(2 << 20)
		for i := range shards {
			if answer := s.Do(fmt.Sprintf("reader get doc%d node=5", i)); len(answer) < bytes {
				s.t.Fatalf("doc%d: %s", i, answer)
			}
			time.Sleep(time.Second)
		}
		if link.carried.Load() < bytes {
			s.t.Error("the node had every shard itself")
		}
	})
}
