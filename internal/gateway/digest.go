package gateway

import (
	"crypto/sha256"

	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/gateway/part"
	"readgate/internal/net/wire"
)

// strongHash is one for which nobody can make two requests collide.
func strongHash(data []byte) [16]byte {
	sum := sha256.Sum256(data)
	return [16]byte(sum[:])
}

// format4Hash is that of the outcomes which were stored in format 4.
func format4Hash(data []byte) [16]byte { return xxh3.Hash128(data).Bytes() }

// matches reports whether a key's outcome is that of the same request.
func (c *commit) matches(held *event.Outcome) bool {
	if held.Strong || held.Internal {
		return held.Digest == c.digest
	}
	return held.Digest == digest(c.Writes, c.Take, format4Hash)
}

// digestOfRequest is digest, with what no request had when digests were first stored.
func (c *commit) digestOfRequest() [16]byte {
	sum := digest(c.Writes, c.Take, strongHash)
	if c.Echo == 0 && (c.order == nil || c.mends()) {
		return sum
	}
	more := wire.Writer(sum[:])
	if wire.Int(&more, &c.Echo); c.order != nil {
		c.order.Fields(&more)
	}
	return strongHash(more.Buffer())
}

// digest tells one request from another that reuses its key.
func digest(writes []readgate.Write, take *readgate.Take, hash func([]byte) [16]byte) [16]byte {
	c := wire.Writer(make([]byte, 0, 128))
	if take != nil {
		c.String(new(string)) // no write has an empty name
		c.String(&take.From)
		c.String(&take.To)
	}
	for i := range writes {
		w := &writes[i]
		sum := hash(w.Content)
		c.String(&w.Shard)
		wire.Int(&c, &w.Kind)
		c.String(&w.ContentType)
		c.Array(sum[:])
		for j := range wire.Len(&c, &w.Edits) {
			c.String(&w.Edits[j].Old)
			c.String(&w.Edits[j].New)
		}
		if w.Kind == readgate.Add {
			c.String(new(string(part.BoundsOf(w.Add))))
		}
		var condition readgate.Condition
		if w.Condition != nil {
			condition = *w.Condition
		}
		for _, versions := range []*readgate.Versions{condition.Match, condition.NoneMatch} {
			given := versions != nil
			if c.Bool(&given); given {
				c.Bool(&versions.Any)
				wire.Ints(&c, &versions.List)
			}
		}
	}
	for i := range writes { // last, so that a request which names no version has the digest that older formats stored
		if version := writes[i].RestsOn; version != nil {
			wire.Int(&c, new(i))
			wire.Int(&c, version)
		}
	}
	return hash(c.Buffer())
}
