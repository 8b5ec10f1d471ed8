package continuous

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"readgate/internal/cli/admin"
	"readgate/internal/cli/transfer"
	"readgate/internal/storage/archive"
)

// Header returns what a cluster is founded with, so that it can take any moment of the backup.
func (p *Place) Header(ctx context.Context) (archive.Header, error) {
	c, err := p.catalog(ctx)
	if err != nil {
		return archive.Header{}, err
	}
	var h archive.Header
	for _, base := range c.bases { // any will do
		if h, err = p.header(ctx, base); err == nil {
			break
		}
	}
	return archive.Header{ID: c.bases[0].lineage, Position: c.end().Position, WallMillis: c.end().Time.UnixMilli(), Partitions: h.Partitions}, err
}

// Restore is transfer.Restore for a moment of the backup. It loads nothing until it has
// read all of that, since a cluster that has part of one moment can take no earlier one.
func (p *Place) Restore(ctx context.Context, m Moment, client *admin.Client, trustClock bool, progress transfer.Progress) (transfer.Contents, error) {
	contents, err := p.use(ctx, m, func(s transfer.Source) (transfer.Contents, error) {
		if contents, err := verifier(ctx, progress)(s); err != nil {
			return contents, err
		}
		return s.Load(ctx, client, trustClock, progress)
	})
	return contents, p.advise(ctx, err, progress)
}

// Verify makes every check that a restore of a moment does.
func (p *Place) Verify(ctx context.Context, m Moment, progress transfer.Progress) (transfer.Contents, error) {
	contents, err := p.use(ctx, m, verifier(ctx, progress))
	return contents, p.advise(ctx, err, progress)
}

func verifier(ctx context.Context, progress transfer.Progress) func(transfer.Source) (transfer.Contents, error) {
	return func(s transfer.Source) (transfer.Contents, error) { return s.Check(ctx, "Verifying", progress) }
}

// advise adds to the error for a gap the last moment before it that passes every check.
func (p *Place) advise(ctx context.Context, failure error, progress transfer.Progress) error {
	for err := failure; ; {
		gap, ok := errors.AsType[*shortfall](err)
		if !ok {
			return failure
		}
		if _, err = p.use(ctx, Moment{Position: gap.last}, verifier(ctx, progress)); err == nil {
			return fmt.Errorf("%w; --position %d restores the last sound moment before it, into a cluster that has loaded no later one", failure, gap.last)
		}
	}
}

// use calls read with a moment's source. If an object turns out to be damaged, it starts again without that: from an older base, or with another follower's segments.
func (p *Place) use(ctx context.Context, m Moment, read func(transfer.Source) (transfer.Contents, error)) (contents transfer.Contents, err error) {
	all, err := p.catalog(ctx)
	if err != nil {
		return contents, err
	}
	var damages []error
	for sound := all; len(sound.bases) > 0; {
		at, c, err := p.resolve(ctx, sound, all.end(), m)
		if err == nil {
			err = p.compare(ctx, c.overlaps(sound.segments))
		}
		var source transfer.Source
		if err == nil {
			source, err = p.source(ctx, sound, c, at, all.end())
		}
		if err == nil {
			contents, err = read(source)
		}
		d, damaged := errors.AsType[*damage](err)
		switch {
		case err == nil:
			return contents, nil
		case !damaged:
			return contents, errors.Join(append(damages, err)...)
		}
		sound, damages = sound.without(d.piece), append(damages, d)
	}
	return contents, errors.Join(damages...)
}

// source returns the backup at a point in the chain's last piece. The place as a whole reaches to end.
func (p *Place) source(ctx context.Context, all catalog, c chain, at target, end Point) (transfer.Source, error) {
	header, err := p.header(ctx, c.base)
	var doubt string
	if err == nil {
		header.Settings, doubt, err = p.settingsAt(ctx, all, c, at, header.Settings)
	}
	header.ID, header.Position, header.WallMillis = c.base.lineage, at.Position, at.Time.UnixMilli()
	latest := header
	latest.Position, latest.WallMillis = end.Position, end.Time.UnixMilli()
	return transfer.Source{Name: p.Name, Header: header, Latest: &latest, Doubt: doubt, Each: func(visit func(archive.Record) error) error {
		return p.replay(ctx, c, at.Position, visit)
	}}, err
}

// A Survey is what VerifyAll has found.
type Survey struct {
	Bases, Segments int
	Bytes           int64
	Stretches       []Stretch
	// Matched counts the bases that were found equal to what the base before and the segments between make.
	Matched int
}

// VerifyAll reads all of the backup. It replays from each base to the next, which the cluster has given whole,
// and compares the two. It fails with every gap and damage that it finds.
// If a follower drops what it has yet to read, it starts again with what is left, and reports only on that.
func (p *Place) VerifyAll(ctx context.Context, progress transfer.Progress) (Survey, error) {
	const mostLists = 3
	for range mostLists {
		all, err := p.catalog(ctx)
		if err != nil {
			return Survey{}, err
		}
		for first := 0; first >= 0; {
			all = all.from(first)
			survey, oldest, err := p.verifyListed(ctx, all, progress)
			if oldest == (piece{}) {
				return survey, err
			}
			first = slices.Index(all.bases, oldest)
		}
	}
	return Survey{}, fmt.Errorf("%s was not verified, because its follower drops bases faster than they can be read: give that a longer --keep", p.Name)
}

// droppedUpTo returns the place's oldest base, if it is later than a listed one and a drop could explain all the faults. Otherwise it returns no piece.
func (p *Place) droppedUpTo(ctx context.Context, listed piece, faults []error) piece {
	isOther := func(err error) bool {
		if d, damaged := errors.AsType[*damage](err); damaged {
			return !errors.Is(d.cause, fs.ErrNotExist)
		}
		return err != nil && !errors.Is(err, ErrGap)
	}
	if errors.Join(faults...) == nil || slices.ContainsFunc(faults, isOther) {
		return piece{}
	}
	bases, err := p.bases(ctx)
	if err != nil || len(bases) == 0 || bases[0].lineage != listed.lineage || byName(bases[0], listed) <= 0 {
		return piece{} // the faults stand
	}
	return bases[0]
}

// verifyListed is VerifyAll for one catalog. If it meets a drop it has no verdict, and returns only the base that is now the oldest.
func (p *Place) verifyListed(ctx context.Context, all catalog, progress transfer.Progress) (Survey, piece, error) {
	survey := Survey{Bases: len(all.bases), Segments: len(all.segments), Stretches: all.stretches()}
	for _, segment := range all.segments {
		survey.Bytes += segment.bytes
	}
	var faults []error
	check := func(c chain, at Point) (contents transfer.Contents, ok bool) {
		source, err := p.source(ctx, all, c.upTo(at.Position), target{Point: at}, at)
		if err == nil {
			contents, err = source.Check(ctx, fmt.Sprint("Verifying position ", at.Position), progress)
		}
		faults = append(faults, err)
		return contents, err == nil
	}
	var replayed *transfer.Contents // at this base's position, from the base before
	for i, base := range all.bases {
		survey.Bytes += base.bytes
		c, next := chainFrom(base, all.segments), all.end()
		if i+1 < len(all.bases) {
			next = all.bases[i+1].Point
		}
		faults = append(faults, p.compare(ctx, c.upTo(min(next.Position, c.end().Position)).overlaps(all.segments)))
		stored, whole := check(c, base.Point)
		switch {
		case !whole || replayed == nil || replayed.Position != base.Position:
		case maps.Equal(stored.Fingerprints, replayed.Fingerprints):
			survey.Matched++
		default:
			faults = append(faults, fmt.Errorf("the segments before %s do not lead to what it has", base.name()))
		}
		if replayed = nil; c.end().Position < next.Position {
			faults, next = append(faults, all.gapAfter(c.end(), all.end())), c.end()
		}
		if whole && next.Position > base.Position {
			if contents, ok := check(c, next); ok {
				replayed = &contents
			}
		}
		if oldest := p.droppedUpTo(ctx, all.bases[0], faults); oldest != (piece{}) {
			return Survey{}, oldest, nil
		}
	}
	return survey, piece{}, errors.Join(faults...)
}
