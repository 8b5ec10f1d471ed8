package tombstone

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"readgate/internal/base/wait"
	"readgate/internal/core/cluster"
	"readgate/internal/storage/pebbledb"
	"readgate/internal/storage/room"
)

// Options describe a node's store.
type Options struct {
	pebbledb.Env
	// MemoryBytes is for all sets' pending marks and filters. The more there is, the less often old runs are rewritten.
	MemoryBytes int64
}

// A Store has a node's files of tombstones, and merges them.
type Store struct {
	Options
	woken chan struct{}

	// mu is taken after a set's.
	mu         sync.Mutex
	sets       []*Set // a list is never changed
	holds      map[string]int
	parked     map[int][]File // by partition
	superseded []File         // to be released after the next flush
	unheld     []string
	// naming is held while files are deleted. It is taken before mu.
	naming sync.Mutex

	reads     atomic.Int64
	growth    growth
	keptFiles atomic.Int64
	hasOld    atomic.Bool
}

// Open lists the store's files. It reads none, so it takes no longer as they grow.
func Open(options Options) (*Store, error) {
	s := &Store{Options: options, woken: make(chan struct{}, 1), holds: map[string]int{}, parked: map[int][]File{}}
	s.growth.begin()
	return s, s.list()
}

// Of MemoryBytes, pending marks get one part in pendingShare, and filters the rest.
const pendingShare = 4

// pendingLimit is the most pending marks that a set keeps for long. More would make lookups and starts slower.
func (s *Store) pendingLimit() int {
	return int(min(32<<10, s.MemoryBytes/pendingShare/8/cluster.MaxPartitions))
}

// youngLimit is how many marks the filters have room for, with an eighth to spare.
func (s *Store) youngLimit() int64 {
	return (s.MemoryBytes - s.MemoryBytes/pendingShare) * 7 / filterBitsPerMark
}

func (s *Store) enter(set *Set) {
	s.mu.Lock()
	s.sets = append(slices.Clip(s.sets), set)
	s.mu.Unlock()
	s.Drop(set.partition)
	s.wake()
}

// leave takes a set out of the store, which takes over the hold on its saved files.
func (s *Store) leave(set *Set, named []File) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sets = slices.DeleteFunc(slices.Clone(s.sets), func(other *Set) bool { return other == set })
	s.parked[set.partition] = append(s.parked[set.partition], named...)
}

func (s *Store) allSets() []*Set {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sets
}

// eachShelf calls visit on every set's shelves, under that set's mutex.
func (s *Store) eachShelf(visit func(*Set, *shelf)) {
	for _, set := range s.allSets() {
		set.mu.Lock()
		for _, sh := range set.shelves {
			visit(set, sh)
		}
		set.mu.Unlock()
	}
}

func (s *Store) wake() {
	select {
	case s.woken <- struct{}{}:
	default:
	}
}

const (
	// restBetween keeps a wake-up for each checkpoint from costing a pass over all sets.
	restBetween = 100 * time.Millisecond
	retryAfter  = time.Second
)

// Run tidies and scrubs the store until ctx ends. It calls damaged, which must not block, while a set has a hole.
func (s *Store) Run(ctx context.Context, damaged func()) {
	var scrubbing sync.WaitGroup
	defer scrubbing.Wait()
	scrubbing.Go(func() { s.scrub(ctx) })
	for rest := time.Duration(0); wait.For(ctx, rest); {
		select {
		case <-s.woken:
		case <-ctx.Done():
		}
		rest = restBetween
		err := s.Tidy(ctx)
		if slices.ContainsFunc(s.allSets(), func(set *Set) bool { return !set.Whole() }) {
			damaged()
		}
		switch {
		case err == nil || ctx.Err() != nil:
		case errors.Is(err, room.ErrPutOff), errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EMFILE), errors.Is(err, syscall.ENFILE):
			s.Logger.Warn("tombstones cannot be filed for now", "error", err)
			rest = retryAfter
			s.wake()
		default:
			s.Fatal(err)
			return
		}
	}
}
