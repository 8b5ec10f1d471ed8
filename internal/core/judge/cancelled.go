package judge

import (
	"slices"

	"readgate"
	"readgate/internal/core/session"
)

// followsCancellation reports whether a rejection may be for a read that its client has cancelled. Some clients cancel calls that they have
// long since been answered, and nothing else would tell their agents why reading again does not help. It changes no verdict.
//
// A session does not keep which of its reads a notice has undone. Such a read looks like a HEAD.
func followsCancellation(t *trial) bool {
	if t.j.Kind != Reject || len(t.View.Notices) == 0 || t.Version < 10 {
		return false
	}
	o := &t.j.Outcome
	for i := range t.Subjects {
		s := &t.Subjects[i]
		isFor := func(reads []session.Counted, stale bool) bool {
			if len(reads) == 0 {
				return false
			}
			last := &reads[len(reads)-1]
			return !last.Fetched && !last.Fact && last.Version >= s.Head.Version &&
				(o.Verdict == readgate.StaleRead && stale || o.Verdict == readgate.UnreadTarget && slices.Contains(o.Shards, s.Name))
		}
		if isFor(s.Reads, s.Stale()) || slices.ContainsFunc(s.CheckedParts(), func(p Part) bool { return isFor(p.Reads, s.PartIsStale(&p)) }) {
			return true
		}
	}
	return false
}
