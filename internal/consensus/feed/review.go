package feed

import (
	"time"

	"readgate/internal/base/timing"
)

// A source that withholds a stretch is passed over, and another asked. That helps only if the fault is the source's.
// If all links are late, or this node itself, each stretch would come from every source, and those that were left
// would push until their leases ended. So a source has several times as long as the quickest has lately taken.

// A review watches one wait for a source.
type review struct {
	*time.Ticker
	last time.Time
	// owedSince is when a stretch was first known to be owed, or zero.
	owedSince time.Time
}

func (s *stream) beginReview() review {
	r := review{Ticker: time.NewTicker(timing.FeedHedgeAfter), last: time.Now()}
	if s.current {
		r.owedSince = r.last
	}
	return r
}

// overdue is called at each tick, and reports whether a source that was asked at some time should have sent a stretch by now.
func (r *review) overdue(s *stream, asked time.Time) bool {
	now := time.Now()
	paused, owed := now.Sub(r.last) > 2*timing.FeedHedgeAfter, !r.owedSince.IsZero() // after a pause the stretch may lie unread in its socket
	if r.last = now; !owed && s.owed() {
		r.owedSince = now
	}
	waited := now.Sub(asked)
	return waited >= max(s.patience, min(3*s.trip, timing.MaxHedge)) && (owed && !paused || waited > answerWithin)
}

// learnTrip follows a longer time at once, since every further stretch would be asked for again until it had.
func (s *stream) learnTrip(took time.Duration) {
	took = min(took, timing.MaxHedge/3)
	s.trip = max(took, (s.trip+took)/2)
}
