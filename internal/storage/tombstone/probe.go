package tombstone

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate"
)

// A Probe is a lookup that has been begun. It answers as of then.
type Probe struct {
	set    *Set
	marks  Range
	found  Kinds
	inHole bool
	// unread are the runs that may have more.
	unread []*run
}

// Probe begins to look for an ID's marks. It touches only memory, so its caller may hold a lock.
func (s *Set) Probe(id readgate.ID) Probe {
	p := Probe{set: s, marks: RangeOf(id)}
	s.mu.Lock()
	defer s.mu.Unlock()
	epoch := id.Epoch()
	if s.isRetired(epoch) {
		if p.found = p.found.With(PrunedName); s.refusesKeys(epoch) {
			p.found = allKinds
		}
	}
	i, found := s.shelfFrom(epoch)
	if !found {
		return p
	}
	sh := s.shelves[i]
	for _, m := range sh.tail {
		if m&^kindMask == p.marks.First {
			p.found = p.found.With(m.Kind())
		}
	}
	p.note(sh.sorted.within(p.marks))
	p.inHole = sh.hasHoleIn(p.marks)
	for _, r := range sh.runs {
		if r.mayHave(p.marks.First) {
			p.unread = append(p.unread, r)
		}
	}
	return p
}

func (p *Probe) note(marks Marks) {
	for _, m := range marks {
		p.found = p.found.With(m.Kind())
	}
}

// NeedsDisk reports whether Finish will read a file.
func (p *Probe) NeedsDisk() bool { return len(p.unread) > 0 }

// Finish returns the kinds of the ID's marks. It may wait for the disk. The zero Probe finds none.
func (p *Probe) Finish() (Kinds, error) {
	//sim:plant lost-tombstones-read-as-absent false
	if p.inHole {
		return 0, ErrDamaged
	}
	for ; len(p.unread) > 0; p.unread = p.unread[1:] {
		file, err := p.set.borrow(p.unread[0])
		if err != nil {
			return 0, err
		}
		marks, err := p.set.readFrom(file, nil, p.marks)
		if p.set.giveBack(file); err != nil {
			return 0, err
		}
		//sim:probe tombstone file read
		p.set.store.reads.Add(1)
		p.note(marks)
	}
	return p.found, nil
}

// Prefetch starts to read the pages that Finish will need, and reports whether there are any. It does not wait.
// A thread that sleeps for each page spends three to five times the CPU of one that asks for several first.
func (p *Probe) Prefetch() bool {
	for _, r := range p.unread {
		if file, err := p.set.borrow(r); err == nil {
			if file.file != nil {
				_ = file.file.Prefetch(scale(p.marks.First, r.homes())*pageBytes, pageBytes) // Finish meets any failure again
			}
			p.set.giveBack(file)
		}
	}
	return p.NeedsDisk()
}

// ReadsFiles reports whether the store has had an old run, which every lookup of its shelf must read.
func (s *Store) ReadsFiles() bool { return s.hasOld.Load() }

// maxKeptFiles is room for two epochs' old runs. Other files are opened for each use, which doubles the cost of a cached page.
const maxKeptFiles = 1024

// A keptFile is an old run's, which stays open for lookups. Its set's mutex guards it.
type keptFile struct {
	file vfs.File
	// users counts the lookups, and the set while it has the run. Once it has not, the run is over.
	users int
	over  bool
}

// borrow opens a run for a lookup, unless it is open.
func (s *Set) borrow(r *run) (reader, error) {
	s.mu.Lock()
	file := r.kept.file
	if file != nil {
		r.kept.users++
	}
	s.mu.Unlock()
	if file != nil {
		return reader{r, file}, nil
	}
	opened, err := s.open(r, vfs.RandomReadsOption)
	s.mu.Lock()
	defer s.mu.Unlock()
	if k := &r.kept; opened.file != nil && r.old && k.file == nil && !k.over && s.store.keptFiles.Load() < maxKeptFiles {
		k.file, k.users = opened.file, 2
		s.store.keptFiles.Add(1)
	}
	return opened, err
}

func (s *Set) giveBack(borrowed reader) {
	s.mu.Lock()
	kept := borrowed.file != nil && borrowed.file == borrowed.kept.file
	if kept {
		s.stopUsing(&borrowed.kept)
	}
	s.mu.Unlock()
	if !kept {
		borrowed.close()
	}
}

func (s *Set) stopUsing(k *keptFile) {
	if k.users--; k.users == 0 {
		_ = k.file.Close() // it has only been read
		k.file = nil
		s.store.keptFiles.Add(-1)
	}
}

// release lets go of runs that the set no longer has.
func (s *Set) release(runs []*run) {
	for _, r := range runs {
		if r.kept.over = true; r.kept.file != nil {
			s.stopUsing(&r.kept)
		}
	}
	s.store.release(s.filesOf(runs))
}
