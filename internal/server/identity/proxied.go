package identity

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"strings"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/server/access"
	"readgate/internal/server/api"
)

// A node learns from an agent's own connection when a commit was sent, and whether an answer was taken.
// An HTTP proxy ends that connection, so agents may come through one only if the operator accepts the loss.

// ProxyRequestID is the header in which a proxy gives a request and its repeats one name.
const ProxyRequestID = "Proxy-Request-Id"

// signs are what a request's headers show of HTTP proxies. A client can forge them only to its own cost.
type signs struct {
	proxied   bool
	elsewhere bool // a proxy names a client off loopback
	repeats   bool // the proxy is set up to send a write a second time
}

// proxyPrefixes begin the headers of ingresses and of the sidecars of Envoy and Linkerd, which may name no client.
var proxyPrefixes = [...][]byte{[]byte("X-Forwarded-"), []byte("X-Envoy-"), []byte("L5d-")}

func (h *Head) signs() (s signs) {
	if h.Peer.Tunnel != nil {
		s = h.Peer.Tunnel.signs
	}
	for _, name := range h.Header.PeekKeys() { // unlike Header.All, this allocates nothing
		switch string(name) {
		case "Forwarded", "X-Real-Ip", "Via", "Cdn-Loop", ProxyRequestID:
			s.proxied = true
		case "Proxy-Held", "Proxy-Idempotency-Key":
			s.proxied, s.repeats = true, true
		default:
			for _, prefix := range &proxyPrefixes {
				s.proxied = s.proxied || bytes.HasPrefix(name, prefix)
			}
		}
	}
	s.elsewhere = s.elsewhere || s.proxied && h.namesRemoteClient()
	return s
}

func (h *Head) namesRemoteClient() bool {
	for _, header := range [...]string{"X-Forwarded-For", "X-Real-Ip", "Forwarded"} {
		for _, value := range h.Header.PeekAll(header) {
			for client := range strings.FieldsFuncSeq(strings.ToLower(string(value)), func(r rune) bool { return strings.ContainsRune(",; \t", r) }) {
				client, named := strings.CutPrefix(client, "for=")
				if (named || header != "Forwarded") && !isLoopback(strings.Trim(client, `"`)) {
					return true
				}
			}
		}
	}
	return false
}

// isLoopback takes an address with or without brackets and a port.
func isLoopback(client string) bool {
	if host, _, err := net.SplitHostPort(client); err == nil {
		client = host
	}
	address, err := netip.ParseAddr(strings.Trim(client, "[]"))
	return err == nil && address.Unmap().IsLoopback()
}

// isDeclared reports whether the cluster says that a request comes through a proxy. With no grant it reports whether that may be so.
func (h *Head) isDeclared(proxies *cluster.Proxies, grant *access.Grant) bool {
	if proxies.All || proxies.Holders != "" && (grant == nil || proxies.HasHolder(grant.Holder)) {
		return true
	} else if proxies.Networks == "" {
		return false
	}
	remote, ok := h.Peer.RemoteAddr().(*net.TCPAddr)
	return ok && proxies.Networks.Contains(remote.AddrPort().Addr())
}

// checkProxy is isDeclared, but refuses a request that shows a proxy which has not been declared for it.
func (r *Resolver) checkProxy(ctx context.Context, h *Head, s signs, grant *access.Grant, w Waiter) (declared bool, _ *api.Problem) {
	if s.repeats {
		return false, api.Problemf(api.HTTPProxy, "A proxy that adds Proxy-Held or Proxy-Idempotency-Key may send a write twice, so nothing was done: stop, and ask your operator to replace it with a TCP balancer.")
	}
	if declared = h.isDeclared(r.Cluster.Proxies(), grant); declared || !s.proxied || h.Route != ForAgents {
		return declared, nil
	}
	// No agent repeats a request after a 400, so the node first makes sure that the setting has not just been changed.
	w.BeforeWait()
	if err := r.refreshSettings(ctx); err != nil {
		return false, api.ProblemOf(err)
	}
	if h.isDeclared(r.Cluster.Proxies(), grant) {
		return true, nil
	}
	return false, api.Problemf(api.HTTPProxy, "This request came through an HTTP proxy or sidecar, which hides what you have read, so nothing was done: "+
		"connect directly, or ask your operator for a TCP balancer, or to name your holder or the proxy's network in --behind-http-proxy.")
}

// refreshSettings returns once the node has every change of the settings that was complete before the call.
// Its callers need no token, so all of them share one question to the leader at a time.
func (r *Resolver) refreshSettings(ctx context.Context) error {
	for range 2 { // the first may have been asked before the call
		answered := r.settings.DoChan("", func() (any, error) {
			ctx, cancel := context.WithTimeout(context.Background(), timing.RequestTimeout)
			defer cancel()
			return r.Cluster.Settings(ctx)
		})
		select {
		case answer := <-answered:
			if answer.Err != nil {
				return answer.Err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
