package convoy

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/base/parallel"
	"readgate/internal/base/wait"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/sequencer"
	"readgate/internal/gateway/maker"
)

const (
	// maxRiders and maxConvoyBytes bound how long other gateways wait for a convoy. The second limits
	// both its drafts and the blobs that it makes.
	maxRiders      = 128
	maxConvoyBytes = 32 << 20
	// maxMergedBytes does the same for the texts that it merges, which take up to 30 ms a MiB.
	maxMergedBytes = 8 << 20
	// convoyTimeout is when the riders of a convoy that has had no answer are judged again.
	convoyTimeout = time.Second
)

// noteTurn remembers the shards of the riders that have just had their turn.
func (v *convoy) noteTurn(aboard []*ride) {
	v.lastTurn = v.lastTurn[:0]
	for _, r := range aboard {
		v.lastTurn = slices.AppendSeq(v.lastTurn, r.claims)
	}
}

// A convoy is one goroutine, and the rides that it serves.
type convoy struct {
	station *Station
	// These need the station's lock.
	waiting []*ride
	claimed []readgate.ID

	// lastTurn are the shards that it claimed then. Without them it would split whenever its next riders happened to lack one.
	lastTurn []readgate.ID

	rides []*ride // oldest first
	// doubted are riders whose writes or parts did not fit the result of earlier riders. Those may
	// never be placed, so the doubted go first the next time.
	doubted []*ride
	// completed is how many riders, from the first, have been composed. Each rests on those before it.
	completed int
	spoilt    bool // a rider that did not fit has changed the drafts since
	lanes     []*lane
	byShard   map[readgate.ID]*lane
	// atLeast is the position of the last lost race. A version that is known only as of an earlier one is looked up again.
	atLeast readgate.Position
	// givingWay counts the rounds that it has lost on the same attempts, as for another's ticket.
	givingWay wait.Backoff
}

// forget gives up what has been composed.
func (v *convoy) forget() {
	v.completed, v.spoilt, v.givingWay = 0, false, 0
	for _, l := range v.lanes {
		if l.changed() {
			l.drop()
		}
	}
}

func (v *convoy) run() {
	defer v.openLanes() // which closes all
	for v.station.board(v); len(v.rides) > 0; v.station.board(v) {
		if v.round() != nil {
			for _, r := range v.rides {
				close(r.done)
			}
			v.rides, v.atLeast = nil, max(v.atLeast, v.station.Directory.Stamp().Position)
			v.forget()
		}
		if v.completed == 0 {
			v.rides, v.doubted = append(v.doubted, v.rides...), nil
		}
	}
}

func (v *convoy) round() error {
	ctx, cancel := context.WithTimeout(v.station.Sequencer.Running(), convoyTimeout)
	defer cancel()
	if v.spoilt {
		v.forget()
	}
	v.givingWay.Pause(ctx, func() {})
	next := v.openLanes()
	if err := v.refresh(ctx); err != nil {
		return err
	}
	if v.complete(ctx, next); v.completed == 0 {
		return nil
	}
	var versions []*maker.Version
	for _, r := range v.rides[:v.completed] {
		versions = append(versions, r.versions...)
	}
	if err := v.station.Stage(ctx, slices.DeleteFunc(versions, func(made *maker.Version) bool { return !made.Unstaged() })); err != nil {
		return err
	}
	return v.submit(ctx)
}

// openLanes gives the convoy the lanes of its next riders and no others, and returns how many those riders are.
func (v *convoy) openLanes() (next int) {
	for _, l := range v.lanes {
		l.wants = laneWants{}
	}
	next = min(len(v.rides), maxRiders)
	for _, r := range v.rides[:next] {
		for i := range r.legs {
			leg := &r.legs[i]
			if v.byShard[leg.id] == nil {
				v.byShard[leg.id] = &lane{id: leg.id}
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
	err := parallel.Each(lanesWhere(func(l *lane) bool { return l.asOf < max(1, v.atLeast, l.wants.newest) }), func(l *lane) error {
		newer, err := l.lookUp(ctx, v.station.Node, v.atLeast)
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
		err = parallel.Each(lacking, func(l *lane) error {
			if held.Load() > maxConvoyBytes {
				return errConvoyTooLarge
			}
			newer, err := l.load(ctx, v.station.Node)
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
		if l.share(v.station.Node); l.draft != nil {
			l.draft.Expect(v.additions(l, v.rides[v.completed:next]))
		}
	}
	for staged, merged := 0, 0; v.completed < next && staged < maxConvoyBytes && merged < maxMergedBytes; {
		r := v.rides[v.completed]
		before := v.changes(r)
		if !r.unwanted() && r.judge(ctx, v.byShard, v.completed) {
			v.completed, merged = v.completed+1, merged+r.mergedBytes()
			for _, made := range r.versions {
				if made.Unstaged() {
					staged += len(made.Content)
				}
			}
			continue
		}
		if v.completed == 0 {
			for i := range r.legs {
				r.misfitAt = max(r.misfitAt, v.byShard[r.legs[i].id].asOf)
			}
			close(r.done)
		} else {
			v.doubted = append(v.doubted, r)
		}
		v.rides, next = slices.Delete(v.rides, v.completed, v.completed+1), next-1
		if v.changes(r) != before { // the attempts so far are good, but no other can follow them
			v.dropDrafts(r)
			return
		}
	}
}

// additions returns the adds that some riders make to a lane's shard.
func (v *convoy) additions(l *lane, rides []*ride) (all []*readgate.Addition) {
	for _, r := range rides {
		for i := range r.legs {
			if leg := &r.legs[i]; leg.write != nil && leg.write.Add != nil && leg.id == l.id {
				all = append(all, leg.write.Add)
			}
		}
	}
	return all
}

// changes returns how many changes have been made to the drafts of a rider's shards.
func (v *convoy) changes(r *ride) (n int) {
	for i := range r.legs {
		if l := v.byShard[r.legs[i].id]; l.draft != nil {
			n += l.draft.Changes()
		}
	}
	return n
}

func (v *convoy) dropDrafts(r *ride) {
	for i := range r.legs {
		v.byShard[r.legs[i].id].drop()
	}
	v.spoilt = true
}

// operation makes the operation for a rider's attempt. Each gets a random number, its seat. follows is
// the seat of the rider before it, or 0 for the first. claimed has the lanes that earlier riders write.
func (v *convoy) operation(r *ride, follows uint64, claimed map[*lane]bool) *sequencer.Op {
	evidence := new(*r.trip.Operation.Commit)
	evidence.Seat, evidence.Follows, evidence.Insists = rand.Uint64()|1, follows, follows == 0
	for _, made := range r.versions {
		evidence.Staged = made.AppendStaged(slices.Clip(evidence.Staged))
	}
	for i := range r.legs {
		l, check := v.byShard[r.legs[i].id], &evidence.Checks[r.legs[i].subject]
		if check.AsOf = l.asOf; claimed[l] {
			check.AsOf = sequencer.Claimed
		}
		claimed[l] = claimed[l] || r.legs[i].write != nil
	}
	return &sequencer.Op{Commit: evidence, Events: r.trip.Operation.Events}
}

// submit has the attempts ordered. The riders that have only lost the race stay.
func (v *convoy) submit(ctx context.Context) error {
	aboard := slices.Clone(v.rides[:v.completed])
	var ops submit.Ops
	ops.Unless(func() bool { return slices.ContainsFunc(aboard, (*ride).unwanted) })
	var follows uint64
	claimed := map[*lane]bool{}
	for _, r := range aboard {
		op := v.operation(r, follows, claimed)
		ops.Add(op)
		follows = op.Commit.Seat
	}
	if err := v.station.Sequencer.SubmitAll(ctx, &ops, true); err != nil {
		for _, r := range aboard {
			r.trip.Resent = true
		}
		if v.forget(); errors.Is(err, submit.ErrUnwanted) {
			return nil
		}
		return err
	}
	var kept []*ride
	placed := 0
	for i, r := range aboard {
		answer := ops.Answer(i)
		r.trip.Resent, r.trip.Ticketed = r.trip.Resent || answer.Resent, r.trip.Ticketed || i == placed && answer.Status == sequencer.Moved
		if r.onlyLost(&answer) {
			kept, v.atLeast = append(kept, r), answer.Position
			continue
		}
		if answer.Status == sequencer.Placed && len(answer.Rejection) == 0 {
			v.noteAccept(r, answer.Position)
			placed++
		}
		r.trip.Answer = &answer
		close(r.done)
	}
	if v.givingWay.Note(len(kept) == len(aboard)); len(kept) == len(aboard) {
		return nil
	}
	v.noteTurn(aboard)
	if v.rides = append(kept, v.rides[len(aboard):]...); placed == len(aboard) {
		for _, l := range v.lanes {
			l.placed()
		}
	}
	v.forget()
	return nil
}

func (v *convoy) noteAccept(r *ride, at readgate.Position) {
	for _, made := range r.versions {
		l := v.byShard[made.Shard]
		made.Revision.Base = l.version // as the leader has filled it in
		made.NoteAccepted(v.station.Node, at)
		l.version = at
	}
	for i := range r.legs {
		v.byShard[r.legs[i].id].asOf = at
	}
}
