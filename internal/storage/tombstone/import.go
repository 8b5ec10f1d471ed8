package tombstone

import (
	"context"
	"maps"
	"slices"

	"readgate"
)

// importMarks is how many an import sorts at a time.
const importMarks = 2 << 20

// Import adds marks in bulk, with bounded memory: those that source passes to add. They are in what Save gives next.
// Several sets may import at once, but none while the store is tidied.
func (s *Set) Import(ctx context.Context, source func(add func(readgate.ID, Kind) error) error) error {
	batch, count := map[readgate.Epoch]Marks{}, 0
	err := source(func(id readgate.ID, kind Kind) error {
		batch[id.Epoch()] = append(batch[id.Epoch()], MarkOf(id, kind))
		if count++; count%importMarks == 0 {
			return s.file(ctx, batch)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.file(ctx, batch)
}

// file empties a batch of an import into the set.
func (s *Set) file(ctx context.Context, batch map[readgate.Epoch]Marks) error {
	defer clear(batch)
	for _, epoch := range slices.Sorted(maps.Keys(batch)) {
		marks := batch[epoch]
		if len(marks) <= s.store.pendingLimit() {
			s.AddMarks(epoch, marks...)
			continue
		}
		s.mu.Lock()
		p := place{s, s.shelf(epoch)}
		s.mu.Unlock()
		if p.shelf == nil {
			continue
		}
		slices.Sort(marks)
		if err := p.merge(ctx, p.planFiling(slices.Compact(marks))); err != nil {
			return err
		}
		if err := s.store.deleteUnheld(); err != nil {
			return err
		}
	}
	return nil
}
