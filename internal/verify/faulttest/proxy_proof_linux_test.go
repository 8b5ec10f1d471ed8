package faulttest

import (
	"bufio"
	"errors"
	"fmt"
	"io"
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

// loseInput has a socket drop the packets that have data. With a filter it stands for a lossy network, and needs no rights.
func loseInput(t *testing.T, conn net.Conn) (stop func()) {
	control := func(f func(fd int) error) {
		raw, err := conn.(syscall.Conn).SyscallConn()
		must(t, err)
		must(t, raw.Control(func(fd uintptr) { must(t, f(int(fd))) }))
	}
	control(func(fd int) error {
		const longestHeader = 60
		program := []unix.SockFilter{
			{Code: unix.BPF_LD | unix.BPF_LEN},
			{Code: unix.BPF_JMP | unix.BPF_JGT, K: longestHeader, Jt: 1},
			{Code: unix.BPF_RET, K: longestHeader},
			{Code: unix.BPF_RET},
		}
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	})
	return func() {
		control(func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) })
	}
}

func TestProxyProvesNoAnswerThatItsClientGaveUpOn(t *testing.T) {
	c := clusterForProxy(t, "--balancers=127.0.0.1")
	p := c.proxyTo(c.nodes[0].URL)
	var readers []string
	var giveUps []func()
	for i, header := range []string{"", sayClose, "", sayClose} {
		bob, conn := c.staleReader(fmt.Sprint(i)), p.send("")
		endLoss := loseInput(t, conn)
		p.say(conn, strings.Replace(get(bob), "Host", header+"Host", 1))
		readers, giveUps = append(readers, bob), append(giveUps, func() {
			endLoss()
			must(t, conn.Close())
		})
	}
	time.Sleep(2 * time.Second)
	for _, giveUp := range giveUps {
		giveUp()
	}
	time.Sleep(3 * time.Second) // for the node to make up its mind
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
			for _, how := range []int{syscall.SHUT_RDWR, syscall.SHUT_WR} { // some keep the socket for a farewell
				bob := c.staleReader(fmt.Sprint(i, "-", late, "-", how))
				c.await("the agent gets through", func() bool {
					conn := p.send(get(bob))
					p.expectOn(conn, http.StatusOK)
					if time.Sleep(late); how == syscall.SHUT_WR {
						must(t, conn.(*net.TCPConn).CloseWrite())
					} else {
						must(t, conn.Close())
					}
					time.Sleep(3 * late)
					return relayed.ask("PUT", bob, "new, and more").status == http.StatusOK
				})
			}
		}
	}
}

func TestProxyLeavesTheConnectionOpenForAClientThatAlwaysClosesTooLate(t *testing.T) {
	c := clusterForProxy(t, "--balancers=127.0.0.1")
	p, bob := c.proxyTo(c.nodes[0].URL), c.staleReader("slow")
	const plan = "PUT %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: 4\r\n\r\nplan"
	c.await("the agent gets through", func() bool {
		conn := p.send(get(bob))
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		must(t, err)
		time.Sleep(3 * time.Second)
		if must(t, answer.Body.Close()); !answer.Close {
			p.say(conn, fmt.Sprintf(plan, bob))
			return p.statusFrom(bufio.NewReader(conn)) == http.StatusOK
		}
		must(t, conn.Close())
		if p.ask("PUT", bob, "plan").status == http.StatusOK {
			t.Fatal("a close that could have been a timeout was proof")
		}
		return false
	})
}

func TestProxyGivesNoTimeForWhatHadPassedItBeforeTheAnswerEnded(t *testing.T) {
	c := clusterForProxy(t, "--balancers=127.0.0.1")
	p, bob := c.proxyTo(c.nodes[0].URL), c.staleReader("large")
	c.expect(http.StatusOK, 0, "PUT", "/s/ann-large/v1/shards/large", "larger", strings.Repeat("x", 2<<20))
	conn := p.send(get(bob))
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	must(t, err)
	_, err = io.Copy(io.Discard, answer.Body)
	must(t, errors.Join(err, answer.Body.Close()))
	time.Sleep(2500 * time.Millisecond) // as a client does that waits for the last packets
	must(t, conn.Close())
	time.Sleep(3 * time.Second) // for the node to make up its mind
	if p.ask("PUT", bob, "plan").status == http.StatusOK {
		t.Error("a close that could have been a timeout was proof")
	}
}
