package node_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

const thisVersion, nextVersion = cluster.NewestVersion, cluster.NewestVersion + 1

// An upgrade is a stage on which each node has a build of its own.
type upgrade struct {
	*stage
	builds map[int]cluster.Version
	// waylay, if set, is given the next finalization on its way to the leader. Later ones are lost.
	waylay atomic.Pointer[chan func()]
}

// playUpgrade runs a test on a cluster of this version whose nodes all run the next build.
func playUpgrade(t *testing.T, nodes int, test func(*upgrade)) {
	u := &upgrade{builds: map[int]cluster.Version{}}
	for i := range nodes {
		u.builds[i] = nextVersion
	}
	configure := func(cfg *node.Config) { cfg.Version, cfg.Network = u.builds[int(cfg.ID)], waylaying{cfg.Network, u} }
	play(t, nodetest.Options{Nodes: nodes, Configure: configure}, func(s *stage) {
		u.stage = s
		s.Run("owner put plan 1 => accepted v1 \n bob get plan => v1 1 \n owner put plan 2 => accepted v2")
		test(u)
		s.AwaitReady()
		for _, i := range s.all() {
			s.on(i, "auditor get plan => v2 2")
			if got := s.Do(fmt.Sprint("bob put trip x node=", i)); !strings.HasPrefix(got, "stale") {
				s.t.Errorf("a commit on a stale read got %s on node %d", got, i)
			}
		}
	})
}

type waylaying struct {
	transport.Network
	upgrade *upgrade
}

func (w waylaying) Send(to string, lane transport.Lane, frame []byte) bool {
	held := w.upgrade.waylay.Load()
	if held == nil || rpc.Kind(frame[0]) != rpc.Finalize {
		return w.Network.Send(to, lane, frame)
	}
	select {
	case *held <- func() { w.Network.Send(to, lane, frame) }:
	default:
	}
	return true
}

// replaceBuild restarts a node, or starts it, without waiting for it to be ready.
func (u *upgrade) replaceBuild(i int, version cluster.Version) {
	u.t.Helper()
	u.Stop(i)
	u.builds[i] = version
	u.Restart(i)
}

func (u *upgrade) finalize(via int) (cluster.Version, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	return u.Nodes[via].Finalize(ctx)
}

// finalizes shows that all labels have been raised by the time of the answer.
func (u *upgrade) finalizes(via int) {
	u.t.Helper()
	if got, err := u.finalize(via); got != nextVersion || err != nil {
		u.t.Fatalf("finalizing gave version %d: %v", got, err)
	}
	u.speak(nextVersion)
}

func (u *upgrade) refuses(via int, text string) {
	u.t.Helper()
	if _, err := u.finalize(via); err == nil || !strings.Contains(err.Error(), text) || !strings.Contains(err.Error(), "Nothing has changed") {
		u.t.Fatalf("finalizing gave %v, want %q", err, text)
	}
	u.speak(thisVersion)
}

// speak checks the version of each running node, and whether this build would open its directory.
func (u *upgrade) speak(want cluster.Version) {
	u.t.Helper()
	for i, n := range u.Nodes {
		if err := node.CheckFormat(u.Disks[i], "/data", cluster.NewestVersion); n != nil && (n.Status().Version != want || (err == nil) != (want == thisVersion)) {
			u.t.Fatalf("node %d speaks version %d, want %d; its directory gives %v", i, n.Status().Version, want, err)
		}
	}
}

// waylaidFinalization returns a function that delivers a finalization whose command has long given up.
func (u *upgrade) waylaidFinalization(via int) (deliver func()) {
	u.t.Helper()
	held := make(chan func(), 1)
	u.waylay.Store(&held)
	defer u.waylay.Store(nil)
	if _, err := u.finalize(via); err == nil || strings.Contains(err.Error(), "Nothing has changed") {
		u.t.Fatalf("with its message on the way, finalizing gave %v", err)
	}
	return <-held
}

func TestNodesCanGoBackUntilAnUpgradeIsFinalized(t *testing.T) {
	playUpgrade(t, 4, func(u *upgrade) {
		u.speak(thisVersion)
		for _, i := range u.all() {
			u.replaceBuild(i, thisVersion)
			u.refuses((i+1)%4, fmt.Sprintf("cannot speak version %d runs on node %d:", nextVersion, i)) // before any map can say so
			u.AwaitReady()
			u.refuses(i, fmt.Sprint("runs on node ", i))
			if got := u.Nodes[i].Status().Nodes; got[i].Version != thisVersion || got[(i+1)%4].Version != nextVersion {
				u.t.Fatalf("the status has %+v", got)
			}
			u.replaceBuild(i, nextVersion)
			u.AwaitReady()
		}
		u.finalizes(0)
		u.Stop(3)
		u.finalizes(1) // again

		before := u.filesIn(3, "/data")
		u.builds[3] = thisVersion
		if err := u.TryRestart(3); !errors.Is(err, node.ErrTooOld) || !maps.Equal(before, u.filesIn(3, "/data")) {
			u.t.Fatalf("the earlier build has changed the directory, or not refused it: %v", err)
		}
		u.replaceBuild(3, nextVersion)
	})
}

func TestFinalizingWithNoLaterBuildChangesNothing(t *testing.T) {
	playUpgrade(t, 1, func(u *upgrade) {
		u.replaceBuild(0, thisVersion)
		if got, err := u.finalize(0); got != thisVersion || err != nil {
			u.t.Fatalf("finalizing gave version %d: %v", got, err)
		}
		u.speak(thisVersion)
	})
}

func TestANodeThatIsDownKeepsAnUpgradeOpenUntilItIsRemoved(t *testing.T) {
	playUpgrade(t, 4, func(u *upgrade) {
		u.Crash(3)
		u.refuses(0, "no answer from node 3")
		u.must(u.Nodes[0].Remove(u.t.Context(), 3))
		u.eventually("the node has left", func() bool { return len(u.Nodes[0].Status().Nodes) == 3 })
		u.Nodes = u.Nodes[:3]
		u.finalizes(0)
	})
}

func TestAnEarlierBuildOnAnOldOrEmptyDiskStopsWithTheCause(t *testing.T) {
	playUpgrade(t, 3, func(u *upgrade) {
		old := u.copyOfDisk(2)
		u.finalizes(0)
		for _, disk := range []*vfs.MemFS{old, vfs.NewCrashableMem()} {
			u.Crash(2)
			u.Disks[2] = disk
			u.replaceBuild(2, thisVersion)
			u.stopsWith(2, node.ErrTooOld)
			u.replaceBuild(2, nextVersion)
			u.AwaitReady()
			u.speak(nextVersion)
		}
		joiner := u.Add()
		u.stopsWith(joiner, node.ErrTooOld)
		if time.Sleep(time.Second); len(u.Nodes[0].Status().Nodes) != 3 {
			u.t.Fatal("a node with the earlier build has joined")
		}
		u.replaceBuild(joiner, nextVersion)
	})
}

func TestALateFinalizationIsVoidOnceANodeHasGoneBackOrJoined(t *testing.T) {
	playUpgrade(t, 3, func(u *upgrade) {
		_, via, back := u.roles()
		for _, change := range []func(){func() { u.replaceBuild(back, thisVersion) }, func() { back = u.Add() }} {
			deliver := u.waylaidFinalization(via)
			change()
			u.AwaitReady()
			deliver()
			time.Sleep(time.Second)
			u.speak(thisVersion)
			u.replaceBuild(back, nextVersion)
			u.AwaitReady()
		}
		u.waylaidFinalization(via)()
		time.Sleep(time.Second)
		u.speak(nextVersion)
	})
}

// The leader is lost at some moment of a finalization, and comes back with the earlier build.
func TestALeaderThatGoesBackAsItFinalizesEitherStaysOrStops(t *testing.T) {
	t.Parallel()
	for name, reachesOthers := range map[string]bool{"only its log has the map": false, "all logs have it": true} {
		t.Run(name, func(t *testing.T) {
			playUpgrade(t, 3, func(u *upgrade) {
				leader, via, _ := u.roles()
				deliver := u.waylaidFinalization(via)
				mend := u.lose(rpc.Raft, anyNode, leader)
				if !reachesOthers {
					mend()
					mend = u.lose(rpc.Raft, leader, anyNode)
				}
				deliver()
				time.Sleep(50 * hop)
				u.speak(thisVersion)
				u.Kill(leader)
				mend()
				u.on(via, "auditor get plan => v2 2")
				if u.replaceBuild(leader, thisVersion); reachesOthers {
					u.stopsWith(leader, node.ErrTooOld)
					u.speak(nextVersion)
					u.replaceBuild(leader, nextVersion)
					return
				}
				u.AwaitReady()
				u.speak(thisVersion)
			})
		})
	}
}

func TestAFinalizedDirectoryKeepsItsVersionWhenItsStoresAreSetAside(t *testing.T) {
	playUpgrade(t, 3, func(u *upgrade) {
		u.finalizes(0)
		u.Stop(2)
		u.overwrite(2, "/data/DAMAGED", "")
		u.isolate(2)
		u.Restart(2)
		u.speak(nextVersion)
		u.Net.Heal()
	})
}
