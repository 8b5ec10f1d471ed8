package gateway

// A convoy is a goroutine that submits several commits to a contended shard together, so that they do not race each other. The
// commits are its riders; see rider.go, and the sequencer's convoy.go. It composes each rider's write on the result of the one
// before. Riders that share a shard share a convoy, so a team whose commits each write its board and its log makes one.
//
// A convoy tries a rider again only if that has lost a race for a shard that it left to the convoy. Any other
// answer goes back to the rider's own commit, which carries on as if it had submitted the attempt itself.

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/sequencer"
)

const (
	// maxRiders and maxConvoyBytes bound how long other gateways wait for a convoy. The second limits
	// both its drafts and the blobs that it makes.
	maxRiders      = 64
	maxConvoyBytes = 32 << 20
	// convoyTimeout is when the riders of a convoy that has had no answer are judged again.
	convoyTimeout = time.Second
)

// convoys has the running convoys, by the shards that they have claimed. The zero value is ready.
type convoys struct {
	mu      sync.Mutex
	byShard map[readgate.ID]*convoy
}

func (cs *convoys) running(shard readgate.ID) bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return cs.byShard[shard] != nil
}

// joinsConvoy reports whether the commit is about to ride with others.
func (c *commit) joinsConvoy() bool {
	return c.riding && slices.ContainsFunc(c.subjects, func(s subject) bool { return s.rides && c.convoys.running(s.id) })
}

// join adds a rider to the convoy of the first of its shards that has one, or starts a convoy.
// That convoy takes over the claims on its other shards. Two that shared a shard would each need a turn.
func (cs *convoys) join(g *Gateway, r *rider) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	var v *convoy
	for i := 0; i < len(r.legs) && v == nil; i++ {
		v = cs.byShard[r.legs[i].id]
	}
	if v == nil {
		v = &convoy{g: g, byShard: map[readgate.ID]*lane{}}
		go v.run()
	}
	v.waiting = append(v.waiting, r)
	for id := range r.claims {
		if cs.byShard[id] != v {
			delete(cs.byShard, id)
		}
	}
	cs.claim(v, r.claims)
}

// claims yields the shards whose other commits should join the rider's convoy.
func (r *rider) claims(yield func(readgate.ID) bool) {
	for i := range r.legs {
		if r.legs[i].claims && !yield(r.legs[i].id) {
			return
		}
	}
}

// claim gives a convoy those of some shards that no other has.
func (cs *convoys) claim(v *convoy, shards iter.Seq[readgate.ID]) {
	if cs.byShard == nil {
		cs.byShard = map[readgate.ID]*convoy{}
	}
	for id := range shards {
		if cs.byShard[id] == nil {
			cs.byShard[id], v.claimed = v, append(v.claimed, id)
		}
	}
}

// board takes a convoy's waiting riders aboard, and leaves it only their shards and those of its last turn. If it then has no riders, it must end.
func (cs *convoys) board(v *convoy) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for _, id := range v.claimed {
		if cs.byShard[id] == v {
			delete(cs.byShard, id)
		}
	}
	v.riders, v.waiting, v.claimed = append(v.riders, v.waiting...), nil, v.claimed[:0]
	for _, r := range v.riders {
		cs.claim(v, r.claims)
	}
	if len(v.riders) > 0 {
		cs.claim(v, slices.Values(v.lastTurn))
	}
}

// noteTurn remembers the shards of the riders that have just had their turn.
func (v *convoy) noteTurn(aboard []*rider) {
	v.lastTurn = v.lastTurn[:0]
	for _, r := range aboard {
		v.lastTurn = slices.AppendSeq(v.lastTurn, r.claims)
	}
}

type convoy struct {
	g *Gateway
	// These need the lock of convoys.
	waiting []*rider
	claimed []readgate.ID

	// lastTurn are the shards that it claimed then. Without them it would split whenever its next riders happened to lack one.
	lastTurn []readgate.ID

	riders []*rider // oldest first
	// doubted are riders whose writes or parts did not fit the result of earlier riders. Those may
	// never be placed, so the doubted go first the next time.
	doubted []*rider
	// completed is how many riders, from the first, have been composed. Each rests on those before it.
	completed int
	spoilt    bool // a rider that did not fit has changed the drafts since
	lanes     []*lane
	byShard   map[readgate.ID]*lane
	// atLeast is the position of the last lost race. A version that is known only as of an earlier one is looked up again.
	atLeast readgate.Position
}

// forget gives up what has been composed.
func (v *convoy) forget() {
	v.completed, v.spoilt = 0, false
	for _, l := range v.lanes {
		if l.changed() {
			l.drop()
		}
	}
}

func (v *convoy) run() {
	defer v.openLanes() // which closes all
	for v.g.convoys.board(v); len(v.riders) > 0; v.g.convoys.board(v) {
		if v.round() != nil {
			for _, r := range v.riders {
				close(r.done)
			}
			v.riders, v.atLeast = nil, max(v.atLeast, v.g.Directory.Stamp().Position)
			v.forget()
		}
		if v.completed == 0 {
			v.riders, v.doubted = append(v.doubted, v.riders...), nil
		}
	}
}

func (v *convoy) round() error {
	ctx, cancel := context.WithTimeout(v.g.Sequencer.Running(), convoyTimeout)
	defer cancel()
	if v.spoilt {
		v.forget()
	}
	next := v.openLanes()
	if err := v.refresh(ctx); err != nil {
		return err
	}
	if v.complete(ctx, next); v.completed == 0 {
		return nil
	}
	var unstaged []*target
	for _, r := range v.riders[:v.completed] {
		unstaged = append(unstaged, r.writes...)
	}
	if err := v.g.stage(ctx, slices.DeleteFunc(unstaged, func(t *target) bool { return !t.unstaged() })); err != nil {
		return err
	}
	return v.submit(ctx)
}

// openLanes gives the convoy the lanes of its next riders and no others, and returns how many those riders are.
func (v *convoy) openLanes() (next int) {
	for _, l := range v.lanes {
		l.wants = laneWants{}
	}
	next = min(len(v.riders), maxRiders)
	for _, r := range v.riders[:next] {
		for i := range r.legs {
			leg := &r.legs[i]
			if v.byShard[leg.id] == nil {
				v.byShard[leg.id] = &lane{id: leg.id, shard: leg.shard}
				v.lanes = append(v.lanes, v.byShard[leg.id])
			}
			v.byShard[leg.id].wants.add(leg)
		}
	}
	v.lanes = slices.DeleteFunc(v.lanes, func(l *lane) bool {
		if !l.wants.used {
			l.drop()
			delete(v.byShard, l.id)
		}
		return !l.wants.used
	})
	return next
}

var errConvoyTooLarge = errors.New("the riders' shards are too large to be held together")

// refresh finds the versions to begin on, and forgets what was composed on any others.
func (v *convoy) refresh(ctx context.Context) error {
	var moved atomic.Bool
	lanesWhere := func(test func(*lane) bool) []*lane {
		return slices.DeleteFunc(slices.Clone(v.lanes), func(l *lane) bool { return !test(l) })
	}
	err := forEach(lanesWhere(func(l *lane) bool { return l.asOf < max(1, v.atLeast, l.wants.newest) }), func(l *lane) error {
		newer, err := l.lookUp(ctx, v.g, v.atLeast)
		moved.CompareAndSwap(false, newer)
		return err
	})
	for err == nil {
		if moved.Swap(false) {
			v.forget()
		}
		lacking := lanesWhere((*lane).lacksContent)
		if len(lacking) == 0 {
			break
		}
		var held atomic.Int64
		for _, l := range v.lanes {
			if l.draft != nil {
				held.Add(int64(len(l.draft.Content())))
			}
		}
		err = forEach(lacking, func(l *lane) error {
			if held.Load() > maxConvoyBytes {
				return errConvoyTooLarge
			}
			newer, err := l.load(ctx, v.g)
			moved.CompareAndSwap(false, newer)
			held.Add(int64(l.tip.Size()))
			return err
		})
	}
	return err
}

// complete makes the attempts of the next riders while there is room, and sends back those that do not fit.
func (v *convoy) complete(ctx context.Context, next int) {
	for _, l := range v.lanes {
		if l.share(v.g); l.draft != nil {
			l.draft.Expect(v.additions(l, v.riders[v.completed:next]))
		}
	}
	for staged := 0; v.completed < next && staged < maxConvoyBytes; {
		r := v.riders[v.completed]
		before := v.changes(r)
		if !r.unwanted() && r.complete(ctx, v.byShard, v.completed) {
			v.completed++
			for _, t := range r.writes {
				if t.unstaged() {
					staged += len(t.made.Content)
				}
			}
			continue
		}
		if r.misfit = v.completed == 0; r.misfit {
			for i := range r.legs {
				r.legs[i].asOf = v.byShard[r.legs[i].id].asOf
			}
			close(r.done)
		} else {
			v.doubted = append(v.doubted, r)
		}
		v.riders, next = slices.Delete(v.riders, v.completed, v.completed+1), next-1
		if v.changes(r) != before { // the attempts so far are good, but no other can follow them
			v.dropDrafts(r)
			return
		}
	}
}

// additions returns the adds that some riders make to a lane's shard.
func (v *convoy) additions(l *lane, riders []*rider) (all []*readgate.Addition) {
	for _, r := range riders {
		for i := range r.legs {
			if leg := &r.legs[i]; leg.add != nil && leg.id == l.id {
				all = append(all, leg.add)
			}
		}
	}
	return all
}

// changes returns how many changes have been made to the drafts of a rider's shards.
func (v *convoy) changes(r *rider) (n int) {
	for i := range r.legs {
		if l := v.byShard[r.legs[i].id]; l.draft != nil {
			n += l.draft.Changes()
		}
	}
	return n
}

func (v *convoy) dropDrafts(r *rider) {
	for i := range r.legs {
		v.byShard[r.legs[i].id].drop()
	}
	v.spoilt = true
}

// operation makes the operation for a rider's attempt. Each gets a random number, its seat. follows is
// the seat of the rider before it, or 0 for the first. claimed has the lanes that earlier riders write.
func (v *convoy) operation(r *rider, follows uint64, claimed map[*lane]bool) *sequencer.Op {
	evidence := new(r.attempt.evidence)
	evidence.Seat, evidence.Follows, evidence.Insists = rand.Uint64()|1, follows, follows == 0
	for _, t := range r.writes {
		evidence.Staged = t.appendStaged(slices.Clip(evidence.Staged))
	}
	for i := range r.legs {
		l, check := v.byShard[r.legs[i].id], &evidence.Checks[r.legs[i].check]
		if check.AsOf = l.asOf; claimed[l] {
			check.AsOf = sequencer.Claimed
		}
		claimed[l] = claimed[l] || r.legs[i].writes
	}
	return &sequencer.Op{Commit: evidence, Events: r.attempt.op.Events}
}

// onlyLost reports whether the leader sent a rider back only because a shard that it left to the
// convoy had moved, or because the rider before it was not placed.
func (r *rider) onlyLost(answer *submit.Answer) bool {
	isOther := func(check int) bool {
		return !slices.ContainsFunc(r.legs, func(l leg) bool { return l.check == check })
	}
	return answer.Status == sequencer.Moved && !answer.ReadSetMoved && !slices.ContainsFunc(answer.Moved, isOther)
}

// submit has the attempts ordered. The riders that have only lost the race stay.
func (v *convoy) submit(ctx context.Context) error {
	aboard := slices.Clone(v.riders[:v.completed])
	var ops submit.Ops
	ops.Unless(func() bool { return slices.ContainsFunc(aboard, (*rider).unwanted) })
	var follows uint64
	claimed := map[*lane]bool{}
	for _, r := range aboard {
		op := v.operation(r, follows, claimed)
		ops.Add(op)
		follows = op.Commit.Seat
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
		r.resent, r.ticketed = r.resent || answer.Resent, r.ticketed || i == placed && answer.Status == sequencer.Moved
		if r.onlyLost(&answer) {
			kept, v.atLeast = append(kept, r), answer.Position
			continue
		}
		if answer.Status == sequencer.Placed && len(answer.Rejection) == 0 {
			v.noteAccept(r, answer.Position)
			placed++
		}
		r.answer = &answer
		close(r.done)
	}
	if len(kept) == len(aboard) {
		return nil
	}
	v.noteTurn(aboard)
	if v.riders = append(kept, v.riders[len(aboard):]...); placed == len(aboard) {
		for _, l := range v.lanes {
			l.placed()
		}
	}
	v.forget()
	return nil
}

func (v *convoy) noteAccept(r *rider, at readgate.Position) {
	for _, t := range r.writes {
		l := v.byShard[t.subject.id]
		t.revision.Base = l.version // as the leader has filled it in
		v.g.cache.NoteWrite(l.id, at, t.revision, t.made.Content)
		l.version = at
	}
	for i := range r.legs {
		v.byShard[r.legs[i].id].asOf = at
	}
}
