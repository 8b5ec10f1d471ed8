package oracle

import (
	"cmp"
	"slices"

	"readgate"
	"readgate/internal/core/event"
)

// Late records a read again, because its answer has yet to be completed. Commits that have arrived
// by now were planned without it (rule 11), so none of them has validated it. If one has ended it, it comes back.
func (s *State) Late(h *event.Header, at readgate.Position, receipt *event.Receipt) {
	s.advance(h, at)
	s.changed = at
	for i := range s.ended {
		if r := &s.ended[i]; r.requestID == receipt.RequestID {
			r.late = at
		}
	}
	isIt := func(r record) bool { return r.requestID == receipt.RequestID }
	again := receipt.Again
	if again != nil && again.First > s.resetFrom && !slices.ContainsFunc(s.pages.of(receipt.Subject), isIt) {
		s.insert(s.cancellable(record{
			Subject: receipt.Subject, version: again.Version, first: again.First, last: at, late: at, answer: receipt.Answer,
			fetched: again.Fetch && again.First > s.reset, requestID: receipt.RequestID, reach: shallowOnly(receipt.Reach),
		}, again.Call))
		s.enforceLimit(h.MaxReads)
	}
	p := s.pages.at(s.pages.find(receipt.Subject))
	if i := slices.IndexFunc(p.records, isIt); i >= 0 {
		r := &p.records[i]
		if r.late = at; again != nil {
			r.last, r.decided, p.decided = at, 0, false
		}
	}
}

// shallowOnly returns the reach that a listing's record has until its page is settled.
func shallowOnly(page *event.Reach) *event.Reach {
	if cmp.Or(page, new(event.Reach)).Shallow {
		return &event.Reach{Shallow: true}
	}
	return nil
}
