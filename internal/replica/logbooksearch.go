package replica

import (
	"bytes"
	"context"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/core/record"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
	"readgate/internal/replica/route"
	"readgate/internal/storage/delta"
	"readgate/internal/storage/pebbledb"
)

// recentPositions is about a second of a busy cluster. A search that goes back further may have to wait for a disk.
const recentPositions = 100_000

// recordTurns is how many searches of the record may be asking single partitions at a time. See askAll.
const recordTurns = 2

// SearchRecord carries out a search of all partitions' logbooks. If it is
// gapless, it fails with ErrGone once no replica of some partition that answers goes back far enough.
func (s *Store) SearchRecord(ctx context.Context, search *record.Search) (*record.Found, error) {
	partitions, timeout := len(s.Directory.Map().Partitions), 2*s.router.HedgeAfter()
	if search.Through-search.After > recentPositions {
		timeout = timing.AskTimeout
	}
	if s.held.Load() > 0 && !s.lagging() { // if it is only busy, a call for each of its partitions would make that worse
		s.applied.Await(ctx, uint64(search.Through), timing.AskTimeout/2)
	}
	parts, err := askAll(ctx, s, s.recordTurns, func(source string, wanted *cluster.PartitionSet) (*record.Found, *cluster.PartitionSet) {
		q := &nodeRecordQuery{*search, *wanted}
		q.Bounds = q.Share(wanted.Len(), partitions)
		answer := askNodeWithin(ctx, s, timeout, source, rpc.NodeRecord, q, s.serveNodeRecord)
		if answer.partitions.Len() == 0 {
			answer.Through = search.Through
		}
		return &answer.Found, &answer.partitions
	}, func(ctx context.Context, partition int) (*record.Found, error) {
		one := *search
		one.Bounds = one.Share(1, partitions)
		return s.SearchLogbook(ctx, partition, &one)
	})
	if err != nil {
		return nil, err
	}
	return search.Join(parts), nil
}

// SearchLogbook is SearchRecord for one partition.
func (s *Store) SearchLogbook(ctx context.Context, partition int, search *record.Search) (*record.Found, error) {
	return ask[record.Found](ctx, s, rpc.Record, &recordQuery{target{partition, search.Through}, *search})
}

// AwaitPosition waits until the log has reached a position, or ctx ends, and returns how far it has come.
func (s *Store) AwaitPosition(ctx context.Context, position readgate.Position) readgate.Position {
	for ctx.Err() == nil && s.Directory.Stamp().Position < position {
		// A node that has no replica applies nothing, and hears of the log only from heartbeats.
		s.applied.Await(ctx, uint64(position), timing.ReportTicks*timing.RaftTick)
	}
	return s.Directory.Stamp().Position
}

type recordQuery struct {
	target
	record.Search
}

func (q *recordQuery) Fields(c *wire.Codec) {
	q.target.Fields(c)
	q.Search.Fields(c)
}

func (q *recordQuery) answer(r *replica) (*record.Found, error) {
	shelf := openShelf([]*replica{r}, &q.Search)
	defer shelf.close()
	if err := shelf.admit(r); err != nil {
		return nil, err
	}
	return shelf.run()
}

// A nodeRecordQuery puts a search to several of a node's partitions.
type nodeRecordQuery struct {
	record.Search
	partitions cluster.PartitionSet
}

func (q *nodeRecordQuery) Fields(c *wire.Codec) {
	q.Search.Fields(c)
	c.Array(q.partitions[:])
}

// nodeRecord is what was found in those partitions that could answer.
type nodeRecord struct {
	record.Found
	partitions cluster.PartitionSet
}

func (n *nodeRecord) Fields(c *wire.Codec) {
	n.Found.Fields(c)
	c.Array(n.partitions[:])
}

func (s *Store) serveNodeRecord(ctx context.Context, q *nodeRecordQuery) (*nodeRecord, error) {
	ready := make([]*replica, 0, q.partitions.Len())
	s.askLocally(ctx, &q.partitions, q.Through, func(r *replica) error {
		ready = append(ready, r)
		return nil
	})
	shelf, answer := openShelf(ready, &q.Search), new(nodeRecord)
	defer shelf.close()
	var admitted cluster.PartitionSet
	for _, r := range ready {
		if shelf.admit(r) == nil {
			admitted.Add(r.number)
		}
	}
	if found, err := shelf.run(); err == nil {
		*answer = nodeRecord{*found, admitted}
	}
	return answer, nil
}

// A shelf is some logbooks as they were at one moment, for one search.
type shelf struct {
	search *record.Search
	// unsaved is nil for a partition that has nothing after the search's start.
	unsaved [cluster.MaxPartitions]*[record.Tracks]track
	// saved is nil unless the search needs the database. reader is then a replica that keeps that open.
	saved  *pebble.Iterator
	reader *replica
	key    []byte
	err    error

	// These are of the replicas that have been admitted.
	partitions []int
	horizon    record.Horizon
}

func openShelf(replicas []*replica, search *record.Search) *shelf {
	sh := &shelf{search: search}
	var news []*replica
	for _, r := range replicas {
		if search.After < search.Through && readgate.Position(r.logbook.last.Load()) > search.After {
			news = append(news, r)
		}
	}
	if news == nil {
		return sh
	}
	s, tracks, needsSaved := news[0].store, make([][record.Tracks]track, len(news)), false
	s.backlogs.Lock()
	for i, r := range news {
		tracks[i], sh.unsaved[r.number] = r.logbook.tracks, &tracks[i]
		needsSaved = needsSaved || tracks[i][record.Decisions].savedThrough > search.After || search.ReadSets // a baseline may be older
	}
	s.backlogs.Unlock()
	if r := news[0]; needsSaved {
		if sh.err = r.with(func() { r.readers.Add(1) }); sh.err == nil {
			lower, _ := sheetBounds(0)
			sh.reader = r
			sh.saved, sh.err = s.db.NewIter(&pebble.IterOptions{LowerBound: lower})
		}
	}
	return sh
}

// admit has the search cover a replica, if that had all it needs when the shelf was opened.
func (sh *shelf) admit(r *replica) error {
	horizon := r.logbook.horizon.Load()
	switch {
	case horizon == nil || sh.err != nil:
		return route.ErrNotHere
	case sh.search.Gapless && horizon.Position > sh.search.After:
		return ErrGone
	case sh.unsaved[r.number] != nil:
		sh.partitions = append(sh.partitions, r.number)
	}
	sh.horizon = sh.horizon.Join(*horizon)
	return nil
}

// run searches the replicas that have been admitted. A failure of the disk stops the node.
func (sh *shelf) run() (*record.Found, error) {
	found, err := sh.search.Run(sh, sh.partitions)
	if err != nil {
		err = pebbledb.Damaged(err)
	} else if sh.search.ReadSets {
		sh.completeReadSets(found)
	}
	if sh.saved != nil && sh.err != nil {
		err = pebbledb.Classify(sh.err)
	}
	if err != nil && sh.reader != nil {
		sh.reader.store.Env.Fatal(err)
	}
	found.Horizon = sh.horizon
	return found, err
}

// completeReadSets makes a whole set of each difference and each packed set. It leaves out a difference whose baseline is no longer kept.
// A packed set does not say how large it is when whole, so what has been found may end earlier.
func (sh *shelf) completeReadSets(found *record.Found) {
	kept, keptBytes := found.Hits[:0], 0
	for _, h := range found.Hits {
		if len(kept) > 0 && keptBytes >= sh.search.MaxBytes && h.Position > kept[len(kept)-1].Position {
			found.Through = h.Position - 1
			break
		}
		if d, is := record.DifferenceIn(h.Body); is && h.Kind == record.KindReadSet {
			baseline, _ := record.ReadSetAt(sh, h.Partition, d.Baseline)
			//sim:probe read set made from a difference
			//sim:plant difference-ignored insert d.Delta, _ = delta.Make(baseline, baseline, 100); d.Bytes = len(baseline)
			if h.Body = make([]byte, d.Bytes); baseline == nil || delta.Apply(h.Body, baseline, d.Delta) != nil {
				continue
			}
		} else if set, is := record.PackedSetIn(h.Body); is && h.Kind == record.KindReadSet {
			var baseline []byte
			if set.Baseline != 0 {
				baseline, _ = record.ReadSetAt(sh, h.Partition, set.Baseline)
			}
			var err error
			if h.Body, err = set.Whole(baseline); err != nil {
				continue
			}
		}
		kept, keptBytes = append(kept, h), keptBytes+len(h.Body)
	}
	found.Hits = kept
}

func (sh *shelf) close() {
	if sh.saved != nil {
		_ = sh.saved.Close() // run has reported any failure
	}
	if sh.reader != nil {
		sh.reader.readers.Done()
	}
}

// seek finds the first saved sheet of a track that ends after a position, and reports whether there is one.
func (sh *shelf) seek(partition int, t record.Track, after readgate.Position) bool {
	if sh.err != nil || after >= sh.unsaved[partition][t].savedThrough {
		return false
	}
	sh.key = appendSheetKey(sh.key[:0], partition, t, after+1)
	inTrack := func() bool { return sh.saved.Valid() && bytes.HasPrefix(sh.saved.Key(), sh.key[:trackKeyBytes]) }
	if inTrack() && sheetEndOf(sh.saved.Key()).Position == after {
		sh.saved.Next()
	} else {
		sh.saved.SeekGE(sh.key)
	}
	sh.err = sh.saved.Error()
	return inTrack()
}

// Sheet implements record.Shelf.
func (sh *shelf) Sheet(partition int, t record.Track, after readgate.Position) (sheet record.Sheet, lasting bool) {
	if sh.seek(partition, t, after) {
		//sim:probe record read from the database
		sheet, sh.err = sh.saved.ValueAndErr()
		return sheet, false
	}
	unsaved := &sh.unsaved[partition][t]
	if i := sort.Search(len(unsaved.full), func(i int) bool { return unsaved.full[i].Position > after }); i < len(unsaved.full) {
		return unsaved.full[i].Sheet, true
	}
	if unsaved.open.Position > after {
		return unsaved.open.Sheet, true
	}
	return nil, true
}

// Before implements record.Shelf. It takes leaders' clocks never to have gone back.
func (sh *shelf) Before(partition int, wallMillis int64) readgate.Position {
	low, high := sh.search.After, sh.unsaved[partition][record.Decisions].savedThrough
	for low < high {
		middle := low + (high-low)/2
		if sh.seek(partition, record.Decisions, middle) && sheetEndOf(sh.saved.Key()).WallMillis < wallMillis {
			low = sheetEndOf(sh.saved.Key()).Position
		} else {
			high = middle
		}
	}
	return low
}
