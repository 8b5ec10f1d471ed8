package httpapi

import (
	"cmp"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"readgate/internal/server/api"
	"readgate/internal/server/http1"
	"readgate/internal/server/identity"
)

// A node can be an agent's HTTP proxy, so that HTTP_PROXY is all that a launcher sets.
// It then answers in the name of the hosts that its operator has listed, and refuses all
// others. Nothing in this package opens a connection, so no request is ever forwarded.

// host returns the name by which the request addresses this node.
func (t *target) host(h *http1.Header) string {
	return identity.HostOf(cmp.Or(t.authority, string(h.Host())))
}

// isNamed reports whether the operator has said that this node answers to a host.
func (c *Config) isNamed(host string) bool {
	return host != "" && (slices.ContainsFunc(c.AllowedHosts, func(h string) bool { return identity.HostOf(h) == host }) ||
		slices.ContainsFunc(c.ShardMounts, func(m ShardMount) bool { return m.Host == host }))
}

// checkProxied refuses a request that asks this node, as a proxy, for another host.
func (c *conn) checkProxied(h *http1.Header, t *target) *api.Problem {
	if h.IsConnect() {
		*t = target{authority: t.path}
	}
	if tunnel := c.peer.Tunnel; tunnel != nil && t.authority == "" {
		t.authority = tunnel.Host
	}
	if t.authority == "" {
		return nil
	}
	cfg, host := &c.server.cfg, t.host(h)
	address, _ := netip.ParseAddr(host)
	if cfg.isNamed(host) || identity.IsLocalhost(host) || address.IsLoopback() || host == identity.HostOf(cfg.OwnHost) || host == identity.HostOf(c.LocalAddr().String()) {
		return nil
	}
	return api.Problemf(api.Forbidden, "This proxy forwards nothing, and does not answer for the host %.80q: reach that host directly, by listing it in NO_PROXY, or have the operator name it in --mount or --allowed-hosts.", host)
}

// challenge makes a 407 of a problem that proxy credentials would mend.
// Some clients, such as Java's, send theirs only when they are asked in this way.
func (x *exchange) challenge(p *api.Problem) {
	switch {
	case x.target.authority == "" || x.conn.peer.Tunnel != nil:
		return
	case p.Code == api.Unauthorized && x.token.Secret == "":
		p.Detail = "This proxy needs a token: give its URL as http://{session}:{token}@host:port."
	case p.Code == api.NoSession && len(new(x.head()).ProxyAuthorization()) == 0:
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
	new(x.head()).OpenTunnel(x.target.authority)
	x.req.OpenTunnel()
	x.begin(http.StatusOK)
	x.send("", nil)
	return nil
}
