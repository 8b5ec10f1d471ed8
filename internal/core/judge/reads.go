package judge

// This file tests whether the session's reads are current (rules 3, 10 and 12).

import (
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// MaxOutcomeBytes bounds an encoded rejection. Only a session with many times the default limit of reads can come to it.
const MaxOutcomeBytes = 48 << 20

// testReads rejects a commit if one of its reads is stale, or if some may be missing.
func (t *trial) testReads() bool {
	if t.needsHeads() || t.needsParts() || t.needsStreaks() || t.needsComparisons() {
		return true
	} else if t.policy == Observe {
		return false
	}
	//sim:plant partial-view-hides-stale insert if t.Partial && t.policy != Force { return t.rejectUnproved() }
	if stale := withoutMended(t.staleReads(), t.Mended); stale != nil {
		return t.yieldsToSibling() || t.rejectStale(stale)
	}
	return t.Partial && t.policy != Force && t.rejectUnproved()
}

// needsHeads asks for the version of each subject that has none, and for the writer of each that may have moved.
//
// It also brings the shards of first-hand reads up to the session's last accept. Otherwise the leader might be the
// first to see that write, and would reject the commit by itself. It never does so for a part.
// The same goes for a shard that the session has merged into, whose read is of an older version.
func (t *trial) needsHeads() bool {
	arrived := t.JudgedFrom()
	var named map[int]bool // the subjects of which a write names another version
	for i, target := range t.Targets {
		if version := t.in.Writes[i].RestsOn; version != nil && *version != t.SubjectOf(i).Head.Version {
			if named == nil {
				named = map[int]bool{}
			}
			named[target.Subject] = true
		}
	}
	return t.needsOf(NeedHeads, len(t.Subjects), func(i int) bool {
		s := &t.Subjects[i]
		if s.Counted() && (s.Reads[0].FirstHand || s.Reads[0].IsMerged() && !s.Moved()) && !s.Listing && s.Head.AsOf < t.View.Progress {
			t.j.AsOf = t.View.Progress
			return true
		}
		// A target that was not read may have been created by a parallel commit.
		return !s.Known || s.Head.By == "" && (s.Moved() || s.PartsMoved() || s.Head.Version > arrived || s.Head.Version != 0 && named[i])
	})
}

func (t *trial) needsParts() bool {
	for i := range t.Subjects {
		if t.Subjects[i].Parts != nil {
			return t.needs(NeedParts)
		}
	}
	return false
}

// needsStreaks asks for those that may show stale reads to have been answered.
func (t *trial) needsStreaks() bool {
	return !t.PrecedesReset() && t.needsOf(NeedStreaks, len(t.Subjects), func(i int) bool {
		s := &t.Subjects[i]
		return s.Head.By == t.in.Session && !s.Listing && (s.Stale() && s.areFirstHand(s.Reads) ||
			slices.ContainsFunc(s.CheckedParts(), func(p Part) bool { return s.PartIsStale(&p) && s.areFirstHand(p.Reads) }))
	})
}

// staleReads returns those that a rejection names, and who moved them. Of one shard that is the whole, since
// fetching that replaces the parts too, or else each stale part.
func (t *trial) staleReads() (stale []readgate.Stale) {
	for i := range t.Subjects {
		s := &t.Subjects[i]
		if s.Stale() {
			stale = append(stale, s.staleRead(s.Read))
			continue
		}
		for _, p := range s.CheckedParts() {
			if s.PartIsStale(&p) {
				read := s.staleRead(p.Changed.Read)
				if !p.Changed.Fact {
					read.By = p.By
				}
				stale = append(stale, read)
			}
		}
	}
	for _, forgiven := range []bool{false, true} { // so the session can tell whether those have cost it the attempt
		for _, search := range t.Searches {
			if search.Forgiven == forgiven {
				stale = search.AppendStale(stale)
			}
		}
	}
	for i := range stale { // whoever keeps one would otherwise keep all the names of its session
		stale[i].Subject = stale[i].Clone()
	}
	return stale
}

// withoutMended leaves out the shards that the agent had fetched again, unless the rejection would then name nothing.
func withoutMended(stale []readgate.Stale, mended []readgate.Read) []readgate.Stale {
	isMended := func(s readgate.Stale) bool {
		return slices.ContainsFunc(mended, func(r readgate.Read) bool { return r.Subject == s.Subject && r.Version == s.Current })
	}
	if !slices.ContainsFunc(stale, func(s readgate.Stale) bool { return !isMended(s) }) {
		return stale
	}
	return slices.DeleteFunc(stale, isMended)
}

// AppendStale adds the search to some stale reads if it is one, and keeps them in order. It names each search once.
func (s *Search) AppendStale(stale []readgate.Stale) []readgate.Stale {
	if s.Stale == nil {
		return stale
	}
	entry := readgate.Stale{Read: s.Read, Current: s.Stale.Version, By: s.Stale.By}
	i, named := slices.BinarySearchFunc(stale, s.Subject, func(s readgate.Stale, search readgate.Subject) int { return s.Compare(search) })
	if !named {
		return slices.Insert(stale, i, entry)
	} else if s.Question == readgate.Feed && !s.Forgiven && s.Version < stale[i].Version { // the follower must go on from its lowest
		stale[i] = entry
	}
	return stale
}

// rejectStale rejects a commit for some stale reads. A list that is too long to be stored gets a
// refusal. That decides nothing, and no read is replaced, so only a reset helps.
func (t *trial) rejectStale(stale []readgate.Stale) bool {
	const maxStaleBytes = 2*readgate.MaxNameBytes + 64 // a shard, its writer, and their numbers
	if len(stale) > MaxOutcomeBytes/maxStaleBytes && len(wire.Marshal(&event.Outcome{Stale: stale})) > MaxOutcomeBytes {
		return t.refuse(ErrPruned)
	}
	return t.reject(event.Outcome{Verdict: readgate.StaleRead, Stale: stale})
}

// rejectUnproved rejects a commit whose known reads are current, but whose view is partial. A read
// that the session has replaced since the commit arrived may be missing there, and may be stale.
func (t *trial) rejectUnproved() bool {
	var shards []string
	for i := range t.in.Writes {
		shards = append(shards, t.in.Writes[i].Shard)
	}
	if t.in.Take != nil {
		shards = []string{t.in.Take.From} // which shard it chose is nothing that the session has read
	}
	return t.reject(event.Outcome{Verdict: readgate.UnreadTarget, Shards: shards})
}

// yieldsToSibling has a take choose again if its session's parallel take has made the same choice.
// A read of that shard would otherwise reject it, since rule 12 excuses no commit that deletes the shard too.
func (t *trial) yieldsToSibling() bool {
	bySibling := func(target Target) bool { return t.Subjects[target.Subject].Head.Own }
	return t.in.Take != nil && slices.ContainsFunc(t.Targets, bySibling) && (t.needsBases() || t.hasLostChoice())
}

// hasLostChoice has a take choose again if its shard has gone, or its new name is in use.
func (t *trial) hasLostChoice() bool {
	if t.in.Take == nil || len(t.Targets) == 0 {
		return false
	}
	//sim:plant taken-twice false 1
	if !t.Targets[0].Base.Exists || t.Targets[1].Base.Exists {
		t.j.Need = NeedAnotherChoice
		return true
	}
	return false
}
