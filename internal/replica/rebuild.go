package replica

import (
	"context"
	"sync/atomic"
	"time"

	"readgate/internal/base/wait"
)

// A Rebuild is how far a node has come in fetching what it lacks, after a loss of its disk, an absence or a change of the map.
type Rebuild struct {
	FetchedBytes int64 `json:"fetched_bytes"`
	// BytesLeft and SecondsLeft are estimates, and are -1 until there are some.
	BytesLeft   int64 `json:"bytes_left"`
	SecondsLeft int64 `json:"seconds_left"`
	// BytesPerSecond is about that of the last ten seconds.
	BytesPerSecond int64 `json:"bytes_per_second"`
}

// A rebuildMeter counts what has been fetched since the node last lacked nothing.
type rebuildMeter struct {
	fetchedBytes atomic.Int64
	// The partitions that have been copied, and their sizes with the blobs that they lacked. The others are taken to be alike.
	partitions, partitionBytes atomic.Int64
	latest                     atomic.Pointer[Rebuild]
}

// The speed is measured each second, and the older measurements fade over speedSeconds.
const speedSeconds = 10

// usualMissingBytes are no rebuild: under load some blobs are always named before they have reached the last replica.
const usualMissingBytes = 1 << 20

// Rebuild returns nil unless the node has been fetching for a second or more. It takes no lock.
func (s *Store) Rebuild() *Rebuild { return s.rebuild.latest.Load() }

func (s *Store) countFetched(bytes int64) {
	s.rebuild.fetchedBytes.Add(bytes)
	s.bells.meter.ring()
}

// measureRebuilds keeps Rebuild up to date, until ctx ends.
func (s *Store) measureRebuilds(ctx context.Context) {
	m := &s.rebuild
	for s.bells.meter.await(ctx) {
		var now Rebuild
		for seconds, last := int64(1), time.Now(); wait.For(ctx, time.Second); seconds, last = seconds+1, time.Now() {
			fetched := m.fetchedBytes.Load()
			speed := int64(float64(fetched-now.FetchedBytes) / time.Since(last).Seconds())
			weight := min(seconds, speedSeconds)
			now.BytesPerSecond = (now.BytesPerSecond*(weight-1) + speed) / weight
			if now.FetchedBytes, now.BytesLeft, now.SecondsLeft = fetched, s.bytesLeft(), -1; now.BytesLeft == 0 {
				break
			}
			if now.BytesLeft > 0 && now.BytesPerSecond > 0 {
				now.SecondsLeft = 1 + now.BytesLeft/now.BytesPerSecond
			}
			m.latest.Store(new(now))
		}
		m.latest.Store(nil)
		m.fetchedBytes.Store(0)
		m.partitions.Store(0)
		m.partitionBytes.Store(0)
	}
}

func (s *Store) bytesLeft() (left int64) {
	uncopied := int64(len(s.uncopied()))
	if copied := s.rebuild.partitions.Load(); copied > 0 {
		left = uncopied * s.rebuild.partitionBytes.Load() / copied
	} else if uncopied > 0 {
		return -1
	}
	for _, r := range s.replicas() {
		if !r.whole(r.position()) {
			left += r.lackingBytes()
		}
	}
	if uncopied == 0 && left < usualMissingBytes {
		return 0
	}
	return left
}

// lackingBytes takes the replica's lock.
func (r *replica) lackingBytes() (bytes int64) {
	_ = r.with(func() { _, bytes = r.lacking() }) // a replica that has gone lacks nothing
	return bytes
}
