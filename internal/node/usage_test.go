package node_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
	"readgate/internal/replica"
)

func TestAFolderIsCountedExactlyWhileItIsWritten(t *testing.T) {
	play(t, nodetest.Options{Nodes: 1}, func(s *stage) {
		random, sizes := rand.New(rand.NewPCG(1, 1)), map[string]int{}
		write := func(count int) {
			var writes []readgate.Write
			for _, i := range random.Perm(4000)[:count] {
				w := readgate.Write{Shard: fmt.Sprint([]string{"a/", "b/", "b/c/", "b0"}[i%4], i), Kind: readgate.Put, Content: make([]byte, random.IntN(1500))}
				if _, exists := sizes[w.Shard]; exists && random.IntN(3) == 0 {
					w.Kind, w.Content = readgate.Delete, nil
					delete(sizes, w.Shard)
				} else {
					sizes[w.Shard] = len(w.Content)
				}
				writes = append(writes, w)
			}
			if _, err := s.Nodes[0].Gateway().Commit(s.t.Context(), gateway.CommitRequest{Session: "operator", Forced: true, Writes: writes}); err != nil {
				s.t.Fatal(err)
			}
		}
		write(1000)
		write(1000)
		write(1000)
		write(1000)
		for range 2 {
			for rounds := 0; ; rounds++ {
				write(40)
				var want replica.FolderSize
				for name, size := range sizes {
					if name[:2] == "b/" {
						want.Add(replica.FolderSize{Bytes: int64(size), Shards: 1})
					}
				}
				got, err := s.Nodes[0].Gateway().FolderSize(s.t.Context(), "b/")
				if err != nil || got.Bytes > want.Bytes || !got.Partial && (got != want || rounds == 0) {
					s.t.Fatalf("after %d rounds it has %+v, and not %+v: %v", rounds, got, want, err)
				}
				if time.Sleep(30 * time.Millisecond); rounds > 30 && !got.Partial {
					break
				}
			}
			s.Stop(0)
			s.Restart(0)
			s.AwaitReady()
		}
	})
}

func TestAQuotaNeedsNoPartitionThatItsCommitDoesNot(t *testing.T) {
	quota := func(s *cluster.Settings) { s.Rules.Quotas = "plans/=200shards" }
	play(t, nodetest.Options{Nodes: 7, Found: quota}, func(s *stage) {
		leader, a, b := s.roles()
		lost := slices.DeleteFunc(s.all(), func(i int) bool { return i == leader || i == a || i == b })[:3]
		m := s.Nodes[leader].Gateway().Directory.Map()
		n := 0
		survives := func(id readgate.ID) bool {
			p := &m.Partitions[m.PartitionOf(id)]
			return len(slices.DeleteFunc(slices.Clone(lost), func(i int) bool { return !p.Holds(cluster.NodeID(i)) })) < 2
		}
		create := func() string {
			for n++; !survives(readgate.SessionID(fmt.Sprint("agent", n))) || !survives(readgate.ShardID(fmt.Sprint("plans/", n))); {
				n++
			}
			return strings.Fields(s.Do(fmt.Sprintf("agent%d put plans/%[1]d x node=%d", n, leader)))[0]
		}
		for i := range 190 {
			s.mustAccept(fmt.Sprintf("early%d put plans/early%[1]d x node=%d", i, leader))
		}
		time.Sleep(time.Second)
		answers := map[string]int{create(): 1} // which counts them all
		s.Crash(lost...)
		for _, pause := range []time.Duration{0, 30 * time.Second} {
			time.Sleep(pause)
			for range 10 {
				time.Sleep(100 * time.Millisecond)
				answers[create()]++
			}
		}
		// The count cannot tell the one shard that came with the outage from one that it hides.
		if accepted := answers["accepted"]; accepted < 10 || accepted > 11 || accepted+answers["over_quota"] != 21 {
			t.Fatal(answers)
		}
	})
}
