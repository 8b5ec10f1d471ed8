package cores

import "testing"

func TestIdleShareIsOfTheTimeBetweenTwoReadings(t *testing.T) {
	first := readHost()
	if first.all <= 0 || first.idle > first.all {
		t.Fatalf("the host's times are %+v", first)
	}
	if got := (hostTimes{idle: 13, all: 104}).idleSince(hostTimes{idle: 10, all: 100}); got != 0.75 {
		t.Errorf("3 s of 4 are a share of %v", got)
	}
	if got := (hostTimes{}).idleSince(first); got != 0 {
		t.Errorf("a host that does not tell is %v idle", got)
	}
}
