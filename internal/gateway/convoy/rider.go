package convoy

import (
	"context"
	"slices"

	"readgate"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/judge"
	"readgate/internal/core/sequencer"
	"readgate/internal/gateway/admission"
	"readgate/internal/gateway/maker"
	"readgate/internal/gateway/part"
)

// These bound the time for which one rider holds up the others.
const (
	maxRiddenShards = 16
	maxRiddenEdits  = 16
	maxRiddenBytes  = 256 << 10 // of a write that is no merge, and of the shard that it patches
	maxRiddenWork   = 128 << 20 // of its questions about one shard
	// maxRides is how often a commit rides in vain before it goes by itself, with a ticket.
	maxRides = 3
)

// A Caller is the request that may ride.
type Caller interface {
	// BeforeWaiting is called before anything that may take long.
	BeforeWaiting()
	// Refresh brings the heads of some subjects, by their indexes, up to a position. The commit is then judged afresh.
	Refresh(ctx context.Context, subjects []int, atLeast readgate.Position) error
}

// A Rider is one commit's side of its dealings with convoys. Set its exported fields before its first use, and call Leave at its end.
type Rider struct {
	Station *Station
	Caller  Caller
	Intent  *judge.Intent
	Facts   *judge.Facts
	// HungUp, if set, reports whether the client is seen to have gone.
	HungUp func() bool

	inVain    int  // counts the rides that have been of no use
	misfit    bool // a write has not fitted, or a part has changed, while it rode
	leaveLine func()
}

// Board meets judge.NeedRiders: it marks the subjects that are left to a convoy, if there are any.
// A commit that insists has asked the leader for a ticket, and so waits for nobody here, who might have a later one.
//
// It reports whether the commit has to be judged again first: it has waited for other writers, or has been deferred.
func (r *Rider) Board(ctx context.Context, j *judge.Judgement, insists bool) (again bool, _ error) {
	if insists {
		return false, nil
	}
	f, ridden := r.Facts, r.rideable(j.Of)
	if ridden == nil {
		return r.queue(ctx, j.Permits)
	}
	r.Leave() // it may have gone stale while it waited in a line
	if !f.Span.Closed() && slices.ContainsFunc(ridden, func(s *judge.Subject) bool { return r.Station.hasConvoy(s.ID) }) {
		f.Deferred = true // if the leader found its view out of date, it would send back all the riders behind it too
		return true, nil
	}
	for _, s := range ridden {
		s.Rides = true
	}
	r.Caller.BeforeWaiting()
	return false, nil
}

func (r *Rider) observed() bool { return r.Intent.PolicyUnder(r.Facts.Rules) == judge.Observe }

// rideable returns those of some subjects that the commit should leave to a convoy, or nil.
func (r *Rider) rideable(untied []int) (ridden []*judge.Subject) {
	f := r.Facts
	// Each write in the folder of a search would send it back, and the riders behind it.
	if r.misfit || r.inVain >= maxRides || f.Searches != nil {
		return nil
	}
	wanted := false
	for _, i := range untied {
		if s, write := &f.Subjects[i], f.WriteOf(i); r.isQuick(s, write) {
			// Commits that made small changes to a large shard side by side would take all the cores, and all but one in vain.
			large := write >= 0 && f.Targets[write].Base.Size > admission.SmallBytes && r.Intent.Writes[write].Bytes() <= maker.MaxDeltaBytes
			merges := write >= 0 && s.Holds // which shows that its shard is busy
			ridden, wanted = append(ridden, s), wanted || s.SentBack || large || merges || r.Station.hasConvoy(s.ID)
		}
		if len(ridden) > maxRiddenShards {
			return nil
		}
	}
	if !wanted {
		return nil
	}
	for i := range f.Subjects { // each race that it lost on another shard would send back the riders behind it too
		if s := &f.Subjects[i]; s.SentBack && !s.Counted() && !s.Listing && !s.Replaced && !slices.Contains(ridden, s) {
			return nil
		}
	}
	return ridden
}

// isQuick reports whether a convoy would soon be done with a subject. write is the index of its write, or -1.
func (r *Rider) isQuick(s *judge.Subject, write int) bool {
	passes := part.Work(maker.Questions(s)...)
	if write < 0 {
		return passes*readgate.MaxShardBytes <= maxRiddenWork
	}
	w, size := &r.Intent.Writes[write], r.Facts.Targets[write].Base.Size
	made := size + w.Bytes() // at most
	if w.Kind == readgate.Put {
		size, made = len(w.Content), len(w.Content)
	}
	return len(w.Edits) <= maxRiddenEdits && (s.Holds || w.Bytes() <= maxRiddenBytes) && (!w.IsPatch() || made <= maxRiddenBytes) &&
		passes*size <= maxRiddenWork && maker.CheckWork(maker.FormatOf(r.Facts.Rules, w), made) <= maker.QuickCheck
}

// queue has a commit that cannot ride, and that is never rejected for losing a race, wait behind those that lost on its shard before it.
// It enters one line at most, so no two commits wait for each other. One that did not fit its convoy will probably write nothing, and need not wait.
func (r *Rider) queue(ctx context.Context, permits []judge.Permit) (waited bool, _ error) {
	f := r.Facts
	isLight := func(p judge.Permit) bool { return p.Within != nil || p.Blind && r.Intent.Take == nil }
	lost := slices.IndexFunc(f.Targets, func(t judge.Target) bool { return f.Subjects[t.Subject].SentBack })
	if lost < 0 || r.leaveLine != nil || !f.Span.Closed() || !r.observed() && (r.misfit || !slices.ContainsFunc(permits, isLight)) {
		return false, nil
	}
	admission.From(ctx).Rest()
	r.leaveLine = r.Station.lines.Enter(ctx, f.SubjectOf(lost).ID)
	return true, r.Caller.Refresh(ctx, []int{f.Targets[lost].Subject}, r.Station.Directory.Stamp().Position)
}

// Blocks reports whether other commits may be waiting for this one.
func (r *Rider) Blocks() bool { return r.leaveLine != nil }

// Leave lets those go on.
func (r *Rider) Leave() {
	if r.leaveLine != nil {
		r.leaveLine()
		r.leaveLine = nil
	}
}

// A Trip is what has come of a ride.
type Trip struct {
	// Answer is the sequencer's, to the Operation of the Judgement that the convoy has made. Without one the commit is to be judged afresh.
	Answer    *submit.Answer
	Judgement *judge.Judgement
	Operation maker.Operation
	// Resent is set if the commit may be in the log without the gateway having heard.
	Resent bool
	// Ticketed is set if it may hold a ticket, having been sent back at the head of a convoy. It must then insist.
	Ticketed bool
}

// Ride has a convoy make the writes that ride, judge the commit with them, and submit it. j lacks only that, and has the claims Began, Right and Doubts.
// stored has the commit's other writes. No subject rides once it has returned.
func (r *Rider) Ride(ctx context.Context, j *judge.Judgement, stored *maker.Stored) (Trip, error) {
	ride := newRide(r, j.Permits, stored, sequencer.Commit{Began: j.Claims.Began, Right: j.Claims.Right, Doubts: j.Claims.Doubts.Clone()})
	r.Facts.SetDown()
	admission.From(ctx).Rest()
	r.Station.join(ride)
	defer ride.leave()
	select {
	case <-ctx.Done():
		return Trip{}, judge.ErrUnavailable
	case <-ride.done:
	}
	if ride.misfitAt == 0 {
		if answer := ride.trip.Answer; answer == nil || answer.Status == sequencer.Moved {
			r.inVain++
		}
		return ride.trip, nil
	}
	r.misfit = true
	subjects := make([]int, len(ride.legs))
	for i := range ride.legs {
		subjects[i] = ride.legs[i].subject
	}
	return ride.trip, r.Caller.Refresh(ctx, subjects, ride.misfitAt)
}
