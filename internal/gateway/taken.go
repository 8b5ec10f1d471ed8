package gateway

// This file follows a text back through the record of a session's parallel commits, for judge.NeedOrigins.

import (
	"context"
	"errors"
	"maps"
	"slices"

	"readgate"
	"readgate/internal/core/judge"
	"readgate/internal/core/record"
	"readgate/internal/core/sequencer"
)

// findUnseen says of some subjects whether parallel commits may have brought them text that the session had not fetched.
func (v *surveyor) findUnseen(ctx context.Context, subjects []int) (err error) {
	v.request.beforeAsking()
	for i := 0; i < len(subjects) && err == nil; i++ {
		s := &v.f.Subjects[subjects[i]]
		s.Unseen, err = v.mayHaveTaken(ctx, s)
	}
	return err
}

func (v *surveyor) mayHaveTaken(ctx context.Context, s *judge.Subject) (bool, error) {
	wanted := make(map[readgate.Position][]string, len(s.Head.OwnWrites))
	for _, version := range s.Head.OwnWrites {
		wanted[version] = []string{s.Name}
	}
	for range maxTracedCommits {
		earlier, err := v.originsOf(ctx, wanted, s.Name)
		if errors.Is(err, errChangesGone) || errors.Is(err, errNotParallel) {
			break
		} else if wanted = earlier; err != nil || len(wanted) == 0 {
			return false, err
		}
	}
	return true, nil
}

// maxTracedCommits bounds the steps by which a text is followed back. After more, it counts as unseen.
const maxTracedCommits = 16

var errNotParallel = errors.New("no parallel commit of the session made that version")

// originsOf is given some shards by their versions. It returns the versions from which parallel commits
// made those, except for any that the session had fetched. The subject's own earlier versions are left to rules 6 and 12.
func (v *surveyor) originsOf(ctx context.Context, wanted map[readgate.Position][]string, subject string) (map[readgate.Position][]string, error) {
	earlier, found := map[readgate.Position][]string{}, 0
	err := v.g.findIn(ctx, v.g.partitionOfSession(v.in.Session), slices.Collect(maps.Keys(wanted)), false, func(sibling *record.Commit) {
		if sibling.Session != v.in.Session || sibling.Position <= v.f.JudgedFrom() {
			return
		}
		found++
		for _, w := range sibling.Writes {
			if !slices.Contains(wanted[sibling.Position], w.Shard) {
				continue
			}
			shard, version := w.From, w.FromVersion
			if from := movedTo(w.Shard, sibling); shard == "" && from != nil { // version 7 names no source
				shard, version = from.Shard, from.Before
			} else if shard == "" && w.Existed && w.Shard != subject {
				shard, version = w.Shard, w.Before
			}
			if shard != "" && !v.hadFetched(shard, version) {
				earlier[version] = append(earlier[version], shard)
			}
		}
	})
	if err == nil && found < len(wanted) {
		err = errNotParallel
	}
	return earlier, err
}

// movedTo returns the other write of a commit that has the shape of a take to a shard, or nil.
func movedTo(shard string, c *record.Commit) *record.Write {
	to := slices.IndexFunc(c.Writes, func(w record.Write) bool { return w.Shard == shard && !w.Existed })
	if len(c.Writes) != 2 || to < 0 || !c.Writes[1-to].Deleted || !c.Writes[1-to].Existed {
		return nil
	}
	return &c.Writes[1-to]
}

// hadFetched reports whether the session had been sent a version of a shard when the commit arrived, and claims that if it must.
func (v *surveyor) hadFetched(shard string, version readgate.Position) bool {
	newest, fetches := newestFetches(v.f.View.Reads, shard, version)
	if newest != version {
		return false
	}
	settled, requestIDs := judge.AppendFetches(nil, fetches, v.f.Unheard)
	if requestIDs != nil {
		v.f.Origins = append(v.f.Origins, sequencer.Fetch{RequestIDs: requestIDs})
	}
	return settled || requestIDs != nil
}
