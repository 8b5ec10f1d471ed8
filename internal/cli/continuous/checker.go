package continuous

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"readgate/internal/server/backups"
)

const (
	// checkIntervals is the number of segments from one list of the place to the next.
	checkIntervals = 15
	// What the latest moment needs is read back at once, again if a list shows that it has changed, and again after rereadAfter.
	rereadAfter   = 6 * time.Hour
	objectsAtOnce = 16
)

// A reading is what came of reading an object back.
type reading struct {
	at     time.Time
	damage error
}

// read fails if it cannot tell whether the object is sound.
func (p *Place) read(ctx context.Context, which piece) (reading, error) {
	began, err := time.Now(), p.readBack(ctx, which)
	if err != nil && !isDamage(err) {
		return reading{}, err
	}
	return reading{began, err}, nil
}

// A checker is the only one to say that the backup is up to date. It says so of a moment once
// it has found a chain to it, from a base that the keeper has read back, and has read that chain's segments.
type checker struct {
	*follower
	// segments follow from, or overlap one that does. They are those that were listed at listedAt, and those that the tail has stored since.
	from     piece
	segments []piece
	listedAt time.Time
	readings map[piece]reading
	agreed   map[overlap]bool
}

var (
	errNoBase  = errors.New("the base that they need is not finished")
	errDropped = errors.New("the base has gone meanwhile")
)

func (c *checker) step(ctx context.Context) (pause time.Duration, err error) {
	shown, err := c.check(ctx)
	switch {
	case err == nil:
		err = c.cluster.report(ctx, backups.Report{Kind: backups.Continuous, Time: shown.Time})
	case errors.Is(err, errNoBase), errors.Is(err, errDropped), errors.Is(err, ErrGap): // the keeper sees to those
		err = nil
	}
	return c.period(), err
}

// check returns the latest moment that the tail has saved, if that can be restored.
func (c *checker) check(ctx context.Context) (saved Point, err error) {
	var base piece
	var stored []piece
	c.locked(func() { saved, base, stored, c.unchecked = c.saved, c.base, c.unchecked, nil }) // before the list, which may miss what is stored meanwhile
	if base != c.from || time.Since(c.listedAt) >= c.period() || base == (piece{}) {
		if err := c.list(ctx, base); err != nil {
			return saved, err
		}
	}
	for _, segment := range stored {
		if i, listed := slices.BinarySearchFunc(c.segments, segment, byName); !listed {
			c.segments = slices.Insert(c.segments, i, segment)
		}
	}
	for {
		sound := slices.DeleteFunc(slices.Clone(c.segments), func(s piece) bool { return c.readings[s].damage != nil })
		found := chainFrom(base, sound)
		if end := found.end(); end.Position < saved.Position {
			cause := fmt.Errorf("no segment follows %v", end)
			if i := slices.IndexFunc(c.segments, func(s piece) bool { return s.after <= end.Position && end.Position < s.Position }); i >= 0 {
				cause = c.readings[c.segments[i]].damage
			}
			return saved, c.reportGap(ctx, base, cause)
		}
		if whole, err := c.readBack(ctx, found.segments); err != nil {
			return saved, err
		} else if whole {
			return saved, c.compare(ctx, found)
		}
	}
}

// compare has a new base taken if a restore would refuse a chain for its overlaps.
func (c *checker) compare(ctx context.Context, found chain) error {
	due := slices.DeleteFunc(found.overlaps(c.segments), func(pair overlap) bool { return c.agreed[pair] })
	if err := c.Place.compare(ctx, due); errors.Is(err, errTwoHistories) {
		return c.reportGap(ctx, found.base, err)
	} else if err != nil {
		return err
	}
	for _, pair := range due {
		c.agreed[pair] = true
	}
	return nil
}

// list starts afresh from a base.
func (c *checker) list(ctx context.Context, base piece) (err error) {
	began := time.Now()
	if c.from = (piece{}); base == c.from {
		return errNoBase
	}
	if c.segments, err = c.Place.segmentsAfter(ctx, base); err != nil {
		return err
	}
	start := base
	for _, segment := range c.segments {
		start.Position = min(start.Position, segment.after)
	}
	if start != base {
		if c.segments, err = c.Place.segmentsAfter(ctx, start); err != nil {
			return err
		}
	}
	if err := c.Place.stillHas(ctx, base); err != nil {
		return err
	}
	c.from, c.listedAt = base, began
	maps.DeleteFunc(c.readings, func(s piece, _ reading) bool { return s.Position <= base.Position })
	maps.DeleteFunc(c.agreed, func(pair overlap, _ bool) bool { return pair[1].Position <= base.Position })
	return nil
}

// readBack reads those of some segments that it has not read, and a few that it read long ago. It reports whether all are sound.
func (c *checker) readBack(ctx context.Context, segments []piece) (whole bool, err error) {
	var due, old []piece
	for _, segment := range segments {
		if r, ok := c.readings[segment]; !ok {
			due = append(due, segment)
		} else if time.Since(r.at) > rereadAfter && len(old) < objectsAtOnce {
			old = append(old, segment)
		}
	}
	due = append(due, old...)
	readings := make([]reading, len(due))
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(objectsAtOnce)
	for i := 0; i < len(due) && running.Err() == nil; i++ {
		group.Go(func() (err error) {
			readings[i], err = c.Place.read(running, due[i])
			return cmp.Or(err, readings[i].damage)
		})
	}
	err = cmp.Or(group.Wait(), ctx.Err())
	for i, r := range readings {
		if !r.at.IsZero() {
			c.readings[due[i]] = r
		}
	}
	if isDamage(err) {
		return false, nil
	}
	return err == nil, err
}
