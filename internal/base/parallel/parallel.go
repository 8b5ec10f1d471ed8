// Package parallel does one request's lookups side by side.
package parallel

import (
	"cmp"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Max bounds the lookups that one request has under way.
const Max = 64

// Each calls f on all items side by side, and returns the first error.
func Each[T any](items []T, f func(T) error) error { return EachOn(Max, items, f) }

// EachOn is Each on a given number of goroutines at most.
func EachOn[T any](goroutines int, items []T, f func(T) error) error {
	if len(items) == 1 {
		return f(items[0])
	}
	var group errgroup.Group
	var taken atomic.Int64
	for range min(goroutines, len(items)) {
		group.Go(func() (first error) {
			for i := taken.Add(1) - 1; i < int64(len(items)); i = taken.Add(1) - 1 {
				first = cmp.Or(first, f(items[i]))
			}
			return first
		})
	}
	return group.Wait()
}
