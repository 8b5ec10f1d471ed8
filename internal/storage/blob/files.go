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
	"syscall"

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

type name struct {
	number uint64
	salt   uint32
}

func (n name) stem() string { return fmt.Sprintf(stemFormat, n.number, n.salt) }

// A segment is one open file of records.
type segment struct {
	name
	file    vfs.File
	readers sync.WaitGroup // the calls of Get that are reading file

	// Guarded by Store.mu.
	sealed     bool // nothing more will be appended
	fileBytes  int64
	indexBytes int64
	liveBytes  int64 // of the records that Store.blobs points to
}

func (s *segment) density() float64 { return float64(s.liveBytes) / float64(s.fileBytes+1) }

// read returns e's blob, inside buf, which has the length of its record.
func (s *segment) read(e entry, buf []byte, cachedOnly bool) ([]byte, error) {
	n, err := len(buf), errors.ErrUnsupported
	if cachedOnly {
		err = readCached(s.file, buf, e.offset)
	}
	if errors.Is(err, errors.ErrUnsupported) {
		n, err = s.file.ReadAt(buf, int64(e.offset))
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	id, data, ok := parseRecord(buf[:n], s.salt)
	if !ok || id != e.id {
		return nil, errDamaged
	}
	return data, nil
}

// A directory does the store's operations on whole files.
type directory struct {
	fs   vfs.FS
	path string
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

// recover opens a segment from an earlier run and lists its records.
func (d directory) recover(n name, newest bool) (_ *segment, entries []entry, err error) {
	f, err := d.fs.OpenReadWrite(d.file(n, segmentSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, f.Close())
		}
	}()
	info, err := f.Stat()
	if err != nil {
		return nil, nil, err
	}
	seg := &segment{name: n, file: f, fileBytes: info.Size()}
	entries, seg.indexBytes, err = d.readIndex(n)
	if errors.Is(err, errDamaged) || errors.Is(err, syscall.EIO) {
		entries, err = d.rebuildIndex(seg, newest)
	}
	return seg, slices.DeleteFunc(entries, func(e entry) bool { return e.end() > seg.fileBytes }), err
}

func (d directory) rebuildIndex(seg *segment, newest bool) (entries []entry, err error) {
	contents, err := readAll(seg.file)
	if err != nil {
		return nil, err
	}
	if entries = scan(contents, seg.salt); newest && len(entries) > 0 {
		if err := seg.secureEnd(contents, entries[len(entries)-1].extent); err != nil {
			return nil, err
		}
	}
	seg.indexBytes, err = d.writeIndex(seg.name, entries)
	return entries, err
}

// secureEnd makes the last group durable, before Has or a repeated Put vouches for it.
// Its process may have died before the sync, or because the sync failed. Syncing again
// is then not enough: Linux still serves such pages, but counts them as written.
func (s *segment) secureEnd(contents []byte, last extent) error {
	from := max(0, int64(last.offset)-maxGroupBytes-maxGroupPaddingBytes)
	if _, err := s.file.WriteAt(contents[from:last.end()], from); err != nil {
		return err
	}
	return s.file.SyncData()
}

// create starts a segment, in the file of spare unless that is nil.
func (d directory) create(number uint64, spare *segment) (*segment, error) {
	seg := &segment{name: name{number, rand.Uint32()}}
	path := d.file(seg.name, segmentSuffix)
	if spare != nil {
		seg.fileBytes = spare.fileBytes
		if err := errors.Join(spare.file.Close(), d.fs.Rename(d.file(spare.name, segmentSuffix), path)); err != nil {
			return nil, err
		}
	}
	f, err := d.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := d.sync(); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	seg.file = f
	return seg, nil
}

func (d directory) remove(seg *segment) error {
	return errors.Join(seg.file.Close(), d.fs.Remove(d.file(seg.name, segmentSuffix)))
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
