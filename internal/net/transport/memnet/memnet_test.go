package memnet_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/net/transport"
	"readgate/internal/net/transport/memnet"
)

type node struct {
	transport.Network
	mu    sync.Mutex
	heard []string
}

func (n *node) Receive(_ string, frame []byte) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.heard = append(n.heard, string(frame))
}

func (n *node) Lost(peer string) { n.Receive(peer, []byte("lost "+peer)) }

func (n *node) say(to, text string) bool { return n.Send(to, transport.Control, []byte(text)) }

// after returns what the node has heard by the end of d, since it was last asked.
func (n *node) after(d time.Duration) []string {
	time.Sleep(d)
	synctest.Wait()
	n.mu.Lock()
	defer n.mu.Unlock()
	heard := n.heard
	n.heard = nil
	return heard
}

func (n *node) expect(t *testing.T, d time.Duration, want ...string) {
	t.Helper()
	if got := n.after(d); !slices.Equal(got, want) {
		t.Errorf("heard %q, want %q", got, want)
	}
}

func attach(net *memnet.Net, address string) *node {
	n := &node{Network: net.Attach(address)}
	n.Listen(n)
	return n
}

func withPair(t *testing.T, seed uint64, test func(t *testing.T, net *memnet.Net, a, b *node)) {
	synctest.Test(t, func(t *testing.T) {
		net := memnet.New(seed)
		defer net.Close()
		test(t, net, attach(net, "a"), attach(net, "b"))
	})
}

func TestDelayAndPauseKeepOrder(t *testing.T) {
	withPair(t, 1, func(t *testing.T, net *memnet.Net, a, b *node) {
		net.SetPath("a", "b", memnet.Conditions{Delay: time.Second, Jitter: time.Second})
		a.say("b", "1")
		a.say("b", "2")
		a.say("b", "3")
		b.expect(t, time.Second-1)
		b.expect(t, time.Second+1, "1", "2", "3")

		net.Pause("b")
		a.say("b", "to")
		b.say("a", "from")
		a.expect(t, time.Hour)
		b.expect(t, 0)
		net.Resume("b")
		a.expect(t, 0, "from")
		b.expect(t, 0, "to")
	})
}

func TestACutIsOneWayAndAPartitionBoth(t *testing.T) {
	withPair(t, 1, func(t *testing.T, net *memnet.Net, a, b *node) {
		exchange := func(atA, atB []string) {
			t.Helper()
			a.say("b", "x")
			b.say("a", "x")
			a.expect(t, time.Second, atA...)
			b.expect(t, 0, atB...)
		}
		x := []string{"x"}
		net.Cut("a", "b")
		exchange(x, nil)
		net.Partition([]string{"a"}, []string{"b"})
		exchange(nil, nil)
		net.Heal()
		exchange(x, x)
	})
}

func TestACrashIsAnnouncedAndAPowerLossIsNot(t *testing.T) {
	withPair(t, 1, func(t *testing.T, net *memnet.Net, a, b *node) {
		b.say("a", "last words")
		net.Crash("b")
		if a.say("b", "unheard") || b.say("a", "unsaid") {
			t.Error("a frame was taken to or from a crashed node")
		}
		a.expect(t, time.Second, "last words", "lost b")

		b = attach(net, "b")
		a.say("b", "welcome")
		b.expect(t, time.Second, "welcome")
		net.PowerOff("b")
		if !a.say("b", "unheard") {
			t.Error("the sender knew of the power loss")
		}
		a.expect(t, time.Hour)
		b.expect(t, 0)
	})
}

func TestFaultsFollowFromTheSeed(t *testing.T) {
	const frames = 1000
	run := func(seed uint64) (heard []string) {
		withPair(t, seed, func(_ *testing.T, net *memnet.Net, a, b *node) {
			net.SetConditions(memnet.Conditions{Jitter: time.Millisecond, Loss: 0.1, Duplicate: 0.1, Reorder: 0.1})
			for i := range frames {
				a.say("b", fmt.Sprintf("%04d", i))
			}
			heard = b.after(time.Second)
		})
		return heard
	}
	heard := run(1)
	if !slices.Equal(heard, run(1)) || slices.Equal(heard, run(2)) {
		t.Error("what arrives does not follow from the seed")
	}
	if distinct := len(slices.Compact(slices.Sorted(slices.Values(heard)))); distinct == frames || distinct == len(heard) || slices.IsSorted(heard) {
		t.Errorf("%d frames arrived, %d of them distinct, in order: %v", len(heard), distinct, slices.IsSorted(heard))
	}
}
