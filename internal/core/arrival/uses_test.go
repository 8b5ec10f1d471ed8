package arrival

import (
	"slices"
	"testing"
	"time"

	"readgate/internal/base/recent"
)

func TestUsesAreFewAndPushOutNothingElse(t *testing.T) {
	now, ended := time.Now(), false
	table, hungUp := NewTable(now), func() bool { return ended }
	object, folder, look := ToolLook.Tag(1, 1), ToolLook.Tag(1, 2), ToolLook.Tag(1, 3)
	want := func(what string, tag Tag, serials ...uint64) {
		t.Helper()
		var got []uint64
		for _, d := range table.Heard(now, []Tag{tag}) {
			got = append(got, d.Sighting.Serial)
		}
		if !slices.Equal(got, serials) {
			t.Errorf("%s: got %v, want %v", what, got, serials)
		}
	}
	table.Sight(now, look, Sighting{Kind: ToolLook, Serial: 7}, nil)
	for serial := range uint64(100) {
		table.SightUse(now, object, Taken, serial, hungUp)
		table.SightUse(now, folder, Listed, serial, hungUp)
	}
	want("downloads", object, 0, 99)
	for i := range uint64(2 * recent.Capacity) {
		table.SightUse(now, ToolLook.Tag(2, i+1), Taken, i, hungUp)
	}
	want("downloads after a flood", object)
	want("listings after a flood", folder, 0, 1, 2, 99)
	want("another look after a flood", look, 7)
	ended = true
	table.SightUse(now, folder, Listed, 100, func() bool { return false })
	table.SightUse(now, folder, Listed, 101, func() bool { return false })
	want("listings of the next run", folder, 100, 101)
	now = now.Add(keepSightingsFor)
	want("listings much later", folder)
}
