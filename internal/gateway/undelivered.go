package gateway

import (
	"slices"

	"readgate"
	"readgate/internal/core/session"
)

// lacksDelivery reports whether a commit is rejected because the client never proved that it took the latest fetch of some
// subject. The rejection then says so: if the client always ends its connections that way, fetching again will not help.
func (c *commit) lacksDelivery(verdict readgate.Verdict) bool {
	if !c.view.TakenBack && !c.view.Unsettled {
		return false
	}
	undelivered := func(reads []session.Counted) bool {
		if len(reads) == 0 {
			return false
		}
		latest := &reads[len(reads)-1]
		if !latest.Fetched {
			return c.view.TakenBack
		}
		return latest.RequestID != 0 && (c.view.Unsettled || slices.Contains(c.unheard, latest.RequestID))
	}
	switch verdict {
	case readgate.StaleRead:
		return slices.ContainsFunc(c.subjects, func(s subject) bool {
			return s.stale() && undelivered(s.reads) ||
				slices.ContainsFunc(s.checkedParts(), func(p checkedPart) bool { return p.stale != nil && undelivered(p.reads) })
		}) || slices.ContainsFunc(c.searches, func(r *searchRead) bool { return r.stale != nil && undelivered(c.readsOf(r.Subject)) })
	case readgate.UnreadTarget:
		return slices.ContainsFunc(c.sources, func(s *source) bool { return undelivered(s.subject.reads) }) || slices.ContainsFunc(c.targets, func(t *target) bool {
			return undelivered(t.subject.reads) || t.Kind == readgate.Edit &&
				slices.ContainsFunc(t.subject.checkedParts(), func(p checkedPart) bool { return p.editable && undelivered(p.reads) })
		})
	default:
		return false
	}
}
