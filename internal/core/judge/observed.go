package judge

// In observe mode a commit is judged as ever, and then applied whatever its reads were. It is still refused for what its
// client asked, such as an If-Match, or for an edit that does not fit. Reads are recorded and retired by the scope in force, so
// that enforcement can begin at any moment on sessions whose reads are complete. Only rule 5 differs: an append or an edit to
// text that the session has not seen is no read of the result.
//
// Scope session keeps every read that scope commit would keep, and marks the others as carried. So a commit in scope
// session also tells what scope commit would have made of it, by leaving those out. The reverse is not possible.

import (
	"math"
	"slices"

	"readgate"
	"readgate/internal/core/observe"
	"readgate/internal/core/session"
)

// maxObservedStale bounds the stale reads that an observed commit's outcome names. A
// session that is never rejected has no cause to refresh them, so it may have thousands.
const maxObservedStale = 20

// freeStrays lets the edits that do not fit their permits go anywhere, and counts their shards as unread. It may end the trial for a need.
func (t *trial) freeStrays() bool {
	if t.needsOf(NeedStrays, len(t.Targets), func(i int) bool { return t.j.Permits[i].Within != nil }) {
		return true
	}
	for i := range t.Targets {
		if p := &t.j.Permits[i]; p.Within != nil && t.Targets[i].Strays {
			p.Within, t.unread = nil, append(t.unread, t.in.Writes[i].Shard)
		}
	}
	return false
}

// observe notes the verdict that the commit would have had. It may end the trial for a need.
func (t *trial) observe() bool {
	stale, unread := t.staleReads(), t.unread
	if stale != nil || t.View.Pruned {
		unread = nil // a stale read or a pruned session takes precedence
	}
	if stale == nil && unread == nil {
		if t.needsNamed() {
			return true
		}
		stale = t.mismatched()
	}
	if stale == nil && unread == nil {
		if t.needsClashes() {
			return true
		}
		stale = t.clashing()
	}
	isUnseen := func(s *Subject) bool { return s.Stale() || slices.Contains(t.unread, s.Name) }
	for i, target := range t.Targets {
		w := &t.in.Writes[i]
		t.j.Permits[i].Unseen = w.ChangesBase() && isUnseen(t.SubjectOf(i)) || w.From != "" && isUnseen(&t.Subjects[target.Source])
	}

	found, o := t.finding(stale, unread), &t.j.Outcome
	o.Observed, o.Stale, o.Shards = found.Verdict, stale[:min(len(stale), maxObservedStale)], unread
	t.j.Findings = new(observe.Findings)
	if t.j.Findings[t.scope] = found; t.scope == readgate.ScopeSession {
		t.j.Findings[readgate.ScopeCommit] = t.finding(t.staleIfRetired(), t.unreadIfRetired())
	}
	return false
}

// finding returns the verdict, in the order of precedence, of a commit with some stale reads and unread targets.
func (t *trial) finding(stale []readgate.Stale, unread []string) observe.Finding {
	switch {
	case t.View.Pruned:
		return observe.Finding{Verdict: readgate.ReadsLost}
	case len(stale) > 0 && stale[0].Listing:
		return observe.Finding{Verdict: readgate.StaleRead, Name: stale[0].Name + "*", By: stale[0].By}
	case len(stale) > 0:
		return observe.Finding{Verdict: readgate.StaleRead, Name: stale[0].Name, By: stale[0].By}
	case len(unread) > 0:
		return observe.Finding{Verdict: readgate.UnreadTarget, Name: unread[0]}
	}
	return observe.Finding{Verdict: readgate.Accepted}
}

// staleIfRetired returns what would be stale if the session's last accepted commit had retired its reads.
func (t *trial) staleIfRetired() (stale []readgate.Stale) {
	for i := range t.Subjects {
		s := &t.Subjects[i]
		if reads := uncarried(s.Reads); len(reads) > 0 && s.conflicts(reads[0].Version) && !s.answered(s.Reads) && !s.Holds {
			stale = append(stale, s.staleRead(reads[0].Read))
		}
		for _, p := range s.CheckedParts() {
			if reads := uncarried(p.Reads); s.PartIsStale(&p) && len(reads) > 0 && reads[0].Answer != p.Answer && reads[0].Version < s.Head.Version {
				stale = append(stale, s.staleRead(reads[0].Read))
			}
		}
	}
	for _, search := range t.Searches {
		if !search.Carried {
			stale = search.AppendStale(stale)
		}
	}
	return stale
}

// unreadIfRetired returns what would then be unread.
func (t *trial) unreadIfRetired() (unread []string) {
	for i, target := range t.Targets {
		s := t.SubjectOf(i)
		reads := slices.Clip(uncarried(s.Reads))
		for _, p := range s.CheckedParts() {
			if slices.Contains(t.j.Permits[i].Within, p.Question()) {
				reads = append(reads, uncarried(p.Reads)...)
			}
		}
		if settled, requestIDs := AppendFetches(nil, reads, t.Unheard); target.Base.Exists && !settled && requestIDs == nil && !s.CreatedInParallel() {
			unread = append(unread, t.in.Writes[i].Shard)
		}
	}
	return unread
}

// uncarried returns the end of a subject's reads that came after the session's last accepted commit.
func uncarried(reads []session.Counted) []session.Counted {
	for len(reads) > 0 && reads[0].Carried {
		reads = reads[1:]
	}
	return reads
}

// waiveChecks drops an observed commit's claims on all that it does not write or copy, once any read is known to be stale.
// The verdict can then no longer change, and busy shards among the other reads would send the commit back round after round.
func (t *trial) waiveChecks() {
	if !slices.ContainsFunc(t.Subjects, func(s Subject) bool { return s.Stale() }) && !slices.ContainsFunc(t.Searches, func(s *Search) bool { return s.Stale != nil }) {
		return
	}
	c := &t.j.Claims
	c.ReadSet, c.Pack, c.Folders = nil, nil, nil
	for i := range c.Checks {
		c.Checks[i].AsOf = math.MaxInt64
	}
	for i, target := range t.Targets {
		if c.Checks[target.Subject].AsOf = t.SubjectOf(i).Head.AsOf; t.in.Writes[i].From != "" {
			c.Checks[target.Source].AsOf = t.Subjects[target.Source].Head.AsOf
		}
	}
}
