package judge

// This file tests whether the session has seen what it would write over (rule 6), and the versions that its writes name.

import (
	"fmt"
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
)

// A Permit says on what terms a write may be made. The zero value is that of a session which has fetched the whole shard.
type Permit struct {
	// Blind is set if the write needs no read, and its session has no fetch of the whole shard.
	Blind bool
	// Within, if not nil, are the parts that its edits must stay inside.
	Within []readgate.Question
	// Unseen is set if observe mode has let it be made on, or copied from, text that is stale or unread.
	Unseen bool
}

// testPermits gives each write its permit, and rejects a commit that would write or copy a shard unseen.
func (t *trial) testPermits() bool {
	if t.needsBases() || t.needsOrigins() {
		return true
	}
	t.j.memory.fetches = append(t.j.memory.fetches, t.Origins...)
	for i := range t.Targets {
		permit, ok := t.permit(i)
		//sim:plant unread-source-moved insert ok = ok || t.in.Take == nil && t.in.Writes[i].Kind == readgate.Delete && slices.ContainsFunc(t.in.Writes, func(w readgate.Write) bool { return w.From != "" })
		if t.j.Permits = append(t.j.Permits, permit); !ok {
			t.unread = append(t.unread, t.in.Writes[i].Shard)
		}
	}
	t.addUnreadSources()
	if t.policy == Observe {
		return t.freeStrays()
	}
	return t.unread != nil && t.reject(event.Outcome{Verdict: readgate.UnreadTarget, Shards: t.unread})
}

func (t *trial) needsBases() bool {
	for i := range t.Targets {
		if s := t.SubjectOf(i); t.Targets[i].Base.Version != s.Head.Version && !s.Rides {
			t.j.Of, t.j.Need = append(t.j.Of, i), NeedBases
		}
	}
	return t.j.Need == NeedBases
}

// needsOrigins asks where parallel commits got the text that the commit would keep or copy.
//
// Rule 12 lets a commit build on what those have written, since the session composed that text. A take is the exception: it puts
// another's text under a new name, and shows it only in its own answer. A commit that arrived before then has not seen that text,
// even if it had fetched the name's absence. The same holds for further copies of it, and for a copy of what was fetched too late.
func (t *trial) needsOrigins() bool {
	if t.Met&NeedOrigins != 0 || t.in.Take != nil || t.policy == Force {
		return false
	}
	for i, target := range t.Targets {
		if s := t.SubjectOf(i); s.Head.Own && !s.Replaced && (!t.needsNoRead(i) || s.Counted()) {
			t.j.Of = append(t.j.Of, target.Subject)
		}
	}
	for i, target := range t.Targets {
		if t.in.Writes[i].From != "" && t.Subjects[target.Source].Head.Own {
			t.j.Of = append(t.j.Of, target.Source)
		}
	}
	return len(t.j.Of) > 0 && t.needs(NeedOrigins)
}

// permit returns the terms on which a write may be made, if there are any.
func (t *trial) permit(write int) (_ Permit, ok bool) {
	s := t.SubjectOf(write)
	switch {
	case t.needsNoRead(write):
		return Permit{Blind: s.isUnseen() || !t.claimFetch(s.Reads)}, true
	case !t.Targets[write].Base.Exists:
		return Permit{}, true
	case s.Holds: // only the fetch that a merge is made from permits it
		return Permit{}, t.claimFetch([]session.Counted{*s.MergeBase()})
	case s.isUnseen(), s.isMisplaced():
		return Permit{}, false
	case t.policy == Force || s.CreatedInParallel() && !t.InDoubt() || t.claimFetch(s.Reads):
		return Permit{}, true
	}
	// An edit may still change the parts that the session has been sent.
	//sim:plant part-permits-whole insert if s.Parts != nil && s.Replaced { return Permit{}, true }
	var within []readgate.Question
	for _, p := range s.CheckedParts() {
		if t.in.Writes[write].Kind == readgate.Edit && s.isEditable(&p) && t.claimFetch(p.Reads) {
			within = append(within, p.Question())
		}
	}
	return Permit{Within: within}, within != nil
}

// isEditable reports whether a part has text to edit that its reads have shown.
func (s *Subject) isEditable(p *Part) bool { return p.Editable && !s.partIsAnswered(p) }

func (s *Subject) partIsAnswered(p *Part) bool { return p.Changed != nil && s.answered(p.Reads) }

// addUnreadSources adds the sources of copies that the session has not fetched. Rule 5 will let it overwrite the copy, so only a take
// needs no fetch. Whether they exist makes no difference, even to their place in the list, or the answer would tell so without a read.
func (t *trial) addUnreadSources() {
	for i, target := range t.Targets {
		from, source := t.in.Writes[i].From, &t.Subjects[target.Source]
		//sim:plant unread-source-copied false
		//sim:plant unread-source-moved skip if t.WriteOf(target.Source) >= 0
		if from != "" && t.in.Take == nil && t.policy != Force && (source.isUnseen() || !t.claimFetch(source.Reads)) {
			t.unread = append(slices.DeleteFunc(t.unread, func(name string) bool { return name == from }), from)
		}
	}
}

// claimFetch reports whether any of some reads has sent its content. Where only a gateway's sent set can tell, it claims that.
func (t *trial) claimFetch(reads []session.Counted) bool {
	m := &t.j.memory
	before := len(m.requestIDs)
	settled, requestIDs := AppendFetches(m.requestIDs, reads, t.Unheard)
	if m.requestIDs = requestIDs; len(requestIDs) > before {
		m.fetches = append(m.fetches, sequencer.Fetch{RequestIDs: slices.Clip(requestIDs[before:])})
	}
	return settled || len(requestIDs) > before
}

// AppendFetches reports whether any of some reads is known to have sent its content. If not, it appends the fetches that may have.
func AppendFetches(requestIDs []event.RequestID, reads []session.Counted, except []event.RequestID) (settled bool, _ []event.RequestID) {
	before := len(requestIDs)
	for i := range reads {
		switch r := &reads[i]; {
		case r.Fetched && r.RequestID == 0:
			return true, requestIDs[:before]
		case r.Fetched && !slices.Contains(except, r.RequestID):
			requestIDs = append(requestIDs, r.RequestID)
		}
	}
	return false, requestIDs
}

// testVersions rejects a write that names a version which is not current, and refuses one that should have named a version.
//
// That tells apart the sub-agents who share a session: each one's accepted write counts as read by all of them (rule 5), but each knows what it was shown.
func (t *trial) testVersions() bool {
	if t.policy == Observe {
		return false
	} else if t.needsNamed() {
		return true
	}
	if stale := t.mismatched(); stale != nil {
		return t.rejectStale(stale)
	}
	if refusal := t.missingVersion(); refusal != nil {
		return t.refuse(refusal)
	}
	// All that is left could only refuse or accept. The sequencer sends this back if a read has moved.
	return t.policy == RejectOnly && t.refuse(ErrUnavailable)
}

// namesOtherVersion reports whether a write names a version that is not current. Version 0 stands for any absence.
func (t *trial) namesOtherVersion(write int) bool {
	named := t.in.Writes[write].RestsOn
	//sim:plant ignored-version true
	if named == nil || t.SubjectOf(write).Holds { // a merge names its base
		return false
	}
	current := t.SubjectOf(write).Head.Version
	return *named != current && readgate.Shown(*named) != t.Shown(current) && (*named != 0 || t.Targets[write].Base.Exists)
}

// mayRestOnParts reports whether such a write still passes if its parts are as they were in that version.
func (t *trial) mayRestOnParts(write int) bool {
	return t.j.Permits[write].Within != nil && *t.in.Writes[write].RestsOn < t.SubjectOf(write).Head.Version
}

func (t *trial) needsNamed() bool {
	return t.needsOf(NeedNamed, len(t.Targets), func(i int) bool { return t.namesOtherVersion(i) && t.mayRestOnParts(i) })
}

// mismatched returns the named versions that are not current, as the stale reads that they are.
func (t *trial) mismatched() (stale []readgate.Stale) {
	for i := range t.Targets {
		if t.namesOtherVersion(i) && (!t.mayRestOnParts(i) || !t.Targets[i].PartsAsNamed) {
			s := t.SubjectOf(i)
			read := readgate.Read{Subject: s.Subject, Version: *t.in.Writes[i].RestsOn}
			stale = append(stale, readgate.Stale{Read: read, Current: readgate.Position(t.Shown(s.Head.Version)), By: s.Head.By})
		}
	}
	return sorted(stale)
}

// sorted puts stale reads in order, since the sequencer may add to them.
func sorted(stale []readgate.Stale) []readgate.Stale {
	slices.SortFunc(stale, func(a, b readgate.Stale) int { return a.Compare(b.Subject) })
	return stale
}

// missingVersion refuses a whole write, a delete or a patch of a refetched shard, if it has no version and no condition.
// The refusal does not say which is current, since a model would only copy that.
func (t *trial) missingVersion() *readgate.Refusal {
	//sim:plant unasked-version true
	if !t.in.AskForVersions || t.in.Take != nil { // a take moves whatever version there is
		return nil
	}
	for i := range t.Targets {
		if w, s := &t.in.Writes[i], t.SubjectOf(i); (s.Replaced || w.IsPatch()) && w.RestsOn == nil && w.Condition == nil && t.isRefetched(s) {
			return &readgate.Refusal{Code: readgate.VersionNeeded, Detail: fmt.Sprintf(
				`Nothing was written, because another agent in this session may have changed %q: make the call again with "version" set to `+
					`the version that your own last read of it showed (or the position of your own later write, or 0 if it did not exist).`, w.Shard)}
		}
	}
	return nil
}

// isRefetched reports whether the session may have fetched one version of a shard twice since its last reset.
func (t *trial) isRefetched(s *Subject) bool {
	return slices.ContainsFunc(s.Reads, func(r session.Counted) bool { return r.Refetched }) || t.View.Refetched.MayHave(s.ID)
}
