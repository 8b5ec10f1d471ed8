package admission

import (
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// countedPeers only count what they are sent.
type countedPeers struct {
	addresses      []string
	asks, messages atomic.Int64
	changes        atomic.Int64
}

func (p *countedPeers) Addresses() []string        { return p.addresses }
func (p *countedPeers) Listen(func(string, *News)) {}
func (p *countedPeers) Send(_ string, news *News) {
	if p.messages.Add(1); news.asks {
		p.asks.Add(1)
	}
	p.changes.Add(int64(len(news.changes)))
}

func TestNewsOfAnOverloadedClusterDoesNotGrowWithItsSize(t *testing.T) {
	for _, nodes := range []int{12, 48, 120} {
		synctest.Test(t, func(t *testing.T) {
			const seconds, perSecond = 20, 1000
			peers := new(countedPeers)
			for i := range nodes - 1 {
				peers.addresses = append(peers.addresses, strconv.Itoa(i))
			}
			c := New(Config{Peers: peers})
			c.gossip.roaming.found.Store(true)
			asked := int64(0)
			for key := range uint64(seconds * perSecond) {
				c.gossip.ask()
				if synctest.Wait(); peers.asks.Load() > asked { // the others ask as often as this node does
					asked = peers.asks.Load()
					for _, from := range peers.addresses {
						c.hear(from, &News{asks: true})
					}
				}
				c.gossip.tell(key, begun, 0)
				time.Sleep(time.Second / perSecond)
			}
			time.Sleep(2 * time.Second)
			synctest.Wait()
			if all := peers.messages.Load() * int64(nodes) / seconds; all > 20_000 {
				t.Errorf("%d nodes send %d messages a second", nodes, all)
			}
			if got, want := peers.changes.Load(), int64(seconds*perSecond*(nodes-1)); got != want {
				t.Errorf("%d nodes were told of %d changes, and not %d", nodes-1, got, want)
			}
		})
	}
}
