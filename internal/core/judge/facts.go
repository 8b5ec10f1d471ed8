package judge

import (
	"slices"

	"readgate"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
)

// Facts are what a gateway knows that bears on one commit. Any of them may be out of date, since the sequencer checks a judgement's claims.
type Facts struct {
	Rules *cluster.Rules
	// Floor is the least version that agents are shown.
	Floor readgate.Position
	// Barred is set if the sender may not commit at all, as when its token has ended.
	Barred *readgate.Refusal
	// Deferred is set if the commit has to wait for something, which it may do only once its span is closed.
	Deferred bool

	Testimony

	// Subjects are what the commit rests on: first what its session has read, in order, and then any other shards that it names.
	Subjects []Subject
	// ReadSet stands for more reads, none of which has moved, if there are too many to check one by one.
	ReadSet *sequencer.ReadSet
	// Checked is set once the sequencer has looked at every subject.
	Checked bool
	// Searches are the session's. Folders is the claim that those which are not stale rest on.
	Searches []*Search
	Folders  *sequencer.Folders
	// Targets has one for each write.
	Targets []Target
	// Contended is set if another session may have a turn on one of their shards.
	Contended bool

	Gathered
}

// Testimony says which reads count for a commit (rules 3 to 9 and 11).
type Testimony struct {
	// View has the reads that counted anywhere in Span, as of At, without those that the commit asks for again.
	View *session.View
	Span arrival.Span
	At   readgate.Position
	// KeyAt is a position as of which the commit's key was unused.
	KeyAt readgate.Position
	// Partial is set if the view may lack reads that have ended since the commit arrived.
	Partial bool
	// Repeated are the subjects of the reads that the commit asks for again, which an accept ends.
	Repeated []readgate.Subject
	// These are as in the event.Decision of an accept in scope session. Every decision has the Version.
	SparesForgiven, BesideCopy, Unwitnessed bool
	Version                                 cluster.Version
	// Unheard are fetches that no sent set has shown in time. They permit nothing.
	Unheard []event.RequestID
	// Mended are fetches that had replaced their shards' older reads when the commit arrived, though Span begins before them.
	Mended []readgate.Read
}

// JudgedFrom returns the earliest position at which the commit may have arrived, as far as its session can tell.
func (t *Testimony) JudgedFrom() readgate.Position {
	if t.Span.Wide() {
		return t.Span.From()
	}
	return t.At
}

// PrecedesReset reports whether the commit may have arrived before its session's latest reset.
func (t *Testimony) PrecedesReset() bool { return t.JudgedFrom() < t.View.Reset }

// InDoubt reports whether the commit may have been sent after some of the decisions in its span, or after a reset there.
func (t *Testimony) InDoubt() bool { return t.Span.InDoubt() || t.Span.Wide() && t.PrecedesReset() }

// Gathered has the facts that hold only while the view, the rules and every subject's head stay as they are. See Forget.
type Gathered struct {
	// Met are the needs that have been met.
	Met Need
	// Origins claims the fetches on which it rests that some subject is not Unseen.
	Origins []sequencer.Fetch
	// Unfit is why the writes cannot be made, if they cannot. Blamed is the write that is at fault, if only one is.
	Unfit  *readgate.Refusal
	Blamed *readgate.Write
	// NoRoom is set if they are over a quota.
	NoRoom *readgate.Refusal
	// Reserved are the written shards on which another session has a turn. FirmTurn is set if not even a blind write may pass it.
	Reserved []string
	FirmTurn bool
	// Untaken refuses a take that can move no shard. UntakenReveals is what that tells its session.
	Untaken        *readgate.Refusal
	UntakenReveals []event.Fact
	// Seat is the commit's index in its convoy, if it has one.
	Seat int
}

// A Target is the shard of one write.
type Target struct {
	// Subject indexes Facts.Subjects. So does Source, if the write is a copy.
	Subject, Source int
	Base            Base
	// Strays is set if the write's edits do not fit the parts that its session has read.
	Strays bool
	// PartsAsNamed is set if those parts are as they were in the version that the write names.
	PartsAsNamed bool
	// Clashes is set if the write is a patch of a value that a parallel commit has changed.
	Clashes bool
	Made    Made
	// Advances has the session's parts whose answers the write changes.
	Advances []event.Advance
	// Left is what the session is to keep of a declared shard.
	Left *event.Declared
}

// A Base describes the version that a write follows. That is its subject's head, or an earlier rider's write.
type Base struct {
	Version readgate.Position
	Exists  bool
	Size    int
}

// Made is what has come of making a write's content.
type Made struct {
	// Verdict is OutOfBounds or NothingToTake if an add or the take of a line has found that, and Fact then says so.
	// Otherwise Fact is the line that a take has taken, or the lines that it has passed over before it was refused.
	Verdict readgate.Verdict
	Fact    *event.Fact
	// Misfit is set if the write's own edits have been refused.
	Misfit bool
}

// A Search is a counted search, or a page of the feed.
type Search struct {
	*session.Counted
	// Stale is a write that has changed its answer, or nil.
	Stale *Head
}

// Shown returns a version as agents are told it.
func (f *Facts) Shown(version readgate.Position) readgate.Shown {
	return readgate.Shown(max(version, f.Floor))
}

// SubjectOf returns the subject of a write, by its index.
func (f *Facts) SubjectOf(write int) *Subject { return &f.Subjects[f.Targets[write].Subject] }

// WriteOf returns the index of the write to a subject, or -1.
func (f *Facts) WriteOf(subject int) int {
	return slices.IndexFunc(f.Targets, func(t Target) bool { return t.Subject == subject })
}

// AddTargets gives each write its target, once Subjects has the session's reads. It adds the shards that those lack.
func (f *Facts) AddTargets(in *Intent) {
	read := len(f.Subjects)
	f.Targets = slices.Grow(f.Targets[:0], len(in.Writes))
	var added map[string]int // only a copy can name a shard twice
	if slices.ContainsFunc(in.Writes, func(w readgate.Write) bool { return w.From != "" }) {
		added = map[string]int{}
	}
	index := func(name string) int {
		shard := readgate.Subject{Name: name}
		i, found := slices.BinarySearchFunc(f.Subjects[:read], shard, func(s Subject, shard readgate.Subject) int { return s.Compare(shard) })
		if !found {
			i, found = added[name]
		}
		if !found {
			i, f.Subjects = len(f.Subjects), append(f.Subjects, Subject{Read: readgate.Read{Subject: shard}, ID: shard.ID()})
			if added != nil {
				added[name] = i
			}
		}
		return i
	}
	for i := range in.Writes {
		w := &in.Writes[i]
		f.Targets = append(f.Targets, Target{Subject: index(w.Shard)})
		s := f.SubjectOf(i)
		//sim:plant parallel-overwrites false
		s.Replaced = w.ReplacesWhole()
		s.Vacant = in.Take != nil && w.From != ""
	}
	for i := range in.Writes {
		if from := in.Writes[i].From; from != "" {
			f.Targets[i].Source = index(from)
		}
	}
}

// RestsOn reports whether the commit's write of a shard depends on that shard's exact version.
func (f *Facts) RestsOn(in *Intent, shard string) bool {
	return in.Take == nil && slices.ContainsFunc(f.Targets, func(t Target) bool {
		s := &f.Subjects[t.Subject]
		return s.Name == shard && (s.Counted() || s.Replaced)
	})
}

// SetDown has no subject ride any more, and reports whether one did.
func (f *Facts) SetDown() (rode bool) {
	for i := range f.Subjects {
		rode, f.Subjects[i].Rides = rode || f.Subjects[i].Rides, false
	}
	return rode
}

// Forget drops what has been gathered for a judgement, since the view, the rules or some head may have changed.
func (f *Facts) Forget() {
	for i := 0; f.Met&NeedComparisons != 0 && i < len(f.Subjects); i++ {
		f.Subjects[i].Comparison = Comparison{}
	}
	f.Gathered = Gathered{}
	for i := range f.Targets {
		f.Targets[i].Made = Made{}
	}
	f.SetDown()
}

// DropSubjects leaves no subject and no target, and keeps their memory.
func (f *Facts) DropSubjects() {
	f.Subjects, f.Targets, f.ReadSet, f.Checked = emptied(f.Subjects), emptied(f.Targets), nil, false
}

// Reset readies the facts for another commit.
func (f *Facts) Reset() { *f = Facts{Subjects: emptied(f.Subjects), Targets: emptied(f.Targets)} }

// Clone returns facts whose subjects and targets can be changed without changing these.
func (f *Facts) Clone() *Facts {
	clone := *f
	clone.Subjects, clone.Targets = slices.Clone(f.Subjects), slices.Clone(f.Targets)
	return &clone
}
