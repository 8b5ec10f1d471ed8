package identity

import (
	"bytes"
	"crypto/x509"
	"net"
	"strings"
	"time"

	"readgate/internal/server/access"
	"readgate/internal/server/http1"
)

// A Head is all that decides who sent a request.
type Head struct {
	Header *http1.Header
	URL    URL
	Peer   *Peer
	Route  Route
	// Arrived is when its last bytes came. A pipelined request is dated earlier, which must not make a token last.
	Arrived time.Time
}

// A URL has the parts of a request's URL that can name its sender, all still percent-encoded.
type URL struct {
	Base           string // the /s/{session} and /t/{token} that came first
	Session, Token string
	Query          string
	// These are set only for a request of S3: all of its path, and its host without the bucket.
	SignedPath, Endpoint string
	ForProxy             bool // the client uses this node as its HTTP proxy
}

// A Route says who a request's path is for.
type Route uint8

// The kinds of route.
const (
	ForAgents    Route = iota // it acts in a session
	ForOperators              // it needs no session, and so does not wait for the cluster's settings
	ForWatchers               // the same, and it only shows health, for which an old copy of the tokens will do
	ForNobody                 // it opens a tunnel, or is refused
)

func (r Route) isOperators() bool { return r == ForOperators || r == ForWatchers }

// A Conn is the connection that a request came on.
type Conn interface {
	RemoteAddr() net.Addr
	PeerCertificate() *x509.Certificate
	// OnLoopback reports whether the listener is on loopback, and no balancer has named a client that is not.
	OnLoopback() bool
}

// A Peer is a connection, with what its earlier requests have said.
type Peer struct {
	Conn
	Tunnel *Tunnel // nil unless the client has sent a CONNECT

	origin    uint64         // see Origin
	signer    *access.Signer // of its last signed request. A whole fleet may have one access key, and a token for each agent
	misSigned bool           // the last signature that was searched for is by no token
}

// searcher returns under which name the peer waits its turn to have a signature searched for. All that have signed wrongly share one.
func (p *Peer) searcher() string {
	if p.misSigned {
		return ""
	}
	address := p.RemoteAddr().String()
	return address[:strings.LastIndexByte(address, ':')+1]
}

// A Tunnel is what a connection's CONNECT said. Some clients open one even for plain
// HTTP, and send their proxy credentials only then. Its far end is this node.
type Tunnel struct {
	Host          string
	authorization []byte
	signs         signs // a proxy in between adds its headers only to the CONNECT
}

// OpenTunnel makes the head of a CONNECT count for every later request of its connection.
func (h *Head) OpenTunnel(host string) {
	h.Peer.Tunnel = &Tunnel{host, bytes.Clone(h.ProxyAuthorization()), h.signs()}
}

// ProxyAuthorization returns the credentials that were meant for this node as a proxy.
func (h *Head) ProxyAuthorization() []byte {
	value := h.Header.Peek("Proxy-Authorization")
	if len(value) == 0 && h.Peer.Tunnel != nil {
		return h.Peer.Tunnel.authorization
	}
	return value
}

// Clone returns a head that outlives its request, and that another goroutine may use.
func (h *Head) Clone() *Head {
	clone := &Head{new(http1.Header), h.URL, new(*h.Peer), h.Route, h.Arrived}
	h.Header.CopyTo(clone.Header)
	return clone
}
