package sessioncache

import (
	"context"
	"iter"
	"math"
	"math/bits"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/base/prefetch"
	"readgate/internal/base/timing"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
)

// writes is what a gateway has heard of all the cluster's writes. Its invariant: it shows every write
// after one position, up to and including another. It may also show some that never were.
//
// All the gateway's long sessions share it, so no replica is asked about a read that is current.
type writes struct {
	sync.RWMutex
	after, through readgate.Position
	heard          time.Time // when it last was told

	// Each bucket has the latest write of up to eight hashes, newest first. A slot is the write's distance from base, and below that the hash's end.
	buckets    [][slotsPerBucket]uint64
	maxBuckets int
	base       readgate.Position
	// latest lists the writes after latestAfter, in order.
	latest      []write
	latestAfter readgate.Position
	// older has about maxBuckets shards' versions at most, each as of after or later; see older.go.
	older map[readgate.ID]readgate.Position
}

type write struct {
	hash event.ShardHash
	at   readgate.Position
}

const (
	// slotsPerBucket makes one a line of the processor's cache.
	slotsPerBucket, bytesPerWriteBucket = 8, 64
	hashBits                            = 24
	maxLatest                           = 4096
)

func (w *writes) bucketOf(hash event.ShardHash) *[slotsPerBucket]uint64 {
	i, _ := bits.Mul32(uint32(hash), uint32(len(w.buckets)))
	return &w.buckets[i]
}

// add takes what the sequencer has told, and returns the number of writes.
func (w *writes) add(told *sequencer.Writes) (n int, err error) {
	w.Lock()
	defer w.Unlock()
	//sim:plant gap-in-writes-overlooked false
	if told.After > w.through {
		//sim:probe gateway missed some writes
		w.after, w.latestAfter, w.latest = told.After, told.After, w.latest[:0]
		//sim:plant older-versions-outlast-a-gap skip
		w.older = nil
	}
	if w.buckets == nil || told.Through >= w.base+1<<(64-hashBits) {
		w.buckets, w.base, w.older = make([][slotsPerBucket]uint64, w.maxBuckets), told.Through, nil
		w.after, w.through, w.latestAfter, w.latest, w.heard = told.Through, told.Through, told.Through, w.latest[:0], time.Now()
		return 0, nil
	}
	err = told.Each(func(hash event.ShardHash, at readgate.Position) {
		if n++; at > w.through {
			w.note(write{hash, at})
		}
	})
	if err == nil {
		w.through, w.heard = max(w.through, told.Through), time.Now()
	}
	return n, err
}

func (w *writes) note(next write) {
	if half := maxLatest / 2; len(w.latest) == maxLatest {
		w.latestAfter = w.latest[half-1].at
		w.latest = slices.Delete(w.latest, 0, half)
	}
	w.latest = append(w.latest, next)
	b, end := w.bucketOf(next.hash), uint64(next.hash)%(1<<hashBits)
	held := uint64(next.at-w.base)<<hashBits | end
	for i := range b {
		if held, b[i] = b[i], held; held%(1<<hashBits) == end {
			break
		}
	}
}

// spares reports whether no shard with a hash has been written between a position and w.through.
func (w *writes) spares(hash event.ShardHash, since readgate.Position) bool {
	//sim:plant unheard-writes-ruled-out false 2
	if w.buckets == nil || since < w.after {
		return false
	}
	for _, slot := range w.bucketOf(hash) {
		if w.base+readgate.Position(slot>>hashBits) <= since {
			return true
		} else if slot%(1<<hashBits) == uint64(hash)%(1<<hashBits) {
			return false
		}
	}
	//sim:plant full-bucket-forgets-a-write insert return true
	return false
}

// check brings a session's packed reads up to w.through, and reports whether it could.
func (w *writes) check(state *session.Compact) bool {
	p := state.Packed()
	if p != nil && p.Since >= w.after {
		state.Check(w.among(p.Hashes, p.Since), w.through)
	}
	//sim:plant unchecked-pack-brought-up insert if p != nil { state.Check(func(func(event.ShardHash) bool) {}, w.through) }
	return p == nil || p.Since >= w.after
}

// among yields those of some hashes that may have been written since a position, and perhaps others.
// It goes through the hashes or through the writes, whichever are fewer.
func (w *writes) among(hashes event.ShardHashes, since readgate.Position) iter.Seq[event.ShardHash] {
	return func(yield func(event.ShardHash) bool) {
		later := w.latest[sort.Search(len(w.latest), func(i int) bool { return w.latest[i].at > since }):]
		if since >= w.latestAfter && len(later) < hashes.Len() {
			if len(later) > hashes.Len()/128 { // their searches would wait for most of it, line by line
				prefetch.Slice(hashes)
			}
			for _, written := range later {
				if !yield(written.hash) {
					return
				}
			}
			return
		}
		const ahead = 16 // buckets are on their way from memory
		for i := -ahead; i < hashes.Len(); i++ {
			if i+ahead < hashes.Len() {
				prefetch.Object(w.bucketOf(hashes.At(i + ahead)))
			}
			if i >= 0 && !w.spares(hashes.At(i), since) && !yield(hashes.At(i)) {
				return
			}
		}
	}
}

const (
	// A follower asks about once in writesPerAsk, which bounds what the sequencer has to test for each commit.
	writesPerAsk       = 100
	minPause, maxPause = 5 * time.Millisecond, 250 * time.Millisecond
	// followFor is how long it goes on after the writes were last needed.
	followFor = 5 * time.Minute
)

// A follower keeps its writes up to date for as long as they are needed.
type follower struct {
	writes
	ask  func(ctx context.Context, after readgate.Position) (*sequencer.Writes, error)
	term func() uint64
	// asking has an element while a question is on its way.
	asking          chan struct{}
	needed, running atomic.Bool
}

// need starts the follower, or keeps it going.
func (f *follower) need() {
	if !f.needed.Load() {
		f.needed.Store(true)
	}
	if !f.running.Load() && f.running.CompareAndSwap(false, true) {
		go f.follow(time.Now(), minPause)
	}
}

func (f *follower) follow(lastNeeded time.Time, pause time.Duration) {
	if f.needed.Swap(false) {
		lastNeeded = time.Now()
	}
	ctx, cancel := context.WithTimeout(context.Background(), timing.AnswerWithin)
	defer cancel()
	n, err := f.hear(ctx, math.MaxUint64)
	if err != nil || time.Since(lastNeeded) > followFor {
		time.AfterFunc(maxPause, func() { f.running.Store(false) })
		return
	}
	pause = min(max(pause*writesPerAsk/time.Duration(max(n, writesPerAsk/2)), minPause), maxPause)
	time.AfterFunc(pause, func() { f.follow(lastNeeded, pause) })
}

// hear asks for all the latest writes, unless another's question has meanwhile brought the writes through a position. It returns the number in the last list.
func (f *follower) hear(ctx context.Context, through readgate.Position) (n int, err error) {
	select {
	case f.asking <- struct{}{}: // only its holder changes the writes
		defer func() { <-f.asking }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	for cut := true; cut && err == nil && !f.reaches(through); {
		var told *sequencer.Writes
		if told, err = f.ask(ctx, max(1, f.through)); err == nil {
			n, err = f.add(told)
			cut = told.Cut()
		}
	}
	return n, err
}

// reaches reports whether the writes go as far as a position, and are fresh enough for the sequencer to test the rest.
func (w *writes) reaches(position readgate.Position) bool {
	return w.through >= position && time.Since(w.heard) <= 2*maxPause
}

// Heard is what a gateway has heard of the writes after one position, up to and including another.
type Heard struct {
	After, Through readgate.Position
	writes         *writes
}

// Spares reports whether a shard is known not to have been written between a position and h.Through.
func (h Heard) Spares(shard readgate.ID, since readgate.Position) bool {
	return h.writes != nil && h.writes.spares(event.HashOfShard(shard), since)
}

// WithWrites calls do with what the node has heard, if that goes as far as a position, and reports whether it has.
func (c *Cache) WithWrites(atLeast readgate.Position, do func(Heard)) bool {
	w := &c.follower
	w.need()
	w.RLock()
	defer w.RUnlock()
	if !w.reaches(atLeast) {
		return false
	}
	do(Heard{w.after, w.through, &w.writes})
	return true
}

// Hear asks the sequencer for the latest writes, unless the node has heard of those through a position.
func (c *Cache) Hear(ctx context.Context, atLeast readgate.Position) {
	_, _ = c.follower.hear(ctx, atLeast) // WithWrites shows whether that has helped
}
