package continuous

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
)

// A copy of a cluster's disks has that cluster's lineage. It is refused a segment once the place ends with a commit that it
// never made. That test fails in two cases: if both start from the same end, and if a vouch has made the copy forget its commits.

var errForked = errors.New("it has commits that this cluster never made, so one of two clusters is a copy of the other's disks: give each a place of its own")

// A claim is a tail's watch for segments of a copy. Of two that store at once, at least one lists the other's, since each lists after it has stored.
type claim struct {
	// start is how far the cluster had come when the tail began. A copy may have all that is stored until a later commit is.
	start readgate.Position
	// The place was listed at listedAt, when the tail had come to listed. It has stored own since.
	listed   readgate.Position
	listedAt time.Time
	own      []string
	checked  bool // once at least
}

// checkClaim is called when a segment has been stored. It takes that back if a copy has stored one too.
func (t *tail) checkClaim(ctx context.Context, stored piece) error {
	c := &t.claim
	if c.own = append(c.own, stored.name()); c.checked && t.last.Position > c.start && time.Since(c.listedAt) < t.period() {
		return nil
	}
	others, err := t.Place.segmentsAfter(ctx, piece{Point: Point{Position: c.listed}, lineage: t.lineage})
	if others = slices.DeleteFunc(others, func(s piece) bool { return slices.Contains(c.own, s.name()) }); len(others) > 0 && err == nil {
		err = t.checkMadeHere(ctx, others[len(others)-1])
	}
	switch c.listedAt = time.Now(); {
	case errors.Is(err, errForked):
		return errors.Join(err, t.Place.Store.Delete(ctx, stored.name()))
	case err == nil:
		c.listed, c.own, c.checked = stored.Position, nil, true
	case ctx.Err() == nil:
		t.Logger.Warn("cannot tell whether another cluster uses the place; trying again", "error", err)
	}
	t.locked(func() { t.unclaimed = !c.checked })
	return nil
}

// checkMadeHere fails if the cluster would refuse to go on from a segment.
func (t *tail) checkMadeHere(ctx context.Context, segment piece) error {
	header, err := t.Place.header(ctx, segment)
	if _, damaged := errors.AsType[*damage](err); damaged {
		return nil
	} else if err != nil {
		return err
	}
	err = t.cluster.segment(ctx, operator.SegmentQuery{After: segment.Position, Last: header.Span.Last}, func(io.Reader) error { return nil })
	if p, refused := errors.AsType[*api.Problem](err); refused && p.Status == http.StatusPreconditionFailed {
		return errForked
	} else if isGone(err) {
		return nil
	}
	return err
}

var errJustVouched = errors.New("the cluster has just had a vouch, and the follower waits to see whether another cluster still uses the place")

// survey returns the bases, the segments after the newest, and the cluster's present. It fails if the place is another cluster's.
//
// After a vouch that may have lost commits, the place has some that the cluster lacks, whether or not that is a copy.
// But only the original of a copy can go on from them after the vouch.
func (f *follower) survey(ctx context.Context) (stored catalog, present operator.Lineage, err error) {
	began := time.Now()
	if stored, err = f.newest(ctx); err != nil {
		return stored, present, err
	}
	if present, err = f.cluster.lineage(ctx); err != nil || len(stored.bases) == 0 {
		return stored, present, err
	}
	vouched, base := cluster.ClockTime(present.LostBefore), stored.bases[len(stored.bases)-1]
	outlives := func(p piece) bool { return p.Position < present.LostBefore && p.Time.After(vouched) }
	switch since := present.Time.Sub(vouched); {
	case stored.end().Position > present.Position, outlives(base), slices.ContainsFunc(stored.segments, outlives):
		err = errForked
	case stored.end().Position < present.LostBefore && since >= 0 && since-time.Since(began) < f.period():
		err = errJustVouched
	}
	return stored, present, err
}
