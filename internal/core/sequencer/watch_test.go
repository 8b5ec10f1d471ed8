package sequencer

import (
	"testing"

	"readgate"
	"readgate/internal/core/bundle"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

func TestAWatchTellsOnlyWhatItHasSeen(t *testing.T) {
	table, signers, other := watchedTags[0], watchedTags[1], bundle.TagOf(readgate.ShardID("other"))
	var writer bundle.Writer
	writer.Open(1, nil)
	writer.Begin(nil, 10)
	for i, tag := range []bundle.Tag{table, table, other} {
		writer.Wrote(tag, readgate.Position(11+i))
		writer.Carry(&bundle.Ruling{Placed: true}, bundle.Payload{})
	}
	var header event.Header
	header.Position = 13
	entry, err := bundle.Open(writer.Close(header))
	if err != nil {
		t.Fatal(err)
	}
	before, w := NewWatch(10), new(Watch)
	if before.Observe(entry) != nil || wire.Unmarshal(wire.Marshal(&before), w) != nil {
		t.Fatal("the entry or the watch was not read")
	}
	for name, c := range map[string]struct {
		tag                    bundle.Tag
		asOf, horizon, version readgate.Position
		known                  bool
	}{
		"a write":                     {table, 5, 13, 12, true},
		"no write":                    {signers, 10, 13, 0, true},
		"a copy from before it began": {signers, 9, 13, 0, false},
		"a gap before the window":     {table, 12, 14, 0, false},
		"another shard":               {other, 12, 13, 0, false},
	} {
		if version, known := w.tell(check{tag: c.tag, asOf: c.asOf}, c.horizon); version != c.version || known != c.known {
			t.Errorf("%s: got %d, %t", name, version, known)
		}
	}
}
