package history

import (
	"strings"

	"readgate/internal/net/wire"
)

// A Declared says under which rules of docs/merges.md the whole PUTs of some shards may be merged.
// Each fetch of such a shard has its Text, and each PUT of one a Change with its Content.
type Declared struct {
	Prefix string
	Kind   DeclaredKind
	// Percent is that of Numbers, and Drops how many of others' entries a merge into a List may remove.
	Percent, Drops int
	// ID is a regular expression for ids, or empty.
	ID string
	// Offered is one for the mark of an entry that is on offer, which stands for Open. Both are empty unless the list is dealt.
	Offered, Open string
}

// A DeclaredKind is a kind of document.
type DeclaredKind uint8

// The kinds of document.
const (
	DeclaredLog DeclaredKind = iota + 1
	DeclaredList
	DeclaredNumbers
)

// DeclarationOf returns the index of the first declaration that covers a shard, or -1.
func (h *Header) DeclarationOf(shard string) int {
	for i := range h.Declared {
		if strings.HasPrefix(shard, h.Declared[i].Prefix) {
			return i
		}
	}
	return -1
}

// Fields implements wire.Message.
func (d *Declared) Fields(c *wire.Codec) {
	wire.Int(c, &d.Kind)
	wire.Int(c, &d.Percent)
	wire.Int(c, &d.Drops)
	for _, field := range []*string{&d.Prefix, &d.ID, &d.Offered, &d.Open} {
		c.String(field)
	}
}
