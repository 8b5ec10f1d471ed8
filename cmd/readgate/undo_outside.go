package main

// A move may have an end that the revert does not cover: another agent has since taken the text out of its
// source, or the session did so before --since. Such a source is outside, and so always left.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"sync"

	"readgate"
	"readgate/internal/cli/overlap"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
)

// A readStep is the request for how a commit's reads differ from those of the one before, and the number of writes before that commit.
type readStep struct {
	path   string
	at     int
	commit readgate.Position
}

// outsideSources returns the shards that the session had read, and that may have lost some holders' text for good.
func (r *sessionRevert) outsideSources(ctx context.Context, holders []*shardRevert) (sources []*shardRevert, err error) {
	if r.read == nil { // a later call has no new holder, and what a commit had read never changes
		if r.read, err = r.readBefore(ctx, holders); err != nil {
			return nil, err
		}
	}
	for _, s := range r.read.shards {
		s.displaced = slices.Clone(s.displaced)
		sources = append(sources, &s)
	}
	err = inParallel(ctx, sources, func(ctx context.Context, s *shardRevert) error { return r.trace(ctx, s, r.read.sessions) })
	if len(r.read.unrecorded) > 0 { // a source with no name stands for whatever else was read
		sources = append(sources, &shardRevert{readers: r.read.unrecorded, lostUnknown: true, Undo: operator.Undo{State: operator.UndoGone}})
	}
	return inState(sources, leftStates...), err
}

// pastReads are the shards that some commits had read, and the sessions that made those.
type pastReads struct {
	shards   []shardRevert
	sessions map[string]bool
	// unrecorded are the holders that were written since the first commit whose reads are not all on record.
	unrecorded []*shardRevert
}

// readBefore returns those of all the session's commits, if there is any holder. Text may have come to a holder
// through other shards, after the read of its source had ended.
func (r *sessionRevert) readBefore(ctx context.Context, holders []*shardRevert) (*pastReads, error) {
	writers := map[readgate.Position][]*shardRevert{}
	for _, s := range holders {
		for _, position := range s.made {
			writers[position] = append(writers[position], s)
		}
	}
	own := map[string]*shardRevert{}
	for _, s := range r.shards {
		own[s.first.Shard] = s
		for _, position := range s.made {
			if writers[position] == nil && len(holders) > 0 {
				writers[position] = []*shardRevert{}
			}
		}
	}
	// written has the holders of each commit in turn, so a source's readers are the rest of it. A copy can be moved on after its read has ended.
	var written []*shardRevert
	var steps []readStep
	var besides string // a commit mostly has the reads of the one before
	for _, position := range slices.Sorted(maps.Keys(writers)) {
		steps = append(steps, readStep{fmt.Sprint(operator.CommitPath, "?position=", position, besides), len(written), position})
		written, besides = append(written, writers[position]...), fmt.Sprint("&besides=", position)
	}
	firstRead, firstUnrecorded := map[string]int{}, len(written)
	var mu sync.Mutex
	read, sessions := map[string]*shardRevert{}, map[string]bool{}
	err := inParallel(ctx, steps, func(ctx context.Context, step readStep) error {
		var grounds operator.Grounds
		err := r.nodes.call(ctx, http.MethodGet, step.path, &grounds)
		mu.Lock()
		defer mu.Unlock()
		sessions[grounds.Session] = true
		if grounds.Unknown || grounds.Omitted > 0 {
			firstUnrecorded = min(firstUnrecorded, step.at)
		}
		for _, input := range grounds.Reads {
			if input.Listing || input.Read == 0 {
				continue
			}
			if read[input.Name] == nil {
				read[input.Name] = &shardRevert{first: operator.Write{Shard: input.Name}, inside: own[input.Name], partsValidAt: map[readgate.Position]readgate.Position{}}
				firstRead[input.Name] = step.at
			}
			firstRead[input.Name] = min(firstRead[input.Name], step.at)
			if valid := read[input.Name].partsValidAt; input.Part != "" {
				valid[input.Read] = min(cmp.Or(valid[input.Read], step.commit), step.commit)
			}
			if source := read[input.Name]; !slices.Contains(source.displaced, input.Read) {
				source.displaced = append(source.displaced, input.Read)
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := r.noteFirstWrites(ctx, read); err != nil {
		return nil, err
	}
	var sources []shardRevert
	for _, name := range slices.Sorted(maps.Keys(read)) {
		read[name].readers = written[firstRead[name]:]
		sources = append(sources, *read[name])
	}
	return &pastReads{sources, sessions, written[firstUnrecorded:]}, nil
}

// noteFirstWrites goes through the whole record for the session's writes to some shards, since their histories may not reach as far back.
func (r *sessionRevert) noteFirstWrites(ctx context.Context, shards map[string]*shardRevert) error {
	if len(shards) == 0 {
		return nil
	}
	return eachChange(ctx, r.nodes, url.Values{"session": {r.session}}, false, func(commits []operator.Commit) error {
		for _, c := range commits {
			for _, w := range c.Writes {
				s := shards[w.Shard]
				if s == nil {
					continue
				}
				if s.firstMade == 0 {
					s.firstMade, s.firstFollowed = c.Position, w.Before
				}
				if w.Existed && (s.inside == nil || c.Position < s.inside.made[0]) {
					s.replaced = append(s.replaced, w.Before)
				}
			}
		}
		return nil
	})
}

// A gap is why a version from which the session may have cut text cannot be compared.
type gap int

const (
	noGap         gap = iota
	gapTrimmed        // the record names it, and it is no longer kept
	gapUnrecorded     // if there is one, neither the record nor the history names it
)

// beyondHistory returns the versions that the session replaced before --since and that a history does not list, since it is cut short if it is long.
// It returns a gap if one of some sessions may have replaced a version that cannot be had.
func (r *sessionRevert) beyondHistory(ctx context.Context, s *shardRevert, history operator.History, sessions map[string]bool) ([]readgate.Position, gap, error) {
	oldest := history.Versions[len(history.Versions)-1]
	n, _ := slices.BinarySearch(s.replaced, oldest.Version)
	unlisted := s.replaced[:n]
	if n == 0 {
		if beforeRecord := s.firstMade == 0 || oldest.Version < s.firstMade; beforeRecord && sessions[oldest.By] && !oldest.Only {
			return nil, gapUnrecorded, nil
		}
		return nil, noGap, nil
	}
	if _, kept, err := r.textOf(ctx, s.first.Shard, unlisted[0], overlap.Fields{}); err != nil || !kept {
		return nil, gapTrimmed, err
	}
	if s.firstFollowed == 0 || s.firstFollowed == history.Floor { // the record has the shard's first write
		return unlisted, noGap, nil
	}
	// The write before the session's first on record is another's, if it is on record too.
	err := r.nodes.call(ctx, http.MethodGet, fmt.Sprint(operator.CommitPath, "?position=", s.firstFollowed), new(operator.Commit))
	if p, ok := errors.AsType[*api.Problem](err); ok && (p.Code == readgate.ChangesGone || p.Code == api.NotFound) {
		return nil, gapUnrecorded, nil
	}
	return unlisted, noGap, err
}

// trace keeps those versions of a shard that was read which it no longer has, with any that one of some sessions replaced.
// If there is one, or may have been, the shard's state is UndoOvertaken, or UndoGone if it has been deleted.
func (r *sessionRevert) trace(ctx context.Context, s *shardRevert, sessions map[string]bool) error {
	var history operator.History
	err := r.nodes.call(ctx, http.MethodGet, named(operator.HistoryPath, s.first.Shard), &history)
	if p, ok := errors.AsType[*api.Problem](err); ok && p.Code == api.NotFound { // the floor was shown for its absence
		if len(s.replaced) > 0 {
			s.State, s.hidesCut, s.lostUnknown = operator.UndoGone, gapTrimmed, true
		}
		return nil
	} else if err != nil {
		return err
	}
	versions := history.Versions
	for i, read := range s.displaced { // a part's read outlives its version, and the version that its commit met had that part too
		met := slices.IndexFunc(versions, func(v operator.Change) bool { return v.Version < s.partsValidAt[read] })
		if met >= 0 && read < versions[len(versions)-1].Version {
			s.displaced[i] = versions[met].Version
		}
	}
	for i, v := range versions[:len(versions)-1] {
		if sessions[v.By] && !slices.Contains(s.displaced, versions[i+1].Version) {
			s.displaced = append(s.displaced, versions[i+1].Version)
		}
	}
	s.displaced = slices.DeleteFunc(s.displaced, func(v readgate.Position) bool { return v >= versions[0].Version || s.inside.covers(v) })
	unlisted, hidden, err := r.beyondHistory(ctx, s, history, sessions)
	if err != nil {
		return err
	}
	s.unlisted, s.hidesCut, s.lostUnknown = unlisted, hidden, hidden != noGap
	if lost := len(s.displaced)+len(unlisted) > 0 || s.lostUnknown; lost && versions[0].Deleted {
		s.State = operator.UndoGone
	} else if lost {
		s.State = operator.UndoOvertaken
	}
	return nil
}

// covers reports whether the changes to a shard that are being reverted, if any, made or replaced a version.
func (s *shardRevert) covers(version readgate.Position) bool {
	return s != nil && (slices.Contains(s.made, version) || slices.Contains(s.displaced, version))
}
