package credentials

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// An authority is replaced in three steps: Trust, Renew and Finish. Every node takes one step before any
// takes the next, so at all times each node trusts the certificates of all others. Each step can be repeated.
// A node keeps its key, since the cluster knows its host by that.

const generationFormat = "generation %d"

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
	return i.with(i.Certificate, append(slices.Clone(i.Trusted), next))
}

// Renew returns an identity that shows a certificate from Authority.Renew. It must trust that authority already.
func (i *Identity) Renew(certificate *x509.Certificate) (*Identity, error) {
	by := slices.IndexFunc(i.Trusted, func(a *x509.Certificate) bool { return certificate.CheckSignatureFrom(a) == nil })
	if by < 0 || Generation(i.Trusted[by]) < Generation(i.Trusted[0]) {
		return nil, errors.New("the certificate is not from the authority that the node expects next")
	}
	if node, host := Holder(certificate); node != i.Node || host != i.Host {
		return nil, errors.New("the certificate is another host's")
	}
	trusted := slices.Clone(i.Trusted)
	trusted[0], trusted[by] = trusted[by], trusted[0]
	return i.with(certificate, trusted)
}

// Finish returns an identity that trusts no authority from before one, which must have signed its own certificate.
func (i *Identity) Finish(authority *x509.Certificate) (*Identity, error) {
	if !authority.Equal(i.Trusted[0]) {
		return nil, errors.New("the node has no certificate from that secret")
	}
	return i.with(i.Certificate, slices.DeleteFunc(slices.Clone(i.Trusted), func(a *x509.Certificate) bool { return Generation(a) < Generation(authority) }))
}

func (i *Identity) with(certificate *x509.Certificate, trusted []*x509.Certificate) (*Identity, error) {
	key, err := x509.MarshalPKCS8PrivateKey(i.TLS.Certificates[0].PrivateKey)
	if err != nil {
		return nil, err
	}
	text := slices.Concat(block("CERTIFICATE", certificate.Raw), block("CERTIFICATE", trusted[0].Raw), block("PRIVATE KEY", key))
	for _, other := range trusted[1:] {
		text = append(text, block(alsoTrusted, other.Raw)...)
	}
	return ParseIdentity(text)
}
