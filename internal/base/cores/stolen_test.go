package cores

import "testing"

func TestTheStolenShareIsOfTheTimeThatWasWanted(t *testing.T) {
	// These are shares of four cores. The first three were measured on servers.
	for name, c := range map[string]struct {
		busy, stolen float64
		want         int
	}{
		"a starved leader":       {0.40, 0.47, 54},
		"the same as a follower": {0.30, 0.42, 58},
		"a busy leader":          {0.71, 0.06, 8},
		"an idle node":           {0.02, 0.02, 8},
	} {
		var h Host
		now := hostTimes{stolen: 900, all: 1000} // what came before the process does not count
		for range 20 {
			h.observe(now)
			passed := 4 * idleWindow.Seconds()
			now = hostTimes{idle: now.idle + passed*(1-c.busy-c.stolen), stolen: now.stolen + passed*c.stolen, all: now.all + passed}
		}
		if got := h.StolenPercent(); got != c.want {
			t.Errorf("%s has lost %d%%, not %d%%", name, got, c.want)
		}
	}
}
