package httpapi

import (
	"bytes"
	"net/netip"

	"readgate/internal/server/api"
)

// checkHost stops a web page that has pointed its own name at loopback, and so
// passes for the same origin. Such a page has no token.
func (x *exchange) checkHost() *api.Problem {
	c := x.conn
	if !c.OnLoopback() || string(x.req.Header.Host()) == c.checkedHost {
		return nil
	}
	host := hostOf(string(x.req.Header.Host()))
	_, notIP := netip.ParseAddr(host)
	if notIP != nil && !isLocalhost(host) && !x.server.cfg.isNamed(host) {
		return api.Problemf(api.Forbidden, "This cluster has no tokens and does not answer to the host %.80q: use 127.0.0.1 or localhost, or have the operator allow that name.", host)
	}
	c.checkedHost = string(x.req.Header.Host())
	return nil
}

// checkOrigin stops a web page from another origin. It covers every method,
// because a GET changes what a session has read, and requests with a token
// too, because a browser adds the Basic password by itself.
func (x *exchange) checkOrigin() *api.Problem {
	switch string(x.req.Header.Peek("Sec-Fetch-Site")) {
	case "same-origin", "none":
		return nil
	case "":
		origin := x.req.Header.Peek("Origin")
		if _, host, _ := bytes.Cut(origin, []byte("://")); len(origin) == 0 || len(host) > 0 && bytes.EqualFold(host, x.req.Header.Host()) {
			return nil
		}
	default:
		if x.event.Kind == KindAdmin && x.req.Header.IsGet() && string(x.req.Header.Peek("Sec-Fetch-Dest")) == "document" {
			return nil // someone followed a link to the dashboard
		}
	}
	return api.Problemf(api.Forbidden, "Requests from other sites' web pages are refused: send this one from a program, without an Origin header.")
}
