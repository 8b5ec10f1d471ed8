package session

import (
	"cmp"
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// Late records a read again, because its answer has yet to be completed. Commits that have arrived by now were planned without
// that answer (rule 11), so none of them has validated the read. If such a commit has ended the read, it counts again.
func (s *State) Late(h *event.Header, at readgate.Position, receipt *event.Receipt) {
	s.advance(h, at)
	s.changed = at
	//sim:plant late-fetch-permits insert return
	for i := range s.ended {
		if r := &s.ended[i]; r.requestID == receipt.RequestID {
			r.late = at
		}
	}
	isIt := func(r record) bool { return r.requestID == receipt.RequestID }
	again := receipt.Again
	//sim:plant late-answer-stays-ended false 1
	if again != nil && again.First > s.resetFrom && !slices.ContainsFunc(s.recordsOf(receipt.Subject), isIt) {
		r := s.about(receipt.Subject, record{
			version: again.Version, first: again.First, last: at, late: at,
			fetched: again.Fetch && again.First > s.reset, requestID: receipt.RequestID, server: receipt.Server,
		})
		s.setExtra(&r, extra{reach: shallowOnly(receipt.Reach), answer: receipt.Answer})
		s.insert(s.asCall(r, again.Call))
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

// A LateFetch has been recorded at First and again at Last, and no receipt has settled it. Its answer may be yet to be written.
type LateFetch struct{ First, Last readgate.Position }

// Fields implements wire.Message.
func (f *LateFetch) Fields(c *wire.Codec) {
	wire.Int(c, &f.First)
	wire.Int(c, &f.Last)
}

func (r *record) isLateFetch() bool { return r.late > r.first && r.fetched && r.requestID != 0 }

// LateFetches returns those that the session has.
func (s *State) LateFetches() (late []LateFetch) {
	for p := range s.pages.all() {
		for i := range p.records {
			if r := &p.records[i]; r.isLateFetch() {
				late = append(late, LateFetch{r.first, r.late})
			}
		}
	}
	return late
}
