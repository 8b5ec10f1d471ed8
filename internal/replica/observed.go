package replica

import (
	"context"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/observe"
	"readgate/internal/net/rpc"
)

// observedSoFar returns the count of the partition's commits in observe mode.
func (r *replica) observedSoFar() *observe.Counter {
	if r.unsavedObserved != nil {
		return r.unsavedObserved
	}
	counter, saved := new(observe.Counter), new(observe.Report)
	r.get(r.key(observed), saved)
	counter.Add(saved, observe.MaxSessionsOfPartition)
	return counter
}

func (r *replica) countObserved(e *event.Event) {
	var report observe.Report
	if r.decode(e.Body, &report) {
		r.unsavedObserved = r.observedSoFar()
		r.unsavedObserved.Add(&report, observe.MaxSessionsOfPartition)
	}
}

func (r *replica) saveObserved() {
	if r.unsavedObserved != nil {
		r.set(r.key(observed), r.encode(new(r.unsavedObserved.Report())))
		r.unsavedObserved = nil
	}
}

// Observed returns a partition's count of commits in observe mode, as of a position or later.
func (s *Store) Observed(ctx context.Context, partition int, atLeast readgate.Position) (*observe.Report, error) {
	return ask[observe.Report](ctx, s, rpc.Observed, &observedQuery{target{partition, atLeast}})
}

type observedQuery struct{ target }

func (*observedQuery) answer(r *replica) (*observe.Report, error) {
	report := new(observe.Report)
	return report, r.with(func() { *report = r.observedSoFar().Report() })
}
