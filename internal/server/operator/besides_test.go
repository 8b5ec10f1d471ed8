package operator

import (
	"slices"
	"testing"

	"readgate"
	"readgate/internal/core/record"
)

func TestReadsBesidesOthersAreTheNewOnesAndTheEndedOnes(t *testing.T) {
	read := func(name string, version readgate.Position) (r record.Read) {
		r.Name, r.Version = name, version
		return r
	}
	fresh, ended := readsBesides(
		[]record.Read{read("b", 1), read("c", 5), read("d", 1), read("e", 1)},
		[]record.Read{read("a", 1), read("b", 1), read("c", 2), read("e", 1), read("f", 1)},
	)
	if !slices.Equal(fresh, []record.Read{read("c", 5), read("d", 1)}) || !slices.Equal(ended, []string{"a", "f"}) {
		t.Errorf("%v are new, and %v have ended", fresh, ended)
	}
}
