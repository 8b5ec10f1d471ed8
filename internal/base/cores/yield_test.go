package cores

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestWorkRestsOnlyWhileCoresAreScarce(t *testing.T) {
	defer scarce.Store(false)
	for short, want := range map[bool]time.Duration{false: time.Millisecond, true: (1 + restFactor) * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			scarce.Store(short)
			began, done := time.Now(), Yield(t.Context())
			time.Sleep(time.Millisecond)
			if done(); time.Since(began) != want {
				t.Errorf("with scarce cores %v it took %v", short, time.Since(began))
			}
		})
	}
}
