package identity

import (
	"bytes"
	"net/netip"
	"net/url"
	"strings"

	"readgate/internal/server/api"
)

// HostOf returns the name in host[:port], as it is compared.
func HostOf(authority string) string {
	return strings.TrimSuffix(strings.ToLower((&url.URL{Host: authority}).Hostname()), ".")
}

// IsLocalhost reports whether a name from HostOf always stands for loopback.
func IsLocalhost(host string) bool {
	return host == "localhost" || strings.HasSuffix(host, ".localhost")
}

// checkHost stops a web page that has pointed its own name at loopback, and so
// passes for the same origin. Such a page has no token.
// It also asks for a token where a relay has brought the request from another address than loopback, as far as its Host shows that.
func (r *Resolver) checkHost(h *Head) *api.Problem {
	if checked := r.checkedHost.Load(); !h.Peer.OnLoopback() || len(h.Header.Host()) == 0 || checked != nil && string(h.Header.Host()) == *checked {
		return nil
	}
	host := HostOf(string(h.Header.Host()))
	switch address, notIP := netip.ParseAddr(host); {
	case IsLocalhost(host), r.AnswersTo(host), address.Unmap().IsLoopback(), address.IsUnspecified():
	case notIP == nil && r.RequiresToken(false):
		return api.Problemf(api.Unauthorized, "This request was sent to %s, and not to loopback, so it needs a token: send one, or have the operator list that address in --allowed-hosts.", address)
	case notIP != nil:
		return api.Problemf(api.Forbidden, "This cluster has no tokens and does not answer to the host %.80q: use 127.0.0.1 or localhost, or have the operator allow that name.", host)
	}
	r.checkedHost.Store(new(string(h.Header.Host())))
	return nil
}

// checkOrigin stops a web page from another origin. It covers every method,
// because a GET changes what a session has read, and requests with a token
// too, because a browser adds the Basic password by itself.
func (h *Head) checkOrigin() *api.Problem {
	switch string(h.Header.Peek("Sec-Fetch-Site")) {
	case "same-origin", "none":
		return nil
	case "":
		origin := h.Header.Peek("Origin")
		if _, host, _ := bytes.Cut(origin, []byte("://")); len(origin) == 0 || len(host) > 0 && bytes.EqualFold(host, h.Header.Host()) {
			return nil
		}
	default:
		if h.Route.isOperators() && h.Header.IsGet() && string(h.Header.Peek("Sec-Fetch-Dest")) == "document" {
			return nil // someone followed a link to the dashboard
		}
	}
	return api.Problemf(api.Forbidden, "Requests from other sites' web pages are refused: send this one from a program, without an Origin header.")
}
