package tombstone

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"

	"readgate/internal/core/cluster"
)

// Benchmarks use these to give a cluster in seconds the tombstones of weeks. The store must not be running.

// Invent gives a new set about so many random marks of epoch 0. The runs are
// those that Tidy would have left on a node with every partition, at a phase, from 0 to 1, of the cycle of merges.
func (s *Set) Invent(ctx context.Context, count int64, phase float64) error {
	brought := 2 * float64(s.store.youngLimit()) / cluster.MaxPartitions
	young, second := min(float64(count), phase*brought), 0.0
	if float64(count) > maxRewrite*brought {
		second = math.Mod(7*phase, 1) * math.Sqrt(2*float64(count)*brought)
	}
	if float64(count) < brought {
		young = float64(count)
	}
	s.mu.Lock()
	p := place{s, s.shelf(0)}
	s.mu.Unlock()
	for i, size := range []float64{float64(count) - second - young, second, young * 0.7, young * 0.2, young * 0.1} {
		if size < 1 {
			continue
		}
		w, err := s.store.newWriter(s.partition, int64(size))
		if err != nil {
			return err
		}
		var random Marks
		// The gaps between sorted random numbers are exponential.
		for part := range parts(int64(size)) {
			random = random[:0]
			for at := part.First; ; {
				gap := Mark(min(rand.ExpFloat64()/size, 0.5)*(1<<64)) | (kindMask + 1)
				if gap > part.Last-at {
					break
				}
				at += gap
				random = append(random, at&^2) // half are keys, and half names
			}
			marks := slices.DeleteFunc(slices.Compact(random), func(m Mark) bool { return m < part.First })
			if err = errors.Join(w.add(marks), ctx.Err()); err != nil {
				break
			}
		}
		if err := w.finish(err); err != nil {
			return err
		}
		w.run.old = i < 2
		p.install(merge{}, w.run, nil)
	}
	return nil
}

// Link gives a set that has no runs those of an invented one, as hard links.
func (s *Set) Link(invented *Set) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	sh, runs := s.shelf(0), invented.shelf(0).runs
	if sh == nil || len(sh.runs) > 0 {
		return errors.New("it has files of tombstones already")
	}
	for _, r := range runs {
		if err := s.store.FS.Link(invented.store.path(r.file(invented.partition).Name), s.store.path(r.file(s.partition).Name)); err != nil {
			return err
		}
	}
	for _, r := range runs {
		sh.runs = append(sh.runs, &run{id: r.id, planned: r.planned, count: r.count, pages: r.pages, old: r.old})
	}
	s.changed = true
	s.store.hold(s.filesOf(runs))
	return nil
}
