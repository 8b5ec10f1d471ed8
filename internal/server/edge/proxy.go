package edge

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

// Host returns the name by which the request addresses this node.
func (t *Target) Host(h *http1.Header) string {
	return identity.HostOf(cmp.Or(t.Authority, string(h.Host())))
}

// IsNamed reports whether the operator has said that this node answers to a host.
func (c *Config) IsNamed(host string) bool {
	return host != "" && slices.ContainsFunc(c.AllowedHosts, func(h string) bool { return identity.HostOf(h) == host })
}

// checkProxied refuses a request that asks this node, as a proxy, for another host.
func (c *conn) checkProxied(h *http1.Header, t *Target) *api.Problem {
	if h.IsConnect() {
		*t = Target{Authority: t.Path}
	}
	if tunnel := c.peer.Tunnel; tunnel != nil && t.Authority == "" {
		t.Authority = tunnel.Host
	}
	if t.Authority == "" {
		return nil
	}
	cfg, host := &c.server.cfg, t.Host(h)
	address, _ := netip.ParseAddr(host)
	if cfg.IsNamed(host) || identity.IsLocalhost(host) || address.IsLoopback() || host == identity.HostOf(cfg.OwnHost) || host == identity.HostOf(c.LocalAddr().String()) {
		return nil
	}
	return api.Problemf(api.Forbidden, "This proxy forwards nothing, and does not answer for the host %.80q: reach that host directly, by listing it in NO_PROXY, or have the operator name it in --mount or --allowed-hosts.", host)
}

// challenge makes a 407 of a problem that proxy credentials would mend.
// Some clients, such as Java's, send theirs only when they are asked in this way.
func (x *Exchange) challenge(p *api.Problem) {
	switch {
	case x.Target.Authority == "" || x.conn.peer.Tunnel != nil:
		return
	case p.Code == api.Unauthorized && x.Token.Secret == "":
		p.Detail = "This proxy needs a token: give its URL as http://{session}:{token}@host:port."
	case p.Code == api.NoSession && len(new(x.head()).ProxyAuthorization()) == 0:
		p.Detail = "This proxy needs your session's name: give its URL as http://{session}:{token}@host:port, with any password if you have no token."
	default:
		return
	}
	p.Status, p.Title = http.StatusProxyAuthRequired, http.StatusText(http.StatusProxyAuthRequired)
}

// OpenTunnel answers a CONNECT. Each request inside is identified and checked like any other.
func OpenTunnel(x *Exchange) *api.Problem {
	if strings.HasSuffix(x.Target.Authority, ":443") {
		return api.Problemf(api.Forbidden, "This proxy answers only http:// URLs: for https://, point the host's name at the node, and give the node a certificate for it.")
	}
	new(x.head()).OpenTunnel(x.Target.Authority)
	x.Req.OpenTunnel()
	x.Begin(http.StatusOK)
	x.Send("", nil)
	return nil
}
