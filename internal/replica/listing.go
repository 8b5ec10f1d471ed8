package replica

import (
	"context"
	"math"
	"slices"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

// Names are spread over all partitions, so a listing has to ask each of them. It asks as
// few nodes as hold them all, with one call to each, and remembers the page while nothing changes.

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

	pages, err := askAll(ctx, s, nil, func(source string, wanted *cluster.PartitionSet) (*namesPage, *cluster.PartitionSet) {
		answer := askNode(ctx, s, source, rpc.NodeNames, &nodeNamesQuery{query, *wanted, request.limit}, s.serveNodeNames)
		return &answer.namesPage, &answer.partitions
	}, func(ctx context.Context, partition int) (*namesPage, error) {
		return ask[namesPage](ctx, s, rpc.Names, &namesQuery{target{partition, at}, query.listing})
	})
	if err != nil {
		return nil, err
	}
	return mergePages(pages, request.limit), nil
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
	var pages []*namesPage
	answer.partitions = s.askLocally(ctx, &q.partitions, q.atLeast, func(r *replica) error {
		page, err := q.answer(r)
		if err == nil {
			pages = append(pages, page)
		}
		return err
	})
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
