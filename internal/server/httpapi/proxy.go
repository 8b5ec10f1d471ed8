package httpapi

import (
	"bytes"
	"cmp"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"readgate/internal/server/api"
)

// A node can be an agent's HTTP proxy, so that HTTP_PROXY is all that a launcher sets.
// It then answers in the name of the hosts that its operator has listed, and refuses all
// others. Nothing in this package opens a connection, so no request is ever forwarded.

// A tunnel is what a connection's CONNECT said. Some clients open one even for plain
// HTTP, and send their proxy credentials only then. Its far end is this node.
type tunnel struct {
	host          string
	authorization []byte
	// A proxy in between adds its headers only to the CONNECT.
	proxied, fromLoopback bool
}

// hostOf returns the name in host[:port], as it is compared.
func hostOf(authority string) string {
	return strings.TrimSuffix(strings.ToLower((&url.URL{Host: authority}).Hostname()), ".")
}

// host returns the name by which the request addresses this node.
func (x *exchange) host() string {
	return hostOf(cmp.Or(x.target.authority, string(x.req.Header.Host())))
}

// isNamed reports whether the operator has said that this node answers to a host.
func (c *Config) isNamed(host string) bool {
	return host != "" && (slices.ContainsFunc(c.AllowedHosts, func(h string) bool { return hostOf(h) == host }) ||
		slices.ContainsFunc(c.ShardMounts, func(m ShardMount) bool { return m.Host == host }))
}

func isLocalhost(host string) bool {
	return host == "localhost" || strings.HasSuffix(host, ".localhost")
}

// checkProxied refuses a request that asks this node, as a proxy, for another host.
func (x *exchange) checkProxied() *api.Problem {
	if x.req.Header.IsConnect() {
		x.target = target{authority: x.target.path}
	}
	if tunnel := x.conn.tunnel; tunnel != nil && x.target.authority == "" {
		x.target.authority = tunnel.host
	}
	if x.target.authority == "" {
		return nil
	}
	cfg, host := &x.server.cfg, x.host()
	address, _ := netip.ParseAddr(host)
	if cfg.isNamed(host) || isLocalhost(host) || address.IsLoopback() || host == hostOf(cfg.OwnHost) || host == hostOf(x.conn.LocalAddr().String()) {
		return nil
	}
	return api.Problemf(api.Forbidden, "This proxy forwards nothing, and does not answer for the host %.80q: reach that host directly, by listing it in NO_PROXY, or have the operator name it in --mount or --allowed-hosts.", host)
}

// proxyAuthorization returns the credentials that were meant for this node as a proxy.
func (x *exchange) proxyAuthorization() []byte {
	value := x.req.Header.Peek("Proxy-Authorization")
	if len(value) == 0 && x.conn.tunnel != nil {
		return x.conn.tunnel.authorization
	}
	return value
}

// onProxysConnection reports whether the request, or the tunnel that it is in, came through another proxy.
func (x *exchange) onProxysConnection() bool {
	return x.cameThroughProxy() || x.conn.tunnel != nil && x.conn.tunnel.proxied
}

// challenge makes a 407 of a problem that proxy credentials would mend.
// Some clients, such as Java's, send theirs only when they are asked in this way.
func (x *exchange) challenge(p *api.Problem) {
	switch {
	case x.target.authority == "" || x.conn.tunnel != nil:
		return
	case p.Code == api.Unauthorized && x.token.value == "":
		p.Detail = "This proxy needs a token: give its URL as http://{session}:{token}@host:port."
	case p.Code == api.NoSession && len(x.proxyAuthorization()) == 0:
		p.Detail = "This proxy needs your session's name: give its URL as http://{session}:{token}@host:port, with any password if you have no token."
	default:
		return
	}
	p.Status, p.Title = http.StatusProxyAuthRequired, http.StatusText(http.StatusProxyAuthRequired)
}

// openTunnel answers a CONNECT. Each request inside is identified and checked like any other.
func (x *exchange) openTunnel() *api.Problem {
	if strings.HasSuffix(x.target.authority, ":443") {
		return api.Problemf(api.Forbidden, "This proxy answers only http:// URLs: for https://, point the host's name at the node, and give the node a certificate for it.")
	}
	x.conn.tunnel = &tunnel{
		host: x.target.authority, authorization: bytes.Clone(x.proxyAuthorization()),
		proxied: x.onProxysConnection(), fromLoopback: x.fromLoopback(),
	}
	x.req.OpenTunnel()
	x.begin(http.StatusOK)
	x.send("", nil)
	return nil
}
