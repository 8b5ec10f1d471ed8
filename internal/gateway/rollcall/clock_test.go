package rollcall

import (
	"slices"
	"testing"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/event"
	"readgate/internal/core/register"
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

// Log time stands still in an outage, so in a new cluster a request that has waited through one may be older than all of it.
func TestAMarkWithNoLookPassesNoRequestFromBeforeLogTimeBegan(t *testing.T) {
	const asked, now, logTime = time.Second, 4 * time.Second, 2 * time.Second
	s := &summary{ceiling: ceiling{own: now, leaders: logTime}}
	s.Term, s.Era, s.Now.Time, s.Nodes = 2, 1, logTime, make([]register.Standing, 3)
	unreported, unlooked, looked := &s.Nodes[0], &s.Nodes[1], &s.Nodes[2]
	unreported.Node, unlooked.Node, looked.Node = 1, 2, 3
	unlooked.Filed, looked.Looked = 10, logTime

	list := Shortlist{need: need{upTo: 10, looked: asked, asked: asked}, isPatient: true}
	want := []event.Server{event.ServerOf(unreported.Node), event.ServerOf(unlooked.Node)}
	if m := new(Roll).measure(&list, s); !slices.Equal(m.late, want) || m.passed != 1 {
		t.Errorf("%d marks have passed and %v are late, want 1 and %v", m.passed, m.late, want)
	}
}
