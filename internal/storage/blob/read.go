package blob

import (
	"cmp"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxOpenFiles bounds the segments that are kept open for reading, so that a large store leaves descriptors for connections.
const maxOpenFiles = 512

// A patience is what a read may wait for.
type patience uint8

const (
	cachedOnly patience = iota // nothing
	opening                    // its file to be opened
	waiting                    // the disk
)

// Get returns a blob in memory that is the caller's. A blob that turns out to
// be damaged or unreadable is reported as ErrNotFound, and can be put again.
func (s *Store) Get(id ID) ([]byte, error) { return s.get(id, new([]byte), waiting) }

// GetCached is Get with the result inside *buf, which it replaces if that is too small.
// It fails with ErrWouldWait if the system says that the blob would have to come from the disk.
// The system then starts to read it, so several such failures in a row share one wait.
func (s *Store) GetCached(id ID, buf *[]byte) ([]byte, error) { return s.get(id, buf, cachedOnly) }

// GetEach visits those of some blobs that Get would return, in any order. The disk
// is asked for them all before any is waited for. The bytes are good only during the visit.
func (s *Store) GetEach(ids []ID, visit func(id ID, data []byte)) error {
	var buf []byte
	for _, p := range []patience{opening, waiting} {
		var left []ID
		for _, id := range ids {
			switch data, err := s.get(id, &buf, p); {
			case err == nil:
				visit(id, data)
			case errors.Is(err, ErrWouldWait):
				left = append(left, id)
			case !errors.Is(err, ErrNotFound):
				return err
			}
		}
		ids = left
	}
	return nil
}

func (s *Store) get(id ID, buf *[]byte, p patience) ([]byte, error) {
	key := digestOf(id)
	s.blobs.get(key) // so that no wait for memory is under the store's lock
	s.mu.Lock()
	found := s.blobs.get(key)
	if err := s.err; err != nil || !found.stored() {
		s.mu.Unlock()
		return nil, cmp.Or(err, ErrNotFound)
	}
	at, marked := found.location(), found.unreadable()
	seg := s.segments[at.segment]
	s.enter(seg)
	s.mu.Unlock()
	defer s.leave(seg)
	if int64(cap(*buf)) < at.recordBytes() {
		*buf = make([]byte, at.recordBytes())
	}
	data, err := s.read(seg, entry{id, at.extent}, (*buf)[:at.recordBytes()], p)
	if err == nil && marked {
		s.mu.Lock()
		s.acquit(key)
		s.mu.Unlock()
	}
	return data, err
}

// enter keeps a segment from being retired, and the store from being closed, until leave. It requires s.mu, and a live blob in seg.
func (s *Store) enter(seg *segment) {
	seg.readers.Add(1)
	s.running.Add(1)
}

func (s *Store) leave(seg *segment) {
	seg.readers.Done()
	s.running.Done()
}

// readRecord returns the record at an extent, inside buf, which has its length.
func (s *Store) readRecord(seg *segment, at extent, buf []byte, p patience) (ID, []byte, error) {
	file, err := s.openFile(seg, p)
	if err != nil {
		return ID{}, nil, err
	}
	defer file.release()
	n, err := len(buf), errors.ErrUnsupported
	if p != waiting {
		err = readCached(file, buf, at.offset)
	}
	if errors.Is(err, errors.ErrUnsupported) {
		n, err = file.ReadAt(buf, int64(at.offset))
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return ID{}, nil, err
	}
	id, data, ok := parseRecord(buf[:n], seg.salt)
	if !ok {
		return ID{}, nil, errDamaged
	}
	return id, data, nil
}

// A sharedFile is closed once its last user has released it.
type sharedFile struct {
	vfs.File
	users atomic.Int32
}

func share(f vfs.File) *sharedFile { return (&sharedFile{File: f}).use() }

func (f *sharedFile) use() *sharedFile {
	f.users.Add(1)
	return f
}

// release does nothing to a nil file.
func (f *sharedFile) release() {
	if f != nil && f.users.Add(-1) == 0 {
		_ = f.Close() // whatever counts in it has been synced
	}
}

// openFile returns a segment's file, for the caller to release.
func (s *Store) openFile(seg *segment, p patience) (*sharedFile, error) {
	s.mu.Lock()
	if seg.file != nil {
		defer s.mu.Unlock()
		return seg.file.use(), nil
	}
	s.mu.Unlock()
	if p == cachedOnly {
		return nil, ErrWouldWait
	}
	opened, err := s.dir.openSegment(seg.name)
	if err != nil {
		return nil, err
	}
	file := share(opened)
	s.keepOpen(seg, file)
	return file, nil
}

// keepOpen lets a segment's readers use a file, in place of some other segment's if too many are open.
func (s *Store) keepOpen(seg *segment, file *sharedFile) {
	var closed *sharedFile
	s.mu.Lock()
	if seg.file == nil {
		if len(s.open) == maxOpenFiles {
			closed = s.takeFile(s.open[rand.N(maxOpenFiles)])
		}
		seg.file, s.open = file.use(), append(s.open, seg)
	}
	s.mu.Unlock()
	closed.release()
}

// takeFile returns the file that is kept open for a segment, if any, for the caller to release. It requires s.mu.
func (s *Store) takeFile(seg *segment) (file *sharedFile) {
	if i := slices.Index(s.open, seg); i >= 0 {
		s.open = slices.Delete(s.open, i, i+1)
	}
	file, seg.file = seg.file, nil
	return file
}

// prefetch has the disk start on some records that lie close together. Files are opened without read-ahead.
func (s *Store) prefetch(seg *segment, from, to int64) {
	if file, err := s.openFile(seg, opening); err == nil { // or the reads will meet the error
		_ = file.Prefetch(from, to-from) // it is only a hint
		file.release()
	}
}
