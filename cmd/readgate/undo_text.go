package main

// This links shards by their text, since a move may take several commits, which the record does not connect.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"

	"readgate"
	"readgate/internal/base/charset"
	"readgate/internal/cli/overlap"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
)

// linkByText links each shard that has lost text to those in which the session has put it. The shards' states must be known.
func (r *sessionRevert) linkByText(ctx context.Context) error {
	if err := r.findOutsideSources(ctx); err != nil {
		return err
	}
	sources := slices.Concat(r.shards, r.outside)
	if err := inParallel(ctx, sources, r.compare); err != nil {
		return err
	}
	index := overlap.NewIndex[*shardRevert]()
	var created []*shardRevert
	for _, s := range r.shards {
		if index.Add(s, s.gained); s.target() == 0 {
			created = append(created, s)
		}
	}
	origins, paired := map[*shardRevert]candidate{}, map[*shardRevert]bool{}
	for _, source := range sources {
		if source.lostUnknown && source.readers != nil {
			source.movedTo = source.readers
		} else if source.lostUnknown {
			source.movedTo = append(source.movedTo, created...)
		}
		for _, c := range holdersOf(source, index, paired) {
			s := c.holder
			if source.movedTo = append(source.movedTo, s); source.last.Deleted && s.target() == 0 && s.origins == nil && c.beats(origins[s]) {
				origins[s] = c
			}
		}
	}
	for s, c := range origins {
		s.origins = append(s.origins, c.source)
	}
	return nil
}

// holdersOf returns the shards that have a source's lost text. Of whole copies it takes one, if possible one that
// no other source is paired with. Otherwise equal shards would all be linked, and one that is left would hold the rest.
func holdersOf(source *shardRevert, index *overlap.Index[*shardRevert], paired map[*shardRevert]bool) (holders []candidate) {
	var free, taken candidate
	for s, likeness := range index.Holders(source.lost) {
		switch c := (candidate{source, s, likeness}); {
		case likeness < 1:
			holders = append(holders, c)
		case paired[s] && c.beats(taken):
			taken = c
		case !paired[s] && c.beats(free):
			free = c
		}
	}
	whole := cmp.Or(free, taken)
	if whole.holder == nil {
		return holders
	}
	paired[whole.holder] = true
	return append(holders, whole)
}

// A candidate is a shard that has gained text which a source has lost.
type candidate struct {
	source, holder *shardRevert
	likeness       float64
}

// beats prefers the closer text, then a name that ends alike, and then the closer commits.
func (c candidate) beats(other candidate) bool {
	if c.likeness != other.likeness {
		return c.likeness > other.likeness
	}
	if alike := endAlike(c.source, c.holder); alike != endAlike(other.source, other.holder) {
		return alike
	}
	return cmp.Or(cmp.Compare(c.distance(), other.distance()), cmp.Compare(c.holder.first.Shard, other.holder.first.Shard)) < 0
}

func (c candidate) distance() readgate.Position {
	return max(c.source.version, c.holder.began) - min(c.source.version, c.holder.began)
}

// compare works out what text the session has put in a shard, and what text of others the shard no longer has.
func (r *sessionRevert) compare(ctx context.Context, s *shardRevert) error {
	if s.State == operator.UndoNeedless {
		return nil
	}
	var failed error
	text := func(version readgate.Position) (_ overlap.Text, known bool) {
		text, err := r.textOf(ctx, s.first.Shard, version)
		if p, ok := errors.AsType[*api.Problem](err); ok && (p.Code == api.NotFound || p.Code == readgate.VersionGone) {
			return nil, p.Code == api.NotFound
		}
		failed = errors.Join(failed, err)
		return text, true
	}
	var before []overlap.Text
	for _, version := range s.displaced {
		displaced, known := text(version)
		before, s.lostUnknown = append(before, displaced), s.lostUnknown || !known
	}
	now, _ := text(0)
	s.lost = overlap.Union(before...).Without(now)
	if s.State == operator.UndoOvertaken && s.version != 0 {
		now, _ = text(s.version)
	}
	s.gained = now.Without(overlap.Union(before...))
	return failed
}

func (r *sessionRevert) textOf(ctx context.Context, shard string, version readgate.Position) (overlap.Text, error) {
	content, err := r.nodes.download(ctx, fmt.Sprint(named(operator.ShardPath, shard), "&version=", version))
	if marked := charset.Marked(content); marked != "" {
		if text, ok := charset.Decode("text/plain; charset="+marked, content); ok {
			content = text
		}
	}
	return overlap.Of(content), err
}

// findOutsideSources finds the shards that the session had read when it created one, and that someone else has deleted
// since. That may have ended a move which the session began. They are not the session's, so they are left.
func (r *sessionRevert) findOutsideSources(ctx context.Context) error {
	var mu sync.Mutex
	found, own := map[string]*shardRevert{}, map[string]bool{}
	for _, s := range r.shards {
		own[s.first.Shard] = true
	}
	err := inParallel(ctx, inState(r.shards, operator.UndoPossible), func(ctx context.Context, s *shardRevert) error {
		if s.target() != 0 {
			return nil
		}
		var grounds operator.Grounds
		err := r.nodes.call(ctx, http.MethodGet, fmt.Sprint(operator.CommitPath, "?position=", s.began), &grounds)
		mu.Lock()
		defer mu.Unlock()
		for _, read := range grounds.Reads {
			if read.Listing || read.Read == 0 || read.Changes == nil || own[read.Name] {
				continue
			}
			if found[read.Name] == nil {
				found[read.Name] = &shardRevert{first: operator.Write{Shard: read.Name}}
			}
			source := found[read.Name]
			if source.readers = append(source.readers, s); !slices.Contains(source.displaced, read.Read) {
				source.displaced = append(source.displaced, read.Read)
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	var changed []*shardRevert
	for _, name := range slices.Sorted(maps.Keys(found)) {
		changed = append(changed, found[name])
	}
	err = inParallel(ctx, changed, func(ctx context.Context, s *shardRevert) error {
		var history operator.History
		err := r.nodes.call(ctx, http.MethodGet, named(operator.HistoryPath, s.first.Shard), &history)
		if p, ok := errors.AsType[*api.Problem](err); ok && p.Code == api.NotFound { // its deletion is no longer kept
			s.State = operator.UndoGone
			return nil
		} else if err == nil && history.Versions[0].Deleted {
			s.State = operator.UndoOvertaken
		}
		return err
	})
	r.outside = inState(changed, leftStates...)
	return err
}
