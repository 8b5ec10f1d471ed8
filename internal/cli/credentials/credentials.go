// Package credentials makes and checks what nodes prove their membership with.
//
// A cluster has an authority of its own, whose certificate also carries the
// cluster's ID. A node's identity is a key and a certificate from that authority.
// Nodes trust no other authority, so no certificate from elsewhere gets in, and a
// node holds no key with which to admit another. Both are kept as PEM.
//
// The package also loads the certificate with which a node serves agents. That one
// is the operator's, and expires, so it is reloaded while the node runs.
package credentials

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"readgate/internal/core/cluster"
)

// peerName is in every node's certificate. A node is trusted for who signed it
// and not for where it is, so it can change its address.
const peerName = "node.readgate.internal"

// recordedUnit is in the certificates that have been issued since format 6; see cluster.HostID.
const recordedUnit = "format 6"

// Certificates are valid for all time, since neither a wrong clock nor a
// forgotten renewal may split a cluster. The end is RFC 5280's "no expiry".
func validity() (notBefore, notAfter time.Time) {
	return time.Unix(0, 0), time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)
}

// NewClusterID returns an ID that no other cluster has.
func NewClusterID() string { return rand.Text() }

// An Authority admits nodes to one cluster.
type Authority struct{ pair tls.Certificate }

// NewAuthority returns the PEM of a new cluster's authority, private key included.
func NewAuthority(clusterID string) ([]byte, error) {
	return certify(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Readgate cluster", SerialNumber: clusterID},
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
	}, nil)
}

// ParseAuthority reads what NewAuthority made.
func ParseAuthority(data []byte) (*Authority, error) {
	pair, err := tls.X509KeyPair(data, data)
	if err != nil {
		return nil, fmt.Errorf("not a cluster's authority: %w", err)
	}
	if !pair.Leaf.IsCA || pair.Leaf.Subject.SerialNumber == "" {
		return nil, errors.New("not a cluster's authority: its certificate cannot admit nodes")
	}
	return &Authority{pair}, nil
}

// ClusterID returns the ID of the authority's cluster.
func (a *Authority) ClusterID() string { return a.pair.Leaf.Subject.SerialNumber }

// Issue returns the PEM of a new identity: its certificate, the authority's
// certificate, and its private key.
func (a *Authority) Issue(node cluster.NodeID) ([]byte, error) {
	return certify(&x509.Certificate{
		Subject:     pkix.Name{CommonName: "Readgate node", SerialNumber: strconv.Itoa(int(node)), OrganizationalUnit: []string{recordedUnit}},
		DNSNames:    []string{peerName},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, a)
}

// certify makes a key and its certificate, which signs itself if by is nil.
func certify(template *x509.Certificate, by *Authority) ([]byte, error) {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	template.NotBefore, template.NotAfter = validity()
	parent, signer, chain := template, any(private), []byte(nil)
	if by != nil {
		parent, signer, chain = by.pair.Leaf, by.pair.PrivateKey, block("CERTIFICATE", by.pair.Leaf.Raw)
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, parent, public, signer)
	if err != nil {
		return nil, err
	}
	key, err := x509.MarshalPKCS8PrivateKey(private)
	if err != nil {
		return nil, err
	}
	return slices.Concat(block("CERTIFICATE", certificate), chain, block("PRIVATE KEY", key)), nil
}

func block(kind string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})
}

// An Identity is one node's proof that it belongs to a cluster.
type Identity struct {
	ClusterID string
	Node      cluster.NodeID
	Host      cluster.HostID
	// TLS serves for both ends of a connection between nodes, and verifies both.
	TLS *tls.Config
}

// Holder returns the node that a certificate names, or cluster.NoNode, and the host that has its key.
func Holder(certificate *x509.Certificate) (cluster.NodeID, cluster.HostID) {
	sum := sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
	host := cluster.HostID(binary.BigEndian.Uint64(sum[:]) | 1)
	if slices.Contains(certificate.Subject.OrganizationalUnit, recordedUnit) {
		host = (host | 2) &^ 1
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
	authority, err := x509.ParseCertificate(pair.Certificate[1])
	if err != nil {
		return nil, fmt.Errorf("not a node's identity: %w", err)
	}
	trusted := x509.NewCertPool()
	trusted.AddCert(authority)
	return &Identity{
		ClusterID: authority.Subject.SerialNumber,
		Node:      node,
		Host:      host,
		TLS: &tls.Config{
			MinVersion:                  tls.VersionTLS13,
			Certificates:                []tls.Certificate{pair},
			ServerName:                  peerName,
			RootCAs:                     trusted,
			ClientCAs:                   trusted,
			ClientAuth:                  tls.RequireAndVerifyClientCert,
			SessionTicketsDisabled:      true,
			DynamicRecordSizingDisabled: true, // small records would each cost a write
		},
	}, nil
}
