package judge

// This file has the rules for declared shards (docs/merges.md). It says which reads may be compared with their
// shard's present text, and what a commit leaves in its session. Package merge does the comparing.

import (
	"slices"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
)

// A Comparison is what has come of comparing the reads of a declared shard with its head.
type Comparison struct {
	// Holds is set if they are current all the same. The commit's write of the shard, if it has one, is then a merge.
	Holds bool
	// NotMerged may say why that write cannot be merged. Refused is then as in an event.Text.
	// For a shard that has not moved, it says why the write may not have been made from the session's last text.
	NotMerged string
	Refused   uint64
	// Warnings is what the session's event.Holding is to have if the write is refused.
	Warnings uint8
}

// GoesByVersion reports whether a subject's reads are stale whenever it has moved, whatever its texts say and whatever a commit writes.
func (s *Subject) GoesByVersion(rules *cluster.Rules) bool {
	isUnknown := func(r session.Counted) bool { return r.Holding == nil || r.Holding.Void }
	return slices.ContainsFunc(s.Reads, isUnknown) || s.Parts != nil || !rules.Merges.Declare(s.Name)
}

// isComparable reports whether a subject's reads may hold though it has moved.
func (t *trial) isComparable(subject int) bool {
	s := &t.Subjects[subject]
	if !s.Moved() || t.policy == Force || s.GoesByVersion(t.Rules) {
		return false
	} else if slices.ContainsFunc(t.in.Writes, func(w readgate.Write) bool { return w.From == s.Name }) { // the session would be taken to know the copy's text
		return false
	}
	write := t.WriteOf(subject)
	return write < 0 || t.mayMerge(&t.in.Writes[write], s)
}

// mayMerge reports whether a write is a whole PUT with one text that it must have been made from.
//
// That is not so if the session has written or fetched the shard since the commit arrived. Two copies of one PUT would otherwise both be merged.
func (t *trial) mayMerge(w *readgate.Write, s *Subject) bool {
	base := s.MergeBase()
	//sim:plant parallel-merges-repeat false
	overtaken := slices.ContainsFunc(s.Reads, func(r session.Counted) bool { return r.Until != 0 || r.Holding.Wrote > t.JudgedFrom() })
	if w.Kind != readgate.Put || w.Exact || w.From != "" || w.Trash != readgate.NoTrash || base == nil || overtaken {
		return false
	}
	name := base.Version
	if base.IsMerged() {
		name = base.Holding.Wrote
	}
	return w.RestsOn == nil || *w.RestsOn == name || readgate.Shown(*w.RestsOn) == t.Shown(name)
}

// replacesDeclared reports whether a commit has a whole PUT of a declared shard that has not moved. That is stored as it is, so it
// must not look as if it were made from some other text. An agent that means it gets through once it has fetched that version again; see also event.Holding.Warnings.
func replacesDeclared(t *trial, subject int) bool {
	s := &t.Subjects[subject]
	if !s.Replaced || s.Moved() || t.policy == Force || t.Version < 10 || !t.Rules.Merges.Declare(s.Name) {
		return false
	}
	w, base := &t.in.Writes[t.WriteOf(subject)], s.MergeBase()
	hasText := w.Kind == readgate.Put && w.From == "" && (t.policy != RejectOnly || !w.Exact) // see Gateway.pursue
	return hasText && base != nil && base.Holding != nil && !base.IsMerged() && !base.Holding.WasFetchedAgain()
}

// isMisplaced reports whether such a PUT does look so.
func (s *Subject) isMisplaced() bool { return s.NotMerged != "" && !s.Moved() }

// MergeBase returns the read of the latest text that the session has been sent or has written, or nil.
func (s *Subject) MergeBase() (base *session.Counted) {
	var latest readgate.Position
	for i := range s.Reads {
		r, since := &s.Reads[i], s.Reads[i].AsOf
		if r.IsMerged() {
			since = max(since, r.Holding.Wrote)
		}
		if r.Fetched && since >= latest {
			base, latest = r, since
		}
	}
	return base
}

// LastWrite returns the holding that knows most of what the session has written to the shard, or nil.
func (s *Subject) LastWrite() (last *event.Holding) {
	for i := range s.Reads {
		if h := s.Reads[i].Holding; h != nil && (last == nil || h.Wrote > last.Wrote) {
			last = h
		}
	}
	return last
}

func (t *trial) needsComparisons() bool {
	return t.Rules.Merges.Any() && t.needsOf(NeedComparisons, len(t.Subjects), func(i int) bool { return t.isComparable(i) || replacesDeclared(t, i) })
}

// needsHoldings asks what the session is to keep of each declared shard whose new text it knows, or has merged into.
func (t *trial) needsHoldings() bool {
	return t.Rules.Merges.Any() && t.scope == readgate.ScopeSession && t.policy != Force && t.needsOf(NeedHoldings, len(t.Targets), func(i int) bool {
		w := &t.in.Writes[i]
		return t.Rules.Merges.Declare(w.Shard) && w.Kind != readgate.Delete && t.knowsResult(i)
	})
}

// noteMerges adds what concerns declared shards to a decision, its outcome and its claims.
func (t *trial) noteMerges() {
	o, d := &t.j.Outcome, &t.j.Decision
	for i := range t.Targets {
		s, shard := t.SubjectOf(i), t.in.Writes[i].Shard
		switch {
		case !t.Rules.Merges.Declare(shard):
		case t.j.Kind == Accept:
			t.j.Claims.Exclusive = t.j.Claims.Exclusive || s.Counted() // see mayMerge
			if s.Holds {
				//sim:probe PUT merged
				o.Merged = append(o.Merged, shard)
			}
			if left := t.Targets[i].Left; left != nil && t.Met&NeedHoldings != 0 {
				d.Declared = append(d.Declared, *left)
			}
		case o.Verdict == readgate.StaleRead && s.NotMerged != "" && s.Moved(), o.Verdict == readgate.UnreadTarget && s.isMisplaced():
			o.NotMerged, d.Declared = s.NotMerged, append(d.Declared, event.Declared{Shard: shard, Holding: event.Holding{Text: event.Text{Refused: s.Refused}, Warnings: s.Warnings}})
		}
	}
}
