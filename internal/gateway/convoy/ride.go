package convoy

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"

	"readgate"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/judge"
	"readgate/internal/core/sequencer"
	"readgate/internal/gateway/compose"
	"readgate/internal/gateway/maker"
	"readgate/internal/gateway/merge"
)

// A ride is what a convoy has of one commit.
type ride struct {
	legs   []leg
	stored maker.Stored
	sender sequencer.Commit // has the claims that no judgement makes

	// The convoy may read the intent, and what the facts refer to, while it holds mu. The intent is nil once the rider has left, since its request may then end.
	mu     sync.Mutex
	intent *judge.Intent
	facts  *judge.Facts // the convoy's own copy
	hungUp func() bool

	// These are the convoy's until done is closed. What it submits shares no memory with the request.
	encoder  maker.Encoder
	versions []*maker.Version // of the writes that ride
	trip     Trip
	// misfitAt is set if the commit does not fit its shards as they were at that position.
	misfitAt readgate.Position
	done     chan struct{}
}

// A leg is what a ride needs of one shard.
type leg struct {
	id      readgate.ID
	shard   string
	subject int
	// version is the one that it was judged on, which was current at asOf.
	version, asOf readgate.Position
	// claims is set if the shard's other commits should join the same convoy, and asks if the ride has questions for its text.
	claims, asks bool
	// merge is set for a declared shard, on any version of which it must hold.
	merge *merge.Claim

	// write is the convoy's own copy, since its draft may go on referring to that. It is nil if the commit only reads the shard.
	write  *readgate.Write
	index  int // of the write
	permit judge.Permit
	made   compose.Result
}

func newRide(of *Rider, permits []judge.Permit, stored *maker.Stored, sender sequencer.Commit) *ride {
	r := &ride{stored: *stored, sender: sender, intent: of.Intent, facts: of.Facts.Clone(), hungUp: of.HungUp, done: make(chan struct{})}
	r.stored.Revisions = slices.Clone(stored.Revisions)
	for i := range r.stored.Revisions {
		r.stored.Revisions[i].Body = bytes.Clone(stored.Revisions[i].Body)
	}
	r.trip.Judgement = new(judge.Judgement)
	for i := range r.facts.Subjects {
		s := &r.facts.Subjects[i]
		if !s.Rides {
			continue
		}
		l := leg{id: s.ID, shard: strings.Clone(s.Name), subject: i, version: s.Head.Version, asOf: s.Head.AsOf, claims: s.SentBack, asks: s.Parts != nil}
		if s.Holds {
			l.merge = stored.Claims[i]
		}
		if l.index = r.facts.WriteOf(i); l.index >= 0 {
			l.write, l.permit = r.intent.Writes[l.index].Clone(), permits[l.index]
			l.claims, l.asks = true, l.asks || l.write.Kind == readgate.TakeLine
		}
		r.legs = append(r.legs, l)
	}
	return r
}

// claims yields the shards whose other commits should join the ride's convoy.
func (r *ride) claims(yield func(readgate.ID) bool) {
	for i := range r.legs {
		if r.legs[i].claims && !yield(r.legs[i].id) {
			return
		}
	}
}

// mergedBytes returns the size of the texts that the ride's merges have last made.
func (r *ride) mergedBytes() (n int) {
	for i := range r.legs {
		if r.legs[i].merge != nil {
			n += len(r.legs[i].made.Content)
		}
	}
	return n
}

// leave takes back the request's memory.
func (r *ride) leave() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.intent = nil
}

func (r *ride) unwanted() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.intent == nil || r.hungUp != nil && r.hungUp()
}

// judge makes the ride's writes on the lanes' drafts, for some seat in their convoy, and reports whether the commit is then accepted.
// One that is not may have changed some drafts.
func (r *ride) judge(ctx context.Context, lanes map[readgate.ID]*lane, seat int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	f, j := r.facts, r.trip.Judgement
	//sim:plant rider-trusts-its-parts false 2
	if r.intent == nil || slices.ContainsFunc(r.legs, func(l leg) bool { return !lanes[l.id].hasPartsOf(&f.Subjects[l.subject]) }) {
		return false
	}
	//sim:plant rider-trusts-its-comparison false
	if slices.ContainsFunc(r.legs, func(l leg) bool { return !lanes[l.id].bears(&l) }) {
		return false
	}
	if f.Seat = seat; !r.makeWrites(ctx, lanes) {
		return false
	}
	f.Met = f.Met&^judge.NeedAdvances | judge.NeedConvoy
	if judge.Decide(r.intent, f, j); j.Need == judge.NeedAdvances {
		r.findAdvances(ctx, lanes, j.Of)
		judge.Decide(r.intent, f, j)
	}
	if j.Kind != judge.Accept {
		return false
	}
	all := r.stored
	for _, v := range r.versions {
		all.Revisions = append(slices.Clip(all.Revisions), r.encoder.Revision(v))
	}
	r.trip.Operation = r.encoder.Operation(r.intent, f, j, &all)
	j.Claims.Began, j.Claims.Right, j.Claims.Doubts = r.sender.Began, r.sender.Right, r.sender.Doubts
	return true
}

// makeWrites reports whether all fit. An add is the likeliest not to, and should show that before any draft has been changed.
func (r *ride) makeWrites(ctx context.Context, lanes map[readgate.ID]*lane) bool {
	r.versions = nil
	total := r.stored.ContentBytes
	for _, adds := range []bool{true, false} {
		for i := range r.legs {
			l := &r.legs[i]
			if l.write == nil || (l.write.Add != nil) != adds {
				continue
			} else if !r.makeWrite(ctx, l, lanes[l.id]) {
				return false
			}
			total += len(l.made.Content)
		}
	}
	return total <= readgate.MaxCommitBytes
}

func (r *ride) makeWrite(ctx context.Context, l *leg, on *lane) bool {
	f, base := r.facts, on.tip
	if !base.Exists {
		return false
	}
	terms := maker.Terms(r.intent, l.write, &f.Subjects[l.subject], l.permit)
	terms.Claim = l.merge
	l.made = on.draft.Apply(ctx, terms)
	if charged, limited := r.stored.Charged[l.index]; !l.made.Made() || limited && len(l.made.Content)-base.Size() > charged ||
		maker.CheckComposed(maker.FormatOf(f.Rules, l.write), l.shard, l.made.ContentType, l.made.Content) != nil {
		return false
	}
	v := r.encoder.Revise(l.write, l.id, &base, &l.made, maker.Author{Session: strings.Clone(r.intent.Session), Born: r.sender.Began}, maker.MaxDeltaBytes)
	on.advance(&v, f.Seat)
	r.versions = append(r.versions, &v)
	f.Targets[l.index].Base, f.Targets[l.index].Made = maker.BaseOf(&base), judge.Made{Fact: l.made.Line}
	return true
}

// findAdvances gives those of some writes that ride their advances. The others have theirs.
func (r *ride) findAdvances(ctx context.Context, lanes map[readgate.ID]*lane, writes []int) {
	spent := 0
	for i := range r.legs {
		if l := &r.legs[i]; slices.Contains(writes, l.index) {
			s, target := &r.facts.Subjects[l.subject], &r.facts.Targets[l.index]
			if target.Advances = nil; maker.Affords(&spent, l.write, s, &l.made) {
				target.Advances = maker.Advances(ctx, s, lanes[l.id].draft, &l.made)
			}
		}
	}
	r.facts.Met |= judge.NeedAdvances
}

// onlyLost reports whether the leader sent the ride back only because a shard that it left to the
// convoy had moved, or because the one before it was not placed.
func (r *ride) onlyLost(answer *submit.Answer) bool {
	isOther := func(subject int) bool {
		return !slices.ContainsFunc(r.legs, func(l leg) bool { return l.subject == subject })
	}
	return answer.Status == sequencer.Moved && !answer.ReadSetMoved && !slices.ContainsFunc(answer.Moved, isOther)
}
