package gateway

import (
	"slices"

	"readgate"
)

// lacksDelivery reports whether a commit is rejected over a subject whose latest fetch its client did not show that it took.
// Fetching again will not help an agent whose client always ends its connections so, and it has to be told.
func (c *commit) lacksDelivery(verdict readgate.Verdict) bool {
	if !c.view.TakenBack && !c.view.Unsettled {
		return false
	}
	undelivered := func(s *subject) bool {
		if len(s.reads) == 0 {
			return false
		}
		latest := &s.reads[len(s.reads)-1]
		if !latest.Fetched {
			return c.view.TakenBack
		}
		return latest.RequestID != 0 && (c.view.Unsettled || slices.Contains(c.unheard, latest.RequestID))
	}
	switch verdict {
	case readgate.StaleRead:
		return slices.ContainsFunc(c.subjects, func(s subject) bool { return s.stale() && undelivered(&s) })
	case readgate.UnreadTarget:
		return slices.ContainsFunc(c.targets, func(t *target) bool { return undelivered(t.subject) })
	default:
		return false
	}
}
