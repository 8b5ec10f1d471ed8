package sequencer

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
	"unsafe"

	"readgate"
	"readgate/internal/base/memory"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer/former"
	"readgate/internal/net/wire"
)

func TestJoinGivesTheFormerSequencersBatch(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(1000) {
		w, m := newSwarm(seed), sevenPartitions()
		old, s := former.New(0, former.NewWindow(1<<12, 0), event.SentSets{}, 1<<12), New(0, NewWindows(1<<12, 0), event.SentSets{})
		for batch := range 40 {
			sentSet := w.sentSet()
			header := event.Header{Stamp: cluster.Stamp{Time: time.Duration(batch) * 40 * time.Millisecond}, Barrier: w.position, WallMillis: 1}
			old.Hear(sentSet)
			old.Open(header, m)
			s.Hear(sentSet)
			s.Open(header, m)
			for range 3 {
				ops := []*Op{w.op(), w.op(), w.op(), w.op(), w.op()}
				split := splitOf(ops...)
				for i, got := range resultsOf(t, split, s.Order(split, false)) {
					follows := ops[i].Commit != nil && ops[i].Commit.Follows != 0
					want := old.Order((*former.Op)(unsafe.Pointer(ops[i]))) // the two types are the same
					if a, b := fmt.Sprint(got), fmt.Sprint(want); a != b[:len(b)-1]+" []}" {
						t.Fatalf("seed %d: %s is not %s", seed, a, b)
					}
					counts[fmt.Sprintf("status %d, rejected %t, follows %t", got.Status, got.Rejection != nil, follows)]++
				}
				w.position = s.Position()
			}
			if !bytes.Equal(joined(t, s.Close()), old.Close()) {
				t.Fatalf("seed %d, batch %d", seed, batch)
			}
		}
	}
	t.Log(counts)
}

// BenchmarkFormer is BenchmarkAttempts, less the coding of operations and results, which was on other goroutines.
func BenchmarkFormer(b *testing.B) {
	memory.Enforce(8 << 30)
	m := threeNodes()
	m.Partitions = slices.Repeat(m.Partitions, cluster.MaxPartitions)
	w, writes := &benchSwarm{rand.New(rand.NewPCG(1, 2))}, former.NewWindow(3_500_000, 0)
	for at := range readgate.Position(7_000_000) {
		writes.Write(w.id(benchShards), at+1)
	}
	s := former.New(7_000_000, writes, event.SentSets{}, 1_000_000)
	for gateway := range benchGateways {
		s.Hear(benchSentSet(gateway))
	}
	b.Run("warm", func(b *testing.B) {
		decoded := make([]former.Decoded, 64)
		var ordering time.Duration
		attempts := -640 * 1000 // to fill its windows
		for ; attempts < b.N; attempts += 640 {
			for i := range decoded {
				var c wire.Codec
				w.addAttempts(func(op *Op) { (*former.Op)(unsafe.Pointer(op)).AppendTo(&c) }, 10, s.Position())
				decoded[i].Decode(c.Buffer())
			}
			began := time.Now()
			s.Open(event.Header{Barrier: s.Position()}, m)
			for i := range decoded {
				s.Expect(&decoded[i])
				for j := range decoded[i].Len() {
					if s.Order(decoded[i].Op(j)).Status == former.Behind {
						b.Fatal("not placed")
					}
				}
			}
			if s.Close(); attempts >= 0 {
				ordering += time.Since(began)
			}
		}
		b.ReportMetric(float64(ordering)/float64(attempts), "ns/op")
	})
}
