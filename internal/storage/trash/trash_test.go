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

func TestARestoreStartsAnEntrysTimeAgain(t *testing.T) {
	label := Label{"text/csv", "ann", time.Unix(1e9, 0).UTC(), 900 * time.Hour, false}
	writes := []readgate.Write{{Shard: ID{"plan", 7}.Name(), ContentType: label.String()}, {Shard: "trash/7/plan", ContentType: "text/html"}}
	Redate(writes, time.Minute)
	if label.LogTime = time.Minute; ParseLabel(writes[0].ContentType) != label || writes[1].ContentType != "text/html" {
		t.Errorf("the writes are %+v", writes)
	}
}
