package partition

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"readgate"
	"readgate/internal/rpc"
	"readgate/internal/wire"
)

const listWorkers = 64

// Names returns, in byte order, up to limit shards under a prefix that come
// after a name, and whether there are more. It sees every commit up to atLeast.
func (s *Store) Names(ctx context.Context, prefix, after string, limit int, atLeast readgate.Position) (shards []string, more bool, err error) {
	// Names are spread evenly, so a little over its share from each partition
	// nearly always fills the page.
	pages := make([]*namesPage, len(s.Directory.Map().Partitions))
	share := min(limit, 2*limit/len(pages)+16)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(listWorkers)
	for partition := range pages {
		group.Go(func() (err error) {
			pages[partition], err = ask[namesPage](ctx, s, rpc.Names, &namesQuery{target{partition, atLeast}, prefix, after, share})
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
	return page, r.with(func() {
		r.scan(r.reader(), r.key(names, []byte(from)...), r.key(names, []byte(to)...), func(key, _ []byte) bool {
			if page.more = len(page.shards) >= max(1, q.limit); !page.more {
				page.shards = append(page.shards, string(key[2:]))
			}
			return !page.more
		})
	})
}

type namesPage struct {
	shards []string
	more   bool
}

func (p *namesPage) Fields(c *wire.Codec) {
	c.Strings(&p.shards)
	c.Bool(&p.more)
}
