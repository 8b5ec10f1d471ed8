package node_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// roomy gives a node a disk that says how much room it has, which a wipe needs to know.
func roomy(cfg *node.Config) {
	free := new(atomic.Uint64)
	free.Store(1 << 39)
	cfg.FS = withRoom{cfg.FS, free}
}

// stageInVain has a commit store its blobs, and then lose its client before it is placed.
func (s *stage) stageInVain(via int, session string, write readgate.Write) {
	staged := func() int {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.sent[rpc.Stage].frames
	}
	before := staged()
	_, err := s.Nodes[via].Gateway().Commit(s.t.Context(), gateway.CommitRequest{
		Session: session, Scope: readgate.ScopeCommit, Forced: readgate.IsSystemSession(session), Writes: []readgate.Write{write},
		HungUp: func() bool { return staged() > before },
	})
	if err == nil || staged() == before {
		s.t.Fatalf("%+v was placed, or not staged: %v", write, err)
	}
}

// isWiping is what a node's status says to an operator.
func (s *stage) isWiping(i int) bool {
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
	defer cancel()
	node.LookForPurge(ctx, s.Nodes[i])
	return s.Nodes[i].Status().Reasons.Has(node.Wiping)
}

// anyWiping reports whether a node that is up says so. Every one whose files have a secret must.
func (s *stage) anyWiping(secrets [][]byte) (wiping bool) {
	s.t.Helper()
	for i, n := range s.Nodes {
		if n == nil {
			continue
		} else if s.isWiping(i) {
			wiping = true
		} else if left := filesWith(s.Disks[i], "/data", secrets); left != nil && !s.isWiping(i) {
			s.t.Fatalf("node %d says nothing of a secret in %v", i, left)
		}
	}
	return wiping
}

// awaitWipes returns once no node says that it has purged content.
func (s *stage) awaitWipes(secrets [][]byte) {
	s.t.Helper()
	for began := time.Now(); s.anyWiping(secrets); time.Sleep(2 * time.Second) {
		if time.Since(began) > 5*time.Minute {
			for _, n := range s.Nodes {
				s.t.Log(n.Reasons())
			}
			s.t.Fatal("the wipes do not end")
		}
	}
}

func TestAPurgeFindsBlobsWhoseCommitsWereNeverPlaced(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		session string
		write   readgate.Write
	}{
		"for the trash": {readgate.SystemSession("rm"), removal("notes", readgate.TrashUntilExpired)},
		"of a copy":     {"ann", readgate.Write{Shard: "copy", From: "notes"}},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3, Configure: roomy}, func(s *stage) {
				// The shard has no blob of its own, whose file would be rewritten anyway.
				secret := fmt.Appendf(nil, "%x", noise(500))
				s.must(s.force(0, readgate.Write{Shard: "notes", Content: secret}))
				s.must(s.force(0, readgate.Write{Shard: "notes", Kind: readgate.Append, Content: secret[:100]}))
				s.plainAgent("ann", 0).get("notes")
				inBlobs := func() bool { return filesWith(s.Disks[0], "/data/blobs", [][]byte{secret}) != nil }
				before := inBlobs()
				s.stageInVain(0, c.session, c.write)
				s.must(s.force(0, readgate.Write{Shard: "kept", Content: noise(100_000)}))
				if time.Sleep(time.Second); before || !inBlobs() {
					s.t.Fatalf("the secret was in a blob before: %t, and is now: %t", before, inBlobs())
				}
				s.purge(0, "notes")
				s.awaitWipes([][]byte{secret})
			})
		})
	}
}

func TestANodeWithoutPartitionsWaitsForTheLogToBeCut(t *testing.T) {
	play(t, nodetest.Options{Nodes: 4}, func(s *stage) {
		const spare = 3
		leader, away, _ := s.roles()
		s.must(s.Nodes[leader].SetDrained(s.t.Context(), spare, true))
		s.eventually("the node has given up its partitions", func() bool { return s.usage(spare).Partitions == 0 && !s.moving() })
		s.Stop(away) // the log is kept for it
		secrets := [][]byte{noise(40)}
		s.must(s.force(leader, readgate.Write{Shard: "notes", Content: secrets[0]}))
		s.purge(leader, "notes")
		time.Sleep(15 * time.Second)
		s.must(s.Nodes[leader].SetDrained(s.t.Context(), spare, false))
		s.eventually("the node has been sent the log", func() bool { return filesWith(s.Disks[spare], "/data/raft", secrets) != nil })
		s.anyWiping(secrets)
		s.Restart(away)
		s.AwaitReady()
		s.awaitWipes(secrets)
	})
}

func TestANodeSaysThatItIsWipingFromThePurgeOnAndAfterARestart(t *testing.T) {
	play(t, nodetest.Options{Nodes: 5}, func(s *stage) {
		s.must(s.force(0, readgate.Write{Shard: "notes", Content: noise(40)}))
		_, restarted, _ := s.roles()
		wantAll := func(when string) {
			if silent := slices.IndexFunc(s.all(), func(i int) bool { return !s.isWiping(i) }); silent >= 0 {
				s.t.Fatalf("%s, node %d says nothing", when, silent)
			}
		}
		s.purge(0, "notes")
		wantAll("straight after the purge")
		s.Crash(restarted)
		s.Restart(restarted)
		s.eventually("it has a leader", func() bool { return s.Nodes[restarted].Status().Leader != cluster.NoNode })
		wantAll(fmt.Sprint("after node ", restarted, " has restarted"))
		s.awaitWipes(nil)
	})
}
