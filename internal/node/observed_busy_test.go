package node_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

// The slow network makes rounds long, so one commit for each round would not do.
func TestObservedWritersOfOneShardAreAllAnsweredInTime(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		const writers = 300
		s.choose(0, cluster.Observe, "true")
		s.Net.SetConditions(slow(10 * hop))
		refusedOn := func(shards int) (refused int) {
			var answers []func() string
			for i := range writers {
				answers = append(answers, s.Go(fmt.Sprintf("writer%d put %d-of-%d x node=%d", i, i%shards, shards, i%3)))
				time.Sleep(2 * hop)
			}
			for _, answer := range answers {
				if got := answer(); got == "unavailable" {
					refused++
				} else if !strings.HasPrefix(got, "accepted") {
					s.t.Errorf("a writer got %s", got)
				}
			}
			return refused
		}
		if refused := refusedOn(writers); refused > 0 {
			s.t.Fatalf("with a shard each, %d writers were refused", refused)
		}
		if refused := refusedOn(1); refused > 0 {
			s.t.Errorf("%d of %d writers were refused", refused, writers)
		}
	})
}

// A whole write differs from any other version by a small delta, so one that was made on a wrong base would show.
func TestEachObservedWriteOfABusyShardIsMadeOnTheOneBefore(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		const writers = 240
		filler := strings.Repeat("filler\n", 1000)
		s.choose(0, cluster.Observe, "true")
		var mu sync.Mutex
		writes := map[readgate.Position]readgate.Write{}
		write := func(i int) {
			session, mark := fmt.Sprint("writer", i), fmt.Sprint("<", i, ">")
			w := []readgate.Write{
				{Shard: "hot", Content: []byte(mark + "@" + filler)},
				{Shard: "hot", Kind: readgate.Append, Content: []byte(mark)},
				{Shard: "hot", Kind: readgate.Edit, Edits: []readgate.Replacement{{Old: "@", New: mark + "@"}}},
			}[i/3%3]
			if i%2 == 1 {
				s.Do(session + " get hot")
			}
			outcome, err := s.Nodes[i%3].Gateway().Commit(s.t.Context(), gateway.CommitRequest{Session: session, Writes: []readgate.Write{w}})
			if err != nil || outcome.Verdict != readgate.Accepted {
				s.t.Errorf("%s got %v, %v", session, outcome.Verdict, err)
			}
			mu.Lock()
			defer mu.Unlock()
			writes[outcome.Position] = w
		}
		write(0)
		s.Net.SetConditions(slow(10 * hop))
		var all sync.WaitGroup
		for i := 1; i < writers; i++ {
			all.Go(func() { write(i) })
			time.Sleep(2 * hop)
		}
		all.Wait()
		want := ""
		for _, at := range slices.Sorted(maps.Keys(writes)) {
			switch w := writes[at]; w.Kind {
			case readgate.Put:
				want = string(w.Content)
			case readgate.Append:
				want += string(w.Content)
			default:
				want = strings.Replace(want, "@", w.Edits[0].New, 1)
			}
			if doc, err := s.Nodes[int(at)%3].Gateway().PeekShown(s.t.Context(), "hot", readgate.Shown(at)); err != nil || string(doc.Content) != want {
				s.t.Fatalf("version %d is %.40q, %v; want %.40q", at, doc.Content, err, want)
			}
		}
	})
}

// A write is charged for what it adds to the version on which it was judged, so it must be made on that one.
func TestObservedWritersOfABusyShardKeepToItsQuota(t *testing.T) {
	quota := func(s *cluster.Settings) { s.Rules.Quotas = "q/=10KiB" }
	play(t, nodetest.Options{Nodes: 3, Found: quota}, func(s *stage) {
		s.choose(0, cluster.Observe, "true")
		commit := func(session string, writes ...readgate.Write) bool {
			outcome, err := s.Nodes[0].Gateway().Commit(s.t.Context(), gateway.CommitRequest{Session: session, Writes: writes})
			return err == nil && outcome.Verdict == readgate.Accepted
		}
		long, until := []byte(strings.Repeat("x", 6000)), time.Now().Add(time.Second)
		commit("first", readgate.Write{Shard: "q/hot", Content: long})
		s.Net.SetConditions(slow(2 * hop))
		var writers sync.WaitGroup
		for i := range 8 {
			writers.Go(func() {
				for ; time.Now().Before(until); time.Sleep(time.Millisecond) {
					commit(fmt.Sprint("writer", i), readgate.Write{Shard: "q/hot", Content: long})
				}
			})
		}
		moved := 0
		for ; time.Now().Before(until); time.Sleep(time.Millisecond) {
			if commit("mover", readgate.Write{Shard: "q/hot", Content: []byte("x")}, readgate.Write{Shard: fmt.Sprint("q/", moved), Content: long[:5900]}) {
				moved++
			}
		}
		if writers.Wait(); moved > 3 {
			s.t.Errorf("%d shards of 5,900 bytes were added under a quota of 10 KiB", moved)
		}
	})
}

// The conditions hold for every later version, so only the wait for a round can refuse a write.
func TestObservedWritersWithAConditionAreAllAnsweredInTime(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		const writers = 150
		s.Run(`owner put hot x => accepted v1`)
		s.choose(0, cluster.Observe, "true")
		s.Net.SetConditions(slow(10 * hop))
		refusedOf := func(team, condition string) (refused int) {
			var answers []func() string
			for i := range writers {
				answers = append(answers, s.Go(fmt.Sprintf("%s%d put hot x node=%d %s", team, i, i%3, condition)))
				time.Sleep(2 * hop)
			}
			for _, answer := range answers {
				if got := answer(); got == "unavailable" {
					refused++
				} else if !strings.HasPrefix(got, "accepted") {
					s.t.Errorf("a writer got %s", got)
				}
			}
			return refused
		}
		if refused := refusedOf("plain", ""); refused > 0 {
			s.t.Fatalf("with no condition, %d writers were refused", refused)
		}
		if refused := refusedOf("careful", "if-match=*"); refused > 0 {
			s.t.Errorf("with If-Match: *, %d writers were refused", refused)
		}
		refused := refusedOf("choosy", "if-none-match=v1")
		knownbug.Open(s.t, "observed-hot-shard-gets-503", refused == 0, "%d of %d writers were refused", refused, writers)
	})
}

// Each patch copies a long member, and so adds far more than its own length.
func TestObservedPatchesOfABusyShardRideAndKeepToItsQuota(t *testing.T) {
	quota := func(s *cluster.Settings) { s.Rules.Quotas = "q/=10KiB" }
	play(t, nodetest.Options{Nodes: 3, Found: quota}, func(s *stage) {
		const writers, memberBytes = 150, 1000
		s.choose(0, cluster.Observe, "true")
		commit := func(i int, w readgate.Write) (readgate.Outcome, error) {
			return s.Nodes[i%3].Gateway().Commit(s.t.Context(), gateway.CommitRequest{Session: fmt.Sprint(w.Shard, i), Writes: []readgate.Write{w}})
		}
		// copiesIn has every writer patch a new shard, and returns how many copies that then has, and how long the writers took.
		copiesIn := func(shard string) (copies int, took time.Duration) {
			_, err := commit(writers, readgate.Write{Shard: shard, Content: fmt.Appendf(nil, `{"a": %q}`, strings.Repeat("x", memberBytes))})
			s.must(err)
			var all sync.WaitGroup
			var accepted atomic.Int64
			began := time.Now()
			for i := range writers {
				all.Go(func() {
					patch := fmt.Appendf(nil, `[{"op": "copy", "from": "/a", "path": "/copy%d"}]`, i)
					if _, err := commit(i, readgate.Write{Shard: shard, Kind: readgate.Patch, Content: patch}); err == nil {
						accepted.Add(1)
					}
				})
			}
			all.Wait()
			took, copies = time.Since(began), strings.Count(s.Do("auditor get "+shard), "copy")
			if copies != int(accepted.Load()) {
				s.t.Errorf("%s has %d copies after %d accepts", shard, copies, accepted.Load())
			}
			return copies, took
		}
		s.Net.SetConditions(slow(hop))
		if copies, took := copiesIn("free"); copies != writers || took > writers*hop {
			s.t.Errorf("%d patches took %v, which is about a round for each", copies, took)
		}
		if copies, _ := copiesIn("q/held"); copies > 10+len(s.Nodes) {
			s.t.Errorf("%d members of %d bytes were added under a quota of 10 KiB", copies, memberBytes)
		}
	})
}
