package node_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"readgate"
	"readgate/internal/node/nodetest"
)

func TestAListingIsOfOnePositionWhateverPartitionsHaveAppliedSince(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 6})
		s, g := c.Script(), c.Nodes[0].Gateway()
		var want []string
		for i := range 8 {
			want = append(want, fmt.Sprint("old", i))
			s.Do("owner put " + want[i] + " x")
		}
		at, err := g.Sequencer.Barrier(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		for i := range 4 {
			s.Do(fmt.Sprintf("owner delete old%d + put new%d x", i, i))
		}
		s.Do("owner put old0 again + delete new0")
		for _, limit := range []int{3, 100} {
			got, more, err := g.Partitions.Names(t.Context(), "", "", limit, at)
			if err != nil || !slices.Equal(got, want[:min(limit, 8)]) || more != (limit < 8) {
				t.Errorf("limit %d: got %v, more %v, %v", limit, got, more, err)
			}
		}
	})
}

func TestARememberedListingIsGivenOnlyWhileItStands(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 6})
		s, g := c.Script(), c.Nodes[0].Gateway()
		now := func() readgate.Position {
			at, err := g.Sequencer.Barrier(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			return at
		}
		list := func(prefix string, at readgate.Position, want ...string) []string {
			t.Helper()
			got, more, err := g.Partitions.Names(t.Context(), prefix, "", 100, at)
			if err != nil || more || !slices.Equal(got, want) {
				t.Fatalf("%q at %d: got %v, more %v, %v; want %v", prefix, at, got, more, err, want)
			}
			return got
		}
		s.Do("owner put docs/a x")
		early := now()
		first := list("docs/", early, "docs/a")
		list("doc", early, "docs/a")
		s.Do("owner put docs/a y + put other/b x")
		if again := list("docs/", now(), "docs/a"); &again[0] != &first[0] {
			t.Error("it asked every partition, though nothing in the folder was created or deleted")
		}
		s.Do("owner put docs/deep/b x")
		list("docs/", now(), "docs/a", "docs/deep/b")
		list("doc", now(), "docs/a", "docs/deep/b")
		list("docs/", early, "docs/a")
		s.Do("owner delete docs/a")
		list("docs/", now(), "docs/deep/b")
	})
}
