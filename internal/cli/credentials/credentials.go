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
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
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

// hostFormat names the host in a certificate whose key is not the one that the host joined with.
const hostFormat = "host %d"

// Certificates are valid for all time, since neither a wrong clock nor a
// forgotten renewal may split a cluster. The end is RFC 5280's "no expiry".
func validity() (notBefore, notAfter time.Time) {
	return time.Unix(0, 0), time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)
}

// NewClusterID returns an ID that no other cluster has.
func NewClusterID() string { return rand.Text() }

// An Authority admits nodes to one cluster.
type Authority struct{ pair tls.Certificate }

// NewAuthority returns the PEM of a cluster's authority, private key included. A new cluster's is of generation 0.
func NewAuthority(clusterID string, generation int) ([]byte, error) {
	subject := pkix.Name{CommonName: "Readgate cluster", SerialNumber: clusterID}
	if generation > 0 {
		subject.OrganizationalUnit = []string{fmt.Sprintf(generationFormat, generation)}
	}
	return certify(&x509.Certificate{
		Subject:               subject,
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
	return certify(nodeTemplate(pkix.Name{CommonName: "Readgate node", SerialNumber: strconv.Itoa(int(node)), OrganizationalUnit: []string{recordedUnit}}), a)
}

// Renew returns the authority's certificate for the node and the key of an earlier one.
func (a *Authority) Renew(earlier *x509.Certificate) (*x509.Certificate, error) {
	return a.sign(earlier.Subject, earlier.PublicKey)
}

// Rekey returns its certificate for the same node and host, with another key. Only nodes of version 8 know that host again.
func (a *Authority) Rekey(earlier *x509.Certificate, key ed25519.PublicKey) (*x509.Certificate, error) {
	_, host := Holder(earlier)
	subject := earlier.Subject
	subject.OrganizationalUnit = []string{fmt.Sprintf(hostFormat, host)}
	return a.sign(subject, key)
}

func (a *Authority) sign(subject pkix.Name, key any) (*x509.Certificate, error) {
	template := nodeTemplate(subject)
	template.NotBefore, template.NotAfter = validity()
	der, err := x509.CreateCertificate(rand.Reader, template, a.pair.Leaf, key, a.pair.PrivateKey)
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(der)
}

// Certificate returns the authority's own, which is no secret.
func (a *Authority) Certificate() *x509.Certificate { return a.pair.Leaf }

func nodeTemplate(subject pkix.Name) *x509.Certificate {
	return &x509.Certificate{
		Subject:     subject,
		DNSNames:    []string{peerName},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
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
