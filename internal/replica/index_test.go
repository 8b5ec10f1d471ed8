package replica

import (
	"fmt"
	"maps"
	"reflect"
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

func TestAnOutlineFollowsARevision(t *testing.T) {
	if fields := reflect.TypeFor[event.Revision]().NumField(); fields != 11 {
		t.Fatalf("a revision has %d fields: check outline.read against them", fields)
	}
	blob := event.BlobID{Shard: readgate.ID{1}, Born: 2, Nonce: 3}
	for form, want := range map[event.Form]outline{
		event.Deleted: {},
		event.Inline:  {data: []byte("data")},
		event.Staged:  {blob: blob},
		event.Delta:   {data: []byte("data"), base: 7, depth: 2, deltaBytes: 500},
	} {
		want.shard, want.session, want.bytes, want.form = []byte("plan"), []byte("agent"), 300, form
		want.contentType, want.checksum = []byte("text/plain"), 1<<63
		var got outline
		err := got.readStored(wire.Marshal(&Revision{1 << 40, event.Revision{
			Shard: "plan", Session: "agent", ContentType: "text/plain", Bytes: 300, Checksum: 1 << 63,
			Form: form, Data: []byte("data"), Blob: blob, Base: 7, Depth: 2, DeltaBytes: 500,
		}}))
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v and %v, want %+v", got, err, want)
		}
	}
}
