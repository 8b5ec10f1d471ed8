package cores

import (
	"testing"
	"time"
)

func TestACollectionDoesNotSaturateTheCores(t *testing.T) {
	defer setIdle(0, 0, false)
	var host hostTimes
	now := reading{at: time.Now()}
	w := idleness{limit: 8, readHost: func() hostTimes { return host }, last: now}
	for _, step := range []struct {
		why            string
		samples        int
		used           float64
		due, saturated bool
	}{
		{"a node that uses half", 7, 4, false, false},
		{"a collection is due", 1, 4, true, false},
		{"it takes all cores", 20, 8, true, false},
		{"up to its end", 1, 8, false, false},
		{"the node goes on", 5, 4, false, false},
		{"a flood is seen", 10, 8, false, true},
		{"also through a collection", 20, 8, true, true},
		{"its end is seen though one stays due", 100, 1, true, false},
	} {
		for range step.samples {
			now.at, now.cpu = now.at.Add(sampleEvery), now.cpu+time.Duration(step.used*float64(sampleEvery))
			host = hostTimes{idle: host.idle + 8 - step.used, all: host.all + 8}
			w.observe(now, step.due)
		}
		if Saturated() != step.saturated {
			t.Errorf("%s: saturated is %t, with %v idle", step.why, Saturated(), Idle())
		}
	}
}
