package gateway

// A write is composed on the version before it, so a shard would take one write in each round of Raft. But a commit
// with one blind write has the same judgement on any version that the write fits. If its shard is contended or large, it
// is judged without its revision, and waits as a rider. One goroutine for each such shard composes the waiting riders
// on one another, and submits them as a convoy; see the sequencer's convoy.go.
//
// That goroutine only ever repeats a lost race for its shard. Any other answer, and any write that does
// not fit, goes back to the rider's own commit, which carries on as if it had submitted the attempt itself.

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"readgate"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/gateway/admission"
	"readgate/internal/gateway/content"
	"readgate/internal/replica"
)

const (
	// maxRiders and maxConvoyBytes, of the blobs that it makes, bound how long other gateways wait for a convoy.
	maxRiders      = 64
	maxConvoyBytes = 32 << 20
	// convoyTimeout is when the riders of a convoy that has had no answer go on by themselves.
	convoyTimeout = time.Second
)

// rideable returns the write that the commit should leave to a convoy, or nil. A commit that
// could lose races on several shards has none, since each loss would send back the riders behind it.
func (c *commit) rideable() *target {
	isBlind := func(t *target) bool { return t.blind }
	i := slices.IndexFunc(c.targets, isBlind)
	if i < 0 || c.Take != nil || c.walks || c.insists || c.leaveQueue != nil ||
		slices.ContainsFunc(c.targets[i+1:], isBlind) || slices.ContainsFunc(c.subjects, func(s subject) bool { return s.parts != nil }) {
		return nil
	}
	t, s := c.targets[i], c.targets[i].subject
	if t.Kind != readgate.Append && t.Kind != readgate.Add || !t.base.Exists || len(t.Content) > maxDeltaBytes {
		return nil
	}
	// Anything that the session knows of the shard would tie its decision to one version.
	if s.counted || s.createdInParallel() || t.Condition != nil || t.RestsOn != nil {
		return nil
	}
	// Commits that composed a large shard side by side would take all the cores, and all but one in vain.
	if !s.sentBack && !c.convoys.running(s.id) && t.base.Size() <= admission.SmallBytes {
		return nil
	}
	return t
}

// ride submits the commit's attempt in a convoy.
func (c *commit) ride(ctx context.Context) {
	t := c.riding
	t.base.Withhold()
	c.room.lent = true
	r := &rider{
		write: readgate.Write{
			Shard: strings.Clone(t.Shard), Kind: t.Kind, ContentType: strings.Clone(t.ContentType), Content: bytes.Clone(t.Content), Add: t.Add, Doubts: t.Doubts,
		},
		author: author{session: strings.Clone(c.CommitRequest.Session), born: c.born},
		op:     &c.attempt.op, hungUp: c.HungUp,
		check: slices.IndexFunc(c.subjects, func(s subject) bool { return s.id == t.subject.id }),
		done:  make(chan struct{}),
	}
	c.bill.pass.Rest()
	if c.convoys.join(t.subject.id, r) {
		go (&convoy{g: c.Gateway, shard: readgate.Subject{Name: r.write.Shard}, id: t.subject.id, atLeast: t.subject.head.AsOf}).run()
	}
	select {
	case <-ctx.Done():
		r.leave()
		c.err = errUnavailable
	case <-r.done:
		c.bill.resent, c.insists = c.bill.resent || r.resent, r.ticketed
		if r.answer != nil {
			c.walks = r.answer.Status == sequencer.Moved
			c.take(*r.answer, nil)
		} else {
			c.attempt, c.walks = nil, true
		}
	}
}

// A rider is an attempt that lacks its revision. It shares no memory with its request, which may end at any time.
type rider struct {
	write  readgate.Write
	author author
	op     *sequencer.Op
	check  int // the index of its shard's

	mu     sync.Mutex
	left   bool
	hungUp func() bool

	// These are final once done is closed. Without an answer, the commit is to be judged again.
	answer   *submit.Answer
	resent   bool
	ticketed bool // it may hold a ticket, having been sent back at the head of a convoy
	done     chan struct{}
}

func (r *rider) leave() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.left = true
}

func (r *rider) unwanted() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.left || r.hungUp != nil && r.hungUp()
}

// convoys has the waiting riders of each shard whose goroutine is running. The zero value is ready.
type convoys struct {
	mu      sync.Mutex
	waiting map[readgate.ID][]*rider
}

func (cs *convoys) running(shard readgate.ID) bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	_, running := cs.waiting[shard]
	return running
}

// join adds a rider, and reports whether the caller must start the shard's goroutine.
func (cs *convoys) join(shard readgate.ID, r *rider) bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.waiting == nil {
		cs.waiting = map[readgate.ID][]*rider{}
	}
	riders, running := cs.waiting[shard]
	cs.waiting[shard] = append(riders, r)
	return !running
}

// board adds a shard's waiting riders to some others. If there are then none, the shard's goroutine must end.
func (cs *convoys) board(shard readgate.ID, riders []*rider) []*rider {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if riders, cs.waiting[shard] = append(riders, cs.waiting[shard]...), nil; len(riders) == 0 {
		delete(cs.waiting, shard)
	}
	return riders
}

// A convoy is the state of one shard's goroutine.
type convoy struct {
	g      *Gateway
	shard  readgate.Subject
	id     readgate.ID
	riders []*rider // oldest first
	// writes are those of the first few riders, composed in draft. That began as version, and tip now describes it.
	writes []*target
	draft  *draft // nil if it has to be made afresh
	buffer buffer
	tip    content.Document
	// version was current at asOf, and is looked up again if that is before atLeast.
	version, asOf, atLeast readgate.Position
}

// forget gives up what has been composed.
func (v *convoy) forget() { v.writes, v.draft = nil, nil }

func (v *convoy) run() {
	defer v.buffer.release()
	for {
		if v.riders = v.g.convoys.board(v.id, v.riders); len(v.riders) == 0 {
			return
		}
		if v.round() != nil {
			for _, r := range v.riders {
				close(r.done)
			}
			v.riders = nil
			v.forget()
		}
	}
}

func (v *convoy) round() error {
	ctx, cancel := context.WithTimeout(v.g.Sequencer.Running(), convoyTimeout)
	defer cancel()
	if err := v.refresh(ctx); err != nil {
		return err
	}
	if v.compose(ctx); len(v.writes) == 0 {
		return nil
	}
	if err := v.g.stage(ctx, slices.DeleteFunc(slices.Clone(v.writes), func(t *target) bool { return !t.unstaged() })); err != nil {
		return err
	}
	return v.submit(ctx)
}

// refresh finds the version to begin on, and forgets what was composed on any other.
func (v *convoy) refresh(ctx context.Context) error {
	if v.draft != nil && v.asOf >= v.atLeast {
		return nil
	}
	head, err := v.g.Partitions.Head(ctx, v.shard, stranger, max(v.atLeast, v.asOf))
	if err != nil {
		return err
	}
	if v.asOf = head.AsOf; v.draft != nil && v.version == head.Version {
		return nil
	}
	v.forget()
	base := v.g.cache.Cached(v.id)
	if base.Version < head.Version {
		base.Release()
		if base, err = v.g.cache.Version(ctx, v.id, head.Version, content.AnySize); err != nil {
			return err
		}
	} else if base.Version > head.Version { // the log has moved on, and that version would lose
		v.asOf = base.AsOf
	}
	v.draft = &draft{content: v.buffer.copyOf(base.Content, base.Size()/16), checksum: base.Checksum}
	base.Release()
	v.version, v.tip, v.tip.Content = base.Version, base, v.draft.content
	return nil
}

// compose adds riders' writes while there is room, and sends back the riders whose writes do not fit.
func (v *convoy) compose(ctx context.Context) {
	var additions []*readgate.Addition
	for _, r := range v.riders[len(v.writes):min(len(v.riders), maxRiders)] {
		if r.write.Add != nil {
			additions = append(additions, r.write.Add)
		}
	}
	v.draft.numbers.Expect(additions)
	staged := 0
	for n := len(v.writes); n < min(len(v.riders), maxRiders) && staged < maxConvoyBytes; n = len(v.writes) {
		r, before := v.riders[n], *v.draft
		t := &target{Write: &r.write, subject: &subject{id: v.id}, base: v.tip, draft: v.draft, blind: true}
		if r.unwanted() || !t.fits(ctx) {
			// Only an append can fail after it has changed the draft, and it has left the old content as it was.
			v.draft.content, v.draft.checksum, v.draft.survey = before.content, before.checksum, before.survey
			close(r.done)
			v.riders = slices.Delete(v.riders, n, n+1)
			continue
		}
		if t.revision = t.revise(new(room), r.author, maxLoggedBytes); t.revision.Form != event.Delta {
			t.content = bytes.Clone(t.content) // the next write changes the draft
			if staged += len(t.content); t.revision.Form == event.Inline {
				t.revision.Data = t.content
			}
		}
		v.writes, v.tip = append(v.writes, t), content.Document{Body: replica.Describe(0, 0, t.revision)}
		v.tip.Content = v.draft.content
	}
}

// fits composes a blind write, and reports whether it changes a shard that exists and would get no refusal.
func (t *target) fits(ctx context.Context) bool {
	if !t.base.Exists || t.settleDoubts() != nil {
		return false
	}
	t.compose(ctx)
	return t.failure == nil && len(t.content) <= readgate.MaxShardBytes && t.spoilsJSON() == nil && !t.labelOverflows(false)
}

// submit has the writes ordered. The riders that have only lost the race stay.
func (v *convoy) submit(ctx context.Context) error {
	aboard := slices.Clone(v.riders[:len(v.writes)])
	var ops submit.Ops
	ops.Unless(func() bool { return slices.ContainsFunc(aboard, (*rider).unwanted) })
	var follows uint64
	for i, r := range aboard {
		t, evidence := v.writes[i], new(*r.op.Commit)
		evidence.Seat, evidence.Follows, evidence.Convoyed = rand.Uint64()|1, follows, r.check
		evidence.Insists, evidence.Staged = i == 0, t.appendStaged(slices.Clip(evidence.Staged))
		evidence.Checks[r.check].AsOf, follows = v.asOf, evidence.Seat
		ops.Add(&sequencer.Op{Commit: evidence, Events: append([]event.Event{event.New(event.KindRevision, v.id, t.revision)}, r.op.Events...)})
	}
	if err := v.g.Sequencer.SubmitAll(ctx, &ops, true); err != nil {
		for _, r := range aboard {
			r.resent = true
		}
		if v.forget(); errors.Is(err, submit.ErrUnwanted) {
			return nil
		}
		return err
	}
	var kept []*rider
	placed := 0
	for i, r := range aboard {
		answer := ops.Answer(i)
		r.resent, r.ticketed = r.resent || answer.Resent, r.ticketed || i == 0 && answer.Status == sequencer.Moved
		switch {
		case answer.Status == sequencer.Moved && !answer.ReadSetMoved && slices.Equal(answer.Moved, []int{r.check}):
			kept, v.atLeast = append(kept, r), answer.Position
			continue
		case answer.Status == sequencer.Placed && len(answer.Rejection) == 0:
			t := v.writes[i]
			t.revision.Base = v.version // as the leader has filled it in
			v.g.cache.NoteWrite(v.id, answer.Position, t.revision, t.content)
			v.version, v.asOf, placed = answer.Position, answer.Position, placed+1
		}
		r.answer = &answer
		close(r.done)
	}
	if len(kept) < len(aboard) {
		v.riders, v.writes, v.tip.Version = append(kept, v.riders[len(aboard):]...), nil, v.version
		if placed < len(aboard) {
			v.forget()
		}
	}
	return nil
}
