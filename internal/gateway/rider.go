package gateway

// Each write is composed on the version before it, so a shard could take only one write in each round of Raft.
// But some commits do not depend on a shard's exact version: those that write it blindly, and those that have
// read only parts of it. Any version will do, as long as the write fits it and the parts are the same.
// So it is in observe mode, once a write is known to rest on a stale read or on none.
//
// If such a shard is contended or large, the commit is judged without its write to that shard, and waits as
// a rider. A convoy then composes the write on the content that the riders before it leave; see convoy.go.
//
// A convoy decides nothing. A rider that does not fit goes back to its own commit, which is judged again.

import (
	"context"
	"slices"
	"strings"
	"sync"

	"readgate"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/gateway/admission"
	"readgate/internal/gateway/compose"
	"readgate/internal/gateway/part"
)

// These bound the time for which one rider holds up the others.
const (
	maxRiddenShards = 16
	maxRiddenEdits  = 16
	maxRiddenWork   = 128 << 20 // of its questions about one shard
	// maxSetDown is how often a commit rides in vain before it goes by itself, with a ticket.
	maxSetDown = 3
)

// rideable returns the subjects that the commit should leave to a convoy, or nil.
func (c *commit) rideable() (ridden []*subject) {
	if c.Take != nil || c.misfit || c.setDown >= maxSetDown || c.insists || c.leaveQueue != nil && !c.isObserved() {
		return nil
	} else if c.searches != nil { // each write in their folders would send it back, and the riders behind it
		return nil
	}
	wanted := false
	for i := range c.subjects {
		s := &c.subjects[i]
		if c.tiedToVersion(s) {
			continue
		}
		switch t := c.targetOf(s); {
		case s.mayRide(t, c.isObserved()) && (t == nil || c.checkWork(t) <= maxRiddenCheck):
			// Commits that composed a large shard side by side would take all the cores, and all but one in vain.
			ridden, wanted = append(ridden, s), wanted || s.sentBack || c.convoys.running(s.id) || t != nil && t.base.Size() > admission.SmallBytes
		case s.sentBack: // each race that it lost on this shard would send back the riders behind it too
			return nil
		}
		if len(ridden) > maxRiddenShards {
			return nil
		}
	}
	if !wanted {
		return nil
	}
	return ridden
}

// tiedToVersion reports whether the judgement holds for only one version of a subject.
func (c *commit) tiedToVersion(s *subject) bool {
	if !c.isObserved() {
		return s.counted || s.Listing || s.replaced
	}
	t := c.targetOf(s)
	return t == nil || c.sources != nil || t.Trash != readgate.NoTrash || !t.restsOnNothingCurrent() ||
		t.Kind == readgate.Put && c.Space.Limits(c.judgedBy.Quotas, t.Shard) // what it adds depends on the version
}

func (c *commit) targetOf(s *subject) *target {
	if i := slices.IndexFunc(c.targets, func(t *target) bool { return t.subject == s }); i >= 0 {
		return c.targets[i]
	}
	return nil
}

// mayRide reports whether a convoy can do all that is left for a shard to whose version the commit is not tied. t is its write, or nil.
func (s *subject) mayRide(t *target, observed bool) bool {
	if s.createdInParallel() || s.parts != nil && s.head.Own { // rule 12 holds only until another session writes
		return false
	}
	if t == nil {
		return s.parts != nil && part.Work(s.questions()...)*readgate.MaxShardBytes <= maxRiddenWork
	}
	light, maxBytes := t.within != nil || t.blind && t.RestsOn == nil, maxDeltaBytes
	if observed && (t.Kind == readgate.Put || t.Kind == readgate.Append || t.Kind == readgate.Edit) {
		light, maxBytes = true, admission.SmallBytes
	}
	return light && t.made.Mismatch == nil && t.base.Exists && t.Condition == nil && len(t.Edits) <= maxRiddenEdits &&
		WorkOf([]readgate.Write{*t.Write}) <= admission.CommitWork+maxBytes && part.Work(s.questions()...)*t.base.Size() <= maxRiddenWork
}

// startRiding marks the subjects that are left to a convoy. It returns a judgement if the commit must fix its fence first.
func (c *commit) startRiding() *judgement {
	for _, s := range c.rideable() {
		s.rides, c.riding = true, true
	}
	if c.riding && c.leaveQueue != nil { // it went stale while it waited there
		c.leaveQueue()
		c.leaveQueue = nil
	}
	if c.joinsConvoy() && !c.span.Closed() {
		// If the leader found its view out of date, it would send back all the riders behind it too.
		return &judgement{deferred: true}
	} else if c.riding {
		c.beforeWaiting()
	}
	return nil
}

func (c *commit) stopRiding() {
	for i := 0; c.riding && i < len(c.subjects); i++ {
		c.subjects[i].rides = false
	}
	c.riding = false
}

// ride has a convoy complete the commit's attempt, and submit it.
func (c *commit) ride(ctx context.Context) {
	c.room.lent = true
	r := &rider{commit: c, done: make(chan struct{})}
	for i := range c.subjects {
		if s := &c.subjects[i]; s.rides {
			l := leg{id: s.id, shard: strings.Clone(s.Name), check: i, version: s.head.Version, asOf: s.head.AsOf, claims: s.sentBack, asks: s.parts != nil}
			if t := c.targetOf(s); t != nil {
				l.writes, l.claims, l.asks = true, true, l.asks || t.Kind == readgate.TakeLine
				if t.release(); t.Add != nil {
					l.add = &readgate.Addition{Pointer: strings.Clone(t.Add.Pointer)}
				}
			}
			r.legs = append(r.legs, l)
		}
	}
	c.bill.pass.Rest()
	c.convoys.join(c.Gateway, r)
	select {
	case <-ctx.Done():
		r.leave()
		c.err = errUnavailable
		return
	case <-r.done:
		r.leave()
	}
	c.bill.resent, c.insists, c.attempt = c.bill.resent || r.resent, r.ticketed, nil
	if r.misfit {
		c.misfit, c.err = true, c.catchUpWith(ctx, r.legs)
	} else if r.answer == nil || r.answer.Status == sequencer.Moved {
		c.setDown++
	}
	if r.answer != nil {
		c.attempt = r.attempt
		c.take(*r.answer, nil)
	}
}

// catchUpWith refreshes the shards of a rider that did not fit, to at least the versions that its convoy tried it on.
func (c *commit) catchUpWith(ctx context.Context, legs []leg) error {
	return forEach(legs, func(l leg) error { return c.refresh(ctx, []*subject{&c.subjects[l.check]}, l.asOf) })
}

// queues reports whether the commit should wait behind others that have lost races on its shards. One
// that did not fit its convoy will probably write nothing, so it is in nobody's way and need not wait.
func (c *commit) queues() bool {
	isLight := func(t *target) bool { return t.within != nil || t.blind && c.Take == nil }
	return slices.ContainsFunc(c.targets, isLight) && !c.misfit && c.rideable() == nil
}

// A leg is what a rider needs of one shard.
type leg struct {
	id    readgate.ID
	shard string
	check int // the index of its subject
	// version is the one that it was judged on, which was current at asOf.
	version, asOf readgate.Position
	// claims is set if the shard's other commits should join the same convoy.
	writes, asks, claims bool
	add                  *readgate.Addition // has the pointer of an add
}

// A rider is a commit that waits for a convoy.
type rider struct {
	legs []leg

	// The convoy may use the commit while it holds mu. It is nil once the rider has left, since its request may then end.
	mu     sync.Mutex
	commit *commit

	// These are the convoy's until done is closed. They share no memory with the request.
	attempt *attempt
	writes  []*target
	// Without an answer, the commit is to be judged again.
	answer   *submit.Answer
	misfit   bool
	resent   bool
	ticketed bool // it may hold a ticket, having been sent back at the head of a convoy
	done     chan struct{}
}

// leave takes the commit back, without what the convoy has worked out on its own content.
func (r *rider) leave() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, t := range r.commit.targets {
		if s := t.subject; s.rides {
			if t.forget(); s.parts != nil {
				s.parts.checked = nil
			}
			t.base.Withhold()
			t.base.Version = 0
		}
	}
	r.commit = nil
}

func (r *rider) unwanted() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.commit == nil || r.commit.HungUp != nil && r.commit.HungUp()
}

// complete makes the rider's attempt on the lanes' present content, at some index in their convoy, and reports whether it fits.
// One that does not may have changed some drafts.
func (r *rider) complete(ctx context.Context, lanes map[readgate.ID]*lane, index int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	c := r.commit
	//sim:plant rider-trusts-its-parts false 2
	if c == nil || slices.ContainsFunc(r.legs, func(l leg) bool { return !lanes[l.id].hasPartsOf(&c.subjects[l.check]) }) {
		return false
	}
	j := *c.attempt.judgement
	j.rides, j.seat, j.events, r.writes = false, index, slices.Clone(j.events), nil
	// An add is the likeliest not to fit, and should show that before any draft has been changed.
	isAdd, total := func(t *target) bool { return t.Add != nil }, 0
	adds := slices.DeleteFunc(slices.Clone(c.targets), func(t *target) bool { return !isAdd(t) })
	for _, t := range append(adds, slices.DeleteFunc(slices.Clone(c.targets), isAdd)...) {
		if s := t.subject; s.rides {
			if !lanes[s.id].write(ctx, t, c.room, author{session: c.Session, born: c.born}, index) || c.checkFormat(t) != nil || c.outgrewCharge(t) {
				return false
			}
			j.events = append(j.events, event.New(event.KindRevision, s.id, t.revision))
			r.writes = append(r.writes, &target{subject: &subject{id: s.id}, made: compose.Result{Content: t.made.Content}, revision: t.revision})
			if t.made.Line != nil {
				j.outcome.Fact = t.made.Line
			}
		}
		total += len(t.made.Content)
	}
	r.attempt = c.newAttempt(ctx, &j)
	return total <= readgate.MaxCommitBytes
}
