package node_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/gateway"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

const tombstonesDir = "/data/tombstones"

// spendKeys marks a session's keys from "0" on as used, so many that they go into a file.
func spendKeys(t *testing.T, g *gateway.Gateway, session string) {
	t.Helper()
	id, spent := readgate.SessionID(session), new(event.Spent)
	for i := range 2000 {
		spent.Keys = append(spent.Keys, readgate.KeyID(id, fmt.Sprint(i)).In(readgate.EpochOf(session)))
	}
	if err := g.Partitions.Spend(t.Context(), g.Directory.Map().PartitionOf(id), spent); err != nil {
		t.Fatal(err)
	}
	time.Sleep(30 * time.Second) // for checkpoints
}

func expectExpired(t *testing.T, g *gateway.Gateway, session string) {
	t.Helper()
	for i := 0; i < 2000; i += 100 {
		_, err := g.Commit(t.Context(), gateway.CommitRequest{Session: session, Key: fmt.Sprint(i), Writes: []readgate.Write{{Shard: "plan"}}})
		if refusal, ok := errors.AsType[*readgate.Refusal](err); !ok || refusal.Code != readgate.KeyExpired {
			t.Fatalf("key %d got %v", i, err)
		}
	}
}

func TestANodeThatHasLostItsTombstonesAsksItsPeersAndFetchesThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3})
		spendKeys(t, c.Nodes[0].Gateway(), "a")
		if err := c.Disks[1].RemoveAll(tombstonesDir + "/" + namesIn(t, c, 1)[0]); err != nil {
			t.Fatal(err)
		}
		expectExpired(t, c.Nodes[1].Gateway(), "a")
		time.Sleep(30 * time.Second)
		if u := c.Nodes[1].Tombstones(); u.Holes > 0 || u.Marks < 2000 || !c.Nodes[1].Ready() {
			t.Fatalf("it has %+v", u)
		}
		expectExpired(t, c.Nodes[1].Gateway(), "a")
	})
}

func TestTombstonesThatNoReplicaHasAreReportedAndGoWithTheirEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log logText
		c := nodetest.Start(t, nodetest.Options{Nodes: 1, Configure: func(cfg *node.Config) { cfg.Logger = slog.New(slog.NewTextHandler(&log, nil)) }})
		g, session := c.Nodes[0].Gateway(), readgate.Owner("team", 1)+"/a"
		spendKeys(t, g, session)
		if err := c.Disks[0].RemoveAll(tombstonesDir + "/" + namesIn(t, c, 0)[0]); err != nil {
			t.Fatal(err)
		}
		time.Sleep(3 * time.Minute)
		if reasons := c.Nodes[0].Check(node.Unready); len(reasons) != 1 || !reasons.Has(node.TombstonesLost) {
			t.Error("it says:", reasons)
		}
		if err := g.DropEpoch(t.Context(), 1); err != nil {
			t.Fatal(err)
		}
		expectExpired(t, g, session)
		if reports, holes := log.count("tombstones of the epochs [1] that no other replica gives"), c.Nodes[0].Tombstones().Holes; reports != 1 || holes > 0 {
			t.Fatalf("%d reports, and %d holes are left", reports, holes)
		}
		if reasons := c.Nodes[0].Check(node.Unready); len(reasons) > 0 {
			t.Error("it still says:", reasons)
		}
	})
}

// Only the scrub would find this damage otherwise, and it rests for 20 s after a start.
func TestASourceFindsTheDamageInAFileThatItSends(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		spendKeys(s.t, s.Nodes[0].Gateway(), "a")
		leader, source, emptied := s.roles()
		s.Stop(source)
		s.Restart(source)
		s.AwaitReady()
		damaged := namesIn(s.t, s.Cluster, source)[0]
		file, err := s.Disks[source].OpenReadWrite(tombstonesDir+"/"+damaged, vfs.WriteCategoryUnspecified)
		s.must(err)
		_, err = file.WriteAt([]byte("rot"), 100)
		s.must(errors.Join(err, file.Close()))

		s.empty(emptied) // it asks the leader last
		s.Restart(emptied)
		s.AwaitReady()
		time.Sleep(time.Second)
		s.Stop(source) // which saves what it has mended
		if names := namesIn(s.t, s.Cluster, source); len(names) == 1 && names[0] == damaged {
			s.t.Error("the source has not replaced its damaged file")
		}
		s.Restart(source)
		s.AwaitReady()
		s.Stop(leader)
		expectExpired(s.t, s.Nodes[source].Gateway(), "a")
	})
}

func namesIn(t *testing.T, c *nodetest.Cluster, node int) []string {
	t.Helper()
	names, err := c.Disks[node].List(tombstonesDir)
	if err != nil {
		t.Fatal(err)
	}
	return names
}

func TestRetiredEpochsLeaveNothingOnTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{})
		g := c.Nodes[0].Gateway()
		spendKeys(t, g, "a")
		for epoch := readgate.Epoch(1); epoch <= 5; epoch++ {
			session := readgate.Owner("team", epoch) + "/a"
			spendKeys(t, g, session)
			if files := namesIn(t, c, 0); len(files) != 2 {
				t.Fatalf("in epoch %d it has the files %v", epoch, files)
			}
			if err := g.DropEpoch(t.Context(), epoch); err != nil {
				t.Fatal(err)
			}
			expectExpired(t, g, session)
		}
		expectExpired(t, g, "a")
	})
}

// loseTombstones gives a single node a file in a session's partition, removes it, and waits until that has been noticed.
func (s *stage) loseTombstones(session string) {
	spendKeys(s.t, s.Nodes[0].Gateway(), session)
	s.must(s.Disks[0].RemoveAll(tombstonesDir + "/" + namesIn(s.t, s.Cluster, 0)[0]))
	if time.Sleep(3 * time.Minute); !s.Nodes[0].Check(node.Unready).Has(node.TombstonesLost) {
		s.t.Fatal("the loss was not noticed")
	}
}

func TestEpochZeroCanBeRetiredAgain(t *testing.T) {
	play(t, nodetest.Options{Nodes: 1}, func(s *stage) {
		s.must(s.Nodes[0].Gateway().DropEpoch(s.t.Context(), 0))
		s.loseTombstones(readgate.SystemSession("put"))
		s.must(s.Nodes[0].Gateway().DropEpoch(s.t.Context(), 0))
		if time.Sleep(time.Minute); len(s.Nodes[0].Check(node.Unready)) > 0 {
			s.t.Error("it still says:", s.Nodes[0].Check(node.Unready))
		}
	})
}

func TestTheTableOfTokensIsWrittenWithoutTombstones(t *testing.T) {
	play(t, nodetest.Options{Nodes: 1}, func(s *stage) {
		session := readgate.SystemSession("tokens")
		s.loseTombstones(session)
		ctx, cancel := context.WithTimeout(s.t.Context(), 4*time.Second)
		defer cancel()
		_, err := s.Nodes[0].Gateway().Commit(ctx, gateway.CommitRequest{
			Session: session, Scope: readgate.ScopeCommit, Forced: true, Writes: []readgate.Write{{Shard: readgate.SystemShard("table"), Condition: readgate.Unchanged(0, false)}},
		})
		s.must(err)
	})
}
