// Package bundles keeps a holder's bundles on disk, and the newest in memory too.
//
// A bundle lives about as long as an entry of the log, so it goes into the same kind of files: written once, synced
// with whatever else is waiting, and used again. Unlike the log, the store need not know what it has lost.
// The log names every bundle that counts, with its checksum, so damage costs only the bundles that it touches.
package bundles

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"readgate/internal/core/bundle"
	"readgate/internal/storage/blob"
	"readgate/internal/storage/pebbledb"
	"readgate/internal/storage/raftlog"
)

// A Store is the bundles in one directory. It is safe for concurrent use.
type Store struct {
	env        pebbledb.Env
	blobs      *blob.Store
	cacheBytes int

	mu         sync.Mutex
	ids        []blob.ID // all that may be on disk
	fresh      map[blob.ID][]byte
	freshOrder []blob.ID // oldest first
	freshBytes int
}

// Open opens the store, or makes an empty one. It keeps about cacheBytes of the newest bundles in memory.
func Open(env pebbledb.Env, cacheBytes int, segmentBytes int64) (*Store, error) {
	blobs, err := raftlog.OpenSegments(env, segmentBytes)
	if err != nil {
		return nil, err
	}
	return &Store{env: env, blobs: blobs, cacheBytes: cacheBytes, ids: blobs.IDs(), fresh: map[blob.ID][]byte{}}, nil
}

// Close finishes the queued writes and closes the files.
func (s *Store) Close() error { return s.blobs.Close() }

func idOf(name *bundle.Name) blob.ID {
	id := blob.ID{Born: name.Born, Nonce: name.Number}
	binary.BigEndian.PutUint64(id.Shard[:], name.Relay)
	binary.BigEndian.PutUint64(id.Shard[8:], name.Checksum)
	return id
}

// Put stores a new bundle, whose bytes must never change. It does not block. It calls synced, which must not
// block either, once the bundle is durable. A disk that is far behind drops the bundle, and one that fails stops the node.
func (s *Store) Put(name *bundle.Name, data []byte, synced func()) {
	s.remember(idOf(name), data)
	s.write(idOf(name), data, synced)
}

// Mend is Put for an old bundle, in place of any copy that cannot be read. It is not kept in memory.
func (s *Store) Mend(name *bundle.Name, data []byte, synced func()) {
	if !s.Sound(name) {
		s.blobs.Delete(idOf(name))
	}
	s.write(idOf(name), data, synced)
}

func (s *Store) write(id blob.ID, data []byte, synced func()) {
	//sim:plant bundle-acknowledged-unsynced insert synced()
	s.blobs.Put(id, data, func(err error) {
		switch {
		case err == nil:
			synced()
		case !errors.Is(err, blob.ErrBusy) && !errors.Is(err, blob.ErrTooLarge) && !errors.Is(err, blob.ErrClosed):
			s.env.Fatal(err)
		}
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ids = append(s.ids, id)
}

func (s *Store) remember(id blob.ID, data []byte) {
	const bytesBesides = 160
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, known := s.fresh[id]; known {
		return
	}
	s.fresh[id], s.freshOrder = data, append(s.freshOrder, id)
	for s.freshBytes += bytesBesides + len(data); s.freshBytes > s.cacheBytes; s.freshOrder = s.freshOrder[1:] {
		s.freshBytes -= bytesBesides + len(s.fresh[s.freshOrder[0]])
		delete(s.fresh, s.freshOrder[0])
	}
}

func (s *Store) recall(id blob.ID) ([]byte, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	data, found := s.fresh[id]
	return data, found
}

// Get returns a bundle, even one that is not synced yet. The caller must not change it.
func (s *Store) Get(name *bundle.Name) (data []byte, found bool) {
	if data, found = s.recall(idOf(name)); found {
		return data, true
	}
	data, err := s.blobs.Get(idOf(name))
	return data, err == nil
}

// JustSynced reports whether a bundle has lately been made durable. It needs no disk.
func (s *Store) JustSynced(name *bundle.Name) bool {
	_, fresh := s.recall(idOf(name))
	return fresh && s.blobs.Has(idOf(name))
}

// Sound reports whether a bundle is durable. Unless it has just been synced, it is read back to see.
func (s *Store) Sound(name *bundle.Name) bool {
	if s.JustSynced(name) {
		return true
	}
	_, err := s.blobs.Get(idOf(name))
	return err == nil
}

// Syncing reports whether a bundle is on its way to the disk.
func (s *Store) Syncing(name *bundle.Name) bool {
	return s.blobs.Await(idOf(name), func(error) {}) && !s.blobs.Has(idOf(name))
}

// Expire deletes the bundles that were born before a log time. A restart may bring some back.
func (s *Store) Expire(bornBefore time.Duration) {
	var expired []blob.ID
	s.mu.Lock()
	s.ids = slices.DeleteFunc(s.ids, func(id blob.ID) bool {
		if id.Born < bornBefore {
			expired = append(expired, id)
		}
		return id.Born < bornBefore
	})
	s.mu.Unlock()
	for _, id := range expired {
		//sim:probe bundle expired
		s.blobs.Delete(id)
	}
}

// Wipe returns once all the present bundles have expired, and their files have gone.
func (s *Store) Wipe(ctx context.Context) error {
	if err := s.blobs.Doom(ctx, nil); err != nil {
		return err
	}
	return s.blobs.AwaitWiped(ctx)
}

// Empty reports whether the store has no bundle left to expire.
func (s *Store) Empty() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.ids) == 0
}

// DiskBytes returns the size of the store's files, without most of those that are kept for reuse.
func (s *Store) DiskBytes() int64 { return s.blobs.NeededBytes() }
