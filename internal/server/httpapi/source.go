package httpapi

import (
	"crypto/tls"
	"crypto/x509"
	"net"
)

// A SessionSource says what names the session of a request that names none itself.
type SessionSource uint8

// The sources of a session's name.
const (
	SessionFromRequest     SessionSource = iota // nothing does
	SessionFromAddress                          // the client's IP address
	SessionFromCertificate                      // the client's certificate, which Config.TLS must verify
)

// connectionsSession returns the name that the request has from its connection, if any.
func (x *exchange) connectionsSession() string {
	if x.cameThroughProxy() {
		return "" // the proxy's address or certificate would put all of its agents in one session
	}
	if x.server.cfg.SessionFrom == SessionFromAddress {
		if address, ok := x.conn.socket.RemoteAddr().(*net.TCPAddr); ok {
			return address.IP.String()
		}
		return ""
	}
	secure, ok := x.conn.stream.(*tls.Conn)
	if !ok {
		return ""
	}
	chain := secure.ConnectionState().PeerCertificates
	if len(chain) == 0 {
		return ""
	}
	return subjectOf(chain[0])
}

// subjectOf returns the name of a certificate's holder. A URI comes first, since issuers
// that put a workload's identity there may give many workloads one common name.
func subjectOf(c *x509.Certificate) string {
	switch {
	case len(c.URIs) > 0:
		return c.URIs[0].String()
	case c.Subject.CommonName == "" && len(c.DNSNames) > 0:
		return c.DNSNames[0]
	}
	return c.Subject.CommonName
}
