package monitor

import (
	"math/bits"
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
	1e6, 1.25e6, 1.6e6, 2e6, 2.5e6, 3.2e6, 4e6, 5e6, 6.3e6, 8e6,
	1e7, 1.25e7, 1.6e7, 2e7, 2.5e7, 3.2e7, 4e7, 5e7, 6.3e7, 8e7,
	1e8, 1.25e8, 1.6e8, 2e8, 2.5e8, 3.2e8, 4e8, 5e8, 6.3e8, 8e8,
	1e9,
}

// The last bucket has no bound.
const waitBuckets = len(waitBounds) + 1

// Finding a wait's bucket by binary search costs more than all the rest of counting
// it, because the processor cannot predict those branches. Instead a wait's leading bits
// give its slot. A slot is narrower than any bucket, so it holds one bound at most.
const slotBits = 4

func slotOf(micros uint64) int {
	shift := max(bits.Len64(micros)-slotBits, 0)
	return shift<<(slotBits-1) + int(micros>>shift)
}

// firstBuckets has, for each slot, the bucket of the shortest wait in it.
var firstBuckets = func() (first [64 << (slotBits - 1)]uint8) {
	for _, bound := range waitBounds {
		for slot := slotOf(uint64(bound)) + 1; slot < len(first); slot++ {
			first[slot]++
		}
	}
	return first
}()

func bucketOf(wait time.Duration) int {
	micros := max(wait.Microseconds(), 0)
	bucket := int(firstBuckets[slotOf(uint64(micros))])
	if bucket == len(waitBounds) {
		return bucket
	}
	return bucket + int(uint64(waitBounds[bucket]-micros)>>63) // one more if the wait is over the bound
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

// quantileMillis estimates a quantile of waits that add up to totalMicros. It is 0
// if there are no requests.
func (w *Waits) quantileMillis(q float64, totalMicros int64) float64 {
	count := w.Count()
	if count == 0 {
		return 0
	}
	// Where all share a bucket, as a lone request does, their mean says more than its bounds.
	if slices.Contains(w[:], count) {
		return float64(max(totalMicros, 1)) / float64(count) / 1e3
	}
	rank := q * float64(count)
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
