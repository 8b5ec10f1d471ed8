package replica

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/replica/staging"
	"readgate/internal/storage/blob"
)

const (
	// repairAfter leaves a blob that is on its way from a gateway time to arrive.
	// It is also the pause after a first failure, which doubles up to maxRepairPause.
	repairAfter, maxRepairPause = 100 * time.Millisecond, 2 * time.Second
	repairWorkers               = 64
	// repairBytes bounds the blobs on their way here, but for a single larger one.
	// Commits' blobs, and the acknowledgements of them, wait behind those.
	repairBytes = 1 << 20
)

// A missingBlob starts a chain that the replica keeps, or is an attachment, and is not on this node.
type missingBlob struct {
	id      blob.ID
	version readgate.Position // the one that names it
	bytes   int64
	// ended is the version that superseded the chain, or 0 while it is the shard's current one.
	ended readgate.Position

	due      time.Time     // for the next try
	pause    time.Duration // before that
	denied   bool          // by its sources, at the last try
	reported bool          // the log says that no replica has it
}

func (r *replica) miss(b missingBlob) {
	r.missing[b.id] = b
	r.store.bells.repair.ring()
	if earliest := r.earliestMissing.Load(); earliest == 0 || uint64(b.version) < earliest {
		r.earliestMissing.Store(uint64(b.version))
	}
}

// need notes that a chain's blob is missing, if it is.
func (r *replica) need(ch *chain, ended readgate.Position) {
	if ch.staged && !r.store.blobs.Has(ch.blob) {
		r.miss(missingBlob{id: ch.blob, version: ch.links[0].version, bytes: ch.bytes, ended: ended})
	}
}

// needHistory notes the missing blobs of the old versions that the database has.
func (r *replica) needHistory() {
	var old oldChain
	r.scan(r.store.db, r.key(superseded), r.key(superseded+1), func(key, value []byte) bool {
		if r.decode(value, &old) {
			r.need(&old.chain, endOf(key))
		}
		return r.err == nil
	})
}

// A repairJob is a missing blob and the replica that needs it.
type repairJob struct {
	*replica
	missingBlob
}

// stillMissing forgets the missing blobs that have arrived, and adds those to fetch to jobs.
func (r *replica) stillMissing(jobs []repairJob) []repairJob {
	_ = r.with(func() { // a replica that has gone misses nothing
		var earliest uint64
		now, denied := time.Now(), true
		for id, b := range r.missing {
			if r.store.blobs.Has(id) {
				delete(r.missing, id)
				continue
			}
			if earliest == 0 || uint64(b.version) < earliest {
				earliest = uint64(b.version)
			}
			if denied = denied && b.denied; now.After(b.due) {
				jobs = append(jobs, repairJob{r, b})
			}
		}
		r.earliestMissing.Store(earliest)
		r.stranded.Store(earliest != 0 && denied)
	})
	return jobs
}

// repair fetches from peers the blobs that this node lacks, until ctx ends.
func (s *Store) repair(ctx context.Context) {
	room := semaphore.NewWeighted(repairBytes)
	for s.bells.repair.await(ctx) && wait.For(ctx, reviewEvery) {
		if s.Directory.Map() == nil || s.lagging() {
			s.bells.repair.ring()
			continue // what it lacks may have been trimmed by the time it has caught up
		}
		var jobs []repairJob
		for _, r := range s.replicas() {
			if r.hasShelved.Load() {
				s.bells.repair.ring()
				r.unshelve()
			}
			if r.earliestMissing.Load() != 0 {
				s.bells.repair.ring() // so that it looks again, until none is missing
				jobs = r.stillMissing(jobs)
			}
		}
		if s.LowDisk() {
			wait.For(ctx, idleReviewEvery)
			continue
		}
		// Current versions go first, and then those that will be kept the longest.
		slices.SortFunc(jobs, func(a, b repairJob) int { return cmp.Compare(b.ended-1, a.ended-1) })
		var fetches errgroup.Group
		fetches.SetLimit(repairWorkers)
		for _, job := range jobs {
			if s.LowDisk() || ctx.Err() != nil {
				break
			}
			fetches.Go(func() error { return s.repairBlob(ctx, job, room) })
		}
		if err := fetches.Wait(); err != nil {
			s.Env.Logger.Debug("a body is still missing", "error", err)
		}
	}
}

// repairBlob fetches a blob once there is room for it on the network, and stores it.
func (s *Store) repairBlob(ctx context.Context, job repairJob, room *semaphore.Weighted) error {
	bytes := min(job.bytes, repairBytes)
	if err := room.Acquire(ctx, bytes); err != nil {
		return err
	}
	sources := s.router.Sources(job.number, false)
	fetched, err := s.stager.Fetch(ctx, sources, job.id)
	// Another node would be no better off with a blob that its sources lack.
	if (err == nil || errors.Is(err, staging.ErrNoBlob)) && s.Directory.Map().Partitions[job.number].Incoming == s.Self.ID {
		s.headway.advance()
	}
	if room.Release(bytes); err == nil {
		err = s.keepFetched(ctx, fetched)
	}
	if err == nil {
		return nil
	}
	if _, err := s.blobs.Get(job.id); err == nil {
		return nil // the disk reads it again
	}
	down := s.down(job.number, sources)
	denied := errors.Is(err, staging.ErrNoBlob)
	// A majority that is down may be the one that stored it. A replica then goes on waiting, so that no move
	// starts from its copy. A newcomer need not: its move began with half of the replicas, or with a whole one.
	p := &s.Directory.Map().Partitions[job.number]
	enough := (len(sources) > 0 || down == 0) && (2*down <= len(p.Replicas) || p.Incoming == s.Self.ID)
	job.failed(denied && enough, denied && down == 0)
	return err
}

// down counts a partition's replicas that are neither this node nor among some sources.
func (s *Store) down(partition int, sources []string) int {
	all := s.Directory.Map().Partitions[partition].Replicas
	if slices.Contains(all, s.Self.ID) {
		return len(all) - len(sources) - 1
	}
	return len(all) - len(sources)
}

// unshelve counts the shelved blobs as missing again, if every replica can now be asked.
func (r *replica) unshelve() {
	if r.store.down(r.number, r.store.router.Sources(r.number, true)) > 0 {
		return
	}
	_ = r.with(func() { // a replica that has gone misses nothing
		for _, b := range r.shelved {
			r.miss(b)
		}
		clear(r.shelved)
		r.hasShelved.Store(false)
	})
}

func (s *Store) keepFetched(ctx context.Context, fetched *staging.Blob) error {
	stored := make(chan error, 1)
	//sim:probe blob repaired
	s.stager.Put(fetched, func(err error) { stored <- err })
	select {
	case err := <-stored:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// failed puts off the next try. It is told whether enough replicas are up and have all said that they lack
// the blob, and whether none is down. Each trims history by itself, so an old version may
// be gone for good. If one that is down may have it, it is shelved: that holds up no move, since the node may never be back.
func (job repairJob) failed(denied, byAll bool) {
	r := job.replica
	_ = r.with(func() { // a replica that has gone misses nothing
		b, missing := r.missing[job.id]
		if !missing {
			return
		}
		if denied && job.ended != 0 {
			if delete(r.missing, b.id); !byAll {
				r.shelved[b.id] = b
				r.hasShelved.Store(true)
			}
			return
		}
		b.pause = min(max(2*b.pause, repairAfter), maxRepairPause)
		var rev Revision
		if byAll && b.ended == 0 && b.pause == maxRepairPause && !b.reported && r.revision(b.id.Shard, r.head(b.id.Shard), b.version, &rev) {
			r.store.Env.Logger.Error("no replica has this shard's content; delete the shard with `readgate rm`, and then write it anew", "shard", rev.Shard)
			b.reported = true
		}
		b.due, b.denied = time.Now().Add(b.pause), denied
		r.missing[b.id] = b
	})
}
