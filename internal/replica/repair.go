package replica

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/core/cluster"
	"readgate/internal/replica/staging"
	"readgate/internal/storage/blob"
	"readgate/internal/storage/trash"
)

const (
	// repairAfter leaves a blob that is on its way from a gateway time to arrive.
	// It is also the pause after a first failure, which doubles up to maxRepairPause.
	repairAfter, maxRepairPause = 100 * time.Millisecond, 2 * time.Second
	// repairWorkers is how many replicas are repaired at once.
	repairWorkers = 16
	// One call fetches a stride of blobs. stridesOnTheWay bounds those on their way here, and unsyncedBytes those that are
	// not yet on the disk, but for a single larger one. Commits' blobs, and the acknowledgements of them, wait behind both.
	stridesOnTheWay, unsyncedBytes = 4, 12 << 20
	// strideWeight is a whole stride's weight in repairer.network.
	strideWeight = 256
	// minBlobBytes is what a blob counts for at least, so that those also bound their number.
	minBlobBytes = 1 << 10
)

// A repairer fetches the blobs of one stage, in the room that all of a node's fetches share.
type repairer struct {
	*Store
	stage         stage
	network, disk *semaphore.Weighted
}

// repair fetches from peers the blobs that this node lacks, until ctx ends.
func (s *Store) repair(ctx context.Context) {
	network, disk := semaphore.NewWeighted(stridesOnTheWay*strideWeight), semaphore.NewWeighted(unsyncedBytes)
	var workers sync.WaitGroup
	for st := range stages {
		workers.Go(func() { repairer{s, st, network, disk}.run(ctx) })
	}
	workers.Wait()
}

// run has replicas take turns, a page each, so that one which lacks a single blob never waits long.
func (p repairer) run(ctx context.Context) {
	var searching atomic.Bool
	for bell := p.bells.repair[p.stage]; bell.await(ctx) && (searching.Swap(false) || wait.For(ctx, reviewEvery)); {
		if p.Directory.Map() == nil || p.lagging() {
			bell.ring()
			continue // what it lacks may have been trimmed by the time it has caught up
		}
		var turns errgroup.Group
		turns.SetLimit(repairWorkers)
		for _, r := range p.replicas() {
			if p.stage == currentBlobs {
				r.countUnknownLosses()
			}
			if r.missing[p.stage].earliest.Load() != 0 {
				bell.ring() // so that it looks again, until none is missing
				turns.Go(func() error {
					searching.CompareAndSwap(false, p.repairPage(ctx, r))
					return nil
				})
			}
		}
		if _ = turns.Wait(); p.LowDisk() { // no turn fails
			wait.For(ctx, idleReviewEvery)
		}
	}
}

// repairPage fetches a replica's listed blobs that are due, and then a page of the unlisted. It reports whether it got to those.
func (p repairer) repairPage(ctx context.Context, r *replica) (searched bool) {
	due, search := r.reviewMissing(p.stage)
	if len(due) > 0 && p.fetchAll(ctx, r, due) {
		_, search = r.reviewMissing(p.stage)
	}
	if search = search && p.mayFetch() && ctx.Err() == nil; search {
		p.fetchAll(ctx, r, r.searchMissing(p.stage))
		r.reviewMissing(p.stage)
	}
	return search
}

func (p repairer) mayFetch() bool { return !p.LowDisk() && !p.givesWay(p.stage) }

// fetchAll fetches blobs in batches, as there is room. It reports whether it got to them all.
func (p repairer) fetchAll(ctx context.Context, r *replica, blobs []missingBlob) bool {
	// Current versions go first, and then those that will be kept the longest.
	slices.SortFunc(blobs, func(a, b missingBlob) int { return cmp.Compare(b.ended-1, a.ended-1) })
	var fetches sync.WaitGroup
	defer fetches.Wait()
	for len(blobs) > 0 {
		var ids []blob.ID
		var bytes int64
		for ; len(blobs) > 0 && (ids == nil || bytes+blobs[0].bytes <= p.stride.Bytes()); blobs = blobs[1:] {
			ids, bytes = append(ids, blobs[0].id), bytes+max(blobs[0].bytes, minBlobBytes)
		}
		if !p.mayFetch() || p.disk.Acquire(ctx, min(bytes, unsyncedBytes)) != nil {
			return false
		}
		fetches.Go(func() {
			defer p.disk.Release(min(bytes, unsyncedBytes))
			if err := p.fetch(ctx, r, ids, bytes); err != nil {
				p.Env.Logger.Debug("a body is still missing", "error", err)
			}
		})
	}
	return true
}

// fetch fetches one batch once there is room for it on the network, and stores it.
func (p repairer) fetch(ctx context.Context, r *replica, ids []blob.ID, bytes int64) error {
	weight := min(1+(bytes-1)*strideWeight/p.stride.Bytes(), stridesOnTheWay*strideWeight)
	if err := p.network.Acquire(ctx, weight); err != nil {
		return err
	}
	if !p.mayFetch() { // it has waited behind others
		p.network.Release(weight)
		return nil
	}
	sources, began := p.blobSources(r.number), time.Now()
	fetched, left, err := p.stager.Fetch(ctx, sources, ids, bytes)
	fetchedBytes := bytes * int64(len(fetched)) / int64(len(ids))
	p.stride.Took(fetchedBytes, time.Since(began))
	p.network.Release(weight)
	after := p.Directory.Map()
	partition := &after.Partitions[r.number]
	// Another node would be no better off with a blob that its sources lack.
	denied := errors.Is(err, staging.ErrNoBlob)
	if (len(fetched) > 0 || denied) && partition.Incoming == p.Self.ID || len(fetched) > 0 && after.Fills(p.Self.ID, r.number) {
		p.headway.advance()
	}
	if len(fetched) > 0 && p.stage == currentBlobs && inFirstStage(partition, r) {
		p.advanceFirstStage()
	}
	if len(fetched) > 0 {
		//sim:probe blob repaired
		if failure := p.stager.Keep(ctx, fetched); failure != nil {
			left, denied, err = ids, false, failure
		}
		r.suspectUnwanted(ids)
		p.countFetched(fetchedBytes)
	}
	left = slices.DeleteFunc(left, func(id blob.ID) bool {
		_, err := p.blobs.Get(id)
		return err == nil // the disk reads it again
	})
	byAll := denied && p.askedAll(r.number, sources)
	var lostTo cluster.Stamp
	_ = r.with(func() { // a replica that has gone misses nothing
		for _, id := range left {
			lostTo = later(lostTo, r.failed(id, denied, byAll))
		}
	})
	if lostTo.Position != 0 && p.moveHorizons(ctx, horizonMove{r, lostTo}) {
		p.Env.Logger.Warn("no node has the content of some old versions, so their partition's horizon has moved past them", "partition", r.number, "horizon", lostTo.Position)
		_ = r.with(func() { r.lostTo = max(r.lostTo, lostTo.Position) }) // likewise
	}
	return err
}

// suspectUnwanted leaves to the sweep those of some fetched blobs that were trimmed on their way, or whose replica has gone.
func (r *replica) suspectUnwanted(ids []blob.ID) {
	unwanted := ids
	_ = r.with(func() {
		unwanted = nil
		for _, id := range ids {
			if _, listed := r.listed(id); !listed {
				unwanted = append(unwanted, id)
			}
		}
	})
	for _, id := range unwanted {
		r.store.stager.Orphans.Suspect(id)
	}
}

// blobSources returns the addresses of the other nodes that may have a partition's blobs, and that the leader is hearing from. Its replicas come first.
func (s *Store) blobSources(partition int) []string {
	sources, m := s.router.Sources(partition, false), s.Directory.Map()
	for _, id := range m.BodyHolders(partition) {
		if id != s.Self.ID && !slices.Contains(m.Partitions[partition].Replicas, id) && !slices.Contains(s.Peer.Silent(), id) {
			sources = append(sources, m.Node(id).Address)
		}
	}
	return sources
}

// askedAll reports whether some sources are all the other nodes that may have a partition's blobs, but for those
// that are down and whose versions an operator has given up. Without a leader the node's map may not have them all.
func (s *Store) askedAll(partition int, sources []string) bool {
	_, led := s.Directory.Leader()
	m := s.Directory.Map()
	return led && !slices.ContainsFunc(m.BodyHolders(partition), func(id cluster.NodeID) bool {
		if slices.Contains(s.Peer.Silent(), id) {
			//sim:plant absent-holder-given-up insert return false
			return id != s.Self.ID && !m.GivenUp(id)
		}
		return id != s.Self.ID && !slices.Contains(sources, m.Node(id).Address)
	})
}

// failed puts off the next try for a blob. denied says that its sources all lack it, and byAll that no other node could have it.
// If the blob is an old version's and is lost, failed returns the horizon that would let the replica do without it.
func (r *replica) failed(id blob.ID, denied, byAll bool) (lostTo cluster.Stamp) {
	b, missing := r.listed(id)
	if !missing {
		return lostTo
	}
	m := &r.missing[b.stage()]
	// One round of denials proves little, since the sources are asked in turn, by a map that may be a moment old.
	lost := byAll && b.deniedByAll && b.pause == maxRepairPause
	if byAll {
		m.restUntil = time.Time{}
	}
	//sim:plant denied-body-given-up insert if denied && b.stage() == oldBlobs { r.doWithout(id); return lostTo }
	switch {
	case !denied:
	case b.attachment && r.giveUpAttachment(id, lost):
		return lostTo
	case b.stage() == oldBlobs && b.ended <= r.horizon.Position:
		//sim:probe body behind the horizon done without
		r.doWithout(id)
		return lostTo
	case b.stage() == oldBlobs && lost:
		var old oldChain
		r.get(r.supersededKey(id.Shard, b.ended), &old)
		lostTo = cluster.Stamp{Position: b.ended, Time: old.ended}
	case !byAll && len(m.listed) > r.store.maxListed():
		// An absent node may alone have millions. They make way for those that can be had.
		r.doWithout(id)
		r.leaveOut(b.stage(), tally{1, b.bytes, b.version})
		m.restUntil = time.Now().Add(searchRest)
		return lostTo
	}
	b.pause = min(max(2*b.pause, repairAfter), maxRepairPause)
	var rev Revision
	if lost && b.ended == 0 && !b.reported && r.revision(id.Shard, r.head(id.Shard), b.version, &rev) {
		reportLost(r.store.Env.Logger, rev.Shard)
		b.reported = true
	}
	b.due, b.denied, b.deniedByAll = time.Now().Add(b.pause), denied, byAll
	m.listed[id] = b
	return lostTo
}

// reportLost tells an operator what to do about a shard whose current content no node has.
func reportLost(logger *slog.Logger, shard string) {
	advice, names := "delete the shard with `readgate rm`, and then write it anew", []any{"shard", shard}
	if entry, inTrash := trash.ParseName(shard); inTrash {
		advice = "only its version in the trash is lost, so save any others that you need from `readgate trash list SHARD`, and run `readgate trash purge SHARD`"
		names = []any{"shard", entry.Shard, "version", entry.Version}
	} else if readgate.IsSystemShard(shard) { // the tokens, or their signers
		advice = "a node that has its current version in a file writes it anew, so start any node that is down, and if requests that need the shard still get 503, restore a backup"
	}
	logger.Error("no replica has this shard's content; "+advice, names...)
}
