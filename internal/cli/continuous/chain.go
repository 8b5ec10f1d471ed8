package continuous

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
)

// A chain is a base, and segments that follow it with no position left out. Each ends after the one before.
type chain struct {
	base     piece
	segments []piece
}

// chainFrom returns the longest one, given segments in the order of their ends.
func chainFrom(base piece, segments []piece) chain {
	c := chain{base: base}
	for _, s := range segments {
		if end := c.end().Position; s.after <= end && end < s.Position {
			c.segments = append(c.segments, s)
		}
	}
	return c
}

func (c chain) end() Point { return c.before(len(c.segments)) }

// before returns the point from which one of the segments is needed.
func (c chain) before(segment int) Point {
	if segment == 0 {
		return c.base.Point
	}
	return c.segments[segment-1].Point
}

// upTo returns the part that is needed for a position which the chain reaches.
func (c chain) upTo(position readgate.Position) chain {
	needed := 0
	for c.before(needed).Position < position {
		needed++
	}
	return chain{c.base, c.segments[:needed]}
}

// A catalog is all that a place holds.
type catalog struct{ bases, segments []piece }

var errTwoClusters = errors.New("it has the backup of another cluster: give each cluster a place of its own")

func (p *Place) catalog(ctx context.Context) (c catalog, err error) {
	switch c.bases, err = p.bases(ctx); {
	case err != nil:
		return c, err
	case len(c.bases) == 0:
		return c, fmt.Errorf("%s has no continuous backup, or its first base is not finished", p.Name)
	}
	for _, base := range c.bases {
		if first := c.bases[0].lineage; base.lineage != first {
			return c, fmt.Errorf("%s has the backups of two clusters: move the objects whose names end in %016x or in %016x to another place", p.Name, first, base.lineage)
		}
	}
	before := c.bases[0]
	before.Position = max(before.Position, 1) - 1 // a segment that ends with the base tells of its settings
	if c.segments, err = p.segmentsAfter(ctx, before); err != nil || chainFrom(c.bases[0], c.segments).end().Position == c.end().Position {
		return c, err
	}
	// A folder's list may leave out a segment that is stored meanwhile, and yet have a later one.
	// All up to its end were stored before a second list begins, so a gap that both have is real.
	again, err := p.segmentsAfter(ctx, before)
	end := c.end().Position
	c.segments = append(c.segments, slices.DeleteFunc(again, func(s piece) bool {
		_, listed := slices.BinarySearchFunc(c.segments, s, byName)
		return listed || s.Position > end
	})...)
	slices.SortFunc(c.segments, byName)
	return c, err
}

// from returns what a follower leaves when it drops all before one of the bases.
func (c catalog) from(base int) catalog {
	return catalog{c.bases[base:], slices.DeleteFunc(slices.Clone(c.segments), func(s piece) bool { return s.Position < c.bases[base].Position })}
}

// without returns what is left if one object cannot be used.
func (c catalog) without(lost piece) catalog {
	is := func(p piece) bool { return p == lost }
	return catalog{slices.DeleteFunc(slices.Clone(c.bases), is), slices.DeleteFunc(slices.Clone(c.segments), is)}
}

// end returns the latest point that any object reaches.
func (c catalog) end() Point {
	end := c.bases[len(c.bases)-1].Point
	if n := len(c.segments); n > 0 && c.segments[n-1].Position > end.Position {
		end = c.segments[n-1].Point
	}
	return end
}

// A Stretch is a range of moments that can all be restored, if no object is damaged.
type Stretch struct{ From, To Point }

// stretches returns them all, oldest first. There is a gap between any two, and after the last unless it reaches the catalog's end.
func (c catalog) stretches() (all []Stretch) {
	for _, base := range c.bases {
		if len(all) == 0 || all[len(all)-1].To.Position < base.Position {
			all = append(all, Stretch{base.Point, chainFrom(base, c.segments).end()})
		}
	}
	return all
}

// ErrGap means that a backup lacks some commits.
var ErrGap = errors.New("the backup has a gap")

// gapAfter describes the gap that follows the end of a chain, in a place that reaches to last.
func (c catalog) gapAfter(end, last Point) error {
	if i := slices.IndexFunc(c.bases, func(base piece) bool { return base.Position > end.Position }); i >= 0 {
		return fmt.Errorf("%w: nothing between %v and %v can be restored", ErrGap, end, c.bases[i].Point)
	}
	return fmt.Errorf("%w: it goes on to %v, but nothing after %v can be restored", ErrGap, last, end)
}

// A shortfall is the gap that a moment lies behind. By their names, the objects reach to last.
type shortfall struct {
	error
	last readgate.Position
}

func (s *shortfall) Unwrap() error { return s.error }

// A Moment is what to restore: the cluster after all commits up to a position, or up to a time. If both are zero, it is the latest.
type Moment struct {
	Position readgate.Position
	Time     time.Time
}

// follows reports whether the moment has all commits up to a point.
func (m Moment) follows(p Point) bool {
	if m.Position != 0 {
		return p.Position <= m.Position
	}
	return !p.Time.After(m.Time)
}

// exceeds reports whether the moment may have commits after a point.
func (m Moment) exceeds(p Point) bool { return m.Position > p.Position || m.Time.After(p.Time) }

// Commits are dated by the leader's clock, and objects by that of the follower's node. So a time is looked for among the commits, this far to either side of where the names put it.
const clockSkew = time.Minute

// A target is the point that a moment stands for.
type target struct {
	Point
	// settings are set for a time, if they are known. They may have been chosen since the position.
	settings cluster.Choices
}

// resolve returns a moment's target, and the shortest chain to it. The place reaches to end, though perhaps only by objects that c leaves out.
func (p *Place) resolve(ctx context.Context, c catalog, end Point, m Moment) (at target, found chain, err error) {
	if m == (Moment{}) {
		m.Position = end.Position
	}
	bases := slices.DeleteFunc(slices.Clone(c.bases), func(base piece) bool { return !m.follows(base.Point) })
	if len(bases) == 0 {
		return at, found, fmt.Errorf("%s goes back only to %v", p.Name, c.bases[0].Point)
	}
	shortest := chainFrom(bases[len(bases)-1], c.segments)
	switch {
	case m.exceeds(end):
		return at, found, fmt.Errorf("%s reaches only to %v", p.Name, end)
	case m.exceeds(shortest.end()):
		return at, found, &shortfall{c.gapAfter(shortest.end(), end), shortest.end().Position}
	}
	searched := shortest
	for i := len(bases) - 2; i >= 0 && m.Time.Sub(searched.base.Time).Abs() < clockSkew; i-- {
		if longer := chainFrom(bases[i], c.segments); longer.end().Position >= shortest.end().Position {
			searched = longer
		}
	}
	if at, err = p.pointOf(ctx, searched, m); err != nil {
		return at, found, err
	}
	bases = slices.DeleteFunc(bases, func(base piece) bool { return base.Position > at.Position })
	return at, chainFrom(bases[len(bases)-1], c.segments).upTo(at.Position), nil
}

// pointOf finds a moment in a chain that reaches it: just before the first commit, or change of the settings, that comes later.
func (p *Place) pointOf(ctx context.Context, c chain, m Moment) (target, error) {
	first := slices.IndexFunc(c.segments, func(s piece) bool { return !m.follows(s.Point) })
	if first < 0 {
		return target{Point: c.end()}, nil
	}
	at := target{Point: c.before(first)}
	for i, segment := range c.segments[first:] {
		if at.Position == m.Position || i > 0 && c.before(first+i).Time.Sub(m.Time) > clockSkew {
			break
		}
		header, commits, err := p.commits(ctx, segment, at.Position, segment.Position)
		if err != nil {
			return at, err
		}
		if m.Position == 0 && header.SettingsSince != 0 {
			if time.UnixMilli(header.SettingsSince).After(m.Time) {
				break
			}
			at.settings = header.Settings
		}
		for _, commit := range commits {
			switch made := (Point{commit.Position, time.UnixMilli(commit.WallMillis)}); {
			case len(commit.versions) == 0: // it has no time
			case m.follows(made):
				at.Time = made.Time
			default:
				return target{m.or(Point{made.Position - 1, at.Time}), at.settings}, nil
			}
		}
		at.Position = segment.Position
	}
	return target{m.or(at.Point), at.settings}, nil
}

// or fills in from a point what the moment leaves open.
func (m Moment) or(p Point) Point {
	return Point{cmp.Or(m.Position, p.Position), cmp.Or(m.Time, p.Time)}
}
