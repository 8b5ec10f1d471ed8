package node_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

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
