package sessioncache

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
	"readgate/internal/replica"
)

// An order is a sequencer that only writes shards, and the replicas of those.
type order struct {
	mu       sync.Mutex
	leader   *sequencer.Sequencer
	versions map[readgate.ID]readgate.Position
	asked    int // shards whose versions have been asked for
}

// elect starts a leader that knows of no write up to a position.
func (o *order) elect(at readgate.Position) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.leader = sequencer.New(at, sequencer.NewWindows(1<<20, at), event.SentSets{})
	o.leader.Open(event.Header{}, &cluster.Map{Partitions: make([]cluster.Partition, 1)})
}

func (o *order) submit(op *sequencer.Op) sequencer.Result {
	o.mu.Lock()
	defer o.mu.Unlock()
	var split sequencer.Split
	split.Add(op)
	results, _ := sequencer.DecodeResults(o.leader.Order(new(sequencer.Decoded).Decode(&split), false), nil)
	if len(op.Events) > 0 {
		if o.versions == nil {
			o.versions = map[readgate.ID]readgate.Position{}
		}
		o.versions[op.Events[0].Owner] = results[0].Position
	}
	return results[0]
}

func (o *order) write(shard string) readgate.Position {
	return o.submit(&sequencer.Op{Events: []event.Event{event.New(event.KindRevision, readgate.ShardID(shard), &event.Revision{Shard: shard})}}).Position
}

func (o *order) writesAfter(_ context.Context, after readgate.Position) (*sequencer.Writes, error) {
	o.mu.Lock()
	leader := o.leader
	if o.mu.Unlock(); leader == nil {
		return nil, context.Canceled
	}
	return o.submit(&sequencer.Op{Commit: &sequencer.Commit{WritesAfter: after}}).Writes, nil
}

func (o *order) Versions(_ context.Context, shards []readgate.ID, _ readgate.Position) (versions []readgate.Position) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, shard := range shards {
		versions, o.asked = append(versions, o.versions[shard]), o.asked+1
	}
	return versions
}

func TestTheTableShowsEveryWrite(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var o order
		o.elect(1)
		w, shards := writes{maxBuckets: rapid.IntRange(1, 8).Draw(t, "buckets")}, rapid.IntRange(0, 40)
		var all []write
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				for _, n := range rapid.SliceOf(shards).Draw(t, "shards") {
					all = append(all, write{event.HashOfShard(readgate.ShardID(fmt.Sprint(n))), o.write(fmt.Sprint(n))})
				}
			},
			"hear": func(t *rapid.T) {
				told, _ := o.writesAfter(t.Context(), max(1, w.through))
				if _, err := w.add(told); err != nil {
					t.Fatal(err)
				}
			},
			"elect": func(t *rapid.T) {
				o.elect(o.leader.Position() + rapid.SampledFrom([]readgate.Position{0, 1, 1 << 41}).Draw(t, "jump"))
			},
			"": func(t *rapid.T) {
				for _, made := range all {
					if made.at <= w.through && w.spares(made.hash, made.at-1) {
						t.Fatalf("it lacks the write at %d", made.at)
					} else if made.at > w.after && made.at <= w.through && !slices.Contains(slices.Collect(w.among(event.ShardHashes{}.Append(made.hash).Append(made.hash), made.at-1)), made.hash) {
						t.Fatalf("it does not list the write at %d", made.at)
					}
				}
			},
		})
	})
}

// A reader is a session with a cache to itself.
type reader struct {
	*replicas
	cache *Cache
	last  readgate.Position
}

func newReader(shards int) *reader {
	r := &reader{replicas: emptyAt(0)}
	r.atHand, r.cache = true, r.replicas.cache(64<<20)
	r.elect(1)
	for n := range shards {
		r.read(fmt.Sprint("library/", n))
	}
	return r
}

func (r *reader) read(shard string) {
	e := event.New(event.KindRead, agent, &event.Read{Receipt: event.Receipt{Subject: readgate.Subject{Name: shard}, RequestID: event.RequestID(r.last + 1)}, Fetch: true})
	e.Version, e.Position = r.versions[readgate.ShardID(shard)], r.write("elsewhere")
	r.cache.Placed(&event.Header{MaxReads: 10_000}, &e, sequencer.Link{Previous: r.last, Recent: r.last != 0})
	r.last = e.Position
}

// think lets the cache pack the session's reads and hear of all writes.
func (r *reader) think() {
	for range 3 {
		r.view("plan")
		r.read("plan")
		time.Sleep(maxPause + fetchEvery)
		synctest.Wait()
	}
}

func (r *reader) view(writes string) *session.View {
	v, _, _ := r.cache.View(&replica.ViewRequest{Session: agent, FirstByte: time.Now(), Packed: true, Writes: []readgate.Write{{Shard: writes}}})
	return &v.View
}

func shows(v *session.View, shard string) bool {
	return slices.ContainsFunc(v.Reads, func(r session.Counted) bool { return r.Name == shard })
}

func TestAViewShowsOnlyThePackedReadsThatMatter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shards = 9000
		r := newReader(shards)
		r.write("library/1")
		r.think()
		r.write("library/2")
		for n := range 2 * maxLatest {
			r.write(fmt.Sprint("other/", n))
		}
		r.think()
		r.write("library/3")
		r.think()
		v := r.view("library/4")
		if v.Packed.Len() != shards-4 {
			t.Errorf("%d reads are packed", v.Packed.Len())
		}
		for n := range 4 {
			if shard := fmt.Sprint("library/", n+1); !shows(v, shard) {
				t.Errorf("it does not show %s", shard)
			}
		}
		if bytes := r.cache.table.budgets[long].bytes.Load(); bytes > 32*shards {
			t.Errorf("they take %d bytes", bytes)
		}
		if whole := viewOf(r.cache, agent, readgate.ID{}); whole.Packed != nil || len(whole.Reads) != v.Len() {
			t.Errorf("a request without writes is shown %d reads", len(whole.Reads))
		}
	})
}

func TestAPackIsCheckedAgainIfSomeWritesWereMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReader(100)
		r.think()
		r.elect(r.write("library/1"))
		time.Sleep(maxPause)
		synctest.Wait()
		if v := r.view("plan"); v.Packed != nil {
			t.Fatal("the pack is still used")
		}
		r.asked = 0
		r.think()
		if v := r.view("plan"); v.Packed.Len() != 99 || !shows(v, "library/1") || r.asked != 100 {
			t.Errorf("%d reads are packed, after %d were asked for", v.Packed.Len(), r.asked)
		}
	})
}

func TestOlderVersionsAreAskedForOnceBetweenTwoGaps(t *testing.T) {
	var o order
	w, shards := writes{maxBuckets: 8}, []readgate.ID{readgate.ShardID("spec")}
	missWrite := func() {
		o.elect(o.write("spec"))
		told, _ := o.writesAfter(t.Context(), max(1, w.through))
		if _, err := w.add(told); err != nil {
			t.Fatal(err)
		}
	}
	expect := func(asked int, meanwhile func()) {
		t.Helper()
		want := o.versions[shards[0]]
		if got := w.olderVersions(t.Context(), slowReplicas{order: &o, meanwhile: meanwhile}, shards, w.after, func() {}); got[0] != want || o.asked != asked {
			t.Fatalf("it has %d in place of %d, and has asked %d times", got[0], want, o.asked)
		}
	}
	o.elect(1)
	missWrite()
	expect(1, func() {})
	expect(1, func() {})
	missWrite()
	expect(2, missWrite)
	expect(3, func() {})
}

type slowReplicas struct {
	Replicas
	order     *order
	meanwhile func()
}

func (r slowReplicas) Versions(ctx context.Context, shards []readgate.ID, atLeast readgate.Position) []readgate.Position {
	defer r.meanwhile()
	return r.order.Versions(ctx, shards, atLeast)
}

// View answers as a replica does at position 1,000,000, if the session's last event was at 101.
func (r *replicas) View(_ context.Context, q replica.ViewRequest) (*replica.View, error) {
	if r.meanwhile != nil {
		r.meanwhile()
	}
	return &replica.View{At: 1e6, KeyAt: 1e6, Unchanged: q.Known == 101}, nil
}

func TestAReplicaRenewsAnEntryOnlyIfThatHasEveryEvent(t *testing.T) {
	for _, reads := range []int{99, 100} {
		synctest.Test(t, func(t *testing.T) {
			r := newReader(reads)
			asked, _ := r.cache.Ask(t.Context(), replica.ViewRequest{Session: agent})
			renewed, _, _ := r.cache.View(&replica.ViewRequest{Session: agent, AtLeast: 1e6, FirstByte: time.Now()})
			if hasAll := reads == 100; hasAll != (len(asked.Reads) == 100) || hasAll != (renewed != nil) {
				t.Errorf("with %d reads it shows %d, and then %v", reads, len(asked.Reads), renewed != nil)
			}
			r.think()
		})
	}
}

func TestAThinkingSessionStaysAndAnEndedOneGoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReader(100)
		pass := func(from, to time.Duration) {
			for now := from; now < to; now += 50 * time.Millisecond {
				r.cache.table.sweep(now)
			}
		}
		for i := range time.Duration(5) {
			if pass(i*idleFor*9/10, (i+1)*idleFor*9/10); viewOf(r.cache, agent, readgate.ID{}) == nil {
				t.Fatal("it was dropped")
			}
		}
		r.think()
		if pass(5*idleFor, 8*idleFor); entriesOf(r.cache) != 0 {
			t.Error("it has stayed")
		}
	})
}

func TestAConfirmationDoesNotRenewAnEntryThatHasChanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReader(100)
		r.meanwhile = func() { // the entry is dropped, and begins again from an older past
			b, tag := r.cache.table.bucketOf(agent)
			r.cache.table.drop(b, b.find(agent, tag))
			r.last = 0
			r.read("plan")
			viewOf(r.cache, agent, readgate.ID{})
		}
		if _, err := r.cache.Ask(t.Context(), replica.ViewRequest{Session: agent}); err != nil {
			t.Fatal(err)
		}
		if v, _, _ := r.cache.View(&replica.ViewRequest{Session: agent, AtLeast: 1e6, FirstByte: time.Now()}); v != nil {
			t.Errorf("it shows %d reads as of %d", len(v.Reads), v.At)
		}
		r.think()
	})
}

// BenchmarkCheck times one commit's look at its packed reads, with a node's default memory and many other sessions.
func BenchmarkCheck(b *testing.B) {
	const written = 240_000 // in 30 s at the peak
	w := writes{buckets: make([][slotsPerBucket]uint64, 330_000), through: written}
	for at := range readgate.Position(written) {
		w.note(write{event.ShardHash(rand.Uint32()), at + 1})
	}
	for _, reads := range []int{1000, 9000} {
		sessions := make([]event.ShardHashes, 500)
		for i := range sessions {
			for n := range uint64(reads) {
				sessions[i] = sessions[i].Append(event.ShardHash((n<<32 + rand.Uint64N(1<<32)) / uint64(reads)))
			}
		}
		for _, since := range []readgate.Position{written, 800} {
			b.Run(fmt.Sprint(reads, " reads, ", since, " writes"), func(b *testing.B) {
				found := 0
				for i := 0; b.Loop(); i++ {
					hashes := sessions[i%len(sessions)]
					for hash := range w.among(hashes, written-since) {
						if _, has := hashes.Find(hash); has {
							found++
						}
					}
				}
				b.ReportMetric(float64(found)/float64(b.N), "needless/op")
			})
		}
	}
}
