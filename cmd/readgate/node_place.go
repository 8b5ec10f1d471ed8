package main

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"

	"github.com/spf13/pflag"

	"readgate/internal/cli/local"
)

const defaultPeerPort = "7500"

// A place says where a node is. cluster init and cluster join take it too.
type place struct {
	address, peerListen string
	listen, url         string
	zone                string
	preferMember        bool
	seeds               []string
	tlsCert, tlsKey     pathValue
	tlsClientCA         pathValue
}

func (p *place) addFlags(f *pflag.FlagSet) {
	f.StringVar(&p.address, "address", "", "`host[:port]` at which other nodes reach this one (default port "+defaultPeerPort+")")
	f.StringVar(&p.peerListen, "peer-listen", "", "`host:port` to accept other nodes on (default: --address)")
	f.StringVar(&p.listen, "listen", "", fmt.Sprintf("`host:port` to accept agents on (default: port %d of the same host)", local.DefaultPort))
	f.StringVar(&p.url, "advertise-url", "", "`URL` at which agents reach this node (default: from --address and --listen)")
	f.StringVar(&p.zone, "zone", "", "`name` of the rack or zone; replicas are spread over zones")
	f.BoolVar(&p.preferMember, "prefer-member", false, "make this machine a member of the sequencer in preference to others")
	f.StringSliceVar(&p.seeds, "seeds", nil, "`addresses` of nodes through which to find the cluster")
	f.Var(&p.tlsCert, "tls-cert", "PEM `file` of the certificate with which to serve agents over TLS")
	f.Var(&p.tlsKey, "tls-key", "PEM `file` of its key")
	f.Var(&p.tlsClientCA, "tls-client-ca", "PEM `file` of the authorities that sign agents' certificates, for --session-from certificate")
}

// resolve checks the place and fills in its defaults.
func (p *place) resolve() error {
	host, err := completePeerAddress("--address", &p.address)
	for i := 0; i < len(p.seeds) && err == nil; i++ {
		_, err = completePeerAddress("--seeds", &p.seeds[i])
	}
	if err != nil {
		return err
	}
	p.peerListen = cmp.Or(p.peerListen, p.address)
	peerHost, _, err := net.SplitHostPort(p.peerListen)
	if err != nil {
		return fmt.Errorf("--peer-listen: %w", err)
	}
	p.listen = cmp.Or(p.listen, net.JoinHostPort(peerHost, strconv.Itoa(local.DefaultPort)))
	agentHost, agentPort, err := net.SplitHostPort(p.listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	if isWildcard(agentHost) {
		agentHost = host
	}
	scheme := "http://"
	if p.tlsCert != "" {
		scheme = "https://"
	}
	p.url = cmp.Or(p.url, scheme+net.JoinHostPort(agentHost, agentPort))
	return nil
}

// listensOnLoopback reports whether only this machine can reach the node as an agent. Any name but localhost may come to mean another address.
func (p *place) listensOnLoopback() bool {
	host, _, _ := net.SplitHostPort(p.listen) // resolve has checked it
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}

// completePeerAddress checks a flag's host[:port], gives it the default port if it has none, and returns its host.
func completePeerAddress(flag string, address *string) (host string, err error) {
	given := strings.TrimSpace(*address)
	host, port, err := net.SplitHostPort(given)
	if err != nil {
		host, port, err = net.SplitHostPort(given + ":" + defaultPeerPort)
	}
	if err != nil {
		host, port = given, defaultPeerPort // an IPv6 address without brackets, or nothing valid
	}
	_, notIP := netip.ParseAddr(host)
	if n, err := strconv.ParseUint(port, 10, 16); err != nil || n == 0 || isWildcard(host) || notIP != nil && strings.ContainsAny(host, ":/[]@, \t") {
		return "", fmt.Errorf("%s %q: give a host and port at which the node is reached by others, such as 10.0.0.1:%s", flag, given, defaultPeerPort)
	}
	*address = net.JoinHostPort(host, port)
	return host, nil
}

func isWildcard(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }
