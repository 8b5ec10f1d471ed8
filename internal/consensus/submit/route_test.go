package submit

import (
	"testing"
	"time"

	"readgate/internal/base/timing"
)

var straight, first, second, third = way{}, way{1, "first"}, way{1, "second"}, way{2, "third"}

// settledRoute returns a route that has taken the first of three relays.
func settledRoute(t *testing.T) *route {
	r := new(route)
	r.offer([]way{first, second, third})
	r.review(false)
	r.expect(t, straight, first)
	r.pass(r.trials)
	r.expect(t, first, straight)
	return r
}

func (r *route) expect(t *testing.T, taken, trial way) {
	t.Helper()
	if r.taken.way != taken || r.trial.way != trial {
		t.Fatalf("at %v it takes %v and tries %v, want %v and %v", r.clock, r.taken.way, r.trial.way, taken, trial)
	}
}

func (r *route) wait(d time.Duration, owed bool) {
	for range d / timing.SubmitReview {
		r.review(owed)
	}
}

func TestRequestsWaitForOneSilentRelayAtMost(t *testing.T) {
	r := settledRoute(t)
	r.wait(time.Minute, false)
	r.wait(timing.RelaySilence-1, true)
	r.expect(t, first, straight)
	r.review(true)
	r.expect(t, straight, second)
	late := r.trials
	r.wait(timing.RelaySilence, true)
	r.pass(late)
	r.expect(t, straight, third)
	r.pass(r.trials)
	r.wait(timing.ShunRelay-timing.RelaySilence, false)
	r.expect(t, third, first)
	r.wait(timing.RelaySilence, false)
	r.expect(t, third, second)
}

func TestARelayThatKeepsFailingIsTriedLessOften(t *testing.T) {
	r := new(route)
	r.offer([]way{first})
	r.wait(time.Minute, false)
	if r.trials < 8 || r.trials > 12 {
		t.Errorf("it had %d trials in a minute", r.trials)
	}
}

func TestASlowLeaderMovesNoGateway(t *testing.T) {
	r := settledRoute(t)
	const reviewsPerVerdict = int(timing.ResendAfter/timing.SubmitReview) - 1
	for i := range 5 * reviewsPerVerdict {
		r.taken.hear(first.address, i%reviewsPerVerdict == 0)
		r.review(true)
		r.expect(t, first, straight)
	}
	// A relay that brings no verdicts at all may be cut off from it.
	r.taken.hear(first.address, false)
	r.taken.hear(second.address, true)
	r.review(true)
	r.expect(t, straight, second)
}

func TestARelayIsLeftAtOnceIfItIsLostOrItsGroupCloses(t *testing.T) {
	r := settledRoute(t)
	r.lose(second.address)
	r.offer([]way{third, first})
	r.expect(t, first, straight)
	r.lose(first.address)
	r.expect(t, straight, straight)

	r = settledRoute(t)
	r.offer(nil)
	r.review(true)
	r.expect(t, straight, straight)
}

func TestARelayHasLongerOnlyWhileTheWayToTheLeaderIsLateToo(t *testing.T) {
	var l links
	expect := func(took time.Duration, relayed bool, least, most time.Duration) {
		t.Helper()
		for range 50 {
			l.note(took, relayed)
		}
		if got := l.patience(); got < least || got > most {
			t.Errorf("after rounds of %v, relayed: %t, it waits for %v", took, relayed, got)
		}
	}
	expect(time.Second, true, timing.RelaySilence, timing.RelaySilence)
	expect(50*time.Millisecond, false, 150*time.Millisecond, 200*time.Millisecond)
	expect(150*time.Millisecond, true, 150*time.Millisecond, 200*time.Millisecond)
	expect(5*time.Millisecond, true, timing.RelaySilence, timing.RelaySilence)
	expect(time.Minute, false, timing.MaxRelaySilence, timing.MaxRelaySilence)
}
