package continuous

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
	"readgate/internal/storage/archive"
)

// A copy of a cluster's disks has that cluster's lineage, and goes on to another history. These rules keep it out of the place:
//
//  1. A follower starts only if its cluster proves that the place's end is in its past.
//  2. It lists the place after each segment, and takes that back unless its cluster proves the same of what others have stored.
//     Of two that store at once, at least one sees the other. In case both do, the earlier waits for the later to give way.
//  3. It stores a base only once such a segment has reached the base's position.

var (
	errForked   = errors.New("it has commits that this cluster never made, so one of two clusters is a copy of the other's disks: give each a place of its own")
	errUnproved = errors.New("this cluster cannot show that it is the one whose commits are there, since it has had a vouch, or its record no longer reaches them, or version 7 has left no commit there to compare")
)

func unproved(end readgate.Position) error {
	return fmt.Errorf("%w: if it is a copy of that one, give it a place of its own, and otherwise add --continue-after %d", errUnproved, end)
}

// isRefusal reports whether an error says that the place is not this cluster's to write.
func isRefusal(err error) bool {
	return errors.Is(err, errTwoClusters) || errors.Is(err, errForked) || errors.Is(err, errUnproved)
}

// prove returns the query for what follows an object, if the cluster shows that it has all of that in its past.
// A damaged object of which it cannot show that gives its damage.
func (f *follower) prove(ctx context.Context, which piece) (next operator.SegmentQuery, err error) {
	if next.After = which.Position; which.lineage != f.lineage {
		return next, errTwoClusters
	}
	header, failure := f.Place.header(ctx, which)
	if failure != nil && !isDamage(failure) {
		return next, failure
	} else if header.Span != nil {
		next.Last, next.Marked = header.Span.Last, markedName(which, &header)
	}
	err = f.cluster.prove(ctx, which, next)
	switch p, refused := errors.AsType[*api.Problem](err); {
	case refused && p.Status == http.StatusPreconditionFailed:
		err = errForked
	case isGone(err) && failure != nil:
		err = failure
	case isGone(err):
		err = unproved(which.Position)
	}
	return next, err
}

// proveLast is prove for the last of some objects that does not give damage. It returns that one, or no piece if all do.
func (f *follower) proveLast(ctx context.Context, objects []piece) (piece, operator.SegmentQuery, error) {
	for _, which := range slices.Backward(objects) {
		if next, err := f.prove(ctx, which); !isDamage(err) {
			return which, next, err
		}
	}
	return piece{}, operator.SegmentQuery{}, nil
}

// admit has a tail go on from the end of a place, given its last objects with the segments last.
//
// A cluster that has had a vouch since is no proof of itself, since that is also how a copy is started from one disk.
func (t *tail) admit(ctx context.Context, last []piece) error {
	now, err := t.cluster.lineage(ctx) // after the listing, since another follower may have stored meanwhile
	if err != nil {
		return err
	}
	end := slices.MaxFunc(last, byName).Position
	from, next, err := t.proveLast(ctx, last)
	switch {
	case err != nil && !errors.Is(err, errUnproved):
		return err
	case end > now.Position:
		return errForked
	case (err != nil || from == piece{} || end < now.LostBefore) && t.ContinueAfter != end:
		return unproved(end)
	case from != piece{}:
		t.end, t.last, t.lastMarked = from.Point, next.Last, next.Marked
	}
	t.claimed, t.claim.listed = from.Position, end
	return nil
}

// A claim is a tail's watch for segments of another cluster.
type claim struct {
	// It has seen all that ends up to listed, and has stored own since.
	listed readgate.Position
	own    []piece
	// contested is set while the place may still go to another lineage, since it had no base.
	contested bool
}

// checkOthers fails unless what other followers have stored is in the cluster's past. With a refusal, it returns the segment that is not.
func (t *tail) checkOthers(ctx context.Context) (rival piece, err error) {
	c := &t.claim
	var others []piece
	err = t.Place.each(ctx, segmentsDir, c.listed, func(s piece) bool {
		if (s.lineage == t.lineage || c.contested) && !slices.ContainsFunc(c.own, func(own piece) bool { return own.lineage == s.lineage && byName(own, s) == 0 }) {
			others = append(others, s)
		}
		return true
	})
	if err == nil {
		rival, _, err = t.proveLast(ctx, others)
	}
	return rival, err
}

// giveWayWithin is how long another cluster's follower gets to take its segment back.
const giveWayWithin = 4 * time.Second

// outlastOthers is checkOthers, but waits for a rival to go if it is dated after the segment that has just been stored.
func (t *tail) outlastOthers(ctx context.Context, stored piece) error {
	rival, refusal := t.checkOthers(ctx)
	if !isRefusal(refusal) || cmp.Or(stored.Time.Compare(rival.Time), cmp.Compare(stored.name(), rival.name())) > 0 {
		return refusal
	}
	t.locked(func() { t.unclaimed = true })
	for began := time.Now(); time.Since(began) < giveWayWithin && wait.For(ctx, retryAfter); {
		if last, err := t.checkOthers(ctx); err == nil || isRefusal(err) && last.Position > rival.Position { // it has gone, or gone on
			return err
		}
	}
	return refusal
}

// checkClaim is called when a segment has been stored. It fails if another cluster has stored one too.
func (t *tail) checkClaim(ctx context.Context, stored piece) error {
	t.claim.own = append(t.claim.own, stored)
	err := t.outlastOthers(ctx, stored)
	t.locked(func() { t.unclaimed = err != nil })
	switch {
	case isRefusal(err):
		return err
	case err == nil:
		t.claim = claim{listed: max(t.claim.listed, stored.Position)}
		t.locked(func() { t.claimed = stored.Position })
	case ctx.Err() == nil:
		t.Logger.Warn("cannot tell whether another cluster uses the place; trying again", "error", err)
	}
	return nil
}

// withdraw takes back the segments that a follower has stored since it last had the place to itself, if it ends with a refusal.
func (t *tail) withdraw(ctx context.Context, err error) error {
	if ctx = context.WithoutCancel(ctx); !isRefusal(err) {
		return err
	}
	stored := t.claim.own
	if t.unsent != nil { // it may have arrived
		stored = append(stored, t.marked[1])
	}
	for _, own := range slices.Backward(stored) {
		if _, lost := t.prove(ctx, own); !isRefusal(lost) { // what a vouch has lost is nowhere else
			err = errors.Join(err, t.Place.Store.Delete(ctx, own.name()))
		}
	}
	return err
}

var errUnclaimed = errors.New("the segments have not come as far as the base")

// awaitClaim returns once the place is known to have this cluster's history up to a position.
func (f *follower) awaitClaim(ctx context.Context, position readgate.Position) error {
	f.locked(func() { f.wanted = position })
	for wake(f.wakeTail); ctx.Err() == nil; wait.For(ctx, 5*time.Millisecond) {
		var reached, failing bool
		if f.locked(func() { reached, failing = f.claimed >= position, f.tailFails || f.unclaimed }); reached {
			return nil
		} else if failing {
			return errUnclaimed
		}
	}
	return ctx.Err()
}

// survey returns the bases, the segments after the newest, and the cluster's present. It fails if the place is another cluster's.
func (f *follower) survey(ctx context.Context) (stored catalog, present operator.Lineage, err error) {
	if stored, err = f.newest(ctx); err != nil {
		return stored, present, err
	}
	if present, err = f.cluster.lineage(ctx); err == nil && len(stored.bases) > 0 && stored.end().Position > present.Position {
		err = errForked
	}
	return stored, present, err
}

// markedName returns a segment's name if its cluster is sure to have marked it. A node
// of version 7 marks nothing, and a cluster dates its settings only once it has no such node.
func markedName(segment piece, header *archive.Header) string {
	if header.SettingsSince == 0 {
		return ""
	}
	return segment.name()
}
