package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/core/cluster"
)

func TestASourceThatLagsSlowsARebuildButDoesNotStopIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFollower(t, 16<<20, 100)
		defer func() { f.must(f.Close()) }()
		pagesInASecond := func() (pages int) {
			for began := time.Now(); time.Since(began) < time.Second; pages++ {
				f.giveWay(t.Context())()
				time.Sleep(10 * time.Millisecond)
			}
			return pages
		}
		usual := pagesInASecond()
		f.Directory.Learn(cluster.Stamp{Position: 1 << 20, Time: time.Hour}, nil)
		if lagging := pagesInASecond(); usual != 100 || lagging != 2 {
			t.Errorf("it sends %d pages a second, and %d while it lags", usual, lagging)
		}
	})
}
