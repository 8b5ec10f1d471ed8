package swarm

import (
	"math"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"
)

// A folder computes its shards' names, sizes and popularity from their numbers.
// All that it stores is one bit a shard.
type folder struct {
	*Folder
	path    string
	written []atomic.Uint64 // the shards that this process tried to write
}

// A shard is one of a folder's documents.
type shard struct {
	folder *folder
	number int
}

func newFolder(path string, f *Folder) *folder {
	return &folder{Folder: f, path: path, written: make([]atomic.Uint64, f.Shards/64+1)}
}

// pick draws a shard for a task that begins so long into the run.
func (f *folder) pick(rng *rand.Rand, skew float64, elapsed time.Duration) shard {
	if f.Window == 0 {
		return shard{f, zipf(rng, f.Shards, skew)}
	}
	first := int(elapsed/f.MoveEvery) * f.Window
	return shard{f, (first + zipf(rng, f.Window, skew)) % f.Shards}
}

// zipf draws a number below n, where k has a weight of about (k+1)^-skew. It
// inverts the continuous distribution, because rand.Zipf needs a skew above 1.
func zipf(rng *rand.Rand, n int, skew float64) int {
	low, high := 0.5, float64(n)+0.5
	var x float64
	if e := 1 - skew; e == 0 {
		x = low * math.Pow(high/low, rng.Float64())
	} else {
		low, high = math.Pow(low, e), math.Pow(high, e)
		x = math.Pow(low+(high-low)*rng.Float64(), 1/e)
	}
	return min(max(int(x-0.5), 0), n-1)
}

func (s shard) name() string {
	return s.folder.path + strconv.Itoa(s.number/1000) + "/" + strconv.Itoa(s.number) + ".md"
}

// bytes is the size around which the shard stays. Sizes are log-uniform. Steps
// of the golden ratio spread them evenly over any run of numbers, so the few
// shards that take most reads are neither unusually small nor unusually large.
func (s shard) bytes() int {
	_, u := math.Modf(float64(s.number+1) * math.Phi)
	low, high := float64(s.folder.MinBytes), float64(s.folder.MaxBytes)
	return int(low * math.Pow(high/low, u))
}

func (s shard) markWritten() { s.folder.written[s.number/64].Or(1 << (s.number % 64)) }

func (s shard) wasWritten() bool {
	return s.folder.written[s.number/64].Load()&(1<<(s.number%64)) != 0
}
