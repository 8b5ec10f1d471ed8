package gateway

// Rule 12 lets a commit build on what its session's parallel commits have written, since the session composed that
// text. A take is the exception: it puts another's text under a new name, and shows it only in its own answer.
// A commit that arrived before then has not seen that text, even if it had fetched the name's absence.
// The same holds wherever further commits copy it, and for a copy of anything that was fetched too late.

import (
	"context"
	"errors"
	"maps"
	"slices"

	"readgate"
	"readgate/internal/core/record"
)

// findUnseen sets unseen in each subject whose text the commit would keep or copy.
func (c *commit) findUnseen(ctx context.Context) (err error) {
	for _, t := range c.targets {
		if s := t.subject; err == nil && !s.replaced && (!c.needsNoRead(t) || s.counted) {
			s.unseen, err = c.mayHaveTaken(ctx, s)
		}
	}
	for _, from := range c.sources {
		if err == nil {
			from.subject.unseen, err = c.mayHaveTaken(ctx, from.subject)
		}
	}
	return err
}

// mayHaveTaken reports whether parallel commits may have brought a subject some text that the session had not fetched.
func (c *commit) mayHaveTaken(ctx context.Context, s *subject) (bool, error) {
	if !s.head.Own || c.Take != nil || c.Forced {
		return false, nil
	}
	c.beforeAsking()
	wanted := make(map[readgate.Position][]string, len(s.head.OwnWrites))
	for _, version := range s.head.OwnWrites {
		wanted[version] = []string{s.Name}
	}
	for range maxTracedCommits {
		earlier, err := c.originsOf(ctx, wanted, s.Name)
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
func (c *commit) originsOf(ctx context.Context, wanted map[readgate.Position][]string, subject string) (map[readgate.Position][]string, error) {
	earlier, found := map[readgate.Position][]string{}, 0
	err := c.findIn(ctx, c.partitionOfSession(c.Session), slices.Collect(maps.Keys(wanted)), false, func(sibling *record.Commit) {
		if sibling.Session != c.Session || sibling.Position <= c.judgedFrom() {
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
			if shard != "" && !c.hadFetched(shard, version) {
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

// hadFetched reports whether the session had been sent a version of a shard when the commit arrived.
func (c *commit) hadFetched(shard string, version readgate.Position) bool {
	newest, fetches := newestFetches(c.view.Reads, shard, version)
	return newest == version && c.claimFetch(fetches)
}
