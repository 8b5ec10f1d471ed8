package partition

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"readgate"
	"readgate/internal/cluster"
	"readgate/internal/rpc"
	"readgate/internal/wire"
)

const listWorkers = 64

// Names returns, in byte order, up to limit shards under a prefix that come
// after a name, and whether there are more. All partitions answer as of one recent position.
func (s *Store) Names(ctx context.Context, prefix, after string, limit int, at readgate.Position) (shards []string, more bool, err error) {
	// Names are spread evenly, so a little over its share from each partition
	// nearly always fills the page.
	pages := make([]*namesPage, len(s.Directory.Map().Partitions))
	share := min(limit, 2*limit/len(pages)+16)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(listWorkers)
	for partition := range pages {
		group.Go(func() (err error) {
			pages[partition], err = ask[namesPage](ctx, s, rpc.Names, &namesQuery{target{partition, at}, prefix, after, share})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, false, err
	}
	for _, page := range pages {
		shards = append(shards, page.shards...)
	}
	slices.Sort(shards)
	// Beyond the last name of a partition that has more, there may be holes.
	end := min(len(shards), limit)
	for _, page := range pages {
		if page.more {
			last, _ := slices.BinarySearch(shards, page.shards[len(page.shards)-1])
			end, more = min(end, last+1), true
		}
	}
	return shards[:end], more || end < len(shards), nil
}

type namesQuery struct {
	target
	prefix, after string
	limit         int
}

func (q *namesQuery) Fields(c *wire.Codec) {
	q.target.Fields(c)
	c.String(&q.prefix)
	c.String(&q.after)
	wire.Int(c, &q.limit)
}

func (q *namesQuery) answer(r *replica) (*namesPage, error) {
	page := new(namesPage)
	from, to := max(q.prefix, q.after+"\x00"), q.prefix+"\xff" // UTF-8 has no such byte
	if from >= to {
		return page, nil
	}
	limit, kept := max(1, q.limit), false
	err := r.with(func() {
		kept = q.atLeast >= r.namesFloor
		existed := r.undoNames(q.atLeast)
		r.scan(r.reader(), r.key(names, []byte(from)...), r.key(names, []byte(to)...), func(key, _ []byte) bool {
			if _, changed := existed[string(key[2:])]; !changed {
				page.shards = append(page.shards, string(key[2:]))
			}
			return len(page.shards) <= limit
		})
		for name, was := range existed {
			if was && from <= name && name < to {
				page.shards = append(page.shards, name)
			}
		}
	})
	if err == nil && !kept {
		return nil, ErrGone
	}
	slices.Sort(page.shards)
	page.shards, page.more = page.shards[:min(limit, len(page.shards))], len(page.shards) > limit
	return page, err
}

// keepNameChanges is how long, in log time, a listing can take to reach a partition.
const keepNameChanges = 5 * time.Second

// A nameChange is a shard's creation or deletion.
type nameChange struct {
	cluster.Stamp
	name    string
	created bool
}

func (r *replica) rename(change nameChange) {
	if key := r.key(names, []byte(change.name)...); change.created {
		r.set(key, nil)
	} else {
		r.delete(key)
	}
	for len(r.nameChanges) > 0 && change.Time-r.nameChanges[0].Time > keepNameChanges {
		r.namesFloor, r.nameChanges = r.nameChanges[0].Position, r.nameChanges[1:]
	}
	r.nameChanges = append(r.nameChanges, change)
}

// undoNames returns the names that have changed since a position, and whether each existed there.
func (r *replica) undoNames(at readgate.Position) map[string]bool {
	existed := map[string]bool{}
	for _, change := range slices.Backward(r.nameChanges) {
		if change.Position <= at {
			break
		}
		existed[change.name] = !change.created
	}
	return existed
}

type namesPage struct {
	shards []string
	more   bool
}

func (p *namesPage) Fields(c *wire.Codec) {
	c.Strings(&p.shards)
	c.Bool(&p.more)
}
