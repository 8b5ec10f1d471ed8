package tombstone

import (
	"context"
	"math/rand/v2"
	"time"

	"readgate/internal/base/wait"
)

// The scrub reads about 1 MB a second, and rests for scrubRest before each pass.
const scrubPartEvery, scrubRest = 333 * time.Millisecond, 20 * time.Second

// scrub reads every run in turn, so that damage is found while other replicas are sound. It runs until ctx ends.
func (s *Store) scrub(ctx context.Context) {
	type target struct {
		set *Set
		run *run
	}
	var marks Marks
	for wait.For(ctx, scrubRest) {
		var targets []target
		s.eachShelf(func(set *Set, sh *shelf) {
			for _, r := range sh.runs {
				targets = append(targets, target{set, r})
			}
		})
		// A node that often restarts must leave none out for ever.
		rand.Shuffle(len(targets), func(i, j int) { targets[i], targets[j] = targets[j], targets[i] })
		for _, t := range targets {
			for part := range parts(t.run.count) {
				var err error
				if marks, err = t.set.readWhole(marks[:0], t.run, part); err != nil { // damage has been noted, or the run replaced
					break
				}
				if !wait.For(ctx, scrubPartEvery*time.Duration(len(marks)+marksPerPart/32)/marksPerPart) {
					return
				}
			}
		}
	}
}
