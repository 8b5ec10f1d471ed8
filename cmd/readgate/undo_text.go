package main

// This links shards by their text, since a move may take several commits, which the record does not connect.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"readgate"
	"readgate/internal/base/charset"
	"readgate/internal/cli/overlap"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
)

// linkByText links each shard in which the session has put text to the sources of that text. The shards' states must be known.
// So whatever a revert takes out of a shard was the session's own, or comes back in a source.
func (r *sessionRevert) linkByText(ctx context.Context) error {
	if err := inParallel(ctx, r.shards, r.compare); err != nil {
		return err
	}
	link(r.shards, r.shards)
	for _, s := range r.shards {
		s.gained = s.gained.Without(s.newValues)
	}
	return r.linkOutside(ctx)
}

// linkOutside looks among the shards that the session had read for the sources of the text that is still unexplained.
// It then holds all that depends on a shard that is left.
func (r *sessionRevert) linkOutside(ctx context.Context) error {
	unexplained := slices.DeleteFunc(inState(r.shards, operator.UndoPossible), func(s *shardRevert) bool { return len(s.gained) == 0 })
	var err error
	if r.outside, err = r.outsideSources(ctx, unexplained); err == nil {
		err = inParallel(ctx, r.outside, r.compare)
	}
	if link(r.outside, unexplained); err == nil {
		err = r.linkRoundTrips(ctx)
	}
	holdLinked(slices.Concat(r.shards, r.outside))
	return err
}

// link finds the sources of what some holders have gained, and leaves them with what those do not explain.
func link(sources, holders []*shardRevert) {
	index := overlap.NewIndex[*shardRevert]()
	for _, source := range sources {
		index.Add(source, source.lost)
	}
	paired := map[*shardRevert]int{}
	for _, s := range holders {
		distance := func(source *shardRevert) readgate.Position {
			return max(source.version, s.made[0]) - min(source.version, s.made[0])
		}
		unlike := func(source *shardRevert) int {
			if slices.Contains(s.origins, source) {
				return 0
			} else if endAlike(source, s) {
				return 1
			}
			return 2
		}
		prefer := func(a, b *shardRevert) int {
			return cmp.Or(unlike(a)-unlike(b), paired[a]-paired[b], cmp.Compare(distance(a), distance(b)), cmp.Compare(a.first.Shard, b.first.Shard))
		}
		found, rest := index.Sources(s.gained, prefer)
		if own := slices.IndexFunc(found, func(f overlap.Source[*shardRevert]) bool { return f.Doc.inside == s }); own >= 0 {
			others, _ := index.Besides(found[own].Doc).Sources(s.gained, prefer) // the text may have come back from one of those
			s.regained, found = true, append(slices.Delete(found, own, own+1), others...)
		}
		s.gained = rest
		for _, source := range found {
			source.Doc.movedTo = append(source.Doc.movedTo, s)
			// A shard that goes back has one origin, or an archive of many tasks would be too much for one commit.
			if source.Mostly && source.Doc.last.Deleted && s.target() == 0 && (s.origins == nil || slices.Contains(leftStates, s.State)) {
				s.origins = append(s.origins, source.Doc)
			}
			paired[source.Doc]++
		}
	}
	for _, source := range sources { // one that cannot be compared may be the source of any text that is left
		if source.lostUnknown {
			suspects := source.readers
			if suspects == nil {
				suspects = holders
			}
			source.movedTo = append(source.movedTo, slices.DeleteFunc(slices.Clone(suspects), func(s *shardRevert) bool { return len(s.gained) == 0 || s == source.inside })...)
		}
	}
}

// linkRoundTrips is for the text that the session has put back in the shard from which another had taken it.
// That has only moved if the session had it in another shard before, which may be why it was taken.
func (r *sessionRevert) linkRoundTrips(ctx context.Context) error {
	index := overlap.NewIndex[*shardRevert]()
	var last readgate.Position
	for _, source := range r.outside {
		if s := source.inside; s != nil && s.regained {
			index.Add(source, source.lost)
			last = max(last, s.made[0])
		}
	}
	var mu sync.Mutex
	return inParallel(ctx, r.shards, func(ctx context.Context, stop *shardRevert) error {
		early, _ := slices.BinarySearch(stop.made, last)
		for _, version := range stop.made[:early] {
			text, _, err := r.textOf(ctx, stop.first.Shard, version, overlap.Fields{})
			if err != nil {
				return err
			}
			found, _ := index.Sources(text, func(a, b *shardRevert) int { return cmp.Compare(a.first.Shard, b.first.Shard) })
			mu.Lock()
			for _, source := range found {
				if s := source.Doc.inside; version < s.made[0] {
					source.Doc.movedTo = append(source.Doc.movedTo, s)
				}
			}
			mu.Unlock()
		}
		return nil
	})
}

// compare works out what text the session has put in a shard, and what text of others the shard no longer has.
func (r *sessionRevert) compare(ctx context.Context, s *shardRevert) error {
	if s.State == operator.UndoNeedless || s.first.Shard == "" {
		return nil
	}
	var failed error
	text := func(version readgate.Position, fields overlap.Fields) (_ overlap.Text, known bool) {
		text, known, err := r.textOf(ctx, s.first.Shard, version, fields)
		failed = errors.Join(failed, err)
		return text, known
	}
	var before, now overlap.Text
	fieldsBefore, fieldsNow := overlap.Fields{}, overlap.Fields{}
	merge := func(versions []readgate.Position) {
		var unmerged overlap.Text // merging each version as it comes would take quadratic time
		for _, version := range versions {
			displaced, known := text(version, fieldsBefore)
			unmerged, s.lostUnknown = append(unmerged, displaced...), s.lostUnknown || !known
			if len(unmerged) > len(before) {
				before, unmerged = overlap.Union(before, unmerged), nil
			}
		}
		before = overlap.Union(before, unmerged)
	}
	merge(s.displaced)
	listed := len(before) // older versions must not raise the share that shows a later cut
	merge(s.unlisted)
	if s.readers == nil { // by its version, since another agent may be changing it
		now, _ = text(s.version, fieldsNow)
		s.gained, s.newValues = now.Without(before), fieldsNow.WithoutLists().SetOtherwiseIn(fieldsBefore)
	}
	switch goesBack := s.inside != nil && s.inside.State == operator.UndoPossible; {
	case goesBack && s.inside.target() != 0:
		now, _ = text(s.inside.target(), fieldsNow)
	case !goesBack && (s.readers != nil || s.State == operator.UndoOvertaken):
		now, _ = text(0, fieldsNow)
	}
	if s.lost.Text = before.Without(now); s.readers != nil {
		s.lost.Of, s.lost.OldValues = listed, fieldsBefore.SetOtherwiseIn(fieldsNow)
	}
	return failed
}

// textOf returns the text of a version, which is not known if that is no longer kept. It adds the version's fields.
func (r *sessionRevert) textOf(ctx context.Context, shard string, version readgate.Position, fields overlap.Fields) (_ overlap.Text, known bool, _ error) {
	content, err := r.nodes.download(ctx, fmt.Sprint(named(operator.ShardPath, shard), "&version=", version))
	if p, ok := errors.AsType[*api.Problem](err); ok && (p.Code == api.NotFound || p.Code == readgate.VersionGone) {
		return nil, p.Code == api.NotFound, nil
	}
	if marked := charset.Marked(content); marked != "" {
		if text, ok := charset.Decode("text/plain; charset="+marked, content); ok {
			content = text
		}
	}
	fields.Add(content)
	return overlap.Of(content), true, err
}
