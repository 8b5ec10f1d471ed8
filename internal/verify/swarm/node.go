package swarm

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"readgate/internal/base/wait"
	"readgate/internal/net/socket"
	"readgate/internal/verify/history"
)

const (
	// headerBytes holds an answer's header. It is small so that the body is
	// read past it, straight into a pooled buffer.
	headerBytes      = 2048
	spareConnections = 4096 // per node, for agents that keep none of their own
	dialTimeout      = 2 * time.Second
	probeInterval    = 250 * time.Millisecond
	// routeInterval is how often a node that is up is asked whether it wants agents.
	routeInterval = 5 * time.Second
	// trustedIdle is how long a connection is taken to be open without a look.
	trustedIdle = 500 * time.Millisecond
)

// A node is one server that agents may use.
type node struct {
	url   *url.URL
	tls   *tls.Config // nil for plain HTTP
	spare chan *connection
	// down steers requests away from the moment the node is out of reach until it says that it is ready.
	// A load balancer asks only whether it can serve, so balanced agents go by unrouted.
	down, unrouted atomic.Bool
	// spared is set from when the node is ready, but tells load balancers to send agents elsewhere, until it stops telling them so.
	spared atomic.Bool
}

func (n *node) fail() {
	n.down.Store(true)
	n.unrouted.Store(true)
}

type connection struct {
	net.Conn
	in     *bufio.Reader
	node   *node
	hungUp func() bool
	used   time.Time // when its last request began
	// readNanos are the starts of the last two GETs that were answered on it, the older first.
	readNanos [2]int64
}

// lookMargin allows for a node that was slow to look at a socket again.
const lookMargin = time.Second

// date bounds the node's doubt of when a request on the connection arrived. A stall that began
// before the older GET was sent must have ended, and the node has heard of all that came before.
func (c *connection) date(op *history.Op) {
	switch {
	case op.Kind == history.Get && answered(op):
		c.readNanos = [2]int64{c.readNanos[1], op.StartNanos}
	case op.Kind >= history.Commit && c.readNanos[0] != 0:
		op.NotBeforeNanos = c.readNanos[0] - int64(lookMargin)
	}
}

// closedByServer looks for the end of a connection that has lain idle, as HTTP
// libraries do before they use one again.
func (c *connection) closedByServer() bool {
	return time.Since(c.used) >= trustedIdle && c.hungUp()
}

func newNode(rawURL string, config *tls.Config) (*node, error) {
	u, err := url.Parse(strings.TrimSuffix(rawURL, "/"))
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, fmt.Errorf("%q is not an http:// or https:// URL", rawURL)
	}
	n := &node{url: u, spare: make(chan *connection, spareConnections)}
	if u.Scheme == "https" {
		n.tls = cmp.Or(config, &tls.Config{})
	}
	return n, nil
}

func (n *node) dial() (*connection, error) {
	dialer := &net.Dialer{Timeout: dialTimeout, KeepAlive: -1}
	address := net.JoinHostPort(n.url.Hostname(), cmp.Or(n.url.Port(), n.url.Scheme))
	var conn net.Conn
	var err error
	if n.tls != nil {
		conn, err = tls.DialWithDialer(dialer, "tcp", address, n.tls)
	} else {
		conn, err = dialer.Dial("tcp", address)
	}
	if err != nil {
		return nil, err
	}
	c := &connection{Conn: conn, in: bufio.NewReaderSize(conn, headerBytes), node: n, used: time.Now()}
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	c.hungUp = func() bool { return socket.HungUp(conn) }
	return c, nil
}

func (n *node) closeSpares() {
	for {
		select {
		case c := <-n.spare:
			c.Close()
		default:
			return
		}
	}
}

// watch keeps spared up to date, and clears down whenever the node is ready again, until ctx ends.
func (n *node) watch(ctx context.Context) {
	prober := &http.Client{Timeout: dialTimeout, Transport: &http.Transport{TLSClientConfig: n.tls.Clone(), DisableKeepAlives: true}}
	status := func(path string) int {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, n.url.JoinPath(path).String(), nil) // the URL has been parsed
		answer, err := prober.Do(request)
		if err != nil {
			return 0
		}
		answer.Body.Close()
		return answer.StatusCode
	}
	var asked time.Time
	for ; ctx.Err() == nil; wait.For(ctx, probeInterval) {
		if n.down.Load() {
			if n.unrouted.Load() {
				n.closeSpares()
			}
			n.down.Store(status("readyz") != http.StatusOK)
			n.unrouted.Store(n.down.Load() && status("routez") != http.StatusOK)
		} else {
			n.unrouted.Store(false)
		}
		if !n.unrouted.Load() && time.Since(asked) >= routeInterval {
			// The second look at /routez tells a node that is spared from one that has only just become ready.
			if route := status("routez"); route == http.StatusOK {
				n.spared.Store(false)
			} else if route == http.StatusServiceUnavailable && status("readyz") == http.StatusOK && status("routez") == route {
				n.spared.Store(true)
			}
			asked = time.Now()
		}
	}
}
