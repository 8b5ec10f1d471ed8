package trash

import (
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http/httpguts"

	"readgate"
)

func FuzzAnEntryComesBackAsItWasStored(f *testing.F) {
	f.Add("plans/12/q3 é.md", uint64(17), `text/csv; a="b&c=d" `+"\xff", "team/ann")
	f.Add(strings.Repeat("a", readgate.MaxNameBytes), uint64(1<<53), strings.Repeat("\xff", readgate.MaxContentTypeBytes), strings.Repeat("𝄞", 500))
	f.Fuzz(func(t *testing.T, shard string, version uint64, contentType, by string) {
		id := ID{shard, readgate.Position(version)}
		if got, ok := ParseName(id.Name()); !ok || got != id || readgate.ValidShard(id.Name()) {
			t.Errorf("%q gave %v, %t", id.Name(), got, ok)
		}
		label := Label{contentType, by, time.Unix(1e9, 5).UTC(), time.Hour + 1, version%2 == 0}
		stored := label.String()
		got := ParseLabel(stored)
		if label.By = got.By; got != label || !strings.HasPrefix(by, got.By) || !httpguts.ValidHeaderFieldValue(stored) {
			t.Errorf("%q gave %+v", stored, got)
		}
		const roomInArchive = 4<<10 - 64
		if len(shard) <= readgate.MaxNameBytes && len(contentType) <= readgate.MaxContentTypeBytes && len(id.Name())+len(stored) > roomInArchive {
			t.Errorf("its name and label take %d bytes", len(id.Name())+len(stored))
		}
		if _, ok := ParseName(shard); ok && readgate.ValidShard(shard) {
			t.Errorf("an agent can name the entry %q", shard)
		}
		if !strings.Contains(contentType, "expires") && !ParseLabel(contentType).UntilPurged {
			t.Errorf("the unreadable label %q expires", contentType)
		}
	})
}

func TestAnEntryIsAsOldAsTheSlowerClockSays(t *testing.T) {
	const day = 24 * time.Hour
	began := time.Unix(1e9, 0)
	label := Label{Time: began, LogTime: 30 * day}
	for name, c := range map[string]struct{ wall, logTime, want time.Duration }{
		"both agree":                       {2 * day, 32 * day, 2 * day},
		"the wall clock has jumped":        {900 * day, 32 * day, 2 * day},
		"it was restored a day ago":        {90 * day, day, day},
		"a node's log time is just behind": {time.Second, 30*day - time.Second, time.Second},
	} {
		if got := label.Age(began.Add(c.wall), c.logTime); got != c.want {
			t.Errorf("%s: its age is %v, want %v", name, got, c.want)
		}
	}
}
