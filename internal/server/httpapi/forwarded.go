package httpapi

import (
	"net"
	"net/netip"
	"strings"
)

// fromLoopback reports whether the request came to a listener on loopback, and no proxy says that it has
// brought it from elsewhere. A client can forge such a header only to its own cost.
func (x *exchange) fromLoopback() bool {
	if !x.conn.OnLoopback() || x.conn.tunnel != nil && !x.conn.tunnel.fromLoopback {
		return false
	}
	for _, header := range [...]string{"X-Forwarded-For", "X-Real-Ip", "Forwarded"} {
		for _, value := range x.req.Header.PeekAll(header) {
			for client := range strings.FieldsFuncSeq(strings.ToLower(string(value)), func(r rune) bool { return strings.ContainsRune(",; \t", r) }) {
				client, named := strings.CutPrefix(client, "for=")
				if (named || header != "Forwarded") && !isLoopback(strings.Trim(client, `"`)) {
					return false
				}
			}
		}
	}
	return true
}

// isLoopback takes an address with or without brackets and a port.
func isLoopback(client string) bool {
	if host, _, err := net.SplitHostPort(client); err == nil {
		client = host
	}
	address, err := netip.ParseAddr(strings.Trim(client, "[]"))
	return err == nil && address.Unmap().IsLoopback()
}
