package gateway

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"readgate"
	"readgate/internal/base/parallel"
	"readgate/internal/core/record"
	"readgate/internal/replica"
)

const (
	// One step of a search finds and reads at most this much. That takes a replica up to 0.15 s.
	maxFoundBytes, maxSearchedBytes = 1 << 20, 32 << 20
	// searchFor is how long a query goes on finding nothing, before it returns an empty page.
	searchFor = 500 * time.Millisecond
)

var (
	errChangesGone = &readgate.Refusal{
		Code:   readgate.ChangesGone,
		Detail: "The record of commits does not have all changes since then; read the shards afresh, and follow the changes from the present position.",
	}
	errChangesAhead = &readgate.Refusal{
		Code:   readgate.ChangesGone,
		Detail: "This cluster has not reached that position, so it is from another cluster or a mistake; read the shards afresh, and follow the changes from the present position.",
	}
)

// Commits returns the next page of the record of commits. It has every commit that was answered before the call,
// unless it has More. It fails with readgate.ChangesGone if the record cannot go on from the query's After.
func (g *Gateway) Commits(ctx context.Context, q record.Query) (*record.Page, error) {
	until := time.Now().Add(q.Wait)
	head, err := g.present(ctx)
	if err != nil {
		return nil, refusal(err)
	} else if q.After > head {
		return nil, errChangesAhead
	}
	last := cmp.Or(q.Through, math.MaxInt64)
	search := &record.Search{After: q.After, Filter: q.Filter, ReadSets: q.ReadSets, Keys: q.Keys, Gapless: true, Bounds: searchBounds(q.Limit)}
	var page *record.Page
	findsNothing := func(through readgate.Position) bool {
		search.Through = max(search.After, min(through, last))
		page, err = g.firstFound(ctx, search)
		//sim:plant record-spans-a-loss false
		if q.After < g.Directory.Map().Settings.Floor {
			page, err = nil, errChangesGone
		}
		return err == nil && page.Empty() && !page.More
	}
	if !findsNothing(head) || head >= last || q.Wait == 0 {
		return page, refusal(err)
	}
	s := g.newSleeper(search)
	defer g.lookouts.wake(s)
	//sim:plant sleeper-joins-late true
	if s.from <= search.After || findsNothing(s.from) {
		s.sleep(ctx, until)
		g.lookouts.wake(s)
		search.After = max(search.After, min(s.quiet, last))
		findsNothing(s.through)
	}
	return page, refusal(err)
}

func searchBounds(limit int) record.Bounds {
	return record.Bounds{MaxPositions: min(cmp.Or(limit, record.MaxLimit), record.MaxLimit), MaxBytes: maxFoundBytes, MaxReadBytes: maxSearchedBytes}
}

// present returns a barrier. It fails while the cluster is being restored, since the floor may then still move.
func (g *Gateway) present(ctx context.Context) (readgate.Position, error) {
	if err := g.open(ctx, ""); err != nil {
		return 0, err
	}
	return g.Sequencer.Barrier(ctx)
}

// firstFound takes a search's steps until one finds something, or it has taken too long. It moves the search's start along.
func (g *Gateway) firstFound(ctx context.Context, search *record.Search) (*record.Page, error) {
	partition := g.partitionOfSession(search.Session)
	if search.Keys {
		partition = allPartitions
	}
	for began := time.Now(); ; {
		page, err := g.searchStep(ctx, partition, search)
		if err != nil || !page.Empty() || !page.More || time.Since(began) > searchFor {
			return page, err
		}
	}
}

const allPartitions = -1

func (g *Gateway) partitionOfSession(name string) int {
	if name == "" {
		return allPartitions
	}
	return g.Directory.Map().PartitionOf(readgate.SessionID(name))
}

// searchStep takes one step of a search, and moves its start along.
func (g *Gateway) searchStep(ctx context.Context, partition int, search *record.Search) (_ *record.Page, err error) {
	var found *record.Found
	if partition == allPartitions {
		found, err = g.Partitions.SearchRecord(ctx, search)
	} else {
		found, err = g.Partitions.SearchLogbook(ctx, partition, search)
	}
	if errors.Is(err, replica.ErrGone) {
		return nil, errChangesGone
	} else if err = cmp.Or(err, ctx.Err()); err != nil { // a local replica would answer all the same
		return nil, err
	}
	search.After = found.Through
	return search.Page(found)
}

// FindCommits returns some commits, whole and with their read sets. It gives nil for one that is not in the record.
func (g *Gateway) FindCommits(ctx context.Context, refs []record.Ref) ([]*record.Commit, error) {
	const workers = 4 // few, to leave the node to its agents
	head, err := g.present(ctx)
	if err != nil {
		return nil, refusal(err)
	}
	sought := map[int][]readgate.Position{}
	for _, ref := range refs {
		if partition := g.partitionOfSession(ref.Session); ref.Position > 0 && ref.Position <= head {
			sought[partition] = append(sought[partition], ref.Position)
		}
	}
	var mu sync.Mutex
	found := map[readgate.Position]*record.Commit{}
	err = parallel.EachOn(workers, slices.Sorted(maps.Keys(sought)), func(partition int) error {
		return g.findIn(ctx, partition, sought[partition], true, func(c *record.Commit) {
			mu.Lock()
			defer mu.Unlock()
			found[c.Position] = c
		})
	})
	commits := make([]*record.Commit, len(refs))
	for i, ref := range refs {
		commits[i] = found[ref.Position]
	}
	return commits, refusal(err)
}

func (g *Gateway) findIn(ctx context.Context, partition int, positions []readgate.Position, readSets bool, visit func(*record.Commit)) error {
	const positionsPerSearch = 1024
	slices.Sort(positions)
	for some := range slices.Chunk(positions, positionsPerSearch) {
		search := &record.Search{After: some[0] - 1, Through: some[len(some)-1], Filter: record.Filter{System: true}, ReadSets: readSets, Positions: some, Bounds: searchBounds(0)}
		for search.After < search.Through {
			page, err := g.searchStep(ctx, partition, search)
			if err != nil {
				return err
			}
			for i := range page.Commits {
				visit(&page.Commits[i])
			}
		}
	}
	return nil
}

// PositionAt returns the position after which come the commits of a time and later.
// It fails with readgate.ChangesGone if the record does not go back that far.
func (g *Gateway) PositionAt(ctx context.Context, t time.Time) (readgate.Position, error) {
	head, err := g.present(ctx)
	search := &record.Search{Through: head, Filter: record.Filter{System: true}, FromMillis: max(1, t.UnixMilli()), Bounds: searchBounds(1)}
	for err == nil {
		var found *record.Found
		if found, err = g.Partitions.SearchRecord(ctx, search); err != nil {
			break
		}
		switch horizon := g.Partitions.AboveFloor(found.Horizon); {
		case horizon.Position > 0 && t.UnixMilli() <= horizon.WallMillis:
			return 0, errChangesGone
		case len(found.Hits) > 0:
			return max(found.Hits[0].Position-1, horizon.Position), nil
		case found.Through == head:
			return head, nil
		}
		search.After, err = found.Through, ctx.Err()
	}
	return 0, refusal(err)
}

// RecordReach returns how far back the record of commits goes, and the present position.
func (g *Gateway) RecordReach(ctx context.Context) (record.Reach, error) {
	head, err := g.present(ctx)
	var found *record.Found
	if err == nil {
		found, err = g.Partitions.SearchRecord(ctx, &record.Search{After: head, Through: head, Bounds: searchBounds(1)})
	}
	if err != nil {
		return record.Reach{}, refusal(err)
	}
	horizon := g.Partitions.AboveFloor(found.Horizon)
	reach := record.Reach{Since: horizon.Position, Head: max(head, horizon.Position)}
	if horizon.Position > 0 {
		reach.Time = time.UnixMilli(horizon.WallMillis)
	}
	return reach, nil
}
