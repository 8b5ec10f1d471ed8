package rollcall

import (
	"slices"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
)

func TestTallyVouchesForNoMoreThanItsMarksDo(t *testing.T) {
	now := time.Unix(1000, 0)
	full := make([]arrival.Flag, maxFlags)
	for i := range full {
		full[i] = arrival.Flag(i)
	}
	for name, c := range map[string]struct {
		change func(a, b *mark)
		want   []readgate.Position
	}{
		"both are sound":               {func(_, _ *mark) {}, []readgate.Position{10, 20}},
		"one is old":                   {func(a, _ *mark) { a.came = now.Add(-time.Second) }, []readgate.Position{0, 20}},
		"one is of an earlier process": {func(a, _ *mark) { a.incarnation-- }, []readgate.Position{0, 20}},
		"one leaves copies to another": {func(a, b *mark) { b.leftTo = []uint64{a.witness} }, []readgate.Position{10, 10}},
		"or to one that has gone":      {func(_, b *mark) { b.leftTo = []uint64{99} }, []readgate.Position{10, 0}},
		"a flag does not fit":          {func(a, b *mark) { a.flags, b.flags = full, []arrival.Flag{maxFlags} }, []readgate.Position{10, 0}},
		"a flag is there already":      {func(a, b *mark) { a.flags, b.flags = full, []arrival.Flag{1} }, []readgate.Position{10, 20}},
	} {
		a, b := &mark{reach: reach{0, 10}, incarnation: 2, witness: 1, came: now}, &mark{reach: reach{1, 20}, incarnation: 2, witness: 3, came: now}
		c.change(a, b)
		m := &cluster.Map{Nodes: []cluster.Node{{ID: 0, Incarnation: 2}, {ID: 1, Incarnation: 2}}}
		var got []readgate.Position
		for _, own := range count(m, map[cluster.NodeID]*mark{0: a, 1: b}, now).reaches {
			got = append(got, own.upTo)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("where %s the marks reach %v, want %v", name, got, c.want)
		}
	}
}
