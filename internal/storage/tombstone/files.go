package tombstone

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"readgate/internal/net/wire"
	"readgate/internal/storage/pebbledb"
)

// A file is deleted when nothing holds it. These do: a set, for its runs; a manifest, until a later one is
// on disk; a pin; and the store itself for a partition that has no set, until that is loaded or dropped.
// A lookup holds nothing. If it is so slow that its file has gone, it fails.

// A File is a run as a copy sees it. Its name means the same bytes on every node.
type File struct {
	Name  string
	Bytes int64
}

// Fields implements wire.Message.
func (f *File) Fields(c *wire.Codec) {
	c.String(&f.Name)
	wire.Int(c, &f.Bytes)
}

func (s *Store) path(name string) string { return s.FS.PathJoin(s.Dir, name) }

// list takes stock of the directory, and removes the drafts of an earlier process.
func (s *Store) list() error {
	if err := pebbledb.MakeDir(s.FS, s.Dir, 0o700); err != nil {
		return err
	}
	names, err := s.FS.List(s.Dir)
	slices.Sort(names)
	for _, name := range names {
		switch partition, _, ok := parseName(name); {
		case ok:
			s.park(partition, File{Name: name})
		case strings.HasSuffix(name, draftSuffix):
			err = errors.Join(err, s.FS.Remove(s.path(name)))
		}
	}
	return err
}

func (s *Store) hold(files []File) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range files {
		s.holds[f.Name]++
	}
}

func (s *Store) release(files []File) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range files {
		if s.holds[f.Name]--; s.holds[f.Name] == 0 {
			delete(s.holds, f.Name)
			s.unheld = append(s.unheld, f.Name)
			s.wake()
		}
	}
}

func (s *Store) releaseAfterFlush(files []File) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.superseded = append(s.superseded, files...)
}

// Flush calls flush, which must make durable all that the database has been given, and then lets go of
// the files that only earlier records named.
func (s *Store) Flush(flush func() error) error {
	s.mu.Lock()
	superseded := s.superseded
	s.superseded = nil
	s.mu.Unlock()
	//sim:plant tombstones-deleted-early insert s.release(superseded); superseded = nil; _ = s.deleteUnheld()
	if err := flush(); err != nil {
		return err
	}
	s.release(superseded)
	return nil
}

// park holds a file for a partition that has no set.
func (s *Store) park(partition int, f File) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.ContainsFunc(s.parked[partition], func(p File) bool { return p.Name == f.Name }) {
		s.parked[partition] = append(s.parked[partition], f)
		s.holds[f.Name]++
	}
}

// Drop has the files of a partition that has no set deleted after the next Flush. Its records must have been deleted.
func (s *Store) Drop(partition int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.superseded = append(s.superseded, s.parked[partition]...)
	delete(s.parked, partition)
}

// DeleteUnheld frees the disk at once, for a caller that cannot wait for Run.
func (s *Store) DeleteUnheld() error { return s.deleteUnheld() }

// deleteUnheld deletes the files that nothing holds.
func (s *Store) deleteUnheld() error {
	s.naming.Lock()
	defer s.naming.Unlock()
	s.mu.Lock()
	names := slices.DeleteFunc(s.unheld, func(name string) bool { return s.holds[name] > 0 })
	s.unheld = nil
	s.mu.Unlock()
	for _, name := range names {
		if err := s.Gentle().Remove(s.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// Pin returns the files that the set has now, and those that it last saved. They stay until release is called.
func (s *Set) Pin() (files []File, release func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return nil, func() {}
	}
	files = s.files()
	for _, f := range s.named {
		if !slices.Contains(files, f) {
			files = append(files, f)
		}
	}
	s.store.hold(files)
	pinned := slices.Clone(files)
	return files, func() { s.store.release(pinned) }
}

func runOf(partition int, name string) (id uint64, err error) {
	if p, id, ok := parseName(name); ok && p == partition {
		return id, nil
	}
	return 0, fmt.Errorf("%q is not a file of partition %d's tombstones", name, partition)
}

// readsAhead of ReadFile's are started on the disk while the first of them is on its way.
const readsAhead = 4

// ReadFile fills pages from an offset of a pinned file, to send them. If it fails with ErrDamaged, the file will be
// replaced by what is left of it. A copy from the last replica would otherwise fail until the scrub came by.
func (s *Store) ReadFile(partition int, name string, pages []byte, at int64) error {
	id, err := runOf(partition, name)
	if err != nil || at%pageBytes != 0 || len(pages)%pageBytes != 0 {
		return cmp.Or(err, errors.New("tombstones are read in whole pages"))
	}
	file, err := s.open(partition, &run{id: id})
	if err != nil {
		return err
	}
	defer file.close()
	if file.file != nil {
		_ = file.file.Prefetch(at, readsAhead*int64(len(pages))) // it is only a hint
	}
	if err := file.fill(pages, at/pageBytes); err != nil || allIntact(pages, id, at) {
		return err
	}
	s.eachShelf(func(set *Set, sh *shelf) {
		for _, r := range sh.runs {
			if set.partition == partition && r.id == id {
				r.damaged.Store(true)
			}
		}
	})
	s.wake()
	return ErrDamaged
}

// allIntact checks the pages that begin at an offset of a run's file.
func allIntact(pages []byte, run uint64, at int64) bool {
	for i := 0; i < len(pages); i += pageBytes {
		if !(*page)(pages[i:]).intact(run, (at+int64(i))/pageBytes) {
			return false
		}
	}
	return true
}

// Holds reports whether a copy need not fetch a file. If so, it stays until the partition is loaded or dropped.
func (s *Store) Holds(partition int, f File) bool {
	if _, err := runOf(partition, f.Name); err != nil {
		return false
	}
	s.naming.Lock() // so that it is not about to be deleted
	s.park(partition, f)
	s.naming.Unlock()
	info, err := s.FS.Stat(s.path(f.Name))
	if pebbledb.Unreadable(err) { // no copy could take that name either
		s.Fatal(err)
	}
	return err == nil && info.Size() == f.Bytes
}

// Adopt stores a file that another replica has pinned. It stays until the partition is loaded or dropped.
// It fails with ErrDamaged unless every page is intact.
func (s *Store) Adopt(partition int, f File, from io.Reader) error {
	id, err := runOf(partition, f.Name)
	if err != nil || f.Bytes%pageBytes != 0 {
		return errors.Join(err, ErrDamaged)
	}
	s.Holds(partition, f)
	d, err := s.newDraft(f.Name)
	if err != nil {
		return err
	}
	buffer := make([]byte, writeBytes)
	for at := int64(0); at < f.Bytes && err == nil; at += writeBytes {
		pages := buffer[:min(writeBytes, f.Bytes-at)]
		if _, err = io.ReadFull(from, pages); err == nil && !allIntact(pages, id, at) {
			err = ErrDamaged
		}
		if err == nil {
			err = d.write(pages)
		}
	}
	return d.end(err)
}
