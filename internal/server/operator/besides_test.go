package operator

import (
	"slices"
	"testing"

	"readgate"
	"readgate/internal/core/record"
)

func TestReadsBesidesOthersAreTheNewOnes(t *testing.T) {
	read := func(name string, version readgate.Position) (r record.Read) {
		r.Name, r.Version = name, version
		return r
	}
	fresh := readsBesides(
		[]record.Read{read("b", 1), read("c", 5), read("d", 1), read("e", 1)},
		[]record.Read{read("a", 1), read("b", 1), read("c", 2), read("e", 1), read("f", 1)},
	)
	if !slices.Equal(fresh, []record.Read{read("c", 5), read("d", 1)}) {
		t.Errorf("%v are new", fresh)
	}
}
