// Package blob keeps byte strings that never change: the whole bodies that gateways
// stage on this node and, in a store of their own, the records of the Raft log.
//
// It promises that a blob whose Put succeeded survives a power loss, and that
// Get never returns bytes other than those that were put. Damage to a file
// loses only the blobs that it touches. A Delete is not durable: Open may bring
// deleted blobs back, and the caller sweeps them again.
//
// Blobs are appended to segment files and found through a table in memory (table.go). Two
// goroutines do all the writing: the writer (writer.go) appends and syncs in
// groups, and the compactor (compact.go) empties the sparsest segments through it.
package blob

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/core/event"
)

// The errors of a store that is working as it should.
var (
	ErrNotFound  = errors.New("blob: not found")
	ErrBusy      = errors.New("blob: too many puts are waiting for the disk")
	ErrTooLarge  = errors.New("blob: too large")
	ErrWouldWait = errors.New("blob: not in the page cache")
	ErrClosed    = errors.New("blob: the store is closed")
)

const (
	defaultSegmentBytes = 32 << 20
	maxSegmentBytes     = 1 << 30 // so that offsets fit 32 bits

	// The bounds on puts that have not been answered.
	maxWaitingPuts  = 16 << 10
	maxWaitingBytes = 128 << 20
)

// An ID names a blob.
type ID = event.BlobID

// Options configure a store.
type Options struct {
	FS     vfs.FS
	Dir    string
	Logger *slog.Logger
	// Fatal is called once if the disk fails, after which every Put fails. It
	// runs on one of the store's goroutines, so it must not wait for Close.
	Fatal func(error)
	// Lost, if set, is told of each blob that turns out to be damaged or unreadable,
	// whoever finds it. It must not block.
	Lost func(ID)
	// LostUnknown, if set, is called in its place when the blobs' IDs have been lost with them.
	LostUnknown func()
	// SegmentBytes is the size at which a segment is sealed; zero means 32 MiB.
	// The store takes 1.5 times its live bytes, or 3 times while there is room, and up to SlackSegments more.
	SegmentBytes int64
	// Tick, if set, returns how long the node lets requests gather. That is longer while CPU is scarce, and so is the wait for a sync.
	Tick func() time.Duration
	// Sequential suits a log, whose one writer waits for each Put, and which deletes
	// its oldest blobs first. A sync is then never put off, a blob is never moved,
	// Get returns the disk's errors as they are, and IDs needs no disk.
	Sequential bool
}

// A Store is the blobs in one directory. It is safe for concurrent use.
type Store struct {
	opts Options
	dir  directory
	// running counts the writer, the compactor and the readers.
	running sync.WaitGroup
	writer  *writer

	blobs table // only what is synced

	mu    sync.Mutex // guards what follows; never held across I/O or a callback
	count int64      // of blobs
	// faulty has the segments that have had an unreadable blob, and the number that each has now.
	faulty map[uint32]int
	// segments holds every segment that a location may name.
	segments map[uint32]*segment
	open     []*segment // those that have a file
	spares   []*segment // emptied, for the writer to overwrite
	// compacting is the segment or the spare that the compactor is at. No file up to the number reusableAfter is used again; see Doom.
	compacting    *segment
	reusableAfter uint32

	queue        []*write
	unsynced     map[ID]*write // the puts that are queued or being written
	waitingPuts  int
	waitingBytes int64
	putBytes     int64 // ever queued by Put; it sets the compactor's pace

	// The sums of fileBytes and liveBytes over the sealed segments.
	sealedBytes, sealedLiveBytes int64
	// These are for NoteFreeBytes.
	freeBytes, roomBytes, notedPutBytes int64
	lastBusy                            time.Time
	tight                               bool  // see NoteTight
	reserveBytes                        int64 // see NoteReserve

	err         error // why the store has stopped
	writable    sync.Cond
	compactable sync.Cond
}

// Open opens the store in opts.Dir, creating it if need be.
func Open(opts Options) (*Store, error) {
	opts.SegmentBytes = min(cmp.Or(opts.SegmentBytes, defaultSegmentBytes), maxSegmentBytes)
	opts.Logger = cmp.Or(opts.Logger, slog.New(slog.DiscardHandler))
	s := &Store{
		opts:     opts,
		dir:      directory{opts.FS, opts.Dir, opts.Sequential},
		faulty:   map[uint32]int{},
		segments: map[uint32]*segment{},
		unsynced: map[ID]*write{},
	}
	s.writable.L, s.compactable.L = &s.mu, &s.mu
	last, err := s.load()
	if err != nil {
		return nil, fmt.Errorf("blob: open %s: %w", opts.Dir, err)
	}
	s.writer = &writer{Store: s, turn: make(chan struct{}, 1), lastNumber: last}
	s.running.Go(func() { s.fail(s.writer.run()) })
	s.running.Go(func() { s.fail(s.compact()) })
	return s, nil
}

// load fills the table from the directory and returns the last segment's number.
// Segments load oldest first, so of two copies of a blob the newer wins: the
// older may be the damaged one that it replaced.
func (s *Store) load() (last uint32, err error) {
	names, err := s.dir.open()
	if err != nil {
		return 0, err
	}
	for i, name := range names {
		seg, entries, err := s.dir.recover(name, i == len(names)-1)
		if err != nil {
			return 0, err
		}
		s.segments[seg.number] = seg
		for _, e := range entries {
			s.place(digestOf(e.id), location{seg.number, e.extent})
		}
		seg.entries = entries
		s.markSealed(seg)
		last = seg.number
	}
	return last, nil
}

// Put stores data, which must not change until done is called. It does not
// block. It calls done exactly once, with nil only when the blob is synced.
//
// If the blob is refused or already stored, done runs before Put returns.
// Otherwise it runs on the writer's goroutine and must not block.
func (s *Store) Put(id ID, data []byte, done func(error)) {
	if queued, err := s.enqueue(id, data, done); !queued {
		done(err)
	}
	s.writable.Signal()
}

// Write is Put for a caller that would only wait. It writes and syncs on the caller's goroutine, which saves two wake-ups.
func (s *Store) Write(id ID, data []byte) error {
	answer := make(chan error, 1)
	if queued, err := s.enqueue(id, data, func(err error) { answer <- err }); !queued {
		return err
	}
	for len(answer) == 0 {
		s.writer.writeGroup()
	}
	return <-answer
}

func (s *Store) enqueue(id ID, data []byte, done func(error)) (queued bool, err error) {
	s.Has(id) // so that no wait for memory is under the store's lock
	s.mu.Lock()
	defer s.mu.Unlock()
	stored := s.Has(id)
	switch {
	case s.err != nil:
		return false, s.err
	case len(data) > maxWaitingBytes:
		return false, ErrTooLarge
	case stored:
		return false, nil
	case s.waitingPuts >= maxWaitingPuts || s.waitingBytes+int64(len(data)) > maxWaitingBytes:
		return false, ErrBusy
	}
	w := s.unsynced[id]
	if w == nil {
		w = &write{id: id, data: data}
		s.unsynced[id] = w
		s.queue = append(s.queue, w)
		s.waitingBytes += int64(len(data))
		s.putBytes += int64(len(data))
	}
	w.deleted = false
	w.done = append(w.done, done)
	s.waitingPuts++
	return true, nil
}

// Await is Put without the data, for a blob that has been put already. If the store has
// no such blob it reports false, and does not call done.
func (s *Store) Await(id ID, done func(error)) bool {
	s.mu.Lock()
	stored := s.Has(id)
	w, err := s.unsynced[id], s.err
	waits := err == nil && !stored && w != nil && !w.deleted
	if waits {
		w.done = append(w.done, done)
		s.waitingPuts++
	}
	s.mu.Unlock()
	if stored {
		done(err)
	}
	return stored || waits
}

// Delete forgets a blob, even one whose Put has not been answered yet.
func (s *Store) Delete(id ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if w := s.unsynced[id]; w != nil {
		w.deleted = true
	}
	s.drop(digestOf(id))
}

// DiskBytes returns the size of the store's files.
func (s *Store) DiskBytes() int64 { return s.bytesWithSpares(math.MaxInt) }

// NeededBytes is DiskBytes without the further spares that a sequential store keeps only while it is large.
func (s *Store) NeededBytes() int64 { return s.bytesWithSpares(usualSpares) }

func (s *Store) bytesWithSpares(spares int) (n int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seg := range s.segments {
		n += seg.fileBytes + seg.indexBytes
	}
	for _, seg := range s.spares[:min(len(s.spares), spares)] {
		n += seg.fileBytes + seg.indexBytes
	}
	return n
}

// Close answers the puts that are waiting and closes the files.
func (s *Store) Close() error {
	s.stop(ErrClosed)
	s.running.Wait()
	s.mu.Lock()
	var open []*sharedFile
	for len(s.open) > 0 {
		open = append(open, s.takeFile(s.open[0]))
	}
	s.blobs.eachStripe(func(slots map[digest]slot) { clear(slots) })
	s.segments, s.spares = nil, nil
	s.mu.Unlock()
	for _, file := range open {
		file.release()
	}
	return nil
}

// stop makes the store refuse new work, and reports whether it was running.
func (s *Store) stop(why error) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err != nil {
		return false
	}
	s.err = why
	s.writable.Signal()
	s.compactable.Signal()
	return true
}

// fail stops the store if err is not nil. There is no retry: after a failed
// sync the kernel may have dropped the pages, and the next one would succeed.
func (s *Store) fail(err error) {
	if err == nil {
		return
	}
	if err = fmt.Errorf("blob: %w", err); s.stop(err) && s.opts.Fatal != nil {
		s.opts.Fatal(err)
	}
}

// markSealed hands a segment over to the compactor. It requires s.mu.
func (s *Store) markSealed(seg *segment) {
	if seg.sealed = true; !s.opts.Sequential {
		seg.entries = nil
	}
	s.sealedBytes += seg.fileBytes
	s.sealedLiveBytes += seg.liveBytes
	s.wakeCompactor(seg)
}
