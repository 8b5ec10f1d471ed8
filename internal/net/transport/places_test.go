package transport

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A podNetwork gives each start of a node an IP of its own. Its DNS never learns of any but the first.
type podNetwork struct {
	t              *testing.T
	dns, listeners sync.Map
	pods           map[string]peer
}

type addressedConn struct {
	net.Conn
	remote string
}

func (c addressedConn) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(c.remote))
}

func (n *podNetwork) stop(name string) []Place {
	old, ran := n.pods[name]
	if !ran {
		return nil
	}
	_ = old.Close()
	return old.Places()
}

func (n *podNetwork) start(name string, host int, kept []Place) {
	ip := fmt.Sprintf("10.0.0.%d:1", host)
	l := &pipeListener{conns: make(chan net.Conn), closed: make(chan struct{})}
	n.listeners.Store(ip, l)
	n.dns.LoadOrStore(name, ip)
	dial := func(ctx context.Context, _, address string) (net.Conn, error) {
		if resolved, isName := n.dns.Load(address); isName {
			address = resolved.(string)
		}
		var answers chan net.Conn // an IP that has been given up is silent
		if called, exists := n.listeners.Load(address); exists {
			answers = called.(*pipeListener).conns
		}
		near, far := bufferedPipe()
		select {
		case answers <- addressedConn{far, ip}:
			return addressedConn{near, address}, nil
		case <-ctx.Done():
			_, _ = near.Close(), far.Close()
			return nil, ctx.Err()
		}
	}
	n.pods[name] = start(n.t, l, Config{Address: name, Dial: dial, Places: kept, BackingOff: func(net.Conn) bool { return false }})
}

// connect fails unless each node's frames reach the one that they are for within a few seconds, and no other.
func (n *podNetwork) connect() {
	n.t.Helper()
	arrived := map[string]bool{}
	for range 40 {
		for from, p := range n.pods {
			for to := range n.pods {
				if to != from {
					p.Send(to, Control, []byte(to))
				}
			}
		}
		time.Sleep(100 * time.Millisecond)
		for name, p := range n.pods {
			for len(p.frames) > 0 {
				got := <-p.frames
				if arrived[got.from+name] = true; string(got.frame) != name {
					n.t.Fatalf("%s got a frame for %s", name, got.frame)
				}
			}
		}
	}
	if len(arrived) != len(n.pods)*(len(n.pods)-1) {
		n.t.Fatalf("only these connect: %v", arrived)
	}
}

func TestNodesFindEachOtherThoughTheirNamesAreStale(t *testing.T) {
	for name, restart := range map[string]func(n *podNetwork, name string, turn int){
		"new IPs":                      func(n *podNetwork, name string, turn int) { n.start(name, 10+turn, n.stop(name)) },
		"the IP that another has left": func(n *podNetwork, name string, turn int) { n.start(name, turn, n.stop(name)) },
		"a lost volume": func(n *podNetwork, name string, turn int) {
			kept := n.stop(name)
			if turn == 1 {
				kept = nil // so it must be told where the first has gone
			}
			n.start(name, 10+turn, kept)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n, names := &podNetwork{t: t, pods: map[string]peer{}}, []string{"a:1", "b:1", "c:1"}
				for i, name := range names {
					n.start(name, 1+i, nil)
				}
				n.connect()
				for turn, name := range names {
					restart(n, name, turn)
					n.connect()
				}
			})
		})
	}
}

// bufferedPipe lets both ends write before they read, as a greeting does.
func bufferedPipe() (near, far net.Conn) {
	near, nearRelay := net.Pipe()
	far, farRelay := net.Pipe()
	go new(switchboard).relay(farRelay, nearRelay, near)
	go new(switchboard).relay(nearRelay, farRelay, far)
	return near, far
}
