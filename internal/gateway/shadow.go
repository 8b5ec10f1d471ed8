package gateway

// This file runs package judge beside the gateway's own judge, and panics if the two differ in a verdict, a decision or a claim.
// The old judge goes first, and notes what it has found out. Decide starts from what was known before that, and is given
// each further fact only once it asks. So it fails too if it asks for less than the old judge used, or for more.

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/judge"
	"readgate/internal/core/observe"
	"readgate/internal/core/sequencer"
	"readgate/internal/gateway/compose"
	"readgate/internal/gateway/part"
	"readgate/internal/gateway/turns"
	"readgate/internal/net/wire"
)

// A shadow has what the old judge has found out for one judgement.
type shadow struct {
	met           judge.Need
	objection     *objection
	before        []subject
	origins       []sequencer.Fetch
	strays, named []string
	clashes       []readgate.Stale
	unfit, noRoom *readgate.Refusal
	defersToRide  bool
	turn          *turns.Answer
	untaken       *judgement
	advances      map[*target][]event.Advance
}

func (s *shadow) noteNamed(t *target, same bool) bool {
	if s.met |= judge.NeedNamed; same {
		s.named = append(s.named, t.Shard)
	}
	return same
}

func (s *shadow) noteAdvances(t *target, advances []event.Advance) {
	if s.met |= judge.NeedAdvances; s.advances == nil {
		s.advances = map[*target][]event.Advance{}
	}
	s.advances[t] = slices.Clone(advances)
}

func (c *commit) firstFacts() *judge.Facts {
	witnessed := event.Decision{Effect: event.Accepted}
	c.noteWitnesses(&witnessed)
	f := &judge.Facts{
		Rules: c.judgedBy, Floor: readgate.Position(c.shown(0)), ReadSet: c.readSet, Checked: c.checked, Folders: c.folders(), Contended: c.shadow.turn != nil,
		Testimony: judge.Testimony{
			View: &c.view.View, Span: c.span, At: c.view.At, KeyAt: c.view.KeyAt, Partial: c.view.Partial, Unheard: c.unheard,
			Repeated: c.appendChosen(slices.Clip(c.repeated)), SparesForgiven: witnessed.SparesForgiven, BesideCopy: witnessed.BesideCopy, Version: witnessed.Version,
		},
	}
	if o := c.shadow.objection; o != nil {
		f.Barred, f.Deferred = o.refusal, o.refusal == nil
	}
	for _, r := range c.searches {
		f.Searches = append(f.Searches, &judge.Search{Counted: r.Counted, Stale: (*judge.Head)(r.stale)})
	}
	subjects := c.shadow.before
	if subjects == nil {
		subjects = c.subjects
	}
	for _, s := range subjects {
		if reads := slices.Clone(s.reads); s.parts != nil {
			f.Subjects = append(f.Subjects, judge.NewSubject(append(reads, s.parts.reads...), s.id))
		} else if len(reads) > 0 {
			f.Subjects = append(f.Subjects, judge.NewSubject(reads, s.id))
		}
	}
	f.AddTargets(&c.intent)
	for i, s := range subjects {
		if i == len(f.Subjects) {
			f.Subjects = append(f.Subjects, judge.Subject{Read: s.Read, ID: s.id})
		}
		if agree("subject", f.Subjects[i].ID, s.id); s.known {
			f.Subjects[i].SetHead(judge.Head(s.head), c.view.At)
		}
	}
	return f
}

func madeOf(t *target) judge.Made {
	switch err := t.made.Mismatch; {
	case errors.Is(err, compose.ErrNoLine):
		return judge.Made{Verdict: readgate.NothingToTake, Fact: t.noLine().Fact}
	case errors.Is(err, compose.ErrOutOfBounds):
		return judge.Made{Verdict: readgate.OutOfBounds, Fact: &event.Fact{Subject: boundsOf(t.Write), Version: t.base.Version, Answer: (&part.Answer{Status: part.OutOfBounds}).Digest()}}
	default:
		return judge.Made{Fact: t.made.Line, Misfit: err != nil}
	}
}

// supply meets a need from what the old judge has found. It reports false if the trial ends there. old is nil if the take chooses again.
func (c *commit) supply(f *judge.Facts, j *judge.Judgement, old *judgement) bool {
	sh := &c.shadow
	base := func(t *target) judge.Base {
		return judge.Base{Version: t.base.Version, Exists: t.base.Exists, Size: t.base.Size()}
	}
	switch j.Need {
	case judge.NeedFence:
		return false
	case judge.NeedAnotherChoice:
		if sh.untaken == nil || f.Untaken != nil {
			return false
		}
		f.Untaken, f.UntakenReveals = sh.untaken.refusal, sh.untaken.reveals
		return true
	case judge.NeedConvoy:
		if old.rides {
			return false
		}
		for i, t := range c.targets {
			if t.subject.rides {
				f.Targets[i].Base, f.Targets[i].Made = base(t), madeOf(t)
			}
		}
		f.Seat, f.Met = old.seat, f.Met|j.Need
		return true
	case judge.NeedContent:
		if f.Deferred = sh.defersToRide; f.Deferred {
			return true
		}
	}
	agree("that the old judge has met this need", sh.met&j.Need, j.Need)
	f.Met |= j.Need
	switch j.Need {
	case judge.NeedChoice:
		if refused := c.taking.refused; refused != nil {
			f.Untaken, f.UntakenReveals = refused.refusal, refused.reveals
		}
	case judge.NeedParts:
		for i := range c.subjects {
			for _, p := range c.subjects[i].checkedParts() {
				checked := judge.Part{Reads: p.reads, Answer: p.answer, Editable: p.editable, Changed: p.stale}
				if p.answered {
					checked.Editable, checked.Changed = p.wasEditable, p.changed
				}
				parts := f.Subjects[i].Parts
				parts.Version, parts.Checked = c.subjects[i].parts.version, append(parts.Checked, checked)
			}
		}
	case judge.NeedOrigins:
		f.Origins = sh.origins
	case judge.NeedContent:
		f.Unfit = sh.unfit
		for i, t := range c.targets {
			agree("permit", []any{j.Permits[i].Blind, j.Permits[i].Within}, []any{t.blind, t.within})
			if !t.subject.rides {
				f.Targets[i].Made = madeOf(t)
			}
			if sh.unfit != nil && t.blamed == sh.unfit && f.Blamed == nil {
				f.Blamed = &c.intent.Writes[i]
			}
		}
		for i := range c.subjects {
			f.Subjects[i].Rides = c.subjects[i].rides
		}
	case judge.NeedTurn:
		f.Deferred, f.Reserved, f.FirmTurn = !c.span.Closed() && !sh.turn.Clear(), sh.turn.Reserved, sh.turn.Firm
	case judge.NeedRoom:
		f.NoRoom = sh.noRoom
	}
	for _, i := range j.Of {
		switch j.Need {
		case judge.NeedHeads:
			f.Subjects[i].SetHead(judge.Head(c.subjects[i].head), c.view.At)
		case judge.NeedStreaks:
			f.Subjects[i].Streak = c.subjects[i].streak
		case judge.NeedOrigins:
			f.Subjects[i].Unseen = c.subjects[i].unseen
		case judge.NeedBases:
			if f.Targets[i].Base = base(c.targets[i]); c.targets[i].subject.rides { // its convoy may have another by now
				f.Targets[i].Base.Version = f.SubjectOf(i).Head.Version
			}
			agree("base", f.Targets[i].Base.Version, f.SubjectOf(i).Head.Version)
		case judge.NeedStrays:
			f.Targets[i].Strays = slices.Contains(sh.strays, c.targets[i].Shard)
		case judge.NeedNamed:
			f.Targets[i].PartsAsNamed = slices.Contains(sh.named, c.targets[i].Shard)
		case judge.NeedClashes:
			f.Targets[i].Clashes = slices.ContainsFunc(sh.clashes, func(s readgate.Stale) bool { return s.Name == c.targets[i].Shard })
		case judge.NeedAdvances:
			f.Targets[i].Advances = sh.advances[c.targets[i]]
		}
	}
	return true
}

func (c *commit) decideAnew(old *judgement) *judge.Judgement {
	f, j := c.firstFacts(), new(judge.Judgement)
	for judge.Decide(&c.intent, f, j); j.Kind == judge.Lack && c.supply(f, j, old); {
		judge.Decide(&c.intent, f, j)
	}
	return j
}

func agree(what string, new, old any) {
	if !reflect.DeepEqual(new, old) {
		panic(fmt.Sprintf("the judges disagree on %s:\nnew %+v\nold %+v", what, new, old))
	}
}

func agreeOnWire(what string, new, old wire.Message) {
	if !bytes.Equal(wire.Marshal(new), wire.Marshal(old)) {
		agree(what, new, old)
	}
}

// compareChoice comes before a take chooses again.
func (c *commit) compareChoice(cause *readgate.Refusal) {
	//sim:probe judges agree: another choice
	j := c.decideAnew(nil)
	agree("choosing again", []any{j.Kind, j.Need, j.Refusal}, []any{judge.Lack, judge.NeedAnotherChoice, cause})
}

func (c *commit) compareAttempt(a *attempt) {
	j, old := c.decideAnew(a.judgement), a.evidence
	switch {
	case a.rides:
		//sim:probe judges agree: convoy
		agree("a ride", []any{j.Kind, j.Need}, []any{judge.Lack, judge.NeedConvoy})
		return
	case a.deferred && c.shadow.defersToRide && j.Kind == judge.Refuse && j.Refusal.Code == readgate.PreconditionFailed:
		return // Decide tests the conditions first, and so gives at once what the old judge gives after the fence
	case a.deferred:
		//sim:probe judges agree: fence
		agree("a fence", []any{j.Kind, j.Need}, []any{judge.Lack, judge.NeedFence})
		old.Fetches = nil // it writes nothing that they would permit
	case a.refusal != nil:
		//sim:probe judges agree: refusal
		agree("a refusal", []any{j.Kind, j.Refusal, j.Reveals}, []any{judge.Refuse, a.refusal, a.reveals})
		if len(j.Permits) == 0 {
			old.Fetches = nil // those were left over from its last judgement
		}
	default:
		c.compareDecision(j, a)
	}
	claims := j.Claims
	claims.Began, claims.Right, claims.Staged, claims.Insists = old.Began, old.Right, old.Staged, old.Insists
	agree("the claims", fmt.Sprintf("%+v", withoutPointers(claims)), fmt.Sprintf("%+v", withoutPointers(old)))
	agree("the large claims", []any{claims.ReadSet, claims.Folders}, []any{old.ReadSet, old.Folders})
}

func withoutPointers(c sequencer.Commit) sequencer.Commit {
	c.ReadSet, c.Folders = nil, nil
	return c
}

func (c *commit) compareDecision(j *judge.Judgement, a *attempt) {
	outcome, decision, kind := a.outcome, a.decision, judge.Reject
	switch {
	case outcome.Verdict != readgate.Accepted:
		//sim:probe judges agree: rejection
	case c.riding:
		//sim:probe judges agree: rider's accept
		kind = judge.Accept
	default:
		//sim:probe judges agree: accept
		kind = judge.Accept
	}
	outcome.Versions, decision.Outcome = nil, nil // which are added after the judgement
	agree("the kind", []any{j.Kind, j.Need, j.Refusal}, []any{kind, judge.Need(0), (*readgate.Refusal)(nil)})
	agreeOnWire("the outcome", &j.Outcome, &outcome)
	agreeOnWire("the decision", &j.Decision, &decision)
	touched, wereTouched := map[readgate.ID]bool{}, map[readgate.ID]bool{}
	for _, prefix := range j.Touched {
		touched[folder(prefix).ID()] = true
	}
	var findings *observe.Findings
	for _, e := range a.events {
		if e.Kind == event.KindTouch {
			wereTouched[e.Owner] = true
		}
	}
	findings = a.findings
	agree("the folders", []any{touched, len(j.Touched)}, []any{wereTouched, len(wereTouched)})
	agree("the findings", j.Findings, findings)
}
