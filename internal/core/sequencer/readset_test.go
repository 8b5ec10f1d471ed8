package sequencer

import (
	"fmt"
	"testing"

	"readgate"
	"readgate/internal/core/event"
)

func openSequencer(size int) *Sequencer {
	s := New(0, NewWindows(size, 0), event.SentSets{})
	s.Open(event.Header{}, threeNodes())
	return s
}

func writeShard(t testing.TB, s *Sequencer, n int) {
	orderOne(t, s, &Op{Events: []event.Event{event.New(event.KindRevision, id(n), &event.Revision{Shard: fmt.Sprint(n), Session: "writer"})}})
}

func claimOf(s *Sequencer, since readgate.Position, shards int) *Op {
	set := NewReadSet(since, shards)
	set.seed = 0x9e3779b97f4a7c15 // so that no run meets a match by chance
	for n := range shards {
		set.Add(id(n))
	}
	return &Op{Commit: &Commit{Fenced: true, Key: Check{AsOf: s.Position()}, ReadSet: set}}
}

func TestReadSetIsSentBackOnlyIfItWasWrittenSince(t *testing.T) {
	const shards = 300
	s := openSequencer(1 << 18)
	for n := range shards { // these come to cross the ends of blocks
		before := s.Position()
		writeShard(t, s, n)
		for other := range 7 {
			writeShard(t, s, shards+7*n+other)
		}
		if r := orderOne(t, s, claimOf(s, before, shards)); r.Status != Moved || !r.ReadSetMoved {
			t.Fatalf("the write of shard %d was missed: %+v", n, r)
		}
		if r := orderOne(t, s, claimOf(s, before+1, shards)); r.Status != Placed {
			t.Fatalf("after the write of shard %d: %+v", n, r)
		}
	}
}

func TestReadSetOlderThanTheListIsSentBack(t *testing.T) {
	s := openSequencer(2)
	for n := range 3 * writesPerBlock {
		writeShard(t, s, n)
	}
	if r := orderOne(t, s, claimOf(s, 0, 1)); !r.ReadSetMoved {
		t.Errorf("%+v", r)
	}
}

// BenchmarkLargeReadSet times the leader's decoding and checking of some reads, 200 writes after the gateway's own check.
func BenchmarkLargeReadSet(b *testing.B) {
	const shards, written = 7000, 500_000
	s := openSequencer(1 << 20)
	for n := range written {
		writeShard(b, s, shards+n)
	}
	listed := &Op{Commit: &Commit{Fenced: true, Key: Check{AsOf: s.Position()}}}
	for n := range shards {
		listed.Commit.Checks = append(listed.Commit.Checks, Check{id(n), s.Position()})
	}
	ops := map[string]*Op{"checks of 7000": listed}
	for _, reads := range []int{70, 700, shards} {
		ops[fmt.Sprint("filter of ", reads)] = claimOf(s, s.Position()-200, reads)
	}
	for name, op := range ops {
		b.Run(name, func(b *testing.B) {
			ops := splitOf(op)
			for b.Loop() {
				if r := resultsOf(b, ops, s.Order(decode(ops), false))[0]; r.Status != Placed {
					b.Fatal(r)
				}
			}
			b.ReportMetric(float64(len(ops.Claims)), "bytes/op")
		})
	}
}
