package cluster

import (
	"testing"
	"time"
)

func TestAClusterThatWaitsAsItOwesStaysWithinABatchOfTheClock(t *testing.T) {
	const batch = 25_000
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	position := ClockPosition(now.UnixMilli()) - 40*batch
	if owed := TimeOwed(position, position+batch, now.UnixMilli()); owed != 0 {
		t.Errorf("a cluster that is behind the clock owes %v", owed)
	}
	for range 1000 { // each batch would take a millisecond
		now = now.Add(max(time.Millisecond, TimeOwed(position, position+batch, now.UnixMilli())))
		if position += batch; position > ClockPosition(now.UnixMilli())+batch {
			t.Fatalf("the position is %d ahead", position-ClockPosition(now.UnixMilli()))
		}
	}
}
