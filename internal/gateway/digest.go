package gateway

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"

	"github.com/minio/highwayhash"
	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/gateway/part"
	"readgate/internal/net/wire"
)

// A seed keys the digests that one process makes, and is stored with each. No client is ever shown one, so none
// can make two requests collide. A hash that needs no secret for that takes six times as long.
type seed [8]byte

func newSeed() (s seed) {
	rand.Read(s[:])
	return s
}

// A hasher makes digests.
type hasher struct {
	kind event.Hash
	seed seed
}

func (h hasher) hash(data []byte) (sum [16]byte) {
	switch h.kind {
	case event.XXH3:
		return xxh3.Hash128(data).Bytes()
	case event.SHA256:
		whole := sha256.Sum256(data)
		return [16]byte(whole[:])
	default:
		key := sha256.Sum256(h.seed[:])
		copy(sum[:], h.seed[:])
		binary.LittleEndian.PutUint64(sum[len(h.seed):], highwayhash.Sum64(data, key[:]))
		return sum
	}
}

// isOutcomeOf reports whether a key's outcome is that of a request, which has a digest by this process's seed.
func isOutcomeOf(held *event.Outcome, digest [16]byte, digestBy func(hasher) [16]byte) bool {
	return held.Digest == digest || !held.Internal && held.Digest == digestBy(hasher{held.Hash, seed(held.Digest[:])})
}

func (w *witness) matches(held *event.Outcome) bool { return isOutcomeOf(held, w.digest, w.digestBy) }

// digestBy returns the request's digest, which tells it from any other request that reuses its key.
func (w *witness) digestBy(h hasher) [16]byte {
	fields := &w.room.scratch
	*fields = wire.Writer(w.room.spare())
	describeWrites(fields, w.intent.Writes, w.intent.Take, h)
	sum := h.hash(fields.Buffer())
	if w.intent.Echo == 0 { // it keeps the digest that older formats stored
		return sum
	}
	*fields = wire.Writer(append(w.room.spare(), sum[:]...))
	wire.Int(fields, &w.intent.Echo)
	return h.hash(fields.Buffer())
}

func describeWrites(c *wire.Codec, writes []readgate.Write, take *readgate.Take, h hasher) {
	if take != nil {
		c.String(new(string)) // no write has an empty name
		c.String(&take.From)
		c.String(&take.To)
		return // its writes are the gateway's choice
	}
	for i := range writes {
		w := &writes[i]
		sum := h.hash(w.Content)
		if w.From != "" {
			c.String(new("/" + w.From)) // no write's name starts so
			describeCondition(c, cmp.Or(w.FromCondition, new(readgate.Condition)))
		}
		c.String(&w.Shard)
		wire.Int(c, &w.Kind)
		c.String(&w.ContentType)
		c.Array(sum[:])
		for j := range wire.Len(c, &w.Edits) {
			c.String(&w.Edits[j].Old)
			c.String(&w.Edits[j].New)
		}
		if w.Kind == readgate.Add {
			c.String(new(string(part.BoundsOf(w.Add))))
		}
		if w.Kind == readgate.Insert {
			wire.Int(c, &w.Line)
		}
		describeCondition(c, cmp.Or(w.Condition, new(readgate.Condition)))
	}
	for i := range writes { // last, so that a request which names no version has the digest that older formats stored
		if version := writes[i].RestsOn; version != nil {
			wire.Int(c, new(i))
			wire.Int(c, version)
		}
	}
}

func describeCondition(c *wire.Codec, condition *readgate.Condition) {
	match := condition.Match
	if match != nil && match.Absent && condition.NoneMatch != nil {
		match = nil // an operator's never-written, which an older node ignores: the two must know each other's copies of a request
	}
	for _, versions := range []*readgate.Versions{match, condition.NoneMatch} {
		given := versions != nil
		if c.Bool(&given); given {
			c.Bool(&versions.Any)
			wire.Ints(c, &versions.List)
		}
	}
}
