package judge

import (
	"slices"

	"readgate"
	"readgate/internal/core/session"
)

// lacksDelivery reports whether a commit is rejected because the client never proved that it took the latest fetch of some
// subject. The rejection then says so: if the client always ends its connections that way, fetching again will not help.
func (t *trial) lacksDelivery() bool {
	switch verdict := t.j.Outcome.Verdict; {
	case !t.View.TakenBack && !t.View.Unsettled:
	case verdict == readgate.StaleRead:
		return t.isStaleForWantOfDelivery()
	case verdict == readgate.UnreadTarget:
		return t.isUnreadForWantOfDelivery()
	}
	return false
}

func (t *trial) isStaleForWantOfDelivery() bool {
	for i := range t.Subjects {
		s := &t.Subjects[i]
		if s.Stale() && t.endsUndelivered(s.Reads) || slices.ContainsFunc(s.CheckedParts(), func(p Part) bool { return s.PartIsStale(&p) && t.endsUndelivered(p.Reads) }) {
			return true
		}
	}
	return slices.ContainsFunc(t.Searches, func(stale *Search) bool {
		latest := stale
		for _, other := range t.Searches {
			if other.Subject == stale.Subject {
				latest = other
			}
		}
		return stale.Stale != nil && t.isUndelivered(latest.Counted)
	})
}

func (t *trial) isUnreadForWantOfDelivery() bool {
	for i, target := range t.Targets {
		w, s := &t.in.Writes[i], t.SubjectOf(i)
		if t.endsUndelivered(s.Reads) || w.From != "" && t.endsUndelivered(t.Subjects[target.Source].Reads) ||
			w.Kind == readgate.Edit && slices.ContainsFunc(s.CheckedParts(), func(p Part) bool { return s.isEditable(&p) && t.endsUndelivered(p.Reads) }) {
			return true
		}
	}
	return false
}

func (t *trial) endsUndelivered(reads []session.Counted) bool {
	return len(reads) > 0 && t.isUndelivered(&reads[len(reads)-1])
}

func (t *trial) isUndelivered(r *session.Counted) bool {
	if !r.Fetched {
		return t.View.TakenBack
	}
	return r.RequestID != 0 && (t.View.Unsettled || slices.Contains(t.Unheard, r.RequestID))
}
