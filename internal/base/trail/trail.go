// Package trail divides the time of one request among its steps. It owns their names.
package trail

import "time"

// A Step is something that a request does, or waits for. The usual request takes them in this order.
type Step uint8

// docs/operating.md says what each is.
const (
	Poll Step = iota
	Admission
	Prepare
	Turn
	Session
	RollCall
	Heads
	Content
	Stage
	Tick
	Link
	Gather
	Order
	OwnRound
	Fetch
	Finish
	Write
	Steps
)

var names = [Steps]string{
	"poll", "admission", "prepare", "turn", "session", "roll_call", "heads", "content", "stage", "tick", "link", "gather", "order", "own_round", "fetch", "finish", "write",
}

func (s Step) String() string { return names[s] }

// A Trail is used by whichever goroutine serves its request. The nil one keeps nothing.
type Trail struct {
	began time.Time
	until time.Duration // which the steps add up to
	Spent [Steps]time.Duration
}

// Begin starts an empty trail.
func (t *Trail) Begin(at time.Time) { t.began = at }

// End gives a step all the time since the end of the one before.
func (t *Trail) End(s Step) {
	if t != nil {
		t.EndAfter(s, time.Since(t.began))
	}
}

// EndAt is End for a time that is at hand.
func (t *Trail) EndAt(s Step, at time.Time) { t.EndAfter(s, at.Sub(t.began)) }

// EndAfter is End for a time from the beginning. It ignores one that has been accounted for.
func (t *Trail) EndAfter(s Step, elapsed time.Duration) {
	if elapsed > t.until {
		t.Spent[s] += elapsed - t.until
		t.until = elapsed
	}
}

// A Trip is the way of one submission to the leader and back. All its requests share it.
type Trip struct {
	Sent time.Time // or zero, if it has had no answer
	// The leader has measured the last two, and Link is the rest.
	Link, Gather, Order time.Duration
}

// EndTrip accounts for the time until a trip's answer came.
func (t *Trail) EndTrip(trip *Trip) {
	if trip.Sent.IsZero() {
		return
	}
	sent := trip.Sent.Sub(t.began)
	t.EndAfter(Tick, sent)
	t.EndAfter(Link, sent+trip.Link)
	t.EndAfter(Gather, sent+trip.Link+trip.Gather)
	t.EndAfter(Order, sent+trip.Link+trip.Gather+trip.Order)
}
