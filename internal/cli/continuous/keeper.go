package continuous

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"readgate/internal/cli/transfer"
	"readgate/internal/storage/archive"
)

const (
	// A base is due once the segments since the last have baseRatio times its size, so that bases take a fifth
	// of the storage and a restore reads five times a base at most. A segment's round trip counts as leastSegmentBytes.
	baseRatio                         = 4
	leastBaseBytes, leastSegmentBytes = 16 << 20, 32 << 10
	maxBaseAge                        = 24 * time.Hour
	// While one new base after the other cannot be read back, the time between them doubles up to maxBaseBackoff. None of them can be dropped.
	maxBaseBackoff = time.Hour
)

// A keeper sees to it that there is a recent, sound base, and that storage is bounded.
type keeper struct {
	*follower
	readings map[piece]reading // of bases; under the follower's lock while a step's jobs run
	// relied is the base on whose word older ones were last dropped.
	relied piece
	// marked is the last base that the cluster has been told of.
	marked piece
	// taken is when it last stored a base, and backoff how long after that it may store the next.
	taken   time.Time
	backoff time.Duration
}

func (k *keeper) step(ctx context.Context) (pause time.Duration, err error) {
	pause = k.period()
	stored, present, err := k.survey(ctx)
	if err != nil {
		return pause / 4, err
	}
	now := present.Time
	maps.DeleteFunc(k.readings, func(base piece, _ reading) bool { return !slices.Contains(stored.bases, base) })
	k.noteFailedDrop(ctx, errors.Join(k.Place.Store.Sweep(ctx, basesDir, isOurs), k.Place.Store.Sweep(ctx, segmentsDir, isOurs)))
	var unclaimed bool
	k.locked(func() { unclaimed = k.unclaimed })
	// Each of these reads or writes a whole base. None waits for another, or a follower that is often restarted would never come to it.
	var jobs sync.WaitGroup
	jobs.Go(func() { err = k.offerBase(ctx, stored) })
	if !unclaimed { // they may be another cluster's
		jobs.Go(func() { k.noteFailedDrop(ctx, k.drop(ctx, stored.bases, now)) })
	}
	due, began := k.baseDue(stored, now), time.Now()
	tried := due && began.Sub(k.taken) >= k.backoff
	var failure error
	if tried {
		failure = k.cluster.base(ctx, func(body io.Reader) error { return k.storeBase(ctx, body, began) })
	}
	switch jobs.Wait(); {
	case err == nil:
		k.backoff = pause / 4
	case errors.Is(err, ErrGap), errors.Is(err, errNoBase), errors.Is(err, errDropped):
		err = nil
	}
	switch {
	case tried && failure == nil:
		k.taken, k.backoff, pause = time.Now(), min(max(2*k.backoff, pause/4), maxBaseBackoff), 0
	case due:
		pause /= 4
	}
	return pause, cmp.Or(failure, err)
}

// offerBase gives the checker the newest base, once that has been read back.
func (k *keeper) offerBase(ctx context.Context, stored catalog) error {
	var offered, newest piece
	k.locked(func() { offered = k.base })
	withdraw := func() { k.locked(func() { k.base = piece{} }) }
	switch {
	case len(stored.bases) > 0:
		newest = stored.bases[len(stored.bases)-1]
	case offered == piece{}:
		return errNoBase
	default: // the checker sees for itself that it is not there
		return k.tellGap(ctx, offered, errors.New("all bases have gone"))
	}
	switch r, err := k.readBack(ctx, newest); {
	case err != nil:
		withdraw()
		return err
	case r.damage != nil:
		withdraw()
		return k.reportGap(ctx, newest, r.damage)
	case newest != offered:
		k.locked(func() { k.base = newest })
		wake(k.wakeChecker)
	}
	return nil
}

// readBack reads a base, unless it has done so lately.
func (k *keeper) readBack(ctx context.Context, base piece) (r reading, err error) {
	if k.locked(func() { r = k.readings[base] }); time.Since(r.at) > rereadAfter {
		if r, err = k.Place.read(ctx, base); err == nil {
			k.locked(func() { k.readings[base] = r })
		}
	}
	return r, err
}

func (k *keeper) baseDue(stored catalog, now time.Time) (due bool) {
	if len(stored.bases) == 0 {
		return true
	}
	c := chainFrom(stored.bases[len(stored.bases)-1], stored.segments)
	k.locked(func() { due = c.base.Position <= k.broken })
	return due || c.outgrown() || now.Sub(c.base.Time) >= min(k.Keep, maxBaseAge)
}

// noteFailedDrop only logs an error, since bases must go on also where nothing may be deleted.
func (k *keeper) noteFailedDrop(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil {
		k.Logger.Warn("cannot drop what is old", "error", err)
	}
}

// outgrown reports whether the segments have come to cost a restore far more than the base does.
func (c chain) outgrown() bool {
	var cost int64
	for _, segment := range c.segments {
		cost += max(segment.bytes, leastSegmentBytes)
	}
	return cost >= baseRatio*max(c.base.bytes, leastBaseBytes)
}

// storeBase stores the archive of a whole backup.
func (k *keeper) storeBase(ctx context.Context, body io.Reader, began time.Time) error {
	var start bytes.Buffer // the name comes from the header
	in, err := archive.NewReader(io.TeeReader(body, &start))
	if err != nil {
		return err
	}
	base := piece{dir: basesDir, Point: Point{in.Header.Position, time.UnixMilli(in.Header.WallMillis)}, lineage: k.lineage}
	if err := k.awaitClaim(ctx, base.Position); err != nil {
		return err
	}
	if err := k.cluster.mark(ctx, base, k.marked); err != nil {
		return err
	}
	k.marked = base
	if err := k.Place.Store.Stream(ctx, base.name(), func(out io.Writer) error {
		_, err := transfer.Pack(ctx, io.MultiReader(&start, body), out, transfer.Unseen{})
		return err
	}); err != nil {
		return err
	}
	k.Logger.Info("stored a base", "position", base.Position, "shards", in.Header.Shards, "took", time.Since(began).Round(time.Millisecond))
	return nil
}

// isYoung goes by the cluster's clock and by its own, since either may be ahead.
func (k *keeper) isYoung(p piece, now time.Time) bool {
	return min(now.Sub(p.Time), time.Since(p.Time)) < k.Keep
}

// oldestNeeded returns the index of the base that the oldest moment within Keep is restored from: the last sound one before it.
func (k *keeper) oldestNeeded(ctx context.Context, bases []piece, now time.Time) (int, error) {
	young := slices.IndexFunc(bases, func(base piece) bool { return k.isYoung(base, now) })
	if young < 0 {
		young = len(bases)
	}
	for i := young - 1; i > 0; i-- {
		k.locked(func() {
			if bases[i] != k.relied && k.readings[bases[i]].damage == nil {
				delete(k.readings, bases[i]) // it is about to lose its fallback
			}
		})
		switch r, err := k.readBack(ctx, bases[i]); {
		case err != nil:
			return 0, err
		case r.damage == nil:
			k.relied = bases[i]
			return i, nil
		}
	}
	return 0, nil
}

// drop deletes what no moment within Keep needs. Bases go first, so that being killed midway leaves no gap.
func (k *keeper) drop(ctx context.Context, bases []piece, now time.Time) error {
	oldest, err := k.oldestNeeded(ctx, bases, now)
	if err != nil || len(bases) == 0 {
		return err
	}
	for _, base := range bases[:oldest] {
		if err := k.Place.Store.Delete(ctx, base.name()); err != nil {
			return err
		}
		k.Logger.Info("dropped a base", "position", base.Position)
	}
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(objectsAtOnce)
	err = k.Place.each(running, segmentsDir, 0, func(segment piece) bool {
		// One that ends with that base may be the place's last. A young one may follow a base that another follower is still storing.
		needed := segment.Position >= bases[oldest].Position || k.isYoung(segment, now)
		if !needed && segment.lineage == k.lineage {
			group.Go(func() error { return k.Place.Store.Delete(running, segment.name()) })
		}
		return !needed
	})
	return cmp.Or(group.Wait(), err)
}
