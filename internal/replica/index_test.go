package replica

import (
	"fmt"
	"maps"
	"testing"

	"pgregory.net/rapid"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

func TestIndexAgreesWithAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var x index[int]
		model := map[readgate.ID]int{}
		id := func(n int) readgate.ID { return readgate.ShardID(fmt.Sprint(n)) }
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				for _, n := range rapid.SliceOf(rapid.IntRange(0, 99)).Draw(t, "ids") {
					*x.put(id(n)) += n + 1
					model[id(n)] += n + 1
				}
			},
			"keep": func(t *rapid.T) {
				every := rapid.IntRange(1, 5).Draw(t, "every")
				x.keep(func(_ readgate.ID, v *int) bool { return *v%every != 0 })
				maps.DeleteFunc(model, func(_ readgate.ID, v int) bool { return v%every == 0 })
			},
			"": func(t *rapid.T) {
				for n := range 100 {
					if got, want := x.get(id(n)), model[id(n)]; (got == nil) != (want == 0) || got != nil && *got != want {
						t.Fatalf("ID %d has %v, not %d", n, got, want)
					}
				}
			},
		})
	})
}

func TestAnOutlineAllocatesNothing(t *testing.T) {
	encoded := wire.Marshal(&Revision{1 << 40, event.Revision{Shard: "plan", Session: "agent", Form: event.Delta, Data: []byte("data"), Base: 7}})
	if n := testing.AllocsPerRun(1000, func() {
		var got outline
		if got.readStored(encoded) != nil || string(got.Session) != "agent" || got.Base != 7 {
			t.Error("it is not that of its revision")
		}
	}); n != 0 {
		t.Errorf("it takes %v allocations", n)
	}
}
