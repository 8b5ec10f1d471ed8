package identity

// A node files a request that it cannot identify yet by what the head claims. Nothing here checks a claim, or waits.

import (
	"cmp"
	"net"

	"github.com/zeebo/xxh3"

	"readgate/internal/core/cluster"
)

// Sender returns a hash of the token and the session that a head claims. Every copy of a request has the same under one naming.
func (r *Resolver) Sender(h *Head, naming cluster.Naming) uint64 {
	name, secret := r.claimed(h, &naming)
	return senderOf(name, r.Tokens.Bearer(secret))
}

// Origin returns one of the arrival.Source.Origins of any whole head that begins with these lines.
func (r *Resolver) Origin(h *Head, naming cluster.Naming) uint64 {
	if name, _ := r.claimed(h, &naming); name != "" {
		return OriginOf(name)
	}
	return h.Peer.Origin()
}

// Origin returns the one of arrival.Source.Origins that all requests from the peer's address have.
func (p *Peer) Origin() uint64 {
	if p.origin == 0 {
		host, _, _ := net.SplitHostPort(p.RemoteAddr().String())
		p.origin = xxh3.HashStringSeed(host, addressSeed)
	}
	return p.origin
}

// These keep origins apart from each other, and from senders.
const addressSeed, nameSeed = 1, 2

// OriginOf returns the one of arrival.Source.Origins that is made from a session, or from its name in a head.
func OriginOf(name string) uint64 { return xxh3.HashStringSeed(name, nameSeed) }

func senderOf(name, bearer string) uint64 { return xxh3.HashStringSeed(name, xxh3.HashString(bearer)) }

func (r *Resolver) claimed(h *Head, naming *cluster.Naming) (name, secret string) {
	var c claims
	signs := h.signs()
	_ = r.readClaims(h, &c, naming, r.requiresToken(h, signs)) // each copy fails alike
	return c.name(h, naming, signs), cmp.Or(c.secret.value, c.jwt.value)
}

// name returns that of the session, and leaves the claims as they are.
func (c *claims) name(h *Head, naming *cluster.Naming, s signs) string {
	settled := *c
	settled.settleName(h, naming, s)
	return settled.session.value
}
