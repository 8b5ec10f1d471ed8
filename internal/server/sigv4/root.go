package sigv4

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"encoding"
	"strings"
	"sync/atomic"

	"readgate/internal/base/assert"
)

// A Root is all that HMAC-SHA-256 uses of a key: the states of its inner and outer hash after their first block
// (RFC 2104, section 4). It can make and check signatures, but does not give the key back.
type Root [2][sha256.Size]byte

// RootOf returns the root from which all signatures with a secret access key are made.
func RootOf(secret string) Root { return rootOfKey([]byte("AWS4" + secret)) }

// stateAt is where the state lies in a marshalled hash. Go keeps that encoding stable.
const stateAt = len("sha\x03")

func marshalledAfter(block []byte) []byte {
	h := sha256.New()
	h.Write(block)
	marshalled, _ := h.(encoding.BinaryMarshaler).MarshalBinary() // it does not fail
	return marshalled
}

var afterOneBlock = marshalledAfter(make([]byte, sha256.BlockSize))

func rootOfKey(key []byte) (r Root) {
	if len(key) > sha256.BlockSize {
		key = new(sha256.Sum256(key))[:]
	}
	for i, pad := range [...]byte{0x36, 0x5c} {
		block := bytes.Repeat([]byte{pad}, sha256.BlockSize)
		subtle.XORBytes(block, block, key)
		copy(r[i][:], marshalledAfter(block)[stateAt:])
	}
	return r
}

func (r *Root) mac(text []byte) (sum [sha256.Size]byte) {
	h, marshalled := sha256.New(), append(make([]byte, 0, 128), afterOneBlock...)
	for i := range r {
		copy(marshalled[stateAt:], r[i][:])
		assert.That(h.(encoding.BinaryUnmarshaler).UnmarshalBinary(marshalled) == nil, "a hash takes its own encoding")
		h.Write(text)
		text = h.Sum(sum[:0])
	}
	return sum
}

// A Signer checks the signatures of one secret. Many goroutines may use it.
type Signer struct {
	Root Root
	last atomic.Pointer[scopedKey] // a client keeps its scope for a day
}

type scopedKey struct {
	scope string
	key   Root
}

func (s *Signer) keyFor(scope string) *Root {
	last := s.last.Load()
	if last == nil || last.scope != scope {
		last = &scopedKey{scope, s.Root}
		for part := range strings.SplitSeq(scope, "/") {
			last.key = rootOfKey(new(last.key.mac([]byte(part)))[:])
		}
		s.last.Store(last)
	}
	return &last.key
}
