package trail

import (
	"testing"
	"time"
)

func TestNoTimeIsCountedTwice(t *testing.T) {
	const ms = time.Millisecond
	var got Trail
	began := time.Now()
	got.Begin(began)
	got.EndAfter(Prepare, 2*ms)
	got.EndAfter(Poll, ms) // a batch's time may be from before a request's own
	got.EndTrip(&Trip{})
	for _, sent := range []time.Duration{3 * ms, 20 * ms} {
		trip := Trip{began.Add(sent), ms, 2 * ms, 4 * ms}
		got.EndTrip(&trip)
		got.EndTrip(&trip)
	}
	if want := [Steps]time.Duration{Prepare: 2 * ms, Tick: 11 * ms, Link: 2 * ms, Gather: 4 * ms, Order: 8 * ms}; got.Spent != want {
		t.Errorf("got %v, want %v", got.Spent, want)
	}
}
