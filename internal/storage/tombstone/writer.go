package tombstone

import (
	"errors"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/base/assert"
	"readgate/internal/storage/durable"
	"readgate/internal/storage/room"
)

const (
	// A file has this suffix until it is whole and synced.
	draftSuffix = ".draft"
	// A draft is written in pieces of writeBytes, and synced after each syncBytes, so that no sync holds up the log's for long.
	writeBytes, syncBytes = 256 << 10, 4 << 20
)

// A draft is a file that is being written.
type draft struct {
	store    *Store
	name     string
	file     vfs.File
	unsynced int
}

func (s *Store) newDraft(name string) (*draft, error) {
	file, err := s.FS.Create(s.path(name+draftSuffix), room.CanWait)
	return &draft{store: s, name: name, file: file}, err
}

func (d *draft) write(pages []byte) error {
	n, err := d.file.Write(pages)
	if d.unsynced += n; err == nil && d.unsynced >= syncBytes {
		d.unsynced, err = 0, d.file.SyncData()
	}
	return err
}

// end makes the file durable under its name, or removes it if there has been a failure.
func (d *draft) end(failure error) error {
	files, path := d.store.FS, d.store.path(d.name)
	if failure == nil {
		failure = d.file.SyncData()
	}
	if err := errors.Join(failure, d.file.Close()); err != nil {
		return errors.Join(err, files.Remove(path+draftSuffix))
	}
	return durable.Rename(files, d.store.Dir, d.name+draftSuffix, d.name)
}

// A writer makes a run.
type writer struct {
	*draft
	run     *run
	lowBits uint
	homes   int64
	marks   Marks // of the page after run.pages
	ready   []byte
}

// newWriter starts a run of about so many marks, or fewer.
func (s *Store) newWriter(partition int, planned int64) (*writer, error) {
	r := &run{id: rand.Uint64(), planned: planned}
	d, err := s.newDraft(r.file(partition).Name)
	return &writer{draft: d, run: r, lowBits: r.lowBits(), homes: r.homes()}, err
}

// add takes sorted marks, which come after all that it has had.
func (w *writer) add(marks Marks) error {
	for _, m := range marks {
		n := len(w.marks)
		assert.That(n == 0 || w.marks[n-1] < m, "a run's marks are sorted")
		if home := scale(m, w.homes); home > w.run.pages {
			w.endPagesBefore(home)
		} else if n > 0 && !fits(n+1, w.marks[0], m, w.lowBits) {
			w.endPage(true)
		}
		w.marks = append(w.marks, m)
	}
	if w.run.count += int64(len(marks)); len(w.ready) < writeBytes {
		return nil
	}
	err := w.write(w.ready)
	w.ready = w.ready[:0]
	return err
}

func (w *writer) endPagesBefore(number int64) {
	for w.run.pages < number {
		w.endPage(false)
	}
}

func (w *writer) endPage(spills bool) {
	w.ready = append(w.ready, make([]byte, pageBytes)...)
	p := (*page)(w.ready[len(w.ready)-pageBytes:])
	p.encode(w.marks, w.lowBits, spills)
	p.seal(w.run.id, w.run.pages)
	w.run.pages, w.marks = w.run.pages+1, w.marks[:0]
}

// finish ends the run, or removes it if there has been a failure.
func (w *writer) finish(failure error) error {
	if failure == nil {
		w.endPagesBefore(max(w.homes, w.run.pages+1))
		failure = w.write(w.ready)
	}
	return w.end(failure)
}
