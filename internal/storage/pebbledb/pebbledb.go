// Package pebbledb opens Pebble the way a node needs it: quietly, and so that
// any failure of the disk stops the node.
package pebbledb

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/storage/room"
)

// ErrDamaged marks an error that is the fault of the files, not of the device.
// Starting again from the same files would not help.
var ErrDamaged = errors.New("damaged files")

const (
	retryAfter = time.Second
	// maxMemTableBytes is well below the 4 GiB at which Pebble refuses to open.
	maxMemTableBytes = 1 << 30
)

// An Env is where a store lives and whom it tells of trouble.
type Env struct {
	FS     vfs.FS
	Dir    string
	Logger *slog.Logger
	// Fatal stops the node. Pebble cannot go on after a failed sync, so a
	// goroutine that meets one calls Fatal and then blocks until Stopped closes.
	// Pebble assumes that it never returns, so only tests may close Stopped.
	Fatal   func(error)
	Stopped <-chan struct{}
	// Once Stopping closes, deletions no longer spare the disk.
	Stopping <-chan struct{}
}

// In returns the environment for a subdirectory.
func (e Env) In(name string) Env {
	e.Dir = e.FS.PathJoin(e.Dir, name)
	return e
}

// SyncDir makes the names in a directory durable.
func SyncDir(files vfs.FS, path string) error {
	dir, err := files.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// MakeDir makes a directory and its missing parents, and makes their names durable.
func MakeDir(files vfs.FS, path string, permissions fs.FileMode) error {
	parent := files.PathDir(path)
	if _, err := files.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != path {
		if err := MakeDir(files, parent, permissions); err != nil {
			return err
		}
	}
	if err := files.MkdirAll(path, permissions); err != nil {
		return err
	}
	// A parent that this user cannot read has been prepared by another.
	if err := SyncDir(files, parent); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}

// Open opens the database in env.Dir, creating it if it has never been flushed by a Flusher.
func Open(env Env, options *pebble.Options) (*pebble.DB, error) {
	opened := new(atomic.Bool)
	defer opened.Store(true)
	files := fatalWhileOpening{fatalDirs{env.Gentle(), logger{env}}, logger{env}, opened}
	rewritten := new(sync.Map)
	originalOf := func(info pebble.BlobFileRewriteInfo) string {
		return env.FS.PathJoin(env.Dir, info.Input.DiskFileNum.String()+valuesSuffix)
	}
	// Pebble compares file systems, so this is a pointer.
	options.FS, options.Logger = &checkedValues{markersLast{files}, env.Fatal, new(atomic.Pointer[error]), rewritten}, logger{env}
	options.FormatMajorVersion = pebble.FormatValueSeparation
	options.MemTableSize = min(options.MemTableSize, maxMemTableBytes)
	failed := func(err error) {
		if errors.Is(err, room.ErrPutOff) {
			env.Logger.Warn("the database cannot be compacted for now", "error", err)
			return
		}
		if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) { // which says nothing of the disk, and passes
			env.Logger.Warn("the database cannot open a file, and will try again", "error", err)
		} else {
			env.Fatal(Classify(err))
		}
		// Pebble would try again at once, and spin.
		select {
		case <-time.After(retryAfter):
		case <-env.Stopped:
		}
	}
	options.EventListener = &pebble.EventListener{
		BackgroundError:      failed,
		BlobFileRewriteBegin: func(info pebble.BlobFileRewriteInfo) { rewritten.Store(originalOf(info), nil) },
		BlobFileRewriteEnd: func(info pebble.BlobFileRewriteInfo) {
			rewritten.Delete(originalOf(info))
			if info.Err != nil && !errors.Is(info.Err, pebble.ErrCancelledCompaction) {
				failed(info.Err)
			}
		},
		DataCorruption: func(info pebble.DataCorruptionInfo) { env.Fatal(Damaged(info.Details)) },
	}
	if err := checkFlushes(env, options); err != nil {
		return nil, fmt.Errorf("open %s: %w", env.Dir, err)
	}
	db, err := pebble.Open(env.Dir, options)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", env.Dir, Classify(err))
	}
	if err := checkSequence(db); err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", env.Dir, err), db.Close())
	}
	return db, nil
}

// checkSequence fails if new writes would be numbered below those on disk, and so
// be hidden by them. Pebble takes damage at the end of its manifest for a torn
// write, and may then keep the tables but forget how far their numbers go.
func checkSequence(db *pebble.DB) error {
	probe := db.NewBatch()
	defer probe.Close()
	levels, err := db.SSTables()
	if err = errors.Join(err, probe.LogData(nil, nil), probe.Commit(pebble.NoSync)); err != nil {
		return Classify(err)
	}
	for _, table := range slices.Concat(levels...) {
		if table.LargestSeqNum >= probe.SeqNum() {
			return Damaged(fmt.Errorf("table %s has writes that the manifest has forgotten", table.FileNum))
		}
	}
	return nil
}

// DiskBytes returns the size of a database's files.
func DiskBytes(db *pebble.DB) int64 {
	m := db.Metrics()
	m.BlobFiles.Local.LiveSize = m.BlobFiles.LiveSize // Pebble's own count begins at 0 when it opens, and goes below that
	return int64(m.DiskSpaceUsage())
}

// Damaged marks err with ErrDamaged.
func Damaged(err error) error { return fmt.Errorf("%w: %w", ErrDamaged, err) }

// Classify marks an error from Pebble with ErrDamaged if that is what it means.
func Classify(err error) error {
	if errors.Is(err, io.EOF) { // Pebble checks a file's size only as it opens it
		return Damaged(fmt.Errorf("a file of the database has been cut short: %w", err))
	}
	// Pebble has nothing but its text to tell of a table that was cut short.
	cutShort := err != nil && strings.Contains(err.Error(), "object size mismatch")
	if pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, pebble.ErrDBNotPristine) || errors.Is(err, pebble.ErrDBDoesNotExist) || cutShort {
		return Damaged(err)
	}
	return err
}

// A Getter is a database or an indexed batch.
type Getter interface {
	Get(key []byte) ([]byte, io.Closer, error)
}

// Get returns a copy of the value under key, and whether there is one.
func Get(from Getter, key []byte) (value []byte, found bool, err error) {
	value, closer, err := from.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	}
	if err != nil {
		return nil, false, Classify(err)
	}
	value = bytes.Clone(value)
	if err := closer.Close(); err != nil { // only this tells that the file of a large value could not be read
		return nil, false, Classify(err)
	}
	return value, true, nil
}

// Scan calls visit on each key from lower up to upper, until it returns false.
// The key and the value are valid only during the call.
func Scan(from pebble.Reader, lower, upper []byte, visit func(key, value []byte) bool) error {
	return scan(from, lower, upper, (*pebble.Iterator).First, (*pebble.Iterator).Next, withValue(visit))
}

// ScanBackward is Scan from the last key to the first.
func ScanBackward(from pebble.Reader, lower, upper []byte, visit func(key, value []byte) bool) error {
	return scan(from, lower, upper, (*pebble.Iterator).Last, (*pebble.Iterator).Prev, withValue(visit))
}

// ScanKeys is Scan without reading the values, which may be in other files.
func ScanKeys(from pebble.Reader, lower, upper []byte, visit func(key []byte, valueBytes int) bool) error {
	return scan(from, lower, upper, (*pebble.Iterator).First, (*pebble.Iterator).Next, func(it *pebble.Iterator) bool {
		value := it.LazyValue()
		return visit(it.Key(), value.Len())
	})
}

// A Span is the arguments of a Scan.
type Span struct {
	Lower, Upper []byte
	Visit        func(key, value []byte) bool
}

// ScanTogether scans some spans as they all stand at one moment. It holds no snapshot of the database's, under which
// a compaction would keep replaced values in the files that it writes, where a Wiper would not look for them.
func ScanTogether(from pebble.Reader, spans ...Span) error {
	it, err := from.NewIter(nil)
	if err != nil {
		return Classify(err)
	}
	for _, span := range spans {
		it.SetBounds(span.Lower, span.Upper)
		for visit, more := withValue(span.Visit), it.First(); more && visit(it); {
			more = it.Next()
		}
		if it.Error() != nil { // which the next seek would forget
			break
		}
	}
	return Classify(it.Close())
}

func withValue(visit func(key, value []byte) bool) func(*pebble.Iterator) bool {
	return func(it *pebble.Iterator) bool {
		value, err := it.ValueAndErr() // Close returns the error too
		return err == nil && visit(it.Key(), value)
	}
}

func scan(from pebble.Reader, lower, upper []byte, start, step, visit func(*pebble.Iterator) bool) error {
	it, err := from.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return Classify(err)
	}
	for ok := start(it); ok && visit(it); {
		ok = step(it)
	}
	return Classify(it.Close())
}

type logger struct{ env Env }

func (l logger) Infof(format string, args ...any) { l.env.Logger.Debug(fmt.Sprintf(format, args...)) }

func (l logger) Errorf(format string, args ...any) { l.env.Logger.Warn(fmt.Sprintf(format, args...)) }

func (l logger) Fatalf(format string, args ...any) {
	l.env.Fatal(fmt.Errorf(format, args...))
	<-l.env.Stopped
}

// Commit commits a batch without a sync, unless building it has failed, and closes it.
func Commit(batch *pebble.Batch, building error) error {
	if building != nil {
		return errors.Join(building, batch.Close())
	}
	return errors.Join(batch.Commit(pebble.NoSync), batch.Close())
}
