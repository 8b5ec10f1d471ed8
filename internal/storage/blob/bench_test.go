package blob

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fill puts n blobs, 256 at a time, and keeps the last live of them.
func fill(b *testing.B, s *Store, n, live int, data []byte) {
	window := make(chan struct{}, 256)
	for i := range n {
		window <- struct{}{}
		s.Put(testID(i), data, func(err error) {
			if err != nil {
				b.Error(err)
			}
			<-window
		})
		s.Delete(testID(i - live))
	}
	check(b, s.Close())
}

func BenchmarkPut(b *testing.B) {
	s, err := Open(Options{FS: vfs.Default, Dir: b.TempDir()})
	check(b, err)
	data := make([]byte, 15000)
	b.SetBytes(int64(len(data)))
	b.ResetTimer()
	fill(b, s, b.N, 10000, data)
}

// BenchmarkRewrite replaces blobs of 15 KB, half of the time one of the busiest hundredth, and counts the bytes that it writes for each that is put.
func BenchmarkRewrite(b *testing.B) {
	for name, free := range map[string]int64{"full disk": 0, "room": 1 << 40} {
		b.Run(name, func(b *testing.B) {
			const shards = 20_000
			s, err := Open(Options{FS: vfs.Default, Dir: b.TempDir(), SegmentBytes: 8 << 20})
			check(b, err)
			data, current, window := make([]byte, 15000), make([]int, shards), make(chan struct{}, 256)
			rewrite := func(n int) {
				shard := n % shards
				if n > shards {
					shard = rand.IntN([]int{shards, shards / 100}[n%2])
				}
				window <- struct{}{}
				s.Put(testID(n), data, func(error) { <-window })
				s.Delete(testID(current[shard]))
				current[shard] = n
				s.NoteFreeBytes(free)
			}
			segments := func() (last int64) {
				s.mu.Lock()
				defer s.mu.Unlock()
				return int64(slices.Max(slices.Collect(maps.Keys(s.segments))))
			}
			const warmUp = 8 * shards
			for n := range warmUp {
				rewrite(1 + n)
			}
			before := segments()
			b.SetBytes(int64(len(data)))
			b.ResetTimer()
			for n := range b.N {
				rewrite(1 + warmUp + n)
			}
			b.ReportMetric(float64((segments()-before)*s.opts.SegmentBytes)/float64(b.N*len(data)), "written/put")
			b.ReportMetric(float64(s.DiskBytes())/float64(shards*len(data)), "disk/live")
			check(b, s.Close())
		})
	}
}

func BenchmarkOpen(b *testing.B) {
	for _, blobs := range []int{200_000, 2_000_000} {
		b.Run(fmt.Sprint(blobs, " blobs"), func(b *testing.B) {
			opts := Options{FS: vfs.Default, Dir: b.TempDir()}
			s, err := Open(opts)
			check(b, err)
			fill(b, s, blobs, blobs, nil)
			for b.Loop() {
				s, err := Open(opts)
				check(b, err)
				check(b, s.Close())
			}
		})
	}
}
