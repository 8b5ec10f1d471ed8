package arrival

import (
	"testing"
	"time"

	"readgate/internal/base/recent"
)

func TestAToolsWriteThatIsPushedOutStillCounts(t *testing.T) {
	epoch := time.Unix(0, 0)
	table, wrote := NewTable(epoch), epoch.Add(time.Second)
	for session := range uint64(2*recent.Capacity + 1) {
		table.Sight(wrote, ToolWrite.Tag(session<<8, 0), Sighting{Kind: ToolWrite, Stage: Stopped}, nil)
	}
	first := []Tag{ToolWrite.Tag(0, 0)}
	if got := Latest(table.Heard(wrote.Add(time.Second), first)); len(got) != 1 || got[0].Sighting.Stage != Stopped || !table.Time(got[0].FirstByte).Equal(wrote) {
		t.Errorf("the first session has %+v", got)
	}
	if got := table.Heard(wrote, []Tag{Upload.Tag(0, 1)}); got != nil {
		t.Errorf("an upload has %+v", got)
	}
	if got := table.Heard(wrote.Add(KeepSightingsFor), first); got != nil {
		t.Errorf("much later it has %+v", got)
	}
}
