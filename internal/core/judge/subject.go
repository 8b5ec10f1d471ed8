package judge

import (
	"iter"
	"slices"

	"readgate"
	"readgate/internal/core/session"
)

// A Subject is something that a commit rests on: a shard or a listing that its session has read, or a shard that it writes or copies.
type Subject struct {
	readgate.Read // the oldest that counts
	ID            readgate.ID
	// Reads are those of the whole, oldest first.
	Reads []session.Counted
	// Parts is nil if no part of it has been read.
	Parts *Parts
	// Replaced is set if the commit replaces or deletes the whole of it. Vacant is set if it
	// is a take's new name, which is used only if it has nothing to throw away.
	Replaced, Vacant bool

	// Head is the latest that the gateway knows, if Known is set.
	Head  Head
	Known bool
	// Overtaken is set by SetHead.
	Overtaken bool
	// Streak says since when only the session's present memory has written it.
	Streak Streak
	Comparison
	// Unseen is set if the session's parallel commits may have brought it text that the session had not fetched.
	Unseen bool
	// SentBack is set once the sequencer has refused its check.
	SentBack bool
	// Rides is set if the commit holds for any version of it, and leaves it to a convoy.
	Rides bool
}

// A Head is a subject's version, which was current at AsOf. It has the fields of a replica's answer.
type Head struct {
	Version, AsOf readgate.Position
	// By is the session that made the version, or empty if nobody has been asked.
	By string
	// Own is set if that is the commit's session, and it did so after the commit arrived. Before is then the last version
	// of which that is not so, Existed says whether that had content, and OwnWrites are the versions since, oldest first.
	Own       bool
	Before    readgate.Position
	Existed   bool
	OwnWrites []readgate.Position
}

// A Streak says that the session has made every version after one, through another. If it made none, they are the same.
type Streak struct{ After, Through readgate.Position }

// Parts are the counted reads of one shard's parts.
type Parts struct {
	Reads  []session.Counted
	Oldest readgate.Position // of their versions
	// Checked has each question's answer in Version. It is nil until they have been asked again.
	Version readgate.Position
	Checked []Part
}

// A Part is what has become of one question.
type Part struct {
	Reads []session.Counted
	// Answer is the current one, or empty if it is not known. Editable is set if it has text to edit, of which an edit searches so much.
	Answer        readgate.Digest
	Editable      bool
	SearchedBytes int
	// Changed is the oldest read that had another answer, unless only the session's parallel commits have changed that.
	Changed *session.Counted
	// By is a session that has changed the answer since, or empty if none is known.
	By string
}

// Question returns the part's.
func (p *Part) Question() readgate.Question { return p.Reads[0].Question }

// BySubject yields the reads of each subject in turn.
func BySubject(reads []session.Counted) iter.Seq[[]session.Counted] {
	return runs(reads, func(a, b *session.Counted) bool { return a.Subject == b.Subject })
}

// ByShard is BySubject, but takes a shard and its parts together.
func ByShard(reads []session.Counted) iter.Seq[[]session.Counted] {
	return runs(reads, func(a, b *session.Counted) bool { return a.Name == b.Name && a.Listing == b.Listing })
}

func runs(reads []session.Counted, together func(a, b *session.Counted) bool) iter.Seq[[]session.Counted] {
	return func(yield func([]session.Counted) bool) {
		for from, to := 0, 1; to <= len(reads); to++ {
			if to < len(reads) && together(&reads[from], &reads[to]) {
				continue
			}
			if !yield(reads[from:to]) {
				return
			}
			from = to
		}
	}
}

// OldestVersion returns that of some reads.
func OldestVersion(reads []session.Counted) readgate.Position {
	oldest := reads[0].Version
	for i := 1; i < len(reads); i++ {
		oldest = min(oldest, reads[i].Version)
	}
	return oldest
}

// NewSubject returns the subject of one of ByShard's runs. Its head is what those reads showed.
func NewSubject(reads []session.Counted, id readgate.ID) Subject {
	oldest, whole := &reads[0], len(reads)
	for whole > 0 && reads[whole-1].Question != "" {
		whole--
	}
	s := Subject{Read: oldest.Read, ID: id, Reads: reads[:whole], Head: Head{Version: oldest.Version, AsOf: oldest.AsOf}, Known: true}
	if parts := reads[whole:]; len(parts) > 0 {
		s.Question, s.Parts = "", &Parts{Reads: parts, Oldest: OldestVersion(parts)}
		for i := range parts {
			if r := &parts[i]; r.AsOf > s.Head.AsOf {
				s.Head = Head{Version: r.Version, AsOf: r.AsOf}
			}
		}
	}
	return s
}

// SetHead takes a replica's answer, for a commit whose view is as of a position.
//
// The subject is overtaken if the session itself had written it by then, while an older read of it went on counting. That
// happens when a fetch and a write of one session are in flight together (rule 5). The commit may have arrived after
// that write, so it is not sure to be parallel to it, and rule 12 does not excuse the change.
func (s *Subject) SetHead(head Head, viewAt readgate.Position) {
	s.Head, s.Known = head, true
	overtakes := func(r session.Counted) bool {
		next, _ := slices.BinarySearch(head.OwnWrites, r.Version+1)
		return next < len(head.OwnWrites) && head.OwnWrites[next] <= viewAt && Outlasts(r, head.OwnWrites[next])
	}
	//sim:plant doubt-overlooks-own-write false
	s.Overtaken = slices.ContainsFunc(s.Reads, overtakes)
}

// Outlasts reports whether a read is older than a write, and went on counting after it.
func Outlasts(r session.Counted, write readgate.Position) bool {
	return r.Version < write && (r.Until == 0 || write < r.Until)
}

// Counted reports whether a read of the whole counts.
func (s *Subject) Counted() bool { return len(s.Reads) > 0 }

// Moved reports whether the subject is known to have changed since the whole of it was read.
func (s *Subject) Moved() bool { return s.Counted() && s.Head.Version > s.Version }

// PartsMoved reports whether the shard is known to have been written since some part of it was read.
func (s *Subject) PartsMoved() bool { return s.Parts != nil && s.Head.Version > s.Parts.Oldest }

// CheckedParts returns the parts whose questions have been asked again.
func (s *Subject) CheckedParts() []Part {
	if s.Parts == nil {
		return nil
	}
	return s.Parts.Checked
}

// Oldest returns the oldest version that has been read of the shard or of its parts.
func (s *Subject) Oldest() readgate.Position {
	if s.Parts == nil {
		return s.Version
	}
	return min(s.Version, s.Parts.Oldest)
}

// Stale reports whether a read of the whole rejects the commit.
func (s *Subject) Stale() bool {
	return s.Counted() && s.conflicts(s.Version) && !s.answered(s.Reads) && !s.Holds
}

// PartIsStale reports whether a read of one of the subject's parts does.
func (s *Subject) PartIsStale(p *Part) bool { return p.Changed != nil && !s.answered(p.Reads) }

// conflicts reports whether the subject has changed since a version in a way that the commit cannot pass. Under rule 12 it
// can if only the session's parallel commits have moved the subject, and this commit does not throw their work away.
func (s *Subject) conflicts(read readgate.Position) bool {
	//sim:plant parallel-rejects false
	//sim:plant parallel-hides-others true 2
	parallel := s.Head.Own && s.Head.Before <= read
	return s.Head.Version > read && (!parallel || s.Replaced && !s.Vacant || s.Overtaken)
}

// answered reports whether the answers to the session's own writes have replaced some reads.
//
// The answer to a write replaces what a refusal or a finding had told of its shard. A write that had arrived before that was
// told cannot end the read, which its view lacks. So a later commit does, if nobody else has written the shard since.
func (s *Subject) answered(reads []session.Counted) bool {
	return s.Streak.After < s.Streak.Through && s.Streak.Through == s.Head.Version && s.Streak.After <= OldestVersion(reads) && s.areFirstHand(reads)
}

// areFirstHand reports whether those of some reads that have moved are all first-hand. Only such a read can be answered, since
// a replay or a join may tell of a version after the write that followed it has been answered.
func (s *Subject) areFirstHand(reads []session.Counted) bool {
	return !slices.ContainsFunc(reads, func(r session.Counted) bool { return r.Version < s.Head.Version && !r.FirstHand })
}

// CreatedInParallel reports whether the commit adds to a shard that did not exist when it
// arrived, and that only the session's parallel commits have written since.
func (s *Subject) CreatedInParallel() bool { return s.Head.Own && !s.Head.Existed && !s.Replaced }

// isUnseen reads Unseen, which is looked for only where a parallel commit has written.
func (s *Subject) isUnseen() bool { return s.Unseen && s.Head.Own }

// writtenByOthersAfter reports whether another session may have written the subject after the commit arrived.
func (s *Subject) writtenByOthersAfter(arrival readgate.Position) bool {
	if s.Head.Own {
		return s.Head.Before > arrival
	}
	return s.Head.Version > arrival
}

// staleRead returns a read of the subject as a rejection names it.
func (s *Subject) staleRead(read readgate.Read) readgate.Stale {
	return readgate.Stale{Read: read, Current: s.Head.Version, By: s.Head.By}
}
