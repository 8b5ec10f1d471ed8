package tombstone

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"readgate"
)

// A Set is one partition's tombstones. It is safe for concurrent use. Its mutex is never held for the disk.
type Set struct {
	store     *Store
	partition int

	holed atomic.Bool

	mu sync.Mutex
	manifest
	closed bool
	losses int // counts the times that it has gained holes, or dropped a shelf
	saving
}

// A manifest is all that a set stores, but for its pending marks.
type manifest struct {
	shelves []*shelf         // by epoch
	retired []readgate.Epoch // sorted
}

func (s *Set) isRetired(epoch readgate.Epoch) bool {
	_, found := slices.BinarySearch(s.retired, epoch)
	return found
}

// shelfFrom returns the place of the first shelf that is not before an epoch's, and whether it is that epoch's.
func (s *Set) shelfFrom(epoch readgate.Epoch) (int, bool) {
	return slices.BinarySearchFunc(s.shelves, epoch, func(sh *shelf, e readgate.Epoch) int { return cmp.Compare(sh.epoch, e) })
}

// refusesKeys reports whether all of an epoch's keys count as used.
func (s *Set) refusesKeys(epoch readgate.Epoch) bool { return epoch != 0 && s.isRetired(epoch) }

// shelf returns an epoch's shelf, which it makes if need be, or nil if the epoch needs none.
func (s *Set) shelf(epoch readgate.Epoch) *shelf {
	i, found := s.shelfFrom(epoch)
	if !found {
		if s.refusesKeys(epoch) {
			return nil
		}
		s.shelves = slices.Insert(s.shelves, i, &shelf{epoch: epoch})
	}
	return s.shelves[i]
}

// Add gives an ID a mark. Lookups see it at once, and it is in what Save gives next.
func (s *Set) Add(id readgate.ID, kind Kind) {
	s.AddMarks(id.Epoch(), MarkOf(id, kind))
	s.store.growth.added.Add(1)
}

// AddMarks is Add for marks that another set has given.
func (s *Set) AddMarks(epoch readgate.Epoch, marks ...Mark) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isRetired(epoch) {
		marks = slices.DeleteFunc(slices.Clone(marks), func(m Mark) bool { return m.Kind() != UsedKey })
	}
	if sh := s.shelf(epoch); sh != nil {
		sh.add(marks...)
	}
}

// Retired returns the epochs that have been.
func (s *Set) Retired() []readgate.Epoch {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.retired)
}

// IsRetired reports whether an epoch has been.
func (s *Set) IsRetired(epoch readgate.Epoch) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.isRetired(epoch)
}

// Retire drops an epoch's marks. From then on each of its IDs has every mark.
//
// But epoch 0 has the operators' commands too, which need no session and go on. Its keys are marked one by one, as before.
func (s *Set) Retire(epoch readgate.Epoch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	place, known := slices.BinarySearch(s.retired, epoch)
	if known {
		return
	}
	s.retired, s.changed = slices.Insert(s.retired, place, epoch), true
	if i, found := s.shelfFrom(epoch); found {
		s.forgetChunks(s.shelves[i])
		s.release(s.shelves[i].runs)
		s.shelves = slices.Delete(s.shelves, i, i+1)
		s.losses++ // a hole that was reported is no more
		s.noteHoles()
	}
}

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
		marks, err := p.set.readWhole(nil, p.unread[0], p.marks)
		if err != nil {
			return 0, err
		}
		//sim:probe tombstone file read
		p.set.store.reads.Add(1)
		p.note(marks)
	}
	return p.found, nil
}

// readWhole appends a run's marks in a range, or fails.
func (s *Set) readWhole(into Marks, r *run, within Range) (Marks, error) {
	file, err := s.open(r)
	if err != nil {
		return nil, err
	}
	defer file.close()
	into, lost, err := file.read(into, within)
	if len(lost) > 0 {
		s.store.wake()
		return nil, ErrDamaged
	}
	return into, err
}
