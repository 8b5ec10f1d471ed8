package continuous

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"readgate"
	"readgate/internal/cli/transfer"
	"readgate/internal/server/backups"
	"readgate/internal/storage/archive"
)

const (
	// checkIntervals is the number of segments from one look at the place to the next.
	checkIntervals = 15
	// Each object is read back soon after it was stored. Those that the latest moment needs are read again after rereadAfter.
	rereadAfter = 6 * time.Hour

	// A base is due once the segments since the last have baseRatio times its size, so that bases take a fifth
	// of the storage and a restore reads five times a base at most. A segment's round trip counts as leastSegmentBytes.
	baseRatio                         = 4
	leastBaseBytes, leastSegmentBytes = 16 << 20, 32 << 10
	maxBaseAge                        = 24 * time.Hour

	objectsAtOnce = 8
)

// A keeper sees to it that the latest moment can be restored, and quickly, and that storage is bounded.
type keeper struct {
	*follower
	// read has the objects that have been read back since readSince.
	read      map[string]bool
	readSince time.Time
	// reported is the position of the base whose chain was last reported to have a gap.
	reported readgate.Position
}

func (k *keeper) step(ctx context.Context) (pause time.Duration, err error) {
	pause = min(checkIntervals*k.Interval, time.Minute)
	due, err := k.inspect(ctx)
	if due && err == nil {
		err = k.takeBase(ctx)
	}
	if due || err != nil {
		pause /= 4
	}
	return pause, err
}

// inspect checks the place and drops what is old. It reports whether a base is due.
func (k *keeper) inspect(ctx context.Context) (due bool, err error) {
	var saved, base readgate.Position
	k.locked(func() { saved, base = k.saved, k.base }) // before the list, which may miss what is stored meanwhile
	stored, err := k.newest(ctx)
	if err != nil {
		return false, err
	}
	k.noteFailedDrop(ctx, errors.Join(k.Place.Store.Sweep(ctx, basesDir), k.Place.Store.Sweep(ctx, segmentsDir)))
	now, err := k.cluster.lineage(ctx)
	switch {
	case err != nil:
		return false, err
	case len(stored.bases) == 0 && base == 0:
		return true, nil
	case len(stored.bases) == 0:
		return true, k.reportGap(ctx, base, errors.New("all bases have gone"), now.Time)
	}
	c := chainFrom(stored.bases[len(stored.bases)-1], stored.segments)
	gap, err := k.check(ctx, c, saved)
	if gap != nil {
		err = k.reportGap(ctx, c.base.Position, gap, now.Time)
	}
	if err != nil {
		return false, err
	}
	// A gap may be that of a full place, which has no room for the next base until this is done.
	if damaged, err := k.readBack(ctx, c.base); damaged == nil && err == nil {
		k.noteFailedDrop(ctx, k.drop(ctx, stored.bases, now.Time))
	}
	return gap != nil || c.outgrown() || now.Time.Sub(c.base.Time) >= min(k.Keep, maxBaseAge), nil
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

// check returns what keeps a chain from being restored up to a position, or nil. It fails if it cannot tell.
func (k *keeper) check(ctx context.Context, c chain, saved readgate.Position) (gap, err error) {
	if c.end().Position < saved {
		return fmt.Errorf("no segment follows %v", c.end()), nil
	}
	if k.reported != c.base.Position {
		k.locked(func() { k.base = c.base.Position })
	}
	return k.readBack(ctx, append(c.segments, c.base)...)
}

// readBack returns the first damage in those of some objects that have not been read lately.
func (k *keeper) readBack(ctx context.Context, pieces ...piece) (damaged, err error) {
	if time.Since(k.readSince) > rereadAfter {
		k.read, k.readSince = map[string]bool{}, time.Now()
	}
	for _, which := range pieces {
		if k.read[which.name()] {
			continue
		}
		err := cmp.Or(k.Place.readBack(ctx, which), ctx.Err())
		if d, ok := errors.AsType[*damage](err); ok {
			return d, nil
		} else if err != nil {
			return nil, err
		}
		k.read[which.name()] = true
	}
	return nil, nil
}

// reportGap tells the log and the cluster, once for each chain. The backup's age grows until there is a new base.
func (k *keeper) reportGap(ctx context.Context, base readgate.Position, gap error, now time.Time) error {
	k.locked(func() { k.base = 0 })
	if k.reported == base {
		return nil
	}
	k.Logger.Error("the backup has a gap, and nothing after it can be restored until a new base is finished", "cause", gap)
	err := k.cluster.report(ctx, backups.Report{Kind: backups.Gap, Time: now})
	if err == nil {
		k.reported = base
	}
	return err
}

func (k *keeper) takeBase(ctx context.Context) error {
	began := time.Now()
	answer, err := k.cluster.base(ctx)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	var start bytes.Buffer // the name comes from the header
	in, err := archive.NewReader(io.TeeReader(answer.Body, &start))
	if err != nil {
		return err
	}
	base := piece{dir: basesDir, Point: Point{in.Header.Position, time.UnixMilli(in.Header.WallMillis)}, lineage: k.lineage}
	if err := k.Place.Store.Stream(ctx, base.name(), func(out io.Writer) error {
		_, err := transfer.Pack(ctx, io.MultiReader(&start, answer.Body), out, transfer.Unseen{})
		return err
	}); err != nil {
		return err
	}
	k.locked(func() { k.base = base.Position })
	k.Logger.Info("stored a base", "position", base.Position, "shards", in.Header.Shards, "took", time.Since(began).Round(time.Millisecond))
	return nil
}

// drop deletes what no moment within Keep needs. Bases go first, so that being killed midway leaves no gap.
func (k *keeper) drop(ctx context.Context, bases []piece, now time.Time) error {
	young := slices.IndexFunc(bases, func(base piece) bool { return now.Sub(base.Time) < k.Keep })
	if young < 0 {
		young = len(bases)
	}
	oldest := max(0, young-1)
	for _, base := range bases[:oldest] {
		if err := k.Place.Store.Delete(ctx, base.name()); err != nil {
			return err
		}
		k.Logger.Info("dropped a base", "position", base.Position)
	}
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(objectsAtOnce)
	err := k.Place.each(running, segmentsDir, 0, func(segment piece) bool {
		needed := segment.Position > bases[oldest].Position
		if !needed && segment.lineage == k.lineage {
			group.Go(func() error { return k.Place.Store.Delete(running, segment.name()) })
		}
		return !needed
	})
	return cmp.Or(group.Wait(), err)
}
