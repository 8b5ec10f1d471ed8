//go:build linux

package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"readgate"
	"readgate/internal/blob"
)

// pebbleStore is the blob store on Pebble, with the same pacing of syncs.
type pebbleStore struct {
	db        *pebble.DB
	bornFirst bool
	wake      chan struct{}
	stopped   chan struct{}

	mu      sync.Mutex
	has     map[blob.ID]struct{}
	puts    []pebblePut
	deletes []blob.ID
	bytes   int
}

type pebblePut struct {
	id   blob.ID
	data []byte
	done func(error)
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func openPebble(dir string, separate, bornFirst bool) (*pebbleStore, error) {
	o := &pebble.Options{
		FormatMajorVersion:          pebble.FormatNewest,
		Logger:                      quiet{pebble.DefaultLogger},
		CacheSize:                   256 << 20, // the memtables are charged to it
		MemTableSize:                64 << 20,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       100,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
	}
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: separate, MinimumSize: 1024, MaxBlobReferenceDepth: 10,
			RewriteMinimumAge: time.Second, TargetGarbageRatio: 0.33,
		}
	}
	db, err := pebble.Open(dir, o)
	if err != nil {
		return nil, err
	}
	s := &pebbleStore{db: db, bornFirst: bornFirst, has: map[blob.ID]struct{}{}, wake: make(chan struct{}, 1), stopped: make(chan struct{})}
	it, err := db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	for it.First(); it.Valid(); it.Next() {
		k := it.Key()[8:]
		s.has[blob.ID{Shard: readgate.ID(k), Born: time.Duration(binary.BigEndian.Uint64(k[16:])), Nonce: binary.BigEndian.Uint64(k[24:])}] = struct{}{}
	}
	go s.write()
	return s, it.Close()
}

func (s *pebbleStore) key(id blob.ID) []byte {
	k := make([]byte, 8, 40)
	if s.bornFirst {
		binary.BigEndian.PutUint64(k, uint64(id.Born))
	}
	k = binary.BigEndian.AppendUint64(append(k, id.Shard[:]...), uint64(id.Born))
	return binary.BigEndian.AppendUint64(k, id.Nonce)
}

func (s *pebbleStore) Put(id blob.ID, data []byte, done func(error)) {
	s.mu.Lock()
	if s.bytes > 128<<20 {
		s.mu.Unlock()
		done(blob.ErrBusy)
		return
	}
	s.puts, s.bytes = append(s.puts, pebblePut{id, data, done}), s.bytes+len(data)
	s.mu.Unlock()
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *pebbleStore) write() {
	defer close(s.stopped)
	b := s.db.NewBatch(pebble.WithMaxRetainedSizeBytes(16 << 20))
	for range s.wake {
		began := time.Now()
		s.mu.Lock()
		puts, deletes := s.puts, s.deletes
		s.puts, s.deletes, s.bytes = nil, nil, 0
		s.mu.Unlock()
		for _, id := range deletes {
			must(b.Delete(s.key(id), nil))
		}
		for group := range slices.Chunk(puts, 256) {
			for _, p := range group {
				must(b.Set(s.key(p.id), p.data, nil))
			}
			must(b.Commit(pebble.Sync))
			b.Reset()
			s.mu.Lock()
			for _, p := range group {
				s.has[p.id] = struct{}{}
			}
			s.mu.Unlock()
			for _, p := range group {
				p.done(nil)
			}
		}
		time.Sleep(3*time.Millisecond - time.Since(began))
	}
}

func (s *pebbleStore) Get(id blob.ID) ([]byte, error) {
	v, c, err := s.db.Get(s.key(id))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, blob.ErrNotFound
	} else if err != nil {
		return nil, err
	}
	return bytes.Clone(v), c.Close()
}

func (s *pebbleStore) Delete(id blob.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.has, id)
	s.deletes = append(s.deletes, id)
}

func (s *pebbleStore) IDs() []blob.ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.has))
}

func (s *pebbleStore) DiskBytes() int64 { return int64(s.db.Metrics().DiskSpaceUsage()) }

func (s *pebbleStore) Close() error {
	close(s.wake)
	<-s.stopped
	return s.db.Close()
}
