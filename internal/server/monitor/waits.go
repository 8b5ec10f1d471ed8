package monitor

import (
	"slices"
	"time"
)

// waitBounds are the buckets' upper bounds, in microseconds: ten to a decade,
// among them every 1, 2.5 and 5.
var waitBounds = [...]int64{
	100, 125, 160, 200, 250, 320, 400, 500, 630, 800,
	1e3, 1.25e3, 1.6e3, 2e3, 2.5e3, 3.2e3, 4e3, 5e3, 6.3e3, 8e3,
	1e4, 1.25e4, 1.6e4, 2e4, 2.5e4, 3.2e4, 4e4, 5e4, 6.3e4, 8e4,
	1e5, 1.25e5, 1.6e5, 2e5, 2.5e5, 3.2e5, 4e5, 5e5, 6.3e5, 8e5,
	1e6, 1.25e6, 1.6e6, 2e6, 2.5e6, 3.2e6, 4e6, 5e6,
}

// The last bucket has no bound.
const waitBuckets = len(waitBounds) + 1

func bucketOf(wait time.Duration) int {
	i, _ := slices.BinarySearch(waitBounds[:], wait.Microseconds())
	return i
}

// Waits counts requests by how long they took.
type Waits [waitBuckets]int64

// Count returns the number of requests.
func (w *Waits) Count() int64 { return sum(w[:]) }

// Within returns how many took no longer than bound, which must be a bucket's.
func (w *Waits) Within(bound time.Duration) int64 { return sum(w[:bucketOf(bound)+1]) }

func sum(counts []int64) (total int64) {
	for _, n := range counts {
		total += n
	}
	return total
}

// quantileMillis interpolates within a bucket. It is 0 if there are no requests.
func (w *Waits) quantileMillis(q float64) float64 {
	rank := q * float64(w.Count())
	if rank == 0 {
		return 0
	}
	var low float64
	for i, bound := range waitBounds {
		n, high := float64(w[i]), float64(bound)/1e3
		if rank <= n {
			return low + (high-low)*rank/n
		}
		rank, low = rank-n, high
	}
	return low
}
