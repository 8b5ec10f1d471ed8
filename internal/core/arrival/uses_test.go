package arrival

import (
	"slices"
	"testing"
	"time"

	"readgate/internal/base/recent"
	"readgate/internal/verify/knownbug"
)

type client struct{ ended *bool }

func (c *client) Ended() bool { return *c.ended }

func TestUsesAreFewAndPushOutNothingElse(t *testing.T) {
	now, ended := time.Now(), false
	table := NewTable(now)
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
		table.SightUse(now, object, Taken, serial, &client{&ended})
		table.SightUse(now, folder, Listed, serial, &client{&ended})
	}
	want("downloads", object, 0, 99)
	for i := range uint64(2 * recent.Capacity) {
		table.SightUse(now, ToolLook.Tag(2, i+1), Taken, i, &client{&ended})
	}
	want("downloads after a flood", object)
	want("listings after a flood", folder, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 99)
	want("another look after a flood", look, 7)
	ended = true
	table.SightUse(now, folder, Listed, 100, &client{new(bool)})
	table.SightUse(now, folder, Listed, 101, &client{new(bool)})
	want("listings of the next run", folder, 100, 101)
	now = now.Add(keepSightingsFor)
	want("listings much later", folder)
}

func TestOneClientsPagesPushOutNoListingOfAnother(t *testing.T) {
	now, pager, mover := time.Now(), &client{new(bool)}, &client{new(bool)}
	table, folder := NewTable(now), ToolLook.Tag(1, 1)
	for page := range uint64(100) {
		if table.SightUse(now, folder, Listed, page, pager); page == 50 {
			table.SightUse(now, folder, Listed, 1000, mover)
		}
	}
	*pager.ended = true
	if left := table.Heard(now, []Tag{folder}); len(left) != 1 || left[0].Sighting.Serial != 1000 {
		t.Errorf("got %v, want the mover's listing", left)
	}
}

func TestManyClientsPushOutNoListingOfAnother(t *testing.T) {
	now, ended := time.Now(), false
	table, folder := NewTable(now), ToolLook.Tag(1, 1)
	for i := range uint64(8) {
		other := &client{&ended}
		if table.SightUse(now, folder, Listed, 2*i, other); i == 7 {
			table.SightUse(now, folder, Listed, 1000, &client{new(bool)})
		}
		table.SightUse(now, folder, Listed, 2*i+1, other)
	}
	ended = true
	knownbug.Open(t, "listing-of-move-pushed-out", len(table.Heard(now, []Tag{folder})) == 1, "the mover's listing is forgotten")
}
