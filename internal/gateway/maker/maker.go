// Package maker turns one commit's writes into events. It finds their bases, has package compose make their
// content, stages their blobs, and encodes the operation for the sequencer.
//
// It decides nothing. It meets those needs of judge.Decide that are about content, and puts what it finds in the facts.
// It keeps what it has made for as long as the base stays the same, so a commit that is judged again does no work twice.
package maker

import (
	"context"
	"fmt"
	"time"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/judge"
	"readgate/internal/core/record"
	"readgate/internal/gateway/compose"
	"readgate/internal/gateway/content"
	"readgate/internal/gateway/merge"
	"readgate/internal/gateway/part"
	"readgate/internal/gateway/quota"
	"readgate/internal/replica"
)

// A Node is what a gateway's makers share.
type Node struct {
	Cache       *content.Cache
	Partitions  *replica.Store
	Texts       *part.Texts
	Merges      *merge.Texts
	Space       *quota.Space
	TrashShares *quota.TrashShares
	// FindCommits looks into the record of commits, and gives nil for one that it lacks.
	FindCommits func(context.Context, []record.Ref) ([]*record.Commit, error)

	histories histories
}

// A Caller is the request for which a maker works.
type Caller interface {
	// BeforeWaiting is called before anything that may take long.
	BeforeWaiting()
	// BeforeAsking is called in its place before a question to a replica, which may be on another node.
	BeforeAsking()
	// Park is BeforeWaiting for a wait that needs no goroutine. Unless it returns nil, the maker
	// fails with commit.ErrParked in place of waiting, and calls the function when the wait is over.
	Park() (wake func())
	// Pay returns when the maker may do so much work in all.
	Pay(ctx context.Context, work int) error
	// Overtake is told of a subject, by its index, whose head is no longer kept. It returns an error, and may be called side by side.
	Overtake(ctx context.Context, subject int) error
}

// A Commit is what a maker works on.
type Commit struct {
	Caller
	Intent *judge.Intent
	Facts  *judge.Facts
	// Born is the log time from which its blobs' lifetime counts.
	Born time.Duration
	// OverDamage is set if what its Puts replace may be unreadable, so that it is not to be fetched for a delta.
	OverDamage bool
	// AnyFormat is set for a restore, which brings back whatever was there.
	AnyFormat bool
}

// A Maker serves one commit at a time. The zero value is ready for Begin.
type Maker struct {
	Commit
	node *Node
	// QuotaSince, if set, is how old a count of a folder may be. It lets one count serve a take for all the shards that it tries.
	QuotaSince time.Time

	writes  []write
	bill    bill
	charged map[int]int // see Stored
	stored  Stored
	// unstageable is why the blob for which the commit was last parked has not been stored, or nil.
	unstageable error
	encoder     Encoder

	comparer comparer
}

// A write is one of the intent's, and what has been worked out about it so far.
type write struct {
	*readgate.Write                 // for a copy, once that is known, the Put of its source's content
	asked           *readgate.Write // as the intent has it
	index           int
	source          readgate.Position // the version that a copy has been given
	sent            sent
	attempt
}

// An attempt is a write on one base.
type attempt struct {
	base content.Document
	// probed is set if the draft has been opened already, to look at a base that is to be replaced.
	draft  compose.Draft
	probed bool
	// made is set once the write has been composed, as madeAs.
	madeAs compose.Write
	made   compose.Result
	// These are set once the commit has been accepted.
	version Version
	trashed *Version
}

// A bill is the maker's work, as far as that is known.
type bill struct{ bases, sources, formats, advances, folders, trash, compared int }

// Begin readies the maker for a commit. Call Release at its end.
func (m *Maker) Begin(node *Node, c Commit) { m.node, m.Commit, m.comparer.Maker = node, c, m }

// Needs are those that Meet meets.
const Needs = judge.NeedBases | judge.NeedStrays | judge.NeedContent | judge.NeedClashes | judge.NeedRoom | judge.NeedAdvances |
	judge.NeedComparisons | judge.NeedHoldings

// Meet finds what a judgement lacks, and puts it in the facts.
//
// It leaves out the writes whose subjects ride. If another write then does not fit, it sets those subjects down and
// makes their writes too, since only a write that has been made shows which answer takes precedence.
func (m *Maker) Meet(ctx context.Context, j *judge.Judgement) error {
	m.follow()
	m.Facts.Met |= j.Need
	switch j.Need {
	case judge.NeedBases:
		return m.describeBases(ctx)
	case judge.NeedComparisons:
		return m.comparer.compare(ctx, j.Of)
	case judge.NeedHoldings:
		return m.comparer.findHoldings(ctx, j.Of)
	case judge.NeedStrays:
		return m.findStrays(ctx, j)
	case judge.NeedContent:
		return m.makeContent(ctx, j.Permits)
	case judge.NeedClashes:
		return m.findClashes(ctx, j.Of)
	case judge.NeedRoom:
		return m.findRoom(ctx, j.Permits)
	default:
		return m.findAdvances(ctx, j.Of)
	}
}

// follow starts afresh if the intent has other writes than before, as a take's may.
func (m *Maker) follow() {
	asked := m.Intent.Writes
	if len(asked) == len(m.writes) && (len(asked) == 0 || m.writes[0].asked == &asked[0]) {
		return
	}
	m.Drop()
	for i := range asked {
		m.writes = append(m.writes, write{Write: &asked[i], asked: &asked[i], index: i})
	}
}

// Accepted notes that the commit has been placed.
func (m *Maker) Accepted(at readgate.Position) {
	for i := range m.writes {
		w := &m.writes[i]
		if w.base.Release(); w.version.isSet() { // so that it can be changed in place
			w.version.NoteAccepted(m.node, at)
		}
	}
}

// Drop gives back the memory of the writes' bases and content.
func (m *Maker) Drop() {
	for i := range m.writes {
		m.writes[i].rebase(content.Document{})
	}
	clear(m.writes)
	m.writes = m.writes[:0]
}

// maxKeptWrites bounds the memory that a maker keeps for the next commit.
const maxKeptWrites = 16

// Release readies the maker for another commit, and ends the life of the operations that it has made.
func (m *Maker) Release() {
	if m.Drop(); cap(m.writes) > maxKeptWrites {
		m.writes = nil
	}
	m.encoder.reset()
	m.comparer, m.unstageable = comparer{}, nil
	m.Commit, m.QuotaSince, m.bill, m.charged, m.stored = Commit{}, time.Time{}, bill{}, nil, Stored{}
}

// rebase gives the write a base, and forgets what was made of any other.
func (w *write) rebase(base content.Document) {
	w.base.Release()
	w.draft.Release()
	w.attempt = attempt{base: base}
}

// forget drops what has been made of the base.
func (w *write) forget() {
	w.draft.Release()
	w.attempt = attempt{base: w.base}
}

func (m *Maker) subject(w *write) *judge.Subject { return m.Facts.SubjectOf(w.index) }

func (m *Maker) forced() bool { return m.Intent.Policy == judge.Force }

// pay returns when the maker may do all the work on its bill.
func (m *Maker) pay(ctx context.Context) error {
	b := &m.bill
	return m.Pay(ctx, b.bases+b.sources+b.formats+b.advances+b.folders+b.trash+b.compared)
}

// Terms returns a write as package compose takes it.
func Terms(in *judge.Intent, w *readgate.Write, s *judge.Subject, permit judge.Permit) compose.Write {
	terms := compose.Write{Write: w, Blind: permit.Blind, Within: permit.Within, Verbatim: in.Policy == judge.Force}
	if permit.Within != nil {
		terms.Asked = Questions(s)
	}
	return terms
}

// Questions returns those that the session has asked of a shard.
func Questions(s *judge.Subject) (questions []readgate.Question) {
	if s.Parts != nil {
		for reads := range judge.BySubject(s.Parts.Reads) {
			questions = append(questions, reads[0].Question)
		}
	}
	return questions
}

// FactAskedBy returns the fact that an add or the take of a line asks for, which is told if it fails.
func FactAskedBy(w *readgate.Write) (_ readgate.Subject, asks bool) {
	switch {
	case w.Add != nil:
		return readgate.Subject{Name: w.Shard, Question: part.BoundsOf(w.Add)}, true
	case w.Kind == readgate.TakeLine:
		return readgate.Subject{Name: w.Shard, Question: readgate.Lines.Of(w.Edits[0].Old)}, true
	}
	return readgate.Subject{}, false
}

// finding returns what a failed add or take has found in its base.
func (w *write) finding(verdict readgate.Verdict, answer readgate.Digest) judge.Made {
	asked, _ := FactAskedBy(w.Write)
	return judge.Made{Verdict: verdict, Fact: &event.Fact{Subject: asked, Version: w.base.Version, Answer: answer}}
}

func commitTooLarge() *readgate.Refusal {
	return tooLarge("The shards written would be over %d bytes together; write fewer in one commit.", readgate.MaxCommitBytes)
}

func tooLarge(format string, args ...any) *readgate.Refusal {
	return &readgate.Refusal{Code: readgate.TooLarge, Detail: fmt.Sprintf(format, args...)}
}
