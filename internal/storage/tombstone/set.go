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
// But epoch 0 has the operators' commands too, which need no session and go on. Its keys are marked one by one, as before, until it is retired again.
func (s *Set) Retire(epoch readgate.Epoch) { s.retire(epoch, false) }

// RestoreRetired is Retire for an epoch that a backup has as retired. Epoch 0 keeps its marks, which may be from after that.
func (s *Set) RestoreRetired(epoch readgate.Epoch) { s.retire(epoch, epoch == 0) }

func (s *Set) retire(epoch readgate.Epoch, keepMarks bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if place, known := slices.BinarySearch(s.retired, epoch); !known {
		s.retired = slices.Insert(s.retired, place, epoch)
	}
	s.changed = true
	if i, found := s.shelfFrom(epoch); found && !keepMarks {
		s.forgetChunks(s.shelves[i])
		s.release(s.shelves[i].runs)
		s.shelves = slices.Delete(s.shelves, i, i+1)
		s.losses++ // a hole that was reported is no more
		s.noteHoles()
	}
}

// readWhole appends a run's marks in a range, or fails.
func (s *Set) readWhole(into Marks, r *run, within Range) (Marks, error) {
	file, err := s.open(r)
	if err != nil {
		return nil, err
	}
	defer file.close()
	return s.readFrom(file, into, within)
}

func (s *Set) readFrom(file reader, into Marks, within Range) (Marks, error) {
	into, lost, err := file.read(into, within)
	if len(lost) > 0 {
		s.store.wake()
		return nil, ErrDamaged
	}
	return into, err
}
