package arena

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"readgate"
	"readgate/internal/storage/delta"
)

func open(t testing.TB, budgetBytes int64) *Arena {
	a, err := New(budgetBytes, true)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if a.Close(); a.Bytes() != 0 || a.PinnedBytes() != 0 || a.formatted != nil {
			t.Errorf("after its close the arena has %d bytes, and readers hold %d", a.Bytes(), a.PinnedBytes())
		}
	})
	return a
}

func id(n int) (shard readgate.ID) {
	binary.LittleEndian.PutUint64(shard[:], uint64(n))
	return shard
}

// edition returns a version of a shard. Each differs from the one before by an append, an insertion, a cut or its type.
func edition(shard, size int, version readgate.Position) Body {
	v := int(version)
	content := bytes.Repeat([]byte{byte(shard), byte(shard >> 8), 'x', 'y'}, size/4+v/4%5)
	content = append(content, bytes.Repeat([]byte("+"), v%4*9)...)
	return Body{Document: readgate.Document{Version: version, Exists: true, ContentType: strings.Repeat("t", v/7%3*40), Content: content}, AsOf: version}
}

func advance(a *Arena, shard, size int, from readgate.Position) {
	next := edition(shard, size, from+1)
	d, _ := delta.Make(edition(shard, size, from).Content, next.Content, 1<<20)
	a.Advance(id(shard), from, d, next)
}

func sound(b *Body, shard, size int) bool {
	want := edition(shard, size, b.Version)
	return bytes.Equal(b.Content, want.Content) && b.ContentType == want.ContentType
}

func has(a *Arena, shard int) bool {
	b, ok := a.Get(id(shard))
	b.Release()
	return ok
}

func TestAReadersBytesOutlastWritesEvictionAndShrinking(t *testing.T) {
	const budget, shards = 512 << 10, 300
	a := open(t, budget)
	sizeOf := func(shard int) int { return 1 << (shard % 15) }
	var all sync.WaitGroup
	for worker := range 4 {
		all.Go(func() {
			rng := rand.New(rand.NewPCG(1, uint64(worker)))
			var held [8]struct {
				Body
				shard int
			}
			for range 8000 {
				h := &held[rng.IntN(len(held))]
				if h.Exists && !sound(&h.Body, h.shard, sizeOf(h.shard)) {
					t.Errorf("version %d of shard %d has changed under its reader", h.Version, h.shard)
					return
				}
				h.Release()
				h.shard = rng.IntN(1 + rng.IntN(shards))
				var ok bool
				h.Body, ok = a.Get(id(h.shard))
				switch version, n := h.Version, rng.IntN(100); {
				case !ok || n < 5:
					a.Put(id(h.shard), edition(h.shard, sizeOf(h.shard), version+2), n%4 != 0)
				case n < 30:
					advance(a, h.shard, sizeOf(h.shard), version)
				case n < 60:
					h.Release()
					h.Exists = false
					advance(a, h.shard, sizeOf(h.shard), version)
				case n < 61:
					a.Limit(rng.Int64N(3 * budget))
				case n < 63:
					a.Drop(id(h.shard), version+1)
				case n < 70:
					h.Lend()
				}
			}
			for i := range held {
				held[i].Release()
			}
		})
	}
	all.Wait()
}

func TestEveryVersionIsFollowedInBoundedMemory(t *testing.T) {
	a := open(t, 1<<20)
	a.Put(id(1), edition(1, 5000, 1), IfSpare)
	for version := readgate.Position(1); version < 200; version++ {
		advance(a, 1, 5000, version)
		b, _ := a.Get(id(1))
		if b.Version != version+1 || !sound(&b, 1, 5000) || a.Bytes() > 6000 {
			t.Fatalf("after version %d the arena has version %d, in %d bytes", version+1, b.Version, a.Bytes())
		}
		b.Release()
	}
	a.Put(id(1), edition(1, 5000, 7), Displaces)
	d, _ := delta.Make([]byte("other"), []byte("another"), 100)
	if a.Advance(id(1), 7, d, edition(1, 7, 201)); !has(a, 1) {
		t.Error("an old version, or a delta from one, has displaced the latest")
	}
}

func TestBusyShardsSurviveAScanAndWritesDisplaceNone(t *testing.T) {
	const busy = 20
	a := open(t, 4<<20)
	misses := 0
	for n := range 5000 {
		if !has(a, n%busy) {
			a.Put(id(n%busy), edition(n%busy, 10_000, 1), Displaces)
			misses++
		}
		a.Put(id(busy+n), edition(n, 2000+n*7919%30_000, 1), Displaces)
	}
	if misses > 2*busy || a.Bytes() < a.LimitBytes()*8/10 {
		t.Errorf("%d busy shards missed %d times, and %d of %d bytes are in use", busy, misses, a.Bytes(), a.LimitBytes())
	}
	if a.Put(id(-1), edition(0, 200_000, 1), IfSpare) || !a.Put(id(-1), edition(0, 200_000, 1), Displaces) {
		t.Error("only a body that may displace others should find room in a full arena")
	}
}

func TestSlowClientsLeaveMostOfTheArenaToOthers(t *testing.T) {
	const size, clients = 10_000, 1000 // together they hold more than the budget
	a := open(t, 4<<20)
	slow := make([]Body, clients)
	for n := range slow {
		a.Put(id(n), edition(n, size, 1), Displaces)
		slow[n], _ = a.Get(id(n))
		slow[n].Lend()
		a.Drop(id(n), 2)
	}
	kept := 0
	for a.Put(id(-1-kept), edition(kept, size, 1), IfSpare) {
		kept++
	}
	if kept*size < 4<<20*6/10 {
		t.Errorf("others have room for only %d bytes", kept*size)
	}
	if a.Limit(0); a.ResidentBytes() > 1<<20 {
		t.Errorf("it cannot shrink below %d bytes", a.ResidentBytes())
	}
	for n := range slow {
		if !sound(&slow[n], n, size) {
			t.Fatalf("client %d has lost its content", n)
		}
		slow[n].Release()
	}
}

func TestALookupAllocatesNothing(t *testing.T) {
	a := open(t, 1<<20)
	a.Put(id(1), edition(1, 5000, 7), IfSpare)
	if n := testing.AllocsPerRun(10, func() { has(a, 1) }); n != 0 {
		t.Errorf("%v allocations", n)
	}
}
