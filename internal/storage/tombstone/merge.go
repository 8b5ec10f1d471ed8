package tombstone

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"readgate/internal/base/wait"
)

// A merge makes one run of some that are next to each other on a shelf, and of some sorted marks.
type merge struct {
	runs  []*run
	marks Marks
	old   bool
	// gently is set if it can wait for the disk's other users.
	gently bool
}

const (
	// marksPerPart is about how many a pass over runs has in memory.
	marksPerPart = 64 << 10
	// gentleRest after each part keeps a merge under 45 MB/s, which is 15 times what a month at 16,000 marks a second needs.
	gentleRest = 8 * time.Millisecond
)

// parts divides all marks into ranges that each have about marksPerPart of so many.
func parts(count int64) iter.Seq[Range] {
	return func(yield func(Range) bool) {
		for rest := everything; ; {
			part := rest.firstPart(count, marksPerPart)
			if !yield(part) || part.Last == rest.Last {
				return
			}
			rest.First = part.Last + 1
		}
	}
}

// merge carries out a merge. What it cannot read becomes holes.
func (p place) merge(ctx context.Context, m merge) error {
	var readers []reader
	for _, r := range slices.Backward(m.runs) { // the largest last, so that its marks are copied once
		file, err := p.set.open(r)
		if err != nil {
			return err
		}
		defer file.close()
		readers = append(readers, file)
	}
	store, planned := p.set.store, countOf(m.runs)+int64(len(m.marks))
	w, err := store.newWriter(p.set.partition, planned)
	if err != nil {
		return err
	}
	var merged, read, spare Marks
	var holes, lost []Range
	for part := range parts(planned) {
		merged = append(merged[:0], m.marks.within(part)...)
		for i := 0; i < len(readers) && err == nil; i++ {
			read, lost, err = readers[i].read(read[:0], part)
			merged, spare, holes = union(spare[:0], merged, read), merged, append(holes, lost...)
		}
		if err = cmp.Or(err, w.add(merged), ctx.Err()); err != nil {
			break
		}
		if m.gently && planned > marksPerPart && !store.overdue() {
			wait.For(ctx, gentleRest)
		}
	}
	if err := w.finish(err); err != nil {
		return err
	}
	w.run.old = m.old
	p.install(m, w.run, holes)
	return nil
}

// overdue reports whether pending marks have taken twice their memory while they wait to be filed.
func (s *Store) overdue() bool {
	var pending int64
	s.eachShelf(func(_ *Set, sh *shelf) { pending += int64(sh.pendingCount()) })
	return pending*8 > 2*s.MemoryBytes/pendingShare
}

// install puts a merge's run in the place of what it was made of, unless the shelf has gone.
func (p place) install(m merge, made *run, holes []Range) {
	s, sh := p.set, p.shelf
	s.mu.Lock()
	defer s.mu.Unlock()
	s.store.hold([]File{made.file(s.partition)})
	if s.closed || !slices.Contains(s.shelves, sh) {
		s.release([]*run{made})
		return
	}
	at := len(sh.runs)
	if len(m.runs) > 0 {
		at = slices.Index(sh.runs, m.runs[0])
	}
	sh.runs, s.changed = slices.Replace(slices.Clone(sh.runs), at, at+len(m.runs), made), true
	s.release(m.runs)
	if made.old {
		s.store.hasOld.Store(true)
	}
	if len(m.marks) > 0 {
		//sim:plant tombstones-lost-while-filing insert m.marks = sh.pending()
		sh.sorted = slices.Clip(slices.Clone(sh.pending().without(m.marks)))
		sh.unsaved = slices.Clone(sh.sorted)
		s.forgetChunks(sh)
	}
	if len(holes) > 0 {
		s.store.Logger.Warn("a file of tombstones is damaged; what it has lost will be fetched from another replica", "partition", s.partition)
		//sim:plant damaged-tombstones-forgotten skip
		sh.addHoles(holes)
		s.losses++
		s.noteHoles()
	}
}
