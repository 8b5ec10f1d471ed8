package faulttest

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// staleReader leaves a session that has been rejected for a shard, and returns its path for that.
func (c *cluster) staleReader(name string) string {
	ann, bob := "/s/ann-"+name+"/v1/shards/"+name, "/s/bob-"+name+"/v1/shards/"+name
	c.expect(http.StatusOK, 0, "PUT", ann, "old", "old")
	c.expect(http.StatusOK, 0, "GET", bob, "", "")
	c.expect(http.StatusOK, 0, "PUT", ann, "new", "new")
	c.expect(http.StatusConflict, 0, "PUT", bob, "1", "old, and more")
	return bob
}

// loseInput has a socket drop every packet, until it is closed. With a filter it stands for a lossy network, and needs no rights.
func loseInput(t *testing.T, conn net.Conn) (stop func()) {
	control := func(f func(fd int) error) {
		raw, err := conn.(syscall.Conn).SyscallConn()
		must(t, err)
		must(t, raw.Control(func(fd uintptr) { must(t, f(int(fd))) }))
	}
	control(func(fd int) error {
		dropAll := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &dropAll})
	})
	return func() {
		control(func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) })
	}
}

func TestProxyProvesNoAnswerThatItsClientGaveUpOn(t *testing.T) {
	c := clusterForProxy(t, "--balancers=127.0.0.1")
	p := c.proxyTo(c.nodes[0].URL)
	var readers []string
	for i, header := range []string{"", sayClose} {
		for _, lossEnds := range []bool{true, false} {
			bob := c.staleReader(fmt.Sprint(i, "-", lossEnds))
			conn := p.send("")
			endLoss := loseInput(t, conn)
			p.say(conn, strings.Replace(get(bob), "Host", header+"Host", 1))
			time.Sleep(time.Second)
			if lossEnds {
				endLoss()
			}
			must(t, conn.Close())
			readers = append(readers, bob)
		}
	}
	time.Sleep(5 * time.Second) // for the node to make up its mind
	for _, bob := range readers {
		if status := p.ask("PUT", bob, "old, and more").status; status == http.StatusOK {
			t.Errorf("the stale write of %s was accepted", bob)
		}
	}
}

func TestProxyProvesTheAnswerOfAClientThatClosesSoonOrLate(t *testing.T) {
	c := clusterForProxy(t, "--balancers=127.0.0.1")
	relayed, direct := c.proxyTo(c.nodes[0].URL), &proxy{t: t, address: strings.TrimPrefix(c.nodes[0].URL, "http://")}
	for i, p := range []*proxy{relayed, direct} {
		for _, late := range []time.Duration{0, 300 * time.Millisecond} {
			bob := c.staleReader(fmt.Sprint(i, "-", late))
			conn := p.send(get(bob))
			p.expectOn(conn, http.StatusOK)
			time.Sleep(late)
			must(t, conn.Close())
			c.await("the agent gets through with no other fetch", func() bool { return relayed.ask("PUT", bob, "new, and more").status == http.StatusOK })
		}
	}
}
