package http1

import (
	"bufio"
	"bytes"
	"errors"
	"net"
	"os"

	"github.com/pires/go-proxyproto"
)

// A TCP balancer names its client in a header of the PROXY protocol, ahead of the client's bytes. Only the
// library's parser is used: its listener would hide the socket, from which requests are dated and answers watched.
//
// A listed peer may leave the header out, so that commands work on a balancer's own host. Its connection then
// has no client's address. Whoever could forge a header in that way could as well name the session in the URL.

// balancerAddr is the address of a balancer that has named no client.
type balancerAddr struct{ net.Addr }

func (c *Conn) isFromBalancer() bool {
	peer, ok := c.socket.RemoteAddr().(*net.TCPAddr)
	return ok && c.server.cfg.Balancers.Contains(peer.AddrPort().Addr())
}

// readProxyHeader reports whether the connection can go on.
func (c *Conn) readProxyHeader() bool {
	c.client = balancerAddr{c.socket.RemoteAddr()}
	in := bufio.NewReader(c.socket)
	if _, err := in.Peek(1); err != nil {
		return errors.Is(err, os.ErrDeadlineExceeded) // a balancer sends its header at once
	}
	c.dateRequest() // by the first read, which may have had its first byte
	header, err := proxyproto.Read(in)
	if err != nil && !errors.Is(err, proxyproto.ErrNoProxyProtocol) {
		return false
	}
	if err == nil && header.Command.IsProxy() {
		if client, _, ok := header.TCPAddrs(); ok {
			c.client, c.loopback = client, c.loopback && client.IP.IsLoopback()
		}
	}
	rest, _ := in.Peek(in.Buffered())
	if c.records != nil {
		c.records.ahead = bytes.Clone(rest)
	} else {
		c.pending = bytes.Clone(rest)
	}
	return true
}
