package credentials

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// An authority is replaced in three steps: Trust, Renew and Finish. Every node takes one step before any
// takes the next, so at all times each node trusts the certificates of all others. Each step can be repeated.
//
// A node that has missed only Finish is still admitted, and would let the old authority's nodes in. So each
// end of a connection offers the generations that it trusts as its application protocols, oldest first.
// The handshake agrees on the oldest that both trust, and a node that trusts an older one has missed Finish.

const (
	generationFormat = "generation %d"
	// anyGeneration is offered last, so that nodes with none in common fail by their certificates, which names the cause.
	anyGeneration = "any generation"
)

func protocolsOf(trusted []*x509.Certificate) (protocols []string) {
	for _, authority := range slices.SortedFunc(slices.Values(trusted), func(a, b *x509.Certificate) int { return Generation(a) - Generation(b) }) {
		protocols = append(protocols, fmt.Sprintf(generationFormat, Generation(authority)))
	}
	return append(protocols, anyGeneration)
}

// Outdated returns the authorities that the identity still trusts, though the peer of a completed handshake has finished with them.
func (i *Identity) Outdated(handshake tls.ConnectionState) []*x509.Certificate {
	var oldest int
	_, _ = fmt.Sscanf(handshake.NegotiatedProtocol, generationFormat, &oldest) // a node of version 7 offers none
	chain := handshake.VerifiedChains[0]
	oldest = min(oldest, Generation(chain[len(chain)-1]), Generation(i.Trusted[0]))
	return slices.DeleteFunc(slices.Clone(i.Trusted), func(a *x509.Certificate) bool { return Generation(a) >= oldest })
}

// Without returns an identity that does not trust some authorities.
func (i *Identity) Without(outdated []*x509.Certificate) (*Identity, error) {
	return with(i.Certificate, i.key(), slices.DeleteFunc(slices.Clone(i.Trusted), func(a *x509.Certificate) bool { return slices.ContainsFunc(outdated, a.Equal) }))
}

// Generation says how many authorities of its cluster were made before this one.
func Generation(authority *x509.Certificate) (generation int) {
	_, _ = fmt.Sscanf(strings.Join(authority.Subject.OrganizationalUnit, ""), generationFormat, &generation) // the first names none
	return generation
}

// Latest returns the highest generation that the identity trusts.
func (i *Identity) Latest() (generation int) {
	for _, authority := range i.Trusted {
		generation = max(generation, Generation(authority))
	}
	return generation
}

// Admits reports whether the authority of a certificate that has been verified is still trusted.
func (i *Identity) Admits(peer *x509.Certificate) bool {
	return slices.ContainsFunc(i.Trusted, func(a *x509.Certificate) bool { return bytes.Equal(a.RawSubject, peer.RawIssuer) })
}

// Keeps reports whether a connection may go on. One that agreed on a generation which is no longer
// trusted may not, whatever its certificates: its peer may have missed Finish, and learns of that only by a handshake.
func (i *Identity) Keeps(handshake *tls.ConnectionState) bool {
	agreed := handshake.NegotiatedProtocol
	return i.Admits(handshake.PeerCertificates[0]) && (agreed == "" || slices.Contains(i.TLS.NextProtos, agreed))
}

// Trust returns an identity that also admits the nodes of a later authority.
func (i *Identity) Trust(next *x509.Certificate) (*Identity, error) {
	switch {
	case !next.IsCA || next.Subject.SerialNumber != i.ClusterID:
		return nil, errors.New("the secret is another cluster's")
	case Generation(next) == i.Latest() && slices.ContainsFunc(i.Trusted, next.Equal):
		return i, nil
	case Generation(next) <= i.Latest():
		return nil, errors.New("the secret has been superseded by another")
	}
	return with(i.Certificate, i.key(), append(slices.Clone(i.Trusted), next))
}

// Renew returns an identity that shows a certificate from Authority.Renew. It must trust that authority already.
func (i *Identity) Renew(certificate *x509.Certificate) (*Identity, error) {
	return i.Rekey(certificate, i.key())
}

// Rekey does the same for a certificate from Authority.Rekey, and takes its key.
func (i *Identity) Rekey(certificate *x509.Certificate, key crypto.PrivateKey) (*Identity, error) {
	by := slices.IndexFunc(i.Trusted, func(a *x509.Certificate) bool { return certificate.CheckSignatureFrom(a) == nil })
	if by < 0 || Generation(i.Trusted[by]) < Generation(i.Trusted[0]) {
		return nil, errors.New("the certificate is not from the authority that the node expects next")
	}
	if node, host := Holder(certificate); node != i.Node || host != i.Host {
		return nil, errors.New("the certificate is another host's")
	}
	trusted := slices.Clone(i.Trusted)
	trusted[0], trusted[by] = trusted[by], trusted[0]
	return with(certificate, key, trusted)
}

// Finish returns an identity that trusts no authority from before one, which must have signed its own certificate.
func (i *Identity) Finish(authority *x509.Certificate) (*Identity, error) {
	if !authority.Equal(i.Trusted[0]) {
		return nil, errors.New("the node has no certificate from that secret")
	}
	return with(i.Certificate, i.key(), slices.DeleteFunc(slices.Clone(i.Trusted), func(a *x509.Certificate) bool { return Generation(a) < Generation(authority) }))
}

// CatchUp returns an identity that has taken all three steps to an authority, with a new key if asked.
// It returns nil if the identity has nothing to take from it.
func (i *Identity) CatchUp(a *Authority, rekey bool) (*Identity, error) {
	next := a.Certificate()
	switch generation := Generation(next); {
	case next.Subject.SerialNumber != i.ClusterID:
		return nil, errors.New("the secret is another cluster's")
	case generation < Generation(i.Trusted[0]), generation < i.Latest() && slices.ContainsFunc(i.Trusted, next.Equal):
		return nil, nil
	case next.Equal(i.Trusted[0]) && len(i.Trusted) > 1:
		return i.Finish(next)
	case generation == Generation(i.Trusted[0]):
		return nil, nil
	}
	key := i.key()
	certificate, err := a.Renew(i.Certificate)
	if rekey {
		fresh := NewKey()
		key = fresh
		certificate, err = a.Rekey(i.Certificate, PublicOf(fresh))
	}
	if err != nil {
		return nil, err
	}
	return with(certificate, key, []*x509.Certificate{next})
}

// NewKey returns a key for a node.
func NewKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // the system's source never fails
	return key
}

// PublicOf returns a key's public half.
func PublicOf(key ed25519.PrivateKey) ed25519.PublicKey { return key.Public().(ed25519.PublicKey) }

func (i *Identity) key() crypto.PrivateKey { return i.TLS.Certificates[0].PrivateKey }

func with(certificate *x509.Certificate, private crypto.PrivateKey, trusted []*x509.Certificate) (*Identity, error) {
	key, err := x509.MarshalPKCS8PrivateKey(private)
	if err != nil {
		return nil, err
	}
	text := slices.Concat(block("CERTIFICATE", certificate.Raw), block("CERTIFICATE", trusted[0].Raw), block("PRIVATE KEY", key))
	for _, other := range trusted[1:] {
		text = append(text, block(alsoTrusted, other.Raw)...)
	}
	return ParseIdentity(text)
}
