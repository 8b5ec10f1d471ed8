package continuous

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"readgate/internal/storage/archive"
	"readgate/internal/storage/delta"
)

// A copy's follower may be killed before it has taken its segment back. That starts from an end of
// the place's own, so it overlaps the segment that the original has stored from there.

var errTwoHistories = errors.New("the place has two histories")

// An overlap is two segments that have some positions in common. The second ends no earlier.
type overlap [2]piece

// overlaps returns those between a chain's segments and any of all the place's, which are in the order of their ends.
func (c chain) overlaps(all []piece) (found []overlap) {
	uses := func(s piece) bool {
		_, ok := slices.BinarySearchFunc(c.segments, s, byName)
		return ok
	}
	for i, later := range all {
		for j := i - 1; j >= 0 && all[j].Position > later.after; j-- {
			if uses(all[j]) || uses(later) {
				found = append(found, overlap{all[j], later})
			}
		}
	}
	return found
}

// compare fails if any two segments differ in what they have in common. One that is damaged says nothing.
func (p *Place) compare(ctx context.Context, overlaps []overlap) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(objectsAtOnce / 4) // each holds two whole
	for _, pair := range overlaps {
		group.Go(func() error {
			var common [2][]commit
			for i, segment := range pair {
				_, commits, err := p.commits(running, segment, max(pair[0].after, pair[1].after), pair[0].Position)
				if isDamage(err) {
					return nil
				} else if err != nil {
					return err
				}
				common[i] = slices.DeleteFunc(commits, func(c commit) bool { return len(c.versions) == 0 })
			}
			if !slices.EqualFunc(common[0], common[1], sameCommit) {
				return fmt.Errorf("%w: %s and %s differ, so one is of a copy of the cluster's disks; move that one out", errTwoHistories, pair[0].name(), pair[1].name())
			}
			return nil
		})
	}
	return group.Wait()
}

func sameCommit(a, b commit) bool {
	return a.Position == b.Position && a.WallMillis == b.WallMillis && slices.EqualFunc(a.versions, b.versions, func(a, b *archive.Version) bool {
		return a.Name == b.Name && a.Deleted == b.Deleted && checksumOf(a) == checksumOf(b)
	})
}

// checksumOf is the same whether a node has given the content whole or as a delta.
func checksumOf(v *archive.Version) delta.Checksum {
	if v.Base == 0 {
		return delta.ChecksumOf(v.Data)
	}
	patch, _ := delta.Parse(v.Data) // one that cannot be read fails when it is applied
	return patch.Checksum
}
