package replica

import (
	"context"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

// Names are spread over all partitions, so a listing has to ask each of them. It asks as
// few nodes as hold them all, with one call to each, and remembers the page while nothing changes.

const listWorkers = 64

// Names returns, in byte order, up to limit shards under a prefix that come
// after a name, and whether there are more. All partitions answer as of one
// position. It fails with ErrGone if that is too far back. The caller must not change the names.
func (s *Store) Names(ctx context.Context, prefix, after string, limit int, at readgate.Position) (shards []string, more bool, err error) {
	request := listing{prefix, after, limit}
	page := s.cachedListing(ctx, request, at)
	if page == nil {
		if page, err = s.list(ctx, request, at); err != nil {
			return nil, false, err
		}
		s.listings.keep(request, at, page)
	}
	return page.shards, page.more, nil
}

// A listing asks for one page of names.
type listing struct {
	prefix, after string
	limit         int
}

func (s *Store) list(ctx context.Context, request listing, at readgate.Position) (*namesPage, error) {
	// Names are spread evenly, so a few standard deviations over its share from each partition nearly always fill the page.
	partitions := len(s.Directory.Map().Partitions)
	mean := float64(request.limit) / float64(partitions)
	query := namesQuery{target{atLeast: at}, request}
	query.limit = min(request.limit, int(mean+4*math.Sqrt(mean))+4)

	var mu sync.Mutex
	var pages []*namesPage
	var answered cluster.PartitionSet
	var calls sync.WaitGroup
	for source, wanted := range s.router.Cover(partitions) {
		calls.Go(func() {
			answer := s.namesFrom(ctx, source, &nodeNamesQuery{query, *wanted, request.limit})
			mu.Lock()
			defer mu.Unlock()
			pages = append(pages, &answer.namesPage)
			for partition := range partitions {
				if answer.partitions.Has(partition) {
					answered.Add(partition)
				}
			}
		})
	}
	wait.Before(ctx)
	calls.Wait()

	// Whatever a node could not answer at once is asked of all the partition's replicas.
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(listWorkers)
	for partition := range partitions {
		if answered.Has(partition) {
			continue
		}
		group.Go(func() error {
			page, err := ask[namesPage](ctx, s, rpc.Names, &namesQuery{target{partition, at}, query.listing})
			mu.Lock()
			defer mu.Unlock()
			pages = append(pages, page)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return mergePages(pages, request.limit), nil
}

// namesFrom tries once. If it fails, its answer is for no partition.
func (s *Store) namesFrom(ctx context.Context, source string, q *nodeNamesQuery) *nodeNames {
	answer := new(nodeNames)
	if source == s.Self.Address {
		answer, _ = s.serveNodeNames(ctx, q) // it does not fail
	} else if s.RPC.Call(ctx, 2*s.router.HedgeAfter(), source, rpc.NodeNames, q, answer) != nil {
		s.router.Failed(source)
		return new(nodeNames)
	}
	return answer
}

// A nodeNamesQuery puts a namesQuery to several of a node's partitions, and asks for up to total names of them all.
type nodeNamesQuery struct {
	namesQuery
	partitions cluster.PartitionSet
	total      int
}

func (q *nodeNamesQuery) Fields(c *wire.Codec) {
	q.namesQuery.Fields(c)
	c.Array(q.partitions[:])
	wire.Int(c, &q.total)
}

// nodeNames is the page of those partitions that could answer.
type nodeNames struct {
	namesPage
	partitions cluster.PartitionSet
}

func (n *nodeNames) Fields(c *wire.Codec) {
	n.namesPage.Fields(c)
	c.Array(n.partitions[:])
}

func (s *Store) serveNodeNames(ctx context.Context, q *nodeNamesQuery) (*nodeNames, error) {
	answer := new(nodeNames)
	if s.lagging() {
		return answer, nil
	}
	s.applied.Await(ctx, uint64(q.atLeast), timing.MinHedge)
	var pages []*namesPage
	for partition, r := range s.live.Load() {
		if r == nil || !q.partitions.Has(partition) || r.position() < q.atLeast {
			continue
		}
		if page, err := q.answer(r); err == nil {
			pages = append(pages, page)
			answer.partitions.Add(partition)
		}
	}
	answer.namesPage = *mergePages(pages, max(1, q.total))
	return answer, nil
}

// mergePages makes one page of those of different partitions.
func mergePages(pages []*namesPage, limit int) *namesPage {
	// Beyond the last name of a page that has more, there may be holes.
	merged, last := new(namesPage), "\xff"
	for _, page := range pages {
		if page.more && len(page.shards) > 0 {
			merged.more, last = true, min(last, page.shards[len(page.shards)-1])
		}
	}
	for _, page := range pages {
		for _, shard := range page.shards {
			if shard <= last {
				merged.shards = append(merged.shards, shard)
			}
		}
	}
	slices.Sort(merged.shards)
	if len(merged.shards) > limit {
		merged.shards, merged.more = slices.Clone(merged.shards[:limit]), true
	}
	return merged
}
