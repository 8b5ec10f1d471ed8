package history

import (
	"testing"
	"testing/synctest"
)

func TestClockAdvancesWhileTimeStandsStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := NewClock()
		if first, second := clock.Nanos(), clock.Nanos(); second <= first {
			t.Errorf("%d came after %d", second, first)
		}
	})
}
