package identity

import (
	"crypto/x509"
	"fmt"
	"net"

	"readgate/internal/core/cluster"
)

// connectionsSession returns the name that a request has from its connection. If it has none, the advice may say why.
func (h *Head) connectionsSession(naming *cluster.Naming, s signs) (name, advice string) {
	switch {
	case naming.From == cluster.FromRequest:
	case s.proxied: // the proxy's address or certificate would put all of its agents in one session
	case naming.From.IsAddress():
		return h.addressSession(naming)
	default:
		if certificate := h.Peer.PeerCertificate(); certificate != nil {
			return subjectOf(certificate), ""
		}
	}
	return "", ""
}

// addressSession returns the client's address, if the operator has listed its network. No node can see
// that two agents share an address, or that one agent has two, and either lets a stale commit through.
func (h *Head) addressSession(naming *cluster.Naming) (name, advice string) {
	remote, ok := h.Peer.RemoteAddr().(*net.TCPAddr)
	if !ok {
		return "", "Sessions here are named by address, and your load balancer did not give yours: name a session in /s/{session}, or ask your operator to turn on its PROXY protocol."
	}
	if !naming.Networks.Contains(remote.AddrPort().Addr()) {
		return "", fmt.Sprintf("Your address %s names no session here: name one in /s/{session}, or ask your operator to list your network in --session-networks if each agent there has one address.", remote.IP)
	}
	return remote.IP.String(), ""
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
