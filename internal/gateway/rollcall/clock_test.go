package rollcall

import (
	"testing"
	"time"

	"readgate/internal/base/timing"
)

func TestAMarkThatLagsIsPlacedHoweverOftenSummariesCome(t *testing.T) {
	const ahead = time.Hour // of the leader's clock
	for _, gap := range []time.Duration{hurriedGap, 25 * time.Millisecond, time.Second} {
		var f floors
		var now time.Duration
		for now < time.Minute {
			now += gap
			f.add(reading{now, ahead + now})
		}
		for _, lag := range []time.Duration{0, 60 * time.Millisecond, 600 * time.Millisecond, timing.AnswerWithin} {
			if short := ahead + now - lag - f.at(now-lag); short < 0 || short > time.Millisecond {
				t.Errorf("with a summary every %v, a mark that lags by %v falls short by %v", gap, lag, short)
			}
		}
		if most := int(timing.AnswerWithin/gap) + floorsUsed + 1; len(f) > most {
			t.Errorf("with a summary every %v, %d are kept", gap, len(f))
		}
	}
}

func TestAFloorIsSoonRightAgainAfterTheLeadersClockHasStoodStill(t *testing.T) {
	var f floors
	f.add(reading{time.Second, time.Hour})
	now := 2 * time.Second
	for range floorsUsed {
		now += time.Millisecond
		f.add(reading{now, time.Hour + now - 2*time.Second})
	}
	if got, want := f.at(now), time.Hour+now-2*time.Second; got != want {
		t.Errorf("the leader's clock is taken to have reached %v, and not %v", got, want)
	}
}
