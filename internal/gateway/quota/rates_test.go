package quota_test

import (
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/gateway/quota"
)

func TestNodesShareAHoldersRateByWhatTheyAreAsked(t *testing.T) {
	for name, c := range map[string]struct {
		perTick [3]int // requests to each node, a hundred times a second
		want    int    // in ten seconds
	}{
		"over it, unevenly": {[3]int{30, 9, 1}, 10_000},
		"over it, on one":   {[3]int{0, 25, 0}, 10_000},
		"just within it":    {[3]int{7, 2, 1}, 10_000},
		"well within it":    {[3]int{1, 1, 0}, 2000},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var (
					nodes    [3]quota.Rates
					leader   quota.Totals
					admitted int
				)
				for tick := -1500; tick < 1000; tick++ { // the first use up the bursts
					time.Sleep(10 * time.Millisecond)
					for i := range nodes {
						for range c.perTick[i] {
							if nodes[i].Admit("ann=1000/s", "ann") && tick >= 0 {
								admitted++
							}
							if !nodes[i].Admit("ann=1000/s", "bob") {
								t.Fatal("another holder was refused")
							}
						}
						if tick%100 == 0 {
							nodes[i].Share(func(own quota.Demand) quota.Demand { return leader.Add(cluster.NodeID(i), own) })
						}
					}
				}
				if admitted < c.want*99/100 || admitted > c.want*101/100 {
					t.Errorf("%d were admitted, and not %d", admitted, c.want)
				}
			})
		})
	}
}
