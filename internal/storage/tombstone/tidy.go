package tombstone

import (
	"context"
	"slices"
)

// Files that a lookup must read can be few only if they are rewritten often. So:
//
//   - Pending marks become a young run, together with the newest young runs of about their size.
//   - When the node's filters are over their budget, the shelf with the most young marks makes them old.
//     That spreads the partitions' merges evenly over time.
//   - They go into the one old run while that is at most maxRewrite times their size. After that a second
//     old run takes them, until as much has been spent on rewriting it as a merge of both would cost.
//     With n times as many marks as a merge brings, each is then written about √(2n) times.

// maxRewrite bounds the bytes written for each new byte, while lookups read one file.
const maxRewrite = 32

// Tidy does all the merging that is due. Only one goroutine may call it, and none while Run runs.
func (s *Store) Tidy(ctx context.Context) error {
	for ctx.Err() == nil {
		if err := s.deleteUnheld(); err != nil {
			return err
		}
		task := s.nextTask()
		if task == nil {
			break
		}
		if err := task(ctx); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// A place is a shelf, and its set.
type place struct {
	set   *Set
	shelf *shelf
}

// A largest is the shelf with the most of something, and the sum for all.
type largest struct {
	place
	most, sum int64
}

func (l *largest) note(p place, n int64) {
	if l.sum += n; n > l.most {
		l.place, l.most = p, n
	}
}

// nextTask returns the most urgent work, or nil.
func (s *Store) nextTask() func(context.Context) error {
	var salvage, filter func(context.Context) error
	var filtered, toFilter int64
	var young, pending, ofSet largest
	var current *Set
	s.eachShelf(func(set *Set, sh *shelf) {
		p := place{set, sh}
		if set != current {
			current, ofSet = set, largest{}
		}
		if ofSet.note(p, int64(sh.pendingCount())); ofSet.sum > int64(s.pendingLimit()) {
			pending.note(ofSet.place, ofSet.sum)
		}
		young.note(p, countOf(sh.young()))
		for _, r := range sh.runs {
			if r.damaged.Load() {
				salvage = func(ctx context.Context) error { return p.merge(ctx, merge{runs: []*run{r}, old: r.old}) }
			} else if r.filter.Load() != nil {
				filtered += r.count
			} else if !r.old && (filter == nil || r.count < toFilter) {
				toFilter, filter = r.count, func(ctx context.Context) error { return set.makeFilter(ctx, r) }
			}
		}
	})
	switch {
	case salvage != nil:
		return salvage
	case pending.set != nil:
		return func(ctx context.Context) error { return pending.merge(ctx, pending.planFiling(nil)) }
	case filter != nil && filtered+toFilter <= s.youngLimit()*9/8: // the excess is for the time that a merge takes
		return filter
	case young.sum > s.youngLimit():
		return func(ctx context.Context) error { return young.merge(ctx, young.planAgeing()) }
	}
	return nil
}

// planFiling returns the merge that makes a young run of the pending marks, and of some more sorted ones.
func (p place) planFiling(more Marks) merge {
	p.set.mu.Lock()
	defer p.set.mu.Unlock()
	m, young := merge{marks: union(nil, p.shelf.pending(), more)}, p.shelf.young()
	from := len(young)
	for count := int64(len(m.marks)); from > 0 && 2*young[from-1].count < 3*count; from-- {
		count += young[from-1].count
	}
	m.runs = young[from:]
	return m
}

// planAgeing returns the merge that makes the young runs old.
func (p place) planAgeing() merge {
	p.set.mu.Lock()
	defer p.set.mu.Unlock()
	runs, young := p.shelf.runs, p.shelf.young()
	if old := runs[:len(runs)-len(young)]; len(old) > 0 {
		first, second, brought := float64(old[0].count), float64(countOf(old[1:])), float64(countOf(young))
		if first > maxRewrite*brought && second*second < 2*first*brought {
			//sim:probe second old run of tombstones
			runs = runs[1:]
		}
	}
	//sim:probe tombstones made old
	return merge{runs: slices.Clone(runs), old: true, gently: true}
}

func (s *Set) makeFilter(ctx context.Context, r *run) error {
	file, err := s.open(r)
	if err != nil {
		return err
	}
	defer file.close()
	f := newFilter(r.count)
	var marks Marks
	for part := range parts(r.count) {
		if marks, _, err = file.read(marks[:0], part); err != nil || r.damaged.Load() || ctx.Err() != nil {
			return err
		}
		f.add(marks)
	}
	r.filter.Store(&f)
	return nil
}
