package blob

import (
	"fmt"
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
