package access

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"slices"

	"readgate/internal/base/assert"
	"readgate/internal/net/wire"
	"readgate/internal/server/sigv4"
)

// A root can sign, so the signers' shard has each one sealed. The key comes from a first admin
// token, which is in no data directory, and whose bearer has no use for another's signature.

type sealingKey struct {
	secret [32]byte
	token  digest // from which it comes, and which may have been retired
}

func (k *sealingKey) Fields(c *wire.Codec) {
	c.Array(k.secret[:])
	c.Array(k.token[:])
}

func sealingKeyOf(firstToken string) sealingKey {
	key, err := hkdf.Key(sha256.New, []byte(firstToken), nil, "readgate signers", len(sealingKey{}.secret))
	assert.That(err == nil, "a hash gives a key of its own length")
	return sealingKey{[32]byte(key), digestOf(firstToken)}
}

func (k *sealingKey) cipher() cipher.AEAD {
	block, _ := aes.NewCipher(k.secret[:]) // the length is right
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

const (
	hashBytes = len(digest{})
	// An entry of the shard is a token's hash, and then its root. A seal adds a nonce and a tag.
	plainBytes, sealedBytes = 3 * hashBytes, 3*hashBytes + 12 + 16
	// sealedMark starts a shard whose entries are sealed. Any other starts with a hash.
	sealedMark = "sealed signers 1"
)

// decodeSigners leaves those roots sealed that none of the keys opens.
func decodeSigners(content []byte, keys []sealingKey) (all []*Signer) {
	size := plainBytes
	content, isSealed := bytes.CutPrefix(content, []byte(sealedMark))
	if isSealed {
		size = sealedBytes
	}
	ciphers := []cipher.AEAD{new(sealingKey).cipher()} // see keyFor
	for _, key := range keys {
		ciphers = append(ciphers, key.cipher())
	}
	for e := range slices.Chunk(content[:len(content)-len(content)%size], size) {
		s, root := &Signer{token: digest(e)}, e[hashBytes:]
		if isSealed {
			root = unseal(ciphers, root, s.token)
		}
		if all = append(all, s); root == nil {
			s.sealed = e[hashBytes:]
		} else {
			s.Root = sigv4.Root{digest(root), digest(root[hashBytes:])}
		}
	}
	return all
}

// unseal returns nil if no cipher fits. It puts the one that does first, for the next entry.
func unseal(ciphers []cipher.AEAD, sealed []byte, token digest) []byte {
	for i, c := range ciphers {
		if root, err := c.Open(nil, nil, sealed, token[:]); err == nil {
			ciphers[0], ciphers[i] = c, ciphers[0]
			return root
		}
	}
	return nil
}

// encodeSigners seals the roots under a key, unless that is nil. Then none may be sealed already.
func encodeSigners(all []*Signer, key *sealingKey) []byte {
	content := make([]byte, 0, len(sealedMark)+len(all)*sealedBytes)
	var sealer cipher.AEAD
	if key != nil {
		content, sealer = append(content, sealedMark...), key.cipher()
	}
	for _, s := range all {
		content = append(content, s.token[:]...)
		switch root := slices.Concat(s.Root[0][:], s.Root[1][:]); {
		case s.sealed != nil:
			content = append(content, s.sealed...)
		case sealer != nil:
			content = sealer.Seal(content, nil, root, s.token[:])
		default:
			content = append(content, root...)
		}
	}
	return content
}
