package credentials

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"readgate/internal/core/cluster"
)

// alsoTrusted is the type of the PEM blocks that hold further authorities, which an identity has only during a rotation.
const alsoTrusted = "TRUSTED AUTHORITY"

// An Identity is one node's proof that it belongs to a cluster. It never changes.
type Identity struct {
	ClusterID string
	Node      cluster.NodeID
	Host      cluster.HostID
	// TLS serves for both ends of a connection between nodes, and verifies both.
	TLS *tls.Config
	// Certificate is the node's own.
	Certificate *x509.Certificate
	// Trusted has the authorities whose nodes it admits. The first has signed Certificate.
	Trusted []*x509.Certificate
	// PEM is all of it, with the private key.
	PEM []byte
}

// Holder returns the node that a certificate names, or cluster.NoNode, and the host that has its key.
func Holder(certificate *x509.Certificate) (cluster.NodeID, cluster.HostID) {
	sum := sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
	host := cluster.HostID(binary.BigEndian.Uint64(sum[:]) | 1)
	if slices.Contains(certificate.Subject.OrganizationalUnit, recordedUnit) {
		host = (host | 2) &^ 1
	}
	for _, unit := range certificate.Subject.OrganizationalUnit {
		_, _ = fmt.Sscanf(unit, hostFormat, &host) // other units leave it as it is
	}
	node, err := strconv.ParseUint(certificate.Subject.SerialNumber, 10, 16)
	if err != nil {
		return cluster.NoNode, host
	}
	return cluster.NodeID(node), host
}

// ParseIdentity reads what Issue made.
func ParseIdentity(data []byte) (*Identity, error) {
	pair, err := tls.X509KeyPair(data, data)
	if err != nil {
		return nil, fmt.Errorf("not a node's identity: %w", err)
	}
	node, host := Holder(pair.Leaf)
	if node == cluster.NoNode || len(pair.Certificate) != 2 {
		return nil, errors.New("not a node's identity: it must hold a node's certificate and its authority's")
	}
	authorities := slices.Clone(pair.Certificate[1])
	for b, rest := pem.Decode(data); b != nil; b, rest = pem.Decode(rest) {
		if b.Type == alsoTrusted {
			authorities = append(authorities, b.Bytes...)
		}
	}
	trusted, err := x509.ParseCertificates(authorities)
	if err != nil || len(trusted) == 0 {
		return nil, errors.Join(errors.New("not a node's identity: its authority cannot be read"), err)
	}
	pool := x509.NewCertPool()
	for _, authority := range trusted {
		pool.AddCert(authority)
	}
	return &Identity{
		ClusterID:   trusted[0].Subject.SerialNumber,
		Node:        node,
		Host:        host,
		Certificate: pair.Leaf,
		Trusted:     trusted,
		PEM:         data,
		TLS: &tls.Config{
			MinVersion:                  tls.VersionTLS13,
			Certificates:                []tls.Certificate{pair},
			ServerName:                  peerName,
			NextProtos:                  protocolsOf(trusted),
			RootCAs:                     pool,
			ClientCAs:                   pool,
			ClientAuth:                  tls.RequireAndVerifyClientCert,
			SessionTicketsDisabled:      true,
			DynamicRecordSizingDisabled: true, // small records would each cost a write
		},
	}, nil
}
