package submit

import (
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/consensus/protocol"
	"readgate/internal/core/cluster"
)

func TestPositionIsDatedNeitherMuchTooLateNorMuchTooEarly(t *testing.T) {
	const ms, ahead = time.Millisecond, time.Hour // of the leader's clock
	for name, c := range map[string]struct{ out, back, early time.Duration }{
		"a very quick trip":   {ms / 10, ms / 10, -ms / 10},
		"a quick trip":        {ms, ms, ms - timing.DatingSlack},
		"a slow way back":     {ms, 15 * ms, ms - timing.DatingSlack},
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

func TestPositionGivenOutWhileTheHostWasSuspendedIsLaterThanARequestFromBefore(t *testing.T) {
	const ms, suspended = time.Millisecond, 10 * time.Second
	for _, nextTerm := range []uint64{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			c := Client{dating: dating{epoch: time.Now()}}
			d, ahead := &c.dating, time.Hour // of the leader's clock
			reachedBy := func(t time.Time) readgate.Position { return d.timeline.ReachedBy(t.Sub(d.epoch)) }
			// exchange gets a position, and word of some earlier ones.
			exchange := func(term uint64, position readgate.Position, earlier ...cluster.Stamp) {
				sent := time.Now()
				now := ahead + time.Since(d.epoch) + ms
				time.Sleep(2 * ms)
				d.hear(&protocol.Verdicts{
					Stream: protocol.Stream{Term: term}, Received: now, Released: now, Timeline: append(earlier, cluster.Stamp{Position: position, Time: now}),
				}, sent)
				time.Sleep(ms)
			}
			exchange(1, 7)
			arrived := time.Now()
			fetch := cluster.Stamp{Position: 8, Time: ahead + time.Since(d.epoch) + suspended/2}
			ahead += suspended
			exchange(nextTerm, 9, fetch)
			if got := reachedBy(arrived); got != 7 || c.DatesExactly(got) {
				t.Errorf("in term %d a request from before is dated at %d, exactly: %v", nextTerm, got, c.DatesExactly(got))
			}
			arrived = time.Now()
			exchange(nextTerm, 10)
			if got, last := reachedBy(arrived), reachedBy(time.Now()); got != 9 || last != 10 || !c.DatesExactly(got) {
				t.Errorf("in term %d later requests are dated at %d and %d, exactly: %v", nextTerm, got, last, c.DatesExactly(got))
			}
		})
	}
}

func TestAQuickExchangeDatesAgainWhatASlowOneDatedLate(t *testing.T) {
	const ms, ahead = time.Millisecond, time.Hour                          // of the leader's clock
	for nextTerm, want := range map[uint64]readgate.Position{1: 7, 2: 0} { // another leader has another clock
		synctest.Test(t, func(t *testing.T) {
			d := dating{epoch: time.Now()}
			exchange := func(term uint64, position readgate.Position, back time.Duration) {
				sent, placed := time.Now(), ahead+time.Since(d.epoch)+ms
				time.Sleep(ms + back)
				d.hear(&protocol.Verdicts{
					Stream: protocol.Stream{Term: term}, Received: placed, Released: placed, Timeline: protocol.Timeline{{Position: position, Time: placed}},
				}, sent)
			}
			exchange(1, 7, 80*ms)
			exchange(nextTerm, 8, ms)
			if before, after := d.timeline.ReachedBy(0), d.timeline.ReachedBy(ms); before != 0 || after != want || d.timeline.End() != 8 || d.rough != nil {
				t.Errorf("in term %d the timeline is %v, and %v is rough", nextTerm, d.timeline, d.rough)
			}
		})
	}
}
