package httpapi

import (
	"crypto/x509"
	"net"
	"time"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/core/cluster"
	"readgate/internal/server/api"
)

// namingInterval is how often a request looks whether its node has heard how sessions are named.
const namingInterval = 5 * time.Millisecond

// naming returns how the cluster names sessions. Just after the node's start it waits for
// that, except on the operators' paths, which must work without a majority and name no session.
func (x *exchange) naming() (cluster.Naming, *api.Problem) {
	for x.server.cfg.Naming != nil {
		if naming, known := x.server.cfg.Naming(); known || x.event.Kind == KindAdmin {
			return naming, nil
		}
		began := time.Now()
		if x.GoAlone(); !wait.For(x.ctx, namingInterval) {
			return cluster.Naming{}, api.Problemf(readgate.Unavailable, "This node has not reached its cluster yet: send the same request again, to any node, with the same Idempotency-Key if it had one.")
		}
		x.budget.charge(began)
	}
	return cluster.Naming{}, nil
}

// rename names the request's session again if the cluster's naming has changed, and reports whether it has.
// It is for requests that are neither reads nor commits: the gateway checks those at their place in the order.
func (x *exchange) rename() (bool, *api.Problem) {
	if x.caller.Named == 0 {
		return false, nil
	}
	settings, err := x.caller.Gateway.Settings(x.ctx)
	if err != nil {
		return false, api.ProblemOf(err)
	}
	if x.caller.Named.Outlasts(settings.Rules.Naming.Changes) {
		return false, nil
	}
	x.caller.Session, x.caller.LinkQuery = "", ""
	return true, x.identify()
}

// connectionsSession returns the name that the request has from its connection, if any.
func (x *exchange) connectionsSession(from cluster.SessionSource) string {
	if x.onProxysConnection() {
		return "" // the proxy's address or certificate would put all of its agents in one session
	}
	if from != cluster.FromCertificate {
		return x.addressSession(from)
	}
	if certificate := x.conn.PeerCertificate(); certificate != nil {
		return subjectOf(certificate)
	}
	return ""
}

// addressSession returns the client's address, if sessions are named by those of its family. A client that has both
// families may choose anew for each connection. It would have two sessions, each without the other's reads.
func (x *exchange) addressSession(from cluster.SessionSource) string {
	address, ok := x.conn.RemoteAddr().(*net.TCPAddr)
	if !ok {
		return ""
	}
	switch isIPv4 := address.IP.To4() != nil; {
	case from == cluster.FromAddress && !isIPv4:
		x.caller.Unnamed = "Sessions here are named by IPv4 address, and this request came over IPv6: send it over IPv4, or have your operator run readgate cluster set --session-from ipv6-address."
	case from == cluster.FromIPv6Address && isIPv4:
		x.caller.Unnamed = "Sessions here are named by IPv6 address, and this request came over IPv4: send it over IPv6."
	default:
		return address.IP.String()
	}
	return ""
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
