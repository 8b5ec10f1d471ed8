package blob

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/storage/pebbledb"
)

// A file's name holds the format's version and the salt, where damage to its
// contents cannot reach them. Names sort by number.
const (
	stemFormat    = "v1-%016x-%08x"
	segmentSuffix = ".segment"
	indexSuffix   = ".index"
)

// IsIndex reports whether a file of a store is one that the store makes again if it is missing.
func IsIndex(file string) bool { return strings.HasSuffix(file, indexSuffix) }

type name struct {
	number uint32
	salt   uint32
}

func (n name) stem() string { return fmt.Sprintf(stemFormat, n.number, n.salt) }

// A segment is one file of records.
type segment struct {
	name
	readers sync.WaitGroup // see Store.enter

	// Guarded by Store.mu.
	file       *sharedFile // nil unless it is kept open
	entries    []entry     // its records, or nil if they are left to its index file
	sealed     bool        // nothing more will be appended
	doomed     bool        // see Doom
	fileBytes  int64
	indexBytes int64
	liveBytes  int64 // of the records that Store.blobs points to
}

func (s *segment) density() float64 { return float64(s.liveBytes) / float64(s.fileBytes+1) }

// A directory does the store's operations on whole files.
type directory struct {
	fs   vfs.FS
	path string
	// readAhead is for a log. Other blobs are read at random, and the kernel's guesses would triple what the disk has to read.
	readAhead bool
}

func (d directory) openOptions() []vfs.OpenOption {
	if d.readAhead {
		return nil
	}
	return []vfs.OpenOption{vfs.RandomReadsOption}
}

func (d directory) openSegment(n name) (vfs.File, error) {
	return d.fs.Open(d.file(n, segmentSuffix), d.openOptions()...)
}

func (d directory) file(n name, suffix string) string { return d.fs.PathJoin(d.path, n.stem()+suffix) }

func (d directory) sync() error { return pebbledb.SyncDir(d.fs, d.path) }

// open returns the directory's segments, oldest first.
func (d directory) open() (names []name, err error) {
	if err := pebbledb.MakeDir(d.fs, d.path, 0o700); err != nil {
		return nil, err
	}
	files, err := d.fs.List(d.path)
	if err != nil {
		return nil, err
	}
	slices.Sort(files)
	for _, file := range files {
		if stem, ok := strings.CutSuffix(file, indexSuffix); ok {
			// A power loss can leave an index without its segment.
			if _, found := slices.BinarySearch(files, stem+segmentSuffix); !found {
				if err := d.fs.Remove(d.fs.PathJoin(d.path, file)); err != nil {
					return nil, err
				}
			}
		}
		stem, ok := strings.CutSuffix(file, segmentSuffix)
		if !ok {
			continue
		}
		var n name
		if _, err := fmt.Sscanf(stem, stemFormat, &n.number, &n.salt); err != nil || n.stem() != stem || n.number == 0 {
			return nil, fmt.Errorf("%s is in a format that this build does not know", file)
		}
		names = append(names, n)
	}
	return names, d.sync()
}

// recover lists the records of a segment from an earlier run.
func (d directory) recover(n name, newest bool) (_ *segment, entries []entry, err error) {
	info, err := d.fs.Stat(d.file(n, segmentSuffix))
	if err != nil {
		return nil, nil, err
	}
	d.unreserve(n, info)
	seg := &segment{name: n, fileBytes: info.Size()}
	entries, seg.indexBytes, err = d.readIndex(n)
	if errors.Is(err, errDamaged) || pebbledb.Unreadable(err) {
		entries, err = d.rebuildIndex(seg, newest)
	}
	return seg, slices.DeleteFunc(entries, func(e entry) bool { return e.end() > seg.fileBytes }), err
}

func (d directory) rebuildIndex(seg *segment, newest bool) (entries []entry, err error) {
	f, err := d.fs.OpenReadWrite(d.file(seg.name, segmentSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	contents, err := readAll(f)
	if err != nil {
		return nil, err
	}
	if entries = scan(contents, seg.salt); newest && len(entries) > 0 {
		if err := secureEnd(f, contents, entries[len(entries)-1].extent); err != nil {
			return nil, err
		}
	}
	seg.indexBytes, err = d.writeIndex(seg.name, entries)
	return entries, err
}

// secureEnd makes the last group durable, before Has or a repeated Put vouches for it.
// Its process may have died before the sync, or because the sync failed. Syncing again
// is then not enough: Linux still serves such pages, but counts them as written.
func secureEnd(f vfs.File, contents []byte, last extent) error {
	from := max(0, int64(last.offset)-maxGroupBytes-maxGroupPaddingBytes)
	if _, err := f.WriteAt(contents[from:last.end()], from); err != nil {
		return err
	}
	return f.SyncData()
}

// create starts a segment, in the file of spare unless that is nil. A spare has kept its index, which saves a start from scanning it.
func (d directory) create(number uint32, spare *segment) (*segment, vfs.File, error) {
	seg := &segment{name: name{number, rand.Uint32()}}
	path := d.file(seg.name, segmentSuffix)
	if spare != nil {
		//sim:probe segment reused
		seg.fileBytes = spare.fileBytes
		//sim:plant reused-file-keeps-salt insert seg.salt = spare.salt; path = d.file(seg.name, segmentSuffix)
		if err := d.removeIndex(spare.name); err != nil {
			return nil, nil, err
		}
		if err := d.fs.Rename(d.file(spare.name, segmentSuffix), path); err != nil { //nolint:forbidigo // one sync below serves this and a new file
			return nil, nil, err
		}
	}
	f, err := d.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified, d.openOptions()...)
	if err != nil {
		return nil, nil, err
	}
	//sim:plant reused-file-renamed-unsynced skip if spare != nil
	if err := d.sync(); err != nil {
		return nil, nil, errors.Join(err, f.Close())
	}
	return seg, f, nil
}

func (d directory) remove(seg *segment) error {
	if err := d.removeIndex(seg.name); err != nil {
		return err
	}
	return d.fs.Remove(d.file(seg.name, segmentSuffix))
}

// writeIndex requires that the records it lists are synced. It does not sync
// the directory: an index that is lost is rebuilt.
func (d directory) writeIndex(n name, entries []entry) (indexBytes int64, err error) {
	f, err := d.fs.Create(d.file(n, indexSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	written, err := f.Write(encodeIndex(entries, n.salt))
	return int64(written), errors.Join(err, f.SyncData(), f.Close())
}

// readIndex returns errDamaged if the index is missing too.
func (d directory) readIndex(n name) (entries []entry, indexBytes int64, err error) {
	f, err := d.fs.Open(d.file(n, indexSuffix))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, 0, errDamaged
	} else if err != nil {
		return nil, 0, err
	}
	buf, err := readAll(f)
	if err := errors.Join(err, f.Close()); err != nil {
		return nil, 0, err
	}
	entries, err = decodeIndex(buf, n.salt)
	return entries, int64(len(buf)), err
}

func (d directory) removeIndex(n name) error {
	if err := d.fs.Remove(d.file(n, indexSuffix)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func readAll(f vfs.File) ([]byte, error) {
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	buf := make([]byte, info.Size())
	_, err = io.ReadFull(io.NewSectionReader(f, 0, info.Size()), buf)
	return buf, err
}
