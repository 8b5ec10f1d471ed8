package staging

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestADiskThatFillsAgainAndAgainIsLeftAloneForLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s Space
		for i, step := range []struct {
			after     time.Duration
			availMiB  uint64
			low, full bool
		}{
			{0, 600, false, false},
			{0, 500, true, true},
			{time.Minute, 600, false, true},
			{0, 2000, false, false},
			{0, 500, true, true},
			{15 * time.Second, 2000, false, true},
			{15 * time.Second, 2000, false, false},
		} {
			time.Sleep(step.after)
			if s.NoteDisk(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: step.availMiB << 20}); s.LowDisk() != step.low || s.Full() != step.full {
				t.Errorf("step %d: low is %v, and full is %v", i, s.LowDisk(), s.Full())
			}
		}
	})
}
