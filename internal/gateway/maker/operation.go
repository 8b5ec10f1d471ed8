package maker

import (
	"time"

	"readgate"
	"readgate/internal/base/assert"
	"readgate/internal/base/slab"
	"readgate/internal/core/bundle"
	"readgate/internal/core/event"
	"readgate/internal/core/judge"
	"readgate/internal/core/observe"
	"readgate/internal/core/record"
	"readgate/internal/core/sequencer"
	"readgate/internal/net/wire"
)

// touchBytes is about the room that the event of a changed listing takes, in the log and in a replica.
const touchBytes = 64

// An Operation orders one judgement.
type Operation struct {
	sequencer.Op
	// LoggedBytes is what it puts in the log that its client did not send.
	LoggedBytes int
	// Baseline, unless it is nil, is for the session's next commit once this one has been accepted; see appendReadSet.
	Baseline *record.Baseline
}

// An Encoder makes events, in memory that it uses again. The zero value is ready.
type Encoder struct {
	events slab.Slab[event.Event]
	bytes  slab.Slab[byte]
	// scratch is where something is encoded, before its size is known.
	scratch wire.Codec
}

// Operation returns the one that orders a judgement. Its claims are the judgement's own, which still lack Began, Right and Insists.
// If the judgement decides nothing it has no events, and only has those claims checked.
func (e *Encoder) Operation(in *judge.Intent, f *judge.Facts, j *judge.Judgement, s *Stored) (op Operation) {
	if op.Commit, j.Claims.Staged = &j.Claims, s.Staged; j.Kind != judge.Accept && j.Kind != judge.Reject {
		return op
	}
	assert.That(j.Kind == judge.Accept || len(s.Revisions) == 0, "a rejected commit writes nothing")
	op.Events = append(e.events.Make(len(s.Revisions) + len(j.Touched) + 2)[:0], s.Revisions...)
	if j.Kind == judge.Accept {
		op.Events = e.appendTouches(op.Events, in.Session, j.Touched)
		if j.Findings != nil {
			op.Events = append(op.Events, e.event(event.KindObserved, in.SessionID, observe.ReportOf(f.Rules.Version, time.Now(), in.Session, j.Findings)))
		}
	}
	logged := &j.Outcome
	if s.Attached.Bytes > 0 {
		logged = new(j.Outcome)
		logged.Stale, logged.Shards, logged.Versions, logged.Attached = nil, nil, nil, &s.Attached.Blob
		op.Events = append(op.Events, e.event(event.KindAttachment, in.SessionID, &s.Attached))
	}
	if j.Kind == judge.Accept {
		var described []byte
		described, op.Baseline = e.appendReadSet(e.summarize(in, f, j.Outcome.Observed, s.Trashed), in, f, s.Baseline)
		_, readSet := record.SplitBody(described)
		op.Events = append(op.Events, event.Event{Kind: event.KindCommit, Owner: in.SessionID, Body: described})
		op.LoggedBytes = len(readSet) + len(j.Touched)*touchBytes
	}
	j.Decision.Outcome = e.marshal(logged)
	decision := e.event(event.KindDecision, in.SessionID, &j.Decision)
	op.Events, op.LoggedBytes = append(op.Events, decision), op.LoggedBytes+len(decision.Body)+int(s.Attached.Bytes)
	return op
}

// Revision returns the event that stores a version.
func (e *Encoder) Revision(v *Version) event.Event {
	return e.event(event.KindRevision, v.Shard, &v.Revision)
}

func (e *Encoder) appendTouches(events []event.Event, session string, folders []string) []event.Event {
	if len(folders) > 0 {
		touch := e.event(event.KindTouch, readgate.ID{}, &event.Touch{Session: session})
		for _, folder := range folders {
			touch.Owner = readgate.Subject{Name: folder, Listing: true}.ID()
			events = append(events, touch)
		}
	}
	return events
}

// summarize returns an accepted commit's summary in the record of commits.
func (e *Encoder) summarize(in *judge.Intent, f *judge.Facts, observed readgate.Verdict, trashed []string) []byte {
	summary := record.AppendAuthor(e.spare(), in.Session, in.Policy == judge.Force, observed)
	for i := range f.Targets {
		w, t, behind := &in.Writes[i], &f.Targets[i], 0
		//sim:plant rider-follows-nothing false
		if t.Base.Version >= bundle.ByRider(0) { // a convoy's riders are placed one right after the other
			behind = int(bundle.ByRider(f.Seat) - t.Base.Version)
		}
		described := record.Write{Shard: w.Shard, Before: t.Base.Version, Existed: t.Base.Exists, Deleted: w.Kind == readgate.Delete}
		if w.From != "" {
			described.From, described.FromVersion = w.From, f.Subjects[t.Source].Head.Version
		}
		summary = record.AppendWrite(summary, described, behind)
	}
	for _, name := range trashed { // for continuous backups
		summary = record.AppendWrite(summary, record.Write{Shard: name}, 0)
	}
	return e.keep(summary)
}

// spare returns empty memory to append to. Pass the result to keep.
func (e *Encoder) spare() []byte { return e.scratch.Buffer()[:0] }

// keep returns a lasting copy of what has been appended to spare.
func (e *Encoder) keep(appended []byte) []byte {
	e.scratch = wire.Writer(appended)
	return append(e.bytes.Make(len(appended))[:0], appended...)
}

// marshal is wire.Marshal.
func (e *Encoder) marshal(m wire.Message) []byte {
	e.scratch = wire.Writer(e.spare())
	m.Fields(&e.scratch)
	return e.keep(e.scratch.Buffer())
}

// event is event.New.
func (e *Encoder) event(kind event.Kind, owner readgate.ID, body wire.Message) event.Event {
	return event.Event{Kind: kind, Owner: owner, Body: e.marshal(body)}
}

func (e *Encoder) reset() {
	const maxScratchBytes = 4 * MaxDeltaBytes // room for any delta
	e.events.Reset()
	if e.bytes.Reset(); cap(e.scratch.Buffer()) > maxScratchBytes {
		e.scratch = wire.Codec{}
	}
}
