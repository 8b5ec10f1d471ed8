package continuous

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/core/cluster"
	"readgate/internal/server/backups"
	"readgate/internal/server/operator"
	"readgate/internal/storage/archive"
)

const (
	// While nothing is committed, only one in idleIntervals has a segment. That shows how far the backup reaches.
	idleIntervals = 10
	retryAfter    = 250 * time.Millisecond
	// finishTimeout is for the last commits, once the follower has been told to stop.
	finishTimeout = 30 * time.Second
)

// A tail stores one segment after the other.
type tail struct {
	*follower
	// These describe the last that it has stored.
	end        Point
	last       archive.Anchor
	lastMarked string
	settings   cluster.Choices
	storedAt   time.Time
	claim      claim
	// marked are the last two segments that the cluster has been told of. If the later is yet to be stored, unsent is its header.
	marked [2]piece
	unsent *archive.Header

	packer *zstd.Encoder
	packed bytes.Buffer
}

// resume finds where the segments end. A new backup starts at the present, before its first base.
func (t *tail) resume(ctx context.Context) error {
	now, err := t.cluster.lineage(ctx)
	if err != nil {
		return err
	}
	t.lineage, t.end = now.ID, Point{now.Position - 1, now.Time} // so that even an idle cluster has a segment for its base
	t.cluster.only = fmt.Sprintf("lineage=%x", now.ID)
	bases, last, err := t.lastObjects(ctx)
	if t.claim.contested = len(bases) == 0; err == nil && len(last) > 0 {
		err = t.admit(ctx, last)
	}
	if err != nil {
		return fmt.Errorf("cannot follow into %s: %w", t.Place.Name, err)
	}
	t.saved = t.end
	t.Logger.Info("following", "into", t.Place.Name, "from", t.end.Position, "bases", len(bases))
	t.packer, err = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	return err
}

// lastObjects returns the bases, and what may show where the place ends: the newest base, and then the last segments.
func (t *tail) lastObjects(ctx context.Context) (bases, last []piece, err error) {
	stored, err := t.newest(ctx)
	if bases = stored.bases; err != nil {
		return nil, nil, err
	}
	for i := len(bases) - 1; i >= -1 && len(last) == 0 && err == nil; i-- { // the segments may not have come as far as the newest
		var after readgate.Position
		if i >= 0 {
			after = bases[i].Position - 1
		}
		err = t.Place.each(ctx, segmentsDir, after, func(s piece) bool {
			if s.lineage == t.lineage || len(bases) == 0 {
				last = append(last, s)
			}
			return true
		})
	}
	return bases, slices.Concat(bases[max(0, len(bases)-1):], last), err
}

func (t *tail) step(ctx context.Context) (pause time.Duration, err error) {
	defer t.locked(func() { t.tailFails = err != nil })
	var awaited bool
	t.locked(func() { awaited = t.wanted > t.claimed })
	began := time.Now()
	more, err := t.advance(ctx, awaited || time.Since(t.storedAt) >= idleIntervals*t.Interval)
	switch {
	case isGone(err):
		return t.Interval, t.skip(ctx, err)
	case err != nil:
		return min(t.Interval, retryAfter), err
	case more:
		return 0, nil
	}
	return t.Interval - time.Since(began), nil
}

// finish saves every commit that has been answered.
func (t *tail) finish(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, finishTimeout)
	defer cancel()
	for more, began := true, time.Now(); more || err != nil; {
		if more, err = t.advance(ctx, true); err != nil && (isRefusal(err) || time.Since(began) > patience || !wait.For(ctx, retryAfter)) {
			return fmt.Errorf("stopped at %v, and cannot save any later commits: %w", t.end, err)
		}
	}
	return nil
}

// advance stores the next segment, and reports whether the cluster has more. It leaves out one with no news, unless told otherwise.
func (t *tail) advance(ctx context.Context, evenIfEmpty bool) (more bool, err error) {
	if t.unsent != nil { // an upload that failed may yet arrive, so it keeps its name and its mark
		return true, t.store(ctx)
	}
	header, records, err := t.fetch(ctx)
	if err != nil {
		return false, err
	}
	end := Point{header.Position, time.UnixMilli(cmp.Or(header.WallMillis, t.end.Time.UnixMilli()))}
	news := records > 0 || header.Span.More || !maps.Equal(header.Settings, t.settings)
	if end.Position > t.end.Position && (news || evenIfEmpty) {
		next := piece{dir: segmentsDir, Point: end, after: t.end.Position, lineage: t.lineage}
		if err := t.cluster.mark(ctx, next, t.marked[0]); err != nil {
			return false, err
		}
		t.marked, t.unsent = [2]piece{t.marked[1], next}, &header
		if t.last.Position == 0 { // only its mark proves that one to a follower that has just listed it
			t.marked[0] = piece{}
		}
		if err := t.store(ctx); err != nil {
			return false, err
		}
	}
	t.locked(func() { t.saved = Point{t.end.Position, end.Time} }) // nothing has happened between the two
	wake(t.wakeChecker)
	return header.Span.More, nil
}

// store uploads the segment that is unsent.
func (t *tail) store(ctx context.Context) error {
	object, err := t.Place.Store.Put(context.WithoutCancel(ctx), t.marked[1].name(), t.packed.Bytes()) // or it could arrive after it has been taken back
	if err != nil {
		return err
	}
	stored, _ := pieceOf(object)
	if err := t.checkClaim(ctx, stored); err != nil {
		return err
	}
	t.locked(func() { t.unchecked = append(t.unchecked, stored) })
	t.lastMarked = markedName(stored, t.unsent)
	t.end, t.last, t.settings, t.storedAt, t.unsent = stored.Point, t.unsent.Span.Last, t.unsent.Settings, time.Now(), nil
	return nil
}

// fetch checks the next segment, and leaves it in t.packed.
func (t *tail) fetch(ctx context.Context) (header archive.Header, records int, err error) {
	query := operator.SegmentQuery{After: t.end.Position, Last: t.last, Marked: t.lastMarked}
	err = t.cluster.segment(ctx, query, func(body io.Reader) error {
		t.packed.Reset()
		t.packer.Reset(&t.packed)
		in, err := archive.NewReader(io.TeeReader(body, t.packer))
		if err == nil {
			header, records = in.Header, 0
			err = eachInSegment(in, func(archive.Record) { records++ })
		}
		return cmp.Or(err, t.packer.Close())
	})
	return header, records, err
}

// skip leaves a gap, when the cluster no longer has what comes next. It goes on from the next base, or else from the present.
func (t *tail) skip(ctx context.Context, cause error) error {
	_, now, err := t.survey(ctx)
	if err == nil {
		_, err = t.checkOthers(ctx)
	}
	if err != nil {
		return err
	}
	next := Point{now.Position, now.Time}
	if err := t.Place.each(ctx, basesDir, t.end.Position, func(base piece) bool {
		if base.lineage == t.lineage {
			next = base.Point
		}
		return base.lineage != t.lineage
	}); err != nil {
		return err
	}
	t.Logger.Error("the backup has a gap, since the cluster no longer has what comes next", "after", t.end.Position, "going_on_from", next.Position, "cause", cause)
	if err := t.cluster.report(ctx, backups.Report{Kind: backups.Gap, Time: now.Time}); err != nil {
		return err
	}
	t.end, t.last, t.lastMarked, t.storedAt = next, archive.Anchor{}, "", time.Time{}
	t.locked(func() { t.saved = next })
	wake(t.wakeChecker)
	return nil
}
