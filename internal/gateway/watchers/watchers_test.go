package watchers_test

import (
	"context"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway/watchers"
	"readgate/internal/replica"
)

const partitions = 4

// A log stands in for the replicas. It answers slowly, and may fail or forget.
type log struct {
	directory *cluster.Directory
	failures  float64
	kept      readgate.Position // how far back it remembers

	mu     sync.Mutex
	latest readgate.Position
	items  [partitions][]replica.Item
	calls  atomic.Int32
}

func newLog(failures float64, kept readgate.Position) *log {
	l := &log{directory: cluster.NewDirectory(time.Now), failures: failures, kept: kept}
	l.directory.Learn(cluster.Stamp{}, &cluster.Map{Epoch: 1, Formed: true, Partitions: make([]cluster.Partition, partitions)})
	return l
}

func (l *log) add(id readgate.ID, topic replica.Topic) readgate.Position {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.latest++
	items := &l.items[l.directory.Map().PartitionOf(id)]
	*items = append(*items, replica.Item{Position: l.latest, Topic: topic})
	l.directory.Learn(cluster.Stamp{Position: l.latest, Time: time.Duration(l.latest)}, nil)
	return l.latest
}

func (l *log) write(id readgate.ID) readgate.Position { return l.add(id, replica.TopicOf(id)) }

func (l *log) News(_ context.Context, since []replica.Bulletin, _ readgate.Position, heard func([]replica.Bulletin)) {
	for _, b := range since {
		l.mu.Lock()
		l.calls.Add(1)
		floor := l.latest - min(l.latest, l.kept)
		b.Since, b.Gap, b.Through = max(b.Since, floor), b.Since < floor, l.latest
		for _, item := range l.items[b.Partition] {
			if item.Position > b.Since {
				b.Items = append(b.Items, item)
			}
		}
		l.mu.Unlock()
		if time.Sleep(rand.N(20 * time.Millisecond)); rand.Float64() >= l.failures {
			heard([]replica.Bulletin{b})
		}
	}
}

func TestEachWatcherIsWokenOnceAndOnlyByItsOwnEvents(t *testing.T) {
	for _, kept := range []readgate.Position{1 << 40, 30} {
		synctest.Test(t, func(t *testing.T) {
			l := newLog(0.3, kept)
			table := watchers.New(l, l.directory)
			var all sync.WaitGroup
			for i := range 400 {
				all.Go(func() {
					session, shard := readgate.SessionID(strconv.Itoa(i)), readgate.ShardID(strconv.Itoa(i))
					time.Sleep(rand.N(5 * time.Second))
					since, changes := l.write(session), i%3 > 0
					if changes { // perhaps before its look has ended
						time.AfterFunc(rand.N(time.Second), func() { l.write([]readgate.ID{session, shard}[i%2]) })
					}
					time.Sleep(rand.N(time.Second))
					var wakes atomic.Int32
					w := table.Watch(session, []readgate.ID{readgate.ShardID("shared"), shard}, since, func() { wakes.Add(1) })
					time.Sleep(time.Minute)
					if w.Stop(); wakes.Load() > 1 || changes && wakes.Load() == 0 || !changes && wakes.Load() > 0 && kept > 30 {
						t.Errorf("watcher %d was woken %d times, with %d positions kept", i, wakes.Load(), kept)
					}
				})
			}
			all.Wait()
			time.Sleep(time.Second) // in which the table's goroutine must end
		})
	}
}

// Otherwise an overloaded node would make every watcher look again, and so slow the next look too.
func TestASlowLookWakesNoOtherWatcher(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLog(0, 10)
		table, session := watchers.New(l, l.directory), readgate.SessionID("a")
		var early, slow atomic.Bool
		table.Watch(session, nil, 0, func() { early.Store(true) })
		for range 20 {
			l.write(readgate.ShardID("other"))
			time.Sleep(200 * time.Millisecond)
		}
		table.Watch(session, nil, 0, func() { slow.Store(true) })
		time.Sleep(time.Second)
		calls := l.calls.Load()
		if time.Sleep(time.Minute); early.Load() || !slow.Load() {
			t.Errorf("the early watcher was woken: %t; the slow one: %t", early.Load(), slow.Load())
		}
		if more := l.calls.Load() - calls; more > 0 {
			t.Errorf("it asked %d times for the news of a log that stood still", more)
		}
		l.add(session, replica.Pruning)
		if time.Sleep(time.Second); !early.Load() {
			t.Error("a cutoff did not wake the watcher")
		}
	})
}
