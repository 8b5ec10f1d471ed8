package sequencer

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/event"
)

func packOf(since readgate.Position, shards int) *Pack { return packFrom(since, 0, shards) }

func packFrom(since readgate.Position, first, shards int) *Pack {
	p, hashes := &Pack{Since: since, ID: uint64(shards)}, []event.ShardHash{}
	for n := range shards {
		hashes = append(hashes, event.HashOfShard(id(first+n)))
	}
	for _, h := range slices.Sorted(slices.Values(hashes)) {
		p.Hashes = p.Hashes.Append(h)
	}
	return p
}

func claimPack(t testing.TB, s *Sequencer, session int, p *Pack) Result {
	return orderOne(t, s, &Op{Commit: &Commit{Session: Check{Subject: id(session)}, Fenced: true, Key: Check{AsOf: s.Position()}, Pack: p}})
}

func TestAPackIsSentBackOnlyIfItWasWrittenSince(t *testing.T) {
	const shards = 300
	s, p := openSequencer(1<<18), packOf(0, shards)
	for n := range shards {
		p.Since, p.Except = s.Position(), nil
		writeShard(t, s, n)
		writeShard(t, s, shards+n)
		if r := claimPack(t, s, 0, p); r.Status != Moved || !r.ReadSetMoved {
			t.Fatalf("the write of shard %d was missed: %+v", n, r)
		}
		i, _ := p.Hashes.Find(event.HashOfShard(id(n)))
		if p.Except = []uint16{uint16(i)}; claimPack(t, s, 0, p).Status != Placed {
			t.Fatalf("shard %d counted, though it was excepted", n)
		}
		if p.Since, p.Except = p.Since+1, nil; claimPack(t, s, 0, p).Status != Placed {
			t.Fatalf("shard %d counted, though it was written before the claim", n)
		}
	}
}

func TestAPackMeetsEveryWriteHoweverManyHaveFollowed(t *testing.T) {
	const shards = 200_000
	s, random := openSequencer(1<<20), rand.New(rand.NewPCG(1, 2))
	s.recent.hashed = &hashedWrites{count: math.MaxUint32 - 50_000}
	written, outcomes := make([]readgate.Position, shards), map[bool]int{}
	for n := range 100_000 {
		shard := random.IntN(shards)
		writeShard(t, s, shard)
		if written[shard] = s.Position(); n%20 != 0 {
			continue
		}
		age, size := min(n, random.IntN(2<<random.IntN(16))), 1+random.IntN(2<<random.IntN(10))
		first, since := random.IntN(shards-size), s.Position()-readgate.Position(age)
		want := age <= maxWritesToTest && slices.Max(written[first:first+size]) <= since
		if outcomes[want]++; (claimPack(t, s, n, packFrom(since, first, size)).Status == Placed) != want {
			t.Fatalf("%d reads, %d writes ago: want placed to be %t", size, age, want)
		}
	}
	if outcomes[true] < 500 || outcomes[false] < 500 {
		t.Error(outcomes)
	}
}

func TestHashesMayBeLeftOutOnlyWhileTheyAreKept(t *testing.T) {
	s := openSequencer(2000 / packBytesPerSize) // which has room for one
	whole, bare := packOf(0, 300), &Pack{ID: 300}
	expect := func(what string, session int, p *Pack, status Status, kept bool) {
		t.Helper()
		if r := claimPack(t, s, session, p); r.Status != status || r.PackKept != kept {
			t.Fatalf("%s: %+v", what, r)
		}
	}
	expect("never sent", 1, bare, Moved, false)
	expect("sent", 1, whole, Placed, true)
	expect("no room", 2, whole, Placed, false)
	expect("another session's", 2, bare, Moved, false)
	for i := range 3 {
		s.packs.age(timing.PackKept << i)
		expect("in use", 1, bare, Placed, true)
	}
	writeShard(t, s, 7)
	expect("written", 1, bare, Moved, true)
	expect("another pack", 1, &Pack{Since: 1, ID: 301}, Moved, false)
	expect("room again", 2, packOf(1, 300), Placed, true)
	s.packs.age(10 * timing.PackKept)
	s.packs.age(11 * timing.PackKept)
	expect("idle", 2, &Pack{Since: 1, ID: 300}, Moved, false)
}

func TestAListOfWritesSaysWhatItCovers(t *testing.T) {
	const written = 40_000
	s := openSequencer(1 << 17) // which lists the latest 32,000 or so
	for n := range written {
		writeShard(t, s, n)
	}
	after, lists := readgate.Position(1), 0
	for ; after < written; lists++ {
		told := orderOne(t, s, &Op{Commit: &Commit{WritesAfter: after}}).Writes
		if (told.After != after) != (lists == 0) {
			t.Fatalf("list %d begins at %d, and not at %d", lists, told.After, after)
		}
		after = told.After
		err := told.Each(func(h event.ShardHash, at readgate.Position) {
			if after++; at != after || h != event.HashOfShard(id(int(at)-1)) {
				t.Fatalf("got write %d in place of %d", at, after)
			}
		})
		if err != nil || after != told.Through {
			t.Fatal(err, after, told.Through)
		}
	}
	if lists < 2 {
		t.Error("one list had them all")
	}
}

func TestALongThinkOutlastsTheWindowOfKeys(t *testing.T) {
	s := openSequencer(8)
	commit := func(session, key int, asOf readgate.Position) Status {
		op := &Op{Commit: &Commit{Session: Check{id(session), asOf}, Fenced: true, Key: Check{id(key), asOf}}, Events: []event.Event{{Kind: event.KindDecision, Owner: id(session)}}}
		return orderOne(t, s, op).Status
	}
	commit(1, 100, 0)
	for key := range 50 {
		commit(2, 200+key, s.Position())
	}
	if s.keys.horizon <= 1 || s.SessionHorizon() > 1 {
		t.Fatal(s.keys.horizon, s.SessionHorizon())
	}
	if used, fresh := commit(1, 100, 0), commit(1, 101, 1); used != Behind || fresh != Placed {
		t.Error(used, fresh)
	}
}

// BenchmarkPack times the leader's decoding and checking of 1,000 reads whose hashes it keeps among many, some writes after the gateway's own check.
func BenchmarkPack(b *testing.B) {
	for _, writes := range []int{30, 100, 1000, 8000} {
		b.Run(fmt.Sprint(writes), func(b *testing.B) {
			s := openSequencer(1 << 22)
			all := make([]*Split, 12_000)
			for session := range all {
				p := packFrom(0, writes+session%100*1000, 1000)
				claimPack(b, s, session, p)
				all[session] = splitOf(&Op{Commit: &Commit{Session: Check{Subject: id(session)}, Fenced: true, Pack: &Pack{ID: p.ID}}})
			}
			for n := range writes {
				writeShard(b, s, n)
			}
			for i := 0; b.Loop(); i++ {
				ops := all[i*7919%len(all)]
				resultsOf(b, ops, s.Order(decode(ops), false))
			}
		})
	}
}
