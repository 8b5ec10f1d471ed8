// Package replica keeps a node's share of the sessions, key outcomes and shards.
//
// A replica is a projection of the sequencer's log: it applies its partition's
// events in order, and so holds the same as every other replica at the same
// position. The log is what makes an event durable, so replicas never sync on a
// request's path. They checkpoint at leisure, and the log is cut behind them.
// Any one replica can answer a query, and says as of which position.
//
// The one thing here that the log cannot rebuild is a blob: a whole body, which
// a gateway puts on a majority of a shard's replicas before it commits.
//
// This package has all that needs a replica's lock:
//
//	its state     replica.go, keys.go, pages.go, sessions.go, records.go, revisions.go, parts.go, names.go
//	what has gone tombstones.go, revive.go, usedkeys.go, spent.go, epochs.go, mend.go, migrate.go
//	applying      apply.go, progress.go, backlog.go, drain.go, catchup.go, checkpoint.go, bodies.go
//	answering     ask.go, view.go, shards.go, pasts.go, listing.go, snapshot.go
//	the record    logbook.go, logbooksearch.go, logbooktrim.go
//	placing       copy.go, spool.go, missing.go, stages.go, repair.go, rebuild.go, scrub.go
//	collecting    collect.go, prune.go, cutoff.go, horizon.go, trim.go, reach.go, sweep.go
//
// What only talks to other nodes is apart. Package route chooses whom to ask, package
// staging moves blobs, and package recovery copies a checkpoint.
package replica

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"readgate"
	"readgate/internal/base/cores"
	"readgate/internal/base/timing"
	"readgate/internal/consensus"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/cluster"
	"readgate/internal/core/sequencer"
	"readgate/internal/net/rpc"
	"readgate/internal/replica/recovery"
	"readgate/internal/replica/route"
	"readgate/internal/replica/staging"
	"readgate/internal/storage/arena"
	"readgate/internal/storage/blob"
	"readgate/internal/storage/paged"
	"readgate/internal/storage/pebbledb"
	"readgate/internal/storage/tombstone"
)

// A Sequencer puts a store's own events in the log. A *submit.Client is one.
type Sequencer interface {
	Submit(ctx context.Context, op *sequencer.Op, unwanted func() bool) (submit.Answer, error)
	Post(op *sequencer.Op)
	Tick() time.Duration
}

// Config is what a Store needs.
type Config struct {
	Self      cluster.Node
	Env       pebbledb.Env
	RPC       *rpc.Endpoint
	Directory *cluster.Directory
	Peer      *consensus.Peer
	Sequencer Sequencer
	Bodies    *arena.Arena // see bodies.go
	Budgets
}

// Budgets bound what a Store keeps. Sizes are for the whole node.
type Budgets struct {
	// MemoryBytes is for sessions and heads, and DatabaseBytes for Pebble's own memory.
	MemoryBytes, DatabaseBytes int64
	// SessionBytes is the disk for read logs. Past it the longest idle are pruned.
	SessionBytes int64
	// HistoryBytes is the disk for versions that are no longer current. Those that were replaced
	// within HistoryRetention may take more, up to MaxHistoryBytes; see reach.go.
	HistoryBytes, MaxHistoryBytes int64
	HistoryRetention              time.Duration
	// RecordBytes is the disk for the record of commits. Most of it is used only within HistoryRetention.
	RecordBytes int64
	// CheckpointEvery is the longest that a replica goes without a checkpoint.
	CheckpointEvery time.Duration
	// SegmentBytes is the size of the blob store's files; 0 is its default.
	SegmentBytes int64
}

// A Store is all of one node's replicas.
type Store struct {
	Config
	// While these are on, gateways refuse agents' commits, and their reads and resets.
	NoRoomForCommits, NoRoomForReads Shortage

	db      *pebble.DB
	blobs   *blob.Store
	flusher pebbledb.Flusher
	wipe    wipeState
	// pageFilters is the memory for finding records in pages.
	pageFilters paged.Budget

	tombstones *tombstone.Store

	// live holds the replicas that follow the log and answer queries. A set is
	// never changed: membership is held while it is replaced.
	live       atomic.Pointer[replicaSet]
	held       atomic.Int64 // the number of replicas in live
	membership sync.Mutex
	// applying is held while a stretch of the log is applied, and for a checkpoint.
	applying     sync.Mutex
	applied      appliedMark
	logTime      atomic.Int64
	appliedBytes atomic.Int64
	passers      passers
	loadedBytes  atomic.Int64 // the sum of the replicas'
	keptBytes    atomic.Int64 // likewise
	freeBytes    atomic.Int64 // of the disk
	historyLimit atomic.Value // the HistoryLimit that was last met
	// backlogs guards every replica's backlog. It is taken after a replica's mutex, and only briefly.
	backlogs     sync.Mutex
	fullBacklogs fullBacklogs
	squeezer     squeezer
	// cycle is where the present cycle of checkpoints began, and wakeKeepAt the Store.cycleUsed at which the next one is due.
	cycle      atomic.Pointer[cycle]
	wakeKeepAt atomic.Int64
	// saveNow ends the cycle of checkpoints without its pauses.
	saveNow atomic.Bool
	bells   bells

	lastWrites  lastWrites
	unnamed     unnamedBlobs
	router      *route.Router
	listings    listings
	recordTurns *semaphore.Weighted
	scanCores   *semaphore.Weighted

	stager   *staging.Stager
	copies   recovery.Sender
	headway  headway
	rebuild  rebuildMeter
	stride   route.Stride
	holds    holds
	losses   losses
	searches [cluster.MaxPartitions]searches
	// firstStageAdvanced is when the node last fetched something for a copy's first stage; see stages.go.
	firstStageAdvanced atomic.Pointer[time.Time]
	// hasFilled is set once the node has had a copy of each of its partitions.
	hasFilled atomic.Bool
	// coresAreScarce is cores.Scarce, but in a test.
	coresAreScarce func() bool
	// droppedSheetBytes have been dropped since reclaimSheets was last told. Store.collectAll owns it.
	droppedSheetBytes int64
	// unknownLosses counts the times that blobs have gone from the disk, with their IDs.
	unknownLosses atomic.Int64
	claims        [cluster.MaxPartitions]blob.Claim // the last of each partition; see sweep.go

	running context.Context // until Stop
	stop    context.CancelFunc
	workers sync.WaitGroup
}

// The store's subdirectories.
const (
	BlobsDir    = "blobs"
	DatabaseDir = "partitions" // holds everything else
)

func openDatabase(env pebbledb.Env, memoryBytes int64) (*pebble.DB, error) {
	return pebbledb.Open(env.In(DatabaseDir), databaseOptions(memoryBytes))
}

func databaseOptions(memoryBytes int64) *pebble.Options {
	options := &pebble.Options{
		DisableWAL:   true, // the sequencer's log is the write-ahead log
		CacheSize:    memoryBytes,
		MemTableSize: uint64(memoryBytes / 4), MemTableStopWritesThreshold: 4,
		// Requests seldom read the database, so it is tuned to rewrite little.
		L0CompactionThreshold: 16, L0StopWritesThreshold: 1000,
		// Records in lower levels stay on disk after their deletion, until the base level is full.
		LBaseMaxBytes:              512 << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
	}
	options.Experimental.ReadSamplingMultiplier, options.Experimental.SpanPolicyFunc = -1, endOfSpan
	// Nearly all that is written is deleted later, so deletions say nothing of which tables are worth compacting.
	options.Experimental.TombstoneDenseCompactionThreshold = -1
	// Pages stay in the file of their flush, and only their keys are compacted. A file goes once none of its pages is left.
	// The emptiest are rewritten only if over half of all these files is garbage.
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: int(min(maxPageBytes/4, 1+memoryBytes>>10)), TargetGarbageRatio: 0.5,
			// Pages that stay for this many flushes, or five hours, are joined in larger files. A quiet node would have millions.
			MaxBlobReferenceDepth: int(min(2048, 1+memoryBytes>>14)),
		}
	}
	// A scan takes a third as long as with Pebble's blocks of 4 KiB, and a lookup no longer.
	options.Levels[0].FilterPolicy, options.Levels[0].BlockSize = bloom.FilterPolicy(10), 16<<10
	// Tables are small while the database is, and large enough later for all to stay open.
	copy(options.TargetFileSizes[:], []int64{8 << 20, 8 << 20, 32 << 20, 128 << 20, 256 << 20, 256 << 20, 256 << 20})
	// Pages shrink by a quarter. Tables have mostly hashes, and are read more often.
	compression := *block.NoCompression
	compression.Name, compression.ValueBlocks = "Values", block.FastestCompression.ValueBlocks
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.UniformDBCompressionSettings(&compression) })
	return options
}

// partitionsPerSpan is how many partitions may share one of Pebble's tables.
const partitionsPerSpan = 64

// endOfSpan makes all tables end at the same few keys, so that a compaction takes one span of partitions.
// Every flush has keys of every partition. If their tables overlapped at random, one compaction would
// take nearly the whole database, and hold it on disk twice. See journal/soak.md.
func endOfSpan(start []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
	for _, boundsOf := range allBounds {
		for first := 0; first < cluster.MaxPartitions; first += partitionsPerSpan {
			if lower, _ := boundsOf(first); bytes.Compare(lower, start) > 0 {
				return pebble.SpanPolicy{}, lower, nil
			}
		}
	}
	return pebble.SpanPolicy{}, nil, nil
}

// Open loads the replicas on disk and registers the store's handlers. Call Start
// once the endpoint has started.
func Open(cfg Config) (*Store, error) {
	s := &Store{Config: cfg, lastWrites: newLastWrites(cfg.MemoryBytes), bells: newBells(), fullBacklogs: newFullBacklogs()}
	s.applied.peer = cfg.Peer
	s.running, s.stop = context.WithCancel(context.Background())
	s.coresAreScarce = cores.Scarce
	s.listings = listings{pages: map[listing]keptPage{}, budgetBytes: cfg.MemoryBytes / listingShare}
	s.scanCores = semaphore.NewWeighted(allScanCores)
	s.recordTurns = semaphore.NewWeighted(recordTurns)
	s.cycle.Store(new(cycle))
	s.pageFilters.Bytes = cfg.MemoryBytes / pageFilterShare
	s.router = &route.Router{Self: cfg.Self, RPC: cfg.RPC, Directory: cfg.Directory, Silent: cfg.Peer.Silent, Local: s.answersFor}
	err := s.openTombstones()
	if err != nil {
		return nil, err
	}
	if s.db, err = pebbledb.Open(cfg.Env.In(DatabaseDir), s.wipe.database.Attach(databaseOptions(cfg.DatabaseBytes))); err != nil {
		return nil, err
	}
	s.blobs, err = blob.Open(blob.Options{
		FS: cfg.Env.FS, Dir: cfg.Env.In(BlobsDir).Dir, Logger: cfg.Env.Logger, Fatal: cfg.Env.Fatal, SegmentBytes: cfg.SegmentBytes,
		Lost: s.lost, LostUnknown: s.lostUnknown, Tick: cfg.Sequencer.Tick,
	})
	if err != nil {
		return nil, errors.Join(err, s.db.Close())
	}
	s.stager = staging.New(staging.Config{Self: cfg.Self, RPC: cfg.RPC, Directory: cfg.Directory, Blobs: s.blobs, Arrived: s.takeInBlob, Stored: s.bells.sweep.ring, Staged: WiperOf(s).noteStaged,
		GiveWay: s.giveWay})
	s.live.Store(new(replicaSet))
	if err := s.loadReplicas(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	if err := errors.Join(s.prepareCopies(), s.migrateTombstones()); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.noteDisk() // before the first heartbeat, on which the node may be made a member
	s.stager.Orphans.SuspectAll()
	s.bells.sweep.ring()
	s.serveQueries()
	s.NoRoomForCommits.init(&s.Config, rpc.Plea, cluster.OldestVersion, staging.TooFullForCommits)
	s.NoRoomForReads.init(&s.Config, rpc.LastPlea, 10, staging.TooFullForReads)
	s.copies.Serve(s.RPC, s.tombstones, s.pinForCopy, s.giveWay)
	return s, nil
}

// loadReplicas puts those on disk in service. With millions of shards that takes seconds of CPU.
func (s *Store) loadReplicas() error {
	var loading errgroup.Group
	loading.SetLimit(copyWorkers)
	for number := range cluster.MaxPartitions {
		loading.Go(func() error {
			r, err := s.loadReplica(number)
			if err == nil && r != nil {
				r.saved.Store(r.at.index)
				s.publish(r)
			}
			return err
		})
	}
	return loading.Wait()
}

// Start begins the store's background work.
func (s *Store) Start() {
	for _, work := range []func(context.Context){s.follow, s.keep, s.collectAll, s.warmAll, s.fillBodies, s.keepTombstones, s.place, s.repair, s.measureRebuilds, s.scrub, s.countLosses, s.sweep, s.NoRoomForCommits.plead, s.NoRoomForReads.plead, s.reclaimSheets} {
		s.workers.Go(func() { work(s.running) })
	}
	for range drainers {
		s.workers.Go(func() { s.fullBacklogs.drain(s.running) })
	}
}

// Stop ends the background work.
func (s *Store) Stop() {
	s.stop()
	s.workers.Wait()
}

// Close saves the replicas and closes the store. Nothing may be using it.
func (s *Store) Close() error {
	s.copies.CloseOlder(0)
	s.unnamed.clear()
	for _, r := range s.replicas() {
		_, _ = r.checkpoint() // a failure has been reported, and the log still has the events
		r.close()
	}
	return errors.Join(s.db.Flush(), s.db.Close(), s.blobs.Close())
}

// replicas returns the live replicas.
func (s *Store) replicas() (live []*replica) {
	for _, r := range s.live.Load() {
		if r != nil {
			live = append(live, r)
		}
	}
	return live
}

// local returns this node's replica of an ID's partition, if it has one that has applied a position.
func (s *Store) local(id readgate.ID, atLeast readgate.Position) *replica {
	m := s.Directory.Map()
	if m == nil { // it has just started on an empty disk
		return nil
	}
	if r := s.live.Load()[m.PartitionOf(id)]; r != nil && r.position() >= atLeast {
		return r
	}
	return nil
}

func (s *Store) publish(r *replica) {
	s.membership.Lock()
	defer s.membership.Unlock()
	next := *s.live.Load()
	next[r.number] = r
	s.live.Store(&next)
	s.held.Add(1)
	s.bells.follow.ring()
	s.bells.warm.ring()
	for _, bell := range s.bells.repair {
		bell.ring()
	}
}

// withdraw takes a replica out of service. Its last checkpoint stays on disk.
func (s *Store) withdraw(r *replica) {
	s.membership.Lock()
	defer s.membership.Unlock()
	r.close() // first, since it shares its progress with replicas that go on
	if next := *s.live.Load(); next[r.number] == r {
		next[r.number] = nil
		s.live.Store(&next)
		s.held.Add(-1)
	}
	s.bells.place.ring()
}

// share returns one replica's part of a budget.
func (s *Store) share(budget int64) int64 {
	held := s.held.Load()
	if m := s.Directory.Map(); m != nil { // a node that is still filling up must not be generous
		held = max(held, int64(len(m.Partitions)*m.Settings.Replicas/len(m.Nodes)))
	}
	return budget / max(1, held)
}

func (s *Store) lagging() bool { return s.lag() > timing.LagAllowed }

func (s *Store) lag() time.Duration {
	return s.Directory.Stamp().Time - time.Duration(s.logTime.Load())
}

// answersFor reports whether this node has an up-to-date replica of a partition.
func (s *Store) answersFor(partition int) bool {
	return s.live.Load()[partition] != nil && !s.lagging()
}

// Stager returns what puts blobs on their shards' replicas.
func (s *Store) Stager() *staging.Stager { return s.stager }

// LowDisk reports whether the disk is so full that the node takes no more bodies.
func (s *Store) LowDisk() bool { return s.stager.LowDisk() }

// HoldsAll reports whether this node has an up-to-date replica of every partition,
// so that no query need wait for another.
func (s *Store) HoldsAll() bool {
	m := s.Directory.Map() // the leader may answer a new node before it has one
	return m != nil && int(s.held.Load()) == len(m.Partitions) && !s.lagging()
}

// Holdings fills in what a report says about partitions. It answers to the node's
// present map, which is no earlier than the one whose epoch is in the report.
func (s *Store) Holdings(report *cluster.Report) {
	m := s.Directory.Map()
	s.reportBlocked(report)
	report.Full, report.Lags = s.stager.Full(), s.lag() > timing.LagAllowed/2
	for _, r := range s.replicas() {
		saved := r.saved.Load()
		if saved == 0 {
			continue
		}
		if report.Stored.Add(r.number); report.Durable == 0 || saved < report.Durable {
			report.Durable = saved
		}
		switch {
		case m == nil:
		case r.vouches(oldBlobs, &m.Partitions[r.number]):
			report.Whole.Add(r.number)
		case r.vouches(currentBlobs, &m.Partitions[r.number]):
			report.Current.Add(r.number)
		}
		if r.stranded() && r.tombstones.Whole() {
			report.Stranded = append(report.Stranded, r.number)
		}
	}
	report.Stuck = m != nil && s.headway.review(m, s.Self.ID, report.Whole)
}

// vouches reports whether, up to a stage, the replica has all from before its assignment. Unless it is a newcomer, it must also have all that it knows of.
func (r *replica) vouches(upTo stage, p *cluster.Partition) bool {
	t := r.assigned(p)
	return t != nil && r.tombstones.Whole() && r.complete(upTo, t.since) && (p.Incoming == r.store.Self.ID || r.complete(upTo, r.position()))
}

// Usage is what a store holds.
type Usage struct {
	Partitions                 int
	SessionBytes, HistoryBytes int64
	DatabaseBytes, BlobBytes   int64
	MissingBlobs               int
	Applied                    readgate.Position
	History                    Reach
}

// Usage returns the store's present size.
func (s *Store) Usage() Usage {
	u := Usage{
		DatabaseBytes: pebbledb.DiskBytes(s.db), BlobBytes: s.blobs.DiskBytes(),
		Applied: readgate.Position(s.applied.Get()),
	}
	var latest cluster.Stamp
	var away, lost bool
	for _, r := range s.replicas() {
		_ = r.with(func() { // a replica that has just gone counts for nothing
			latest = later(latest, r.horizon)
			u.Partitions++
			u.SessionBytes += r.at.sessionBytes
			u.HistoryBytes += r.at.historyBytes
			blobs, _ := r.lacking()
			u.MissingBlobs += int(blobs)
			away, lost = away || r.missing[oldBlobs].awaitsAbsent(), lost || r.lostTo > r.trimmed.Position
		})
	}
	u.History = s.reach(latest)
	u.History.Away, u.History.Lost = away, lost
	return u
}
