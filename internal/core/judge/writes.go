package judge

// This file tests whether the writes fit their shards, and may be made now.

import (
	"fmt"
	"slices"
	"strings"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

const (
	// maxFolders is the most folders whose listings one agent's commit changes. Each is an event, and
	// replicas apply nothing else meanwhile. An operator's import may have more, since its tree exists.
	maxFolders = 10_000
	// maxTouchBytes bounds the total size of those events.
	maxTouchBytes = 8 << 20
)

// testContent refuses a write whose condition does not hold, or whose content cannot be made.
func (t *trial) testContent() bool {
	if t.hasLostChoice() {
		return true
	}
	for i, target := range t.Targets {
		w := &t.in.Writes[i]
		if refusal := t.Unmet(w.Condition, w.Shard, target.Base); refusal != nil {
			return t.refuseWrites(refusal, w)
		}
	}
	if t.needsRiders() || t.needs(NeedContent) {
		return true
	}
	return t.Unfit != nil && t.refuseWrites(t.Unfit, t.Blamed)
}

// needsRiders is for a commit that may lose races for a shard without being rejected.
func (t *trial) needsRiders() bool {
	isLight := func(p Permit) bool { return p.Within != nil || p.Blind && t.in.Take == nil }
	return t.needsOf(NeedRiders, len(t.Subjects), t.holdsForAnyVersion) ||
		(t.policy == Observe || slices.ContainsFunc(t.j.Permits, isLight)) && t.needs(NeedRiders)
}

// holdsForAnyVersion reports whether a later version of a subject would get the same judgement, if the session's parts of it are
// the same there, its comparison still holds and the write fits. In observe mode that is so once a write rests on a stale read or on none.
func (t *trial) holdsForAnyVersion(subject int) bool {
	s := &t.Subjects[subject]
	if t.policy != Observe && (s.Counted() || s.Listing || s.Replaced) && !s.Holds || t.in.Take != nil {
		return false
	}
	write := t.WriteOf(subject)
	switch {
	case s.CreatedInParallel() || s.Parts != nil && s.Head.Own: // rule 12 holds only until another session writes
		return false
	case write < 0:
		return (s.Parts != nil || s.Holds) && t.policy != Observe
	}
	w, permit := &t.in.Writes[write], t.j.Permits[write]
	if c := w.Condition; !t.Targets[write].Base.Exists || c != nil && (c.NoneMatch != nil || c.Match != nil && !c.Match.Any) {
		return false
	} else if s.Holds || w.Kind == readgate.Put && t.Rules.Merges.Declare(w.Shard) {
		return s.Holds
	} else if t.policy != Observe {
		return permit.Within != nil || permit.Blind && w.RestsOn == nil
	}
	copies := slices.ContainsFunc(t.in.Writes, func(w readgate.Write) bool { return w.From != "" })
	return s.Parts == nil && (!s.Counted() || s.Stale()) && w.RestsOn == nil && w.Kind != readgate.Delete && w.Trash == readgate.NoTrash && !copies && !t.mayClash(write)
}

// Unmet returns the refusal for a condition that does not hold for a version of a shard, or nil. The condition
// may name that version, or the one that agents are shown for it.
func (f *Facts) Unmet(condition *readgate.Condition, shard string, base Base) *readgate.Refusal {
	shown := f.Shown(base.Version)
	matches := func(v *readgate.Versions) bool {
		return (base.Exists || v.Absent) && (v.Any || slices.Contains(v.List, base.Version) || slices.Contains(v.List, readgate.Position(shown)))
	}
	if condition == nil || (condition.Match == nil || matches(condition.Match)) && (condition.NoneMatch == nil || !matches(condition.NoneMatch)) {
		return nil
	}
	return &readgate.Refusal{
		Code:   readgate.PreconditionFailed,
		Detail: fmt.Sprintf("The condition does not hold for %q, which is at version %d; read it again and decide afresh.", shard, shown),
	}
}

// refuseWrites refuses writes that do not fit their shards. That tells of the shard that is blamed, or else of all, and is a read (rule 1).
func (t *trial) refuseWrites(refusal *readgate.Refusal, blamed *readgate.Write) bool {
	if t.in.Take != nil {
		return t.passOver(refusal)
	}
	for i, target := range t.Targets {
		w, s, within := &t.in.Writes[i], t.SubjectOf(i), t.j.Permits[i].Within
		switch {
		case blamed != nil && blamed != w:
		case !target.Base.Exists && !w.ChangesBase() && w.Condition == nil: // only what it brings itself can be wrong
		case within != nil && refusal == t.Unfit && blamed == w && target.Made.Misfit: // which rests on nothing but the parts that were read
			for _, p := range s.CheckedParts() {
				if slices.Contains(within, p.Question()) {
					t.j.Reveals = append(t.j.Reveals, event.Fact{Subject: p.Reads[0].Subject, Version: s.Parts.Version, Answer: p.Answer})
				}
			}
		case t.policy == Force: // its session never reads
		case refusal == t.Unfit && target.Made.Misfit && target.Made.Fact != nil:
			t.j.Reveals = append(t.j.Reveals, event.Fact{Subject: target.Made.Fact.Subject, Version: s.Head.Version, Answer: target.Made.Fact.Answer})
		default:
			t.j.Reveals = append(t.j.Reveals, event.Fact{Subject: s.Subject, Version: s.Head.Version})
		}
	}
	return t.refuse(refusal)
}

// passOver has a take choose again, since any shard will do for it, unless it has given up.
func (t *trial) passOver(cause *readgate.Refusal) bool {
	if t.Untaken != nil {
		return t.refuseTake()
	}
	t.j.Need, t.j.Refusal = NeedAnotherChoice, cause
	return true
}

func (t *trial) refuseTake() bool {
	t.j.Reveals = t.UntakenReveals
	return t.refuse(t.Untaken)
}

// testFindings rejects a patch that would throw away a parallel commit's work, a take that has found nothing, and an add that breaks a bound.
func (t *trial) testFindings() bool {
	if t.policy != Observe {
		if t.needsClashes() {
			return true
		} else if stale := t.clashing(); stale != nil {
			return t.rejectStale(stale)
		}
	}
	switch {
	case t.in.Take == nil || len(t.Targets) > 0:
	case t.Untaken != nil:
		return t.refuseTake()
	default:
		return t.reject(event.Outcome{Verdict: readgate.NothingToTake, Fact: &event.Fact{Subject: readgate.Subject{Name: t.in.Take.From, Listing: true}}})
	}
	for i := range t.Targets {
		switch made := &t.Targets[i].Made; made.Verdict {
		case readgate.NothingToTake:
			return t.reject(event.Outcome{Verdict: made.Verdict, Fact: made.Fact})
		case readgate.OutOfBounds:
			return t.reject(event.Outcome{Verdict: made.Verdict, Shards: []string{t.in.Writes[i].Shard}, Fact: made.Fact})
		}
	}
	return false
}

// mayClash reports whether a write is a patch that rule 12 has made on the text which its session's parallel commits left.
func (t *trial) mayClash(write int) bool {
	s := t.SubjectOf(write)
	return t.in.Writes[write].IsPatch() && t.policy != Force && s.Head.Own && s.Head.Version > s.Version
}

func (t *trial) needsClashes() bool { return t.needsOf(NeedClashes, len(t.Targets), t.mayClash) }

// clashing returns a stale read for each such patch that changes a value which one of those commits has changed.
func (t *trial) clashing() (stale []readgate.Stale) {
	for i := range t.Targets {
		if s := t.SubjectOf(i); t.Targets[i].Clashes && t.mayClash(i) {
			stale = append(stale, s.staleRead(readgate.Read{Subject: s.Clone(), Version: s.Version}))
		}
	}
	return sorted(stale)
}

var errFirmTurn = &readgate.Refusal{
	Code:   readgate.Overloaded,
	Detail: "Nothing was written, because another writer has the whole shard for a few seconds: send the same request again, with no new read.",
}

// testTurn rejects a commit while another session has a turn on one of its shards. A write that is blind, or rests only
// on parts, goes ahead, since reading the shard again would not help its session. Only a firm turn refuses such a write.
func (t *trial) testTurn() bool {
	switch {
	case !t.Contended || !t.in.TakesTurns(t.Rules):
		return false
	case t.needs(NeedTurn):
		return true
	case slices.ContainsFunc(t.Reserved, func(shard string) bool { return t.RestsOn(t.in, shard) }):
		return t.reject(event.Outcome{Verdict: readgate.NotYourTurn, Shards: t.Reserved})
	}
	return t.FirmTurn && t.refuse(errFirmTurn)
}

// testRoom refuses a commit that is over a quota, changes too many folders, or puts too much in the trash. None tells of a shard. An operator has no quota.
func (t *trial) testRoom() bool {
	if t.Rules.Quotas != "" && (t.policy != Force || !readgate.IsSystemSession(t.in.Session)) && t.needs(NeedRoom) {
		return true
	}
	refusal := t.NoRoom
	if refusal == nil && !t.touchFolders() {
		refusal = &readgate.Refusal{Code: readgate.TooLarge, Detail: fmt.Sprintf(
			"The commit creates or deletes shards in more than %d folders, counting those above them; write fewer in one commit.", maxFolders)}
	}
	if refusal == nil && t.trashedBytes() > readgate.MaxCommitBytes {
		refusal = &readgate.Refusal{Code: readgate.TooLarge, Detail: fmt.Sprintf(
			"What the commit would put in the trash is over %d bytes; write fewer shards in one commit.", readgate.MaxCommitBytes)}
	}
	switch {
	case refusal == nil:
		return false
	case t.in.Take != nil:
		return t.passOver(refusal)
	}
	return t.refuse(refusal)
}

func (t *trial) trashedBytes() (total int) {
	for i := range t.Targets {
		if base := &t.Targets[i].Base; t.in.Writes[i].Trash != readgate.NoTrash && base.Exists {
			total += base.Size
		}
	}
	return total
}

// touchFolders lists the folders whose listings the writes change (rule 10), and reports whether they are within the limits.
func (t *trial) touchFolders() bool {
	m := &t.j.memory
	for i := range t.Targets {
		w := &t.in.Writes[i]
		if t.Targets[i].Base.Exists == (w.Kind != readgate.Delete) || readgate.IsSystemShard(w.Shard) {
			continue
		} else if m.touched == nil {
			m.touched = map[string]struct{}{}
		}
		for end := len(w.Shard); end >= 0; {
			end = strings.LastIndexByte(w.Shard[:end], '/')
			folder := w.Shard[:end+1]
			if _, listed := m.touched[folder]; listed { // and so are those above it
				break
			}
			m.touched[folder], t.j.Touched = struct{}{}, append(t.j.Touched, folder)
		}
		if len(t.j.Touched) > maxFolders && t.policy != Force {
			return false
		}
	}
	const few = 64 // the events of so many are small, however long the session's name
	n := len(t.j.Touched)
	return n <= few || n*(len(wire.Marshal(&event.Touch{Session: t.in.Session}))+len(readgate.ID{})) <= maxTouchBytes
}
