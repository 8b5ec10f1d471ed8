package continuous

import (
	"log/slog"
	"testing"
	"time"
)

func TestNoYoungSegmentIsDroppedBeforeAnotherFollowersBaseIsThere(t *testing.T) {
	p := newPast(t, 1)
	p.skew = time.Since(time.Unix(pastEnd, 0)).Truncate(time.Second)
	p.segment(10, 20)
	p.segment(20, 40)
	p.base(40)
	k := &keeper{follower: &follower{Config: Config{Place: p.Place, Keep: time.Hour, Logger: slog.New(slog.DiscardHandler)}, lineage: pastLineage}}
	own := piece{dir: basesDir, Point: Point{40, time.Now()}, lineage: pastLineage}
	must(t, k.drop(t.Context(), []piece{own}, time.Now()))
	p.base(10)
	must(t, p.faults())
}
