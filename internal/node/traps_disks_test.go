package node_test

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/storage/pebbledb"
)

func (s *stage) copyOfDisk(node int) *vfs.MemFS { return s.Disks[node].CrashClone(vfs.CrashCloneCfg{}) }

func TestOlderDiskWithWholeClusterRestart(t *testing.T) {
	for _, role := range []string{"leader", "follower"} {
		for _, disk := range []string{"old", "empty"} {
			t.Run(fmt.Sprintf("the %s's is %s", role, disk), func(t *testing.T) {
				playOn(t, []int{3, 6}, nil, func(s *stage) {
					victim, other, absent := s.roles()
					if role == "follower" {
						victim, other = other, victim
					}
					s.Run("owner put plan 1 => accepted v1")
					replacement := s.copyOfDisk(victim)
					if disk == "empty" {
						replacement = vfs.NewCrashableMem()
					}
					// Only the victim and one other have the commit and the read in their logs.
					mend := s.lose(rpc.Raft, anyNode, absent)
					s.on(other, "agent get plan => v1 1", "owner put plan 2 => accepted v2")
					s.Crash(s.all()...)
					mend()
					s.Disks[victim] = replacement
					s.restart(s.all()...)
					s.on(victim, "auditor get plan => v2 2", "agent put out x => stale_read plan:v1>v2")
				})
			})
		}
	}
}

// The one node that has the last commit is down. The others make a majority only
// with a disk that has forgotten it, so they must wait.
func TestForgetfulDiskCompletesNoMajority(t *testing.T) {
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				leader, forgetful, absent := s.roles()
				replacement := s.copyOfDisk(forgetful)
				if disk == "empty" {
					replacement = vfs.NewCrashableMem()
				}
				s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
				s.Crash(absent)
				s.Run("owner put plan 2 => accepted v2")
				s.Crash(leader, forgetful)
				s.Disks[forgetful] = replacement
				s.Restart(forgetful)
				s.Restart(absent)
				s.Run("sleep 10s \n auditor get plan => unavailable \n auditor get plan => unavailable")
				s.restart(leader)
				s.Run("auditor get plan => v2 2")
			})
		})
	}
}

// As above, but the disk goes back only to a point that the absent node never heard of.
func TestLogWithoutItsEndAndItsTallyCompletesNoMajority(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		leader, forgetful, absent := s.roles()
		s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
		s.Crash(absent)
		shorter := s.copyOfDisk(forgetful)
		s.Run("owner put plan 2 => accepted v2")
		s.Crash(leader, forgetful)
		if err := shorter.Remove("/data/raft/tally"); err != nil {
			s.t.Fatal(err)
		}
		s.Disks[forgetful] = shorter
		s.Restart(forgetful)
		s.Restart(absent)
		s.Run("sleep 10s \n auditor get plan => unavailable \n auditor get plan => unavailable")
		s.restart(leader)
		s.Run("auditor get plan => v2 2")
	})
}

func TestOwnDiskCountsWhenAPeerIsDead(t *testing.T) {
	playOn(t, []int{3}, nil, func(s *stage) {
		leader, a, _ := s.roles()
		s.Run("owner put plan LONG => accepted v1 \n agent get plan => v1 LONG")
		s.Crash(leader)
		s.Run("owner append plan 2 => accepted v2")
		s.Kill(a)
		s.Restart(a)
		s.on(a, "agent put out x within=10s => stale_read plan:v1>v2", "auditor get plan => v2 LONG2")
	})
}

// Package transport tests that nodes of different clusters do not talk.
func TestTwoClustersNeverMerge(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		leader, a, b := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		s.Crash(s.all()...)

		// A disk serves only the node and the cluster that it was made for.
		for _, cfg := range []node.Config{{ClusterID: "another"}, {ClusterID: "test", ID: 1}} {
			cfg.FS, cfg.Dir, cfg.Logger = s.Disks[0], "/data", slog.New(slog.DiscardHandler)
			if _, err := node.Start(cfg); err == nil || !strings.Contains(err.Error(), "belongs to node 0 of cluster test") {
				s.t.Fatalf("start as node %d of cluster %s: %v", cfg.ID, cfg.ClusterID, err)
			}
		}

		// A majority of empty disks founds no second cluster under the same name.
		kept := s.Disks[a]
		s.Disks[a], s.Disks[b] = vfs.NewCrashableMem(), vfs.NewCrashableMem()
		s.Restart(a)
		s.Restart(b)
		s.Run("sleep 20s \n intruder put plan 2 => unavailable")
		s.Stop(a)
		s.Disks[a] = kept
		s.restart(a, leader)
		s.on(b, "auditor get plan => v1 1")
	})
}

func TestAcknowledgementFromAnEarlierIncarnationCompletesNoMajority(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		leader, gateway, forgetful := s.roles()
		s.lose(rpc.Stage, gateway, leader)
		mendRepair := s.lose(rpc.Blob, anyNode, anyNode)
		// The blob is staged on two nodes. One loses it before the commit is ordered.
		mendStaging := s.lose(rpc.Stage, gateway, forgetful)
		commit := s.begin(gateway, "agent put plan LONG within=20s")
		mendSubmitting := s.lose(rpc.Submission, gateway, anyNode)
		mendStaging()
		s.eventually("the blob was staged", func() bool { return s.usage(forgetful).BlobBytes > s.usage(leader).BlobBytes })
		s.Crash(forgetful)
		s.Disks[forgetful] = vfs.NewCrashableMem()
		s.Restart(forgetful)
		s.eventually("the node was back", s.Nodes[forgetful].Ready)
		mendSubmitting()
		s.expect(commit, "accepted v1")

		s.Crash(gateway)
		mendRepair()
		s.on(leader, "auditor get plan => v1 LONG")
	})
}

func TestDeltasOutliveTheSweepAndEveryDisk(t *testing.T) {
	noHistory := func(cfg *node.Config) { cfg.HistoryBytes, cfg.CheckpointEvery = 1, time.Second }
	playOn(t, []int{3, 6}, noHistory, func(s *stage) {
		s.Run("agent put plan LONG => accepted v1")
		const edits = 60 // several chains
		for i := range edits {
			s.Run(fmt.Sprint("agent append plan . => accepted v", i+2))
		}
		time.Sleep(70 * time.Second)
		s.replaceEveryDisk()
		s.Run(fmt.Sprintf("auditor get plan => v%d LONG%s", edits+1, strings.Repeat(".", edits)))
	})
}

func TestOrphanBlobsAreSweptAndNamedOnesKept(t *testing.T) {
	smallSegments := func(cfg *node.Config) { cfg.SegmentBytes = 16 << 10 }
	play(t, nodetest.Options{Nodes: 3, Configure: smallSegments}, func(s *stage) {
		leader, a, _ := s.roles()
		s.Run("agent put plan LONG => accepted v1")
		mend := s.lose(rpc.Submission, a, anyNode)
		before := s.usage(leader).BlobBytes
		var orphans []func() string
		for i := range 40 {
			orphans = append(orphans, s.begin(a, fmt.Sprintf("agent put orphan%d LONG", i)))
		}
		for _, answer := range orphans {
			s.expect(answer, "unavailable")
		}
		mend()
		staged := s.usage(leader).BlobBytes - before
		if staged <= 0 {
			s.t.Fatal("nothing was staged")
		}
		for i := range s.Nodes {
			s.eventually("the orphans were swept", func() bool { return s.usage(i).BlobBytes < before+staged/2 })
		}
		s.Crash(s.all()...) // so that no cache has the body
		s.restart(s.all()...)
		s.Run("auditor get plan => v1 LONG \n auditor list => plan")
	})
}

// mustAccept ends the test unless a commit is accepted, at whatever version.
func (s *stage) mustAccept(request string) {
	s.t.Helper()
	if answer := s.Do(request); !strings.HasPrefix(answer, "accepted") {
		s.t.Fatal(answer)
	}
}

// fill commits more than a budget of log.
func (s *stage) fill(logBytes int) {
	s.t.Helper()
	content := strings.Repeat("x", 1000) // short enough to go in the log
	for i := range logBytes / len(content) {
		s.mustAccept(fmt.Sprintf("filler put filler%d %s scope=commit", i, content))
		time.Sleep(50 * time.Millisecond)
	}
}

func TestLogIsCutOnlyBehindWhatIsDurable(t *testing.T) {
	const logBytes = 128 << 10
	shortLog := func(cfg *node.Config) { cfg.LogBytes, cfg.CheckpointEvery = logBytes, time.Second }
	playOn(t, []int{3, 6}, shortLog, func(s *stage) {
		leader, absent, _ := s.roles()
		s.Crash(absent)
		s.Run(`owner put plan LONG key=k => accepted v1
			agent get plan      => v1 LONG
			owner append plan 2 => accepted v2`)
		s.fill(3 * logBytes)
		if kept := s.usage(leader).LogBytes; kept > 2*logBytes {
			s.t.Fatalf("the log has %d bytes", kept)
		}
		// The absent node is behind the cut, so it has to copy from its peers.
		for i, n := range s.Nodes {
			if n != nil {
				s.Crash(i)
			}
		}
		s.restart(s.all()...)
		s.Crash(leader)
		s.on(absent,
			"agent put out x           => stale_read plan:v1>v2",
			"owner put plan LONG key=k => accepted v1 replayed",
			"auditor get plan          => v2 LONG2")
	})
}

func TestFullLogRefusesCommitsAndLosesNothing(t *testing.T) {
	const logBytes = 16 << 10
	lateCheckpoints := func(cfg *node.Config) { cfg.LogBytes, cfg.CheckpointEvery = logBytes, 30*time.Second }
	playOn(t, []int{3}, lateCheckpoints, func(s *stage) {
		content, accepted := strings.Repeat("x", 1000), 0
		for strings.HasPrefix(s.Do("agent put plan "+content), "accepted") {
			// A growing log brings on checkpoints, which may cut it a few times before the writer outruns them.
			for _, n := range s.Nodes {
				if size := n.Status().Usage.LogBytes; size > 3*logBytes {
					s.t.Fatalf("the log grew past its budget, to %d bytes", size)
				}
			}
			if accepted++; accepted > 1000 {
				s.t.Fatal("the log never filled")
			}
		}
		want := fmt.Sprintf("v%d %s", accepted, content)
		s.eventually("the log was cut", func() bool { return s.Do("auditor get plan") == want })
		s.Run(fmt.Sprint("agent put plan last => accepted v", accepted+1))
	})
}

// Heartbeats say what the replicas have saved. Without them no checkpoint cuts the log, so the reason for a refusal outlasts it.
func TestLogThatCannotBeCutRefusesCommitsBecauseItIsFull(t *testing.T) {
	const logBytes = 16 << 10
	playOn(t, []int{3}, func(cfg *node.Config) { cfg.LogBytes = logBytes }, func(s *stage) {
		leader := s.Nodes[s.Leader()]
		mend := s.lose(rpc.Heartbeat, anyNode, anyNode)
		content, accepted := strings.Repeat("x", 1000), 0
		got := s.Do("agent put plan " + content)
		for ; strings.HasPrefix(got, "accepted"); got = s.Do("agent put plan " + content) {
			if accepted++; accepted*len(content) > 3*logBytes {
				s.t.Fatal("the log grew past its budget")
			}
		}
		if reasons := leader.Reasons(); got != "unavailable" || accepted*len(content) < logBytes || !reasons.Has(node.LogFull) {
			s.t.Fatalf("after %d accepts a commit got %s, and the leader says: %v", accepted, got, reasons)
		}
		mend()
		s.eventually("the log was cut", func() bool { return !leader.Reasons().Has(node.LogFull) })
		s.Run(fmt.Sprintf("auditor get plan => v%d %s", accepted, content))
		s.Run(fmt.Sprint("agent put plan last => accepted v", accepted+1))
	})
}

func TestFailedSyncStopsTheNodeAndAcknowledgesNothing(t *testing.T) {
	var failing atomic.Int32 // one more than the index of the node whose syncs fail
	failSyncs := func(cfg *node.Config) {
		id := int32(cfg.ID)
		cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing.Load() == id+1 && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
				return errorfs.ErrInjected
			}
			return nil
		}))
	}
	play(t, nodetest.Options{Nodes: 3, Configure: failSyncs}, func(s *stage) {
		leader, victim, absent := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		s.Crash(absent)
		failing.Store(int32(victim) + 1)
		s.on(leader, "owner put plan 2 key=k => unavailable")
		select {
		case err := <-s.Nodes[victim].Failed():
			if !errors.Is(err, errorfs.ErrInjected) && !strings.Contains(err.Error(), errorfs.ErrInjected.Error()) {
				s.t.Fatal(err)
			}
		default:
			s.t.Fatal("the node carried on")
		}
		s.Disks[victim] = s.copyOfDisk(victim)
		failing.Store(0)
		_ = s.Nodes[victim].Close() // it reports the same failure
		s.restart(victim, absent)
		if answer := s.Do("owner put plan 2 key=k"); strings.TrimSuffix(answer, " replayed") != "accepted v2" {
			s.t.Fatal(answer)
		}
		s.Run("auditor get plan => v2 2")
	})
}

// The copies agree with each other, and all the voters that they know of are there.
func TestOldDisksOnEveryFormerVoterWaitForALaterOne(t *testing.T) {
	play(t, nodetest.Options{Nodes: 4}, func(s *stage) {
		s.Run("agent put plan 1 => accepted v1")
		leader, a, b := s.roles()
		later := 0 + 1 + 2 + 3 - leader - a - b
		s.Crash(s.all()...)
		var copies []*vfs.MemFS
		for i := range s.Disks {
			copies = append(copies, s.copyOfDisk(i))
		}
		s.restart(s.all()...)
		s.Crash(b)
		s.eventually("the seat moved", func() bool { return s.Nodes[later].Status().Nodes[later].Sequencer && s.Nodes[later].Ready() })
		time.Sleep(time.Second)
		s.Run("agent put plan 2 => accepted v2")

		s.Crash(leader, a, later)
		for _, i := range []int{leader, a, b} {
			s.Disks[i] = copies[i]
			s.Restart(i)
		}
		time.Sleep(time.Second)
		s.Restart(later)
		time.Sleep(5 * time.Second)
		s.on(leader, "auditor get plan => unavailable")
	})
}

// Every disk is faulty, so the commit is lost. But that must not go unnoticed.
func TestDamagedNodeStillKnowsOldDisks(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		leader, a, b := s.roles()
		s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
		oldA, oldB := s.copyOfDisk(a), s.copyOfDisk(b)
		s.Run("sleep 1s \n owner put plan 2 => accepted v2 \n sleep 1s")
		s.Crash(s.all()...)
		s.Disks[a], s.Disks[b] = oldA, oldB
		label, err := s.Disks[leader].Create("/data/node.json", vfs.WriteCategoryUnspecified)
		if err != nil || label.Close() != nil {
			s.t.Fatal("cannot damage the label:", err)
		}
		for _, i := range s.all() {
			s.Restart(i)
		}
		s.Run("sleep 10s")
		for _, i := range s.all() {
			s.on(i, "auditor get plan => unavailable")
		}
	})
}

func TestLogThatIsDamagedAfterItWasLoadedStopsTheNode(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1")
		s.Crash(s.all()...)
		s.Restart(0) // alone, so it has yet to apply its log
		names, err := s.Disks[0].List("/data/raft")
		for _, name := range names {
			f, openErr := s.Disks[0].OpenReadWrite("/data/raft/"+name, vfs.WriteCategoryUnspecified)
			_, writeErr := f.WriteAt(make([]byte, 1<<20), 0)
			err = errors.Join(err, openErr, writeErr, f.Close())
		}
		if err != nil {
			s.t.Fatal(err)
		}
		s.Restart(1)
		s.Restart(2)
		if err := <-s.Nodes[0].Failed(); !errors.Is(err, pebbledb.ErrDamaged) {
			s.t.Errorf("it stopped with %v", err)
		}
		s.on(1, "auditor get plan => v1 1")
	})
}
