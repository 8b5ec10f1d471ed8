package submit

import (
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/consensus/protocol"
)

func TestPositionIsDatedNeitherMuchTooLateNorMuchTooEarly(t *testing.T) {
	const ms, ahead = time.Millisecond, time.Hour // of the leader's clock
	for name, c := range map[string]struct{ out, back, early time.Duration }{
		"a very quick trip":   {ms / 10, ms / 10, -ms / 10},
		"a quick trip":        {ms, ms, ms - quickestTurn},
		"a slow way back":     {ms, 15 * ms, ms - quickestTurn},
		"a way out that hung": {time.Second, 0, timing.MaxDatingError},
	} {
		synctest.Test(t, func(t *testing.T) {
			d := dating{epoch: time.Now()}
			time.Sleep(c.out + c.back)
			placed := ahead + c.out
			d.hear(&protocol.Verdicts{
				Stream: protocol.Stream{Term: 1}, Received: placed, Released: placed, Timeline: protocol.Timeline{{Position: 7, Time: placed}},
			}, d.epoch)
			if early := c.out - d.timeline[0].Time; early != c.early {
				t.Errorf("after %s it is dated %v early, want %v", name, early, c.early)
			}
		})
	}
}
