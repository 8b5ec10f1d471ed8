package access

import (
	"bytes"
	"testing"

	"readgate/internal/net/wire/wiretest"
)

func FuzzMessages(f *testing.F) { wiretest.Fuzz(f, new(question), new(answer)) }

func FuzzSigners(f *testing.F) {
	key, other := sealingKeyOf("root"), sealingKeyOf("other")
	for _, under := range []*sealingKey{nil, &key, &other} {
		f.Add(encodeSigners([]*Signer{newSigner("a"), newSigner("b")}, under))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		first := decodeSigners(content, []sealingKey{key})
		second := decodeSigners(encodeSigners(first, &key), []sealingKey{key})
		if len(first) != len(second) {
			t.Fatalf("%d signers became %d", len(first), len(second))
		}
		for i, s := range first {
			if s.token != second[i].token || s.Root != second[i].Root || !bytes.Equal(s.sealed, second[i].sealed) {
				t.Errorf("signer %d has changed", i)
			}
		}
	})
}
