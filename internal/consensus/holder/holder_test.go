package holder

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/base/timing"
	"readgate/internal/consensus/feed"
	"readgate/internal/consensus/protocol"
	"readgate/internal/core/bundle"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/net/wire/wiretest"
)

func FuzzMessages(f *testing.F) { wiretest.Fuzz(f, new(protocol.Wanted), new(protocol.Lent)) }

func TestAMergedFeedHasTheEventsOfALogThatCarriesThem(t *testing.T) {
	withRig(t, func(r *rig) {
		routes := []route{via(0), via(1, 1, 2, 3), via(1, 1, 2), via(1, 2, 3), via(2, 3, 4, 5), via(2, 4, 5)}
		commit := func() {
			var some []route
			for range rand.N(5) {
				some = append(some, routes[rand.N(len(routes))])
			}
			r.commit(some...)
		}
		for id := range cluster.NodeID(reader) {
			r.net.SetPath(address(id), address(reader), memnet.Conditions{Delay: time.Millisecond, Loss: 0.1, Duplicate: 0.1, Reorder: 0.1, Straggle: time.Second})
		}
		live := []*replica{r.replicaAt(0, 0, 1), r.replicaAt(3, 1, 2, 3), r.replicaAt(reader, 0, 5, 7)}
		for range 150 {
			commit()
			check(r, live[rand.N(len(live))].catchUp(time.Minute))
		}
		check(r, r.replicaAt(1, 0, 1, 2, 3, 4, 5, 6, 7).catchUp(time.Minute))
	})
}

func TestAFeedStopsAtABundleThatIsOutOfReachAndSaysWhoMustReturn(t *testing.T) {
	withRig(t, func(r *rig) {
		r.net.Partition([]string{address(1), address(2)}, []string{address(3)})
		r.commit(via(1, 1, 2, 3))
		r.commit(via(2, 3, 4, 5), via(1, 1, 2), via(0))
		r.commit(via(2, 3, 4, 5))
		r.powerOff(1)
		r.powerOff(2)
		r.net.Heal()
		p := r.replicaAt(reader, 0, 1, 2, 3, 4, 5, 6, 7)
		awaits := func(want ...cluster.NodeID) {
			time.AfterFunc(5*time.Second, func() {
				if u := r.nodes[reader].feeds.Unreached(); u == nil || u.Group != 1 || !slices.Equal(u.Awaited, want) {
					r.Errorf("it awaits %+v, not %v", u, want)
				}
			})
			if err := p.catchUp(6 * time.Second); !errors.Is(err, context.DeadlineExceeded) || p.index != 2 {
				r.Fatalf("it has reached entry %d: %v", p.index, err)
			}
		}
		awaits(1, 2)
		r.disks[1] = vfs.NewCrashableMem()
		r.start(1)
		awaits(2)
		r.wantWhole(1)
		r.wantWhole(3, 2)

		r.start(2)
		check(r, p.catchUp(time.Second))
		r.idle(3 * time.Second)
		r.wantWhole(1, 1)
		r.wantWhole(3, 1, 2)
		if u := r.nodes[reader].feeds.Unreached(); u != nil {
			r.Errorf("it still awaits %+v", u)
		}
	})
}

func garble(t testing.TB, disk vfs.FS) {
	names, err := disk.List("/bundles")
	check(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".segment") {
			f, err := disk.OpenReadWrite("/bundles/"+name, vfs.WriteCategoryUnspecified)
			check(t, err)
			_, err = f.WriteAt([]byte("garbage"), 100)
			check(t, errors.Join(err, f.Sync(), f.Close()))
		}
	}
}

func TestAHolderThatIsWholeAgainCanFeedTheLogAlone(t *testing.T) {
	for name, harm := range map[string]func(r *rig, old *vfs.MemFS){
		"empty":   func(r *rig, _ *vfs.MemFS) { r.disks[1] = vfs.NewCrashableMem() },
		"old":     func(r *rig, old *vfs.MemFS) { r.disks[1] = old },
		"damaged": func(r *rig, _ *vfs.MemFS) { garble(r, r.disks[1]) },
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				var old *vfs.MemFS
				for i := range 100 {
					if r.commit(via(1, 1, 2, 3)); i == 50 {
						old = r.disks[1].CrashClone(vfs.CrashCloneCfg{})
					}
				}
				r.powerOff(1)
				harm(r, old)
				r.net.Partition([]string{address(1)}, []string{address(2), address(3)})
				r.start(1)
				r.idle(2 * time.Second)
				r.wantWhole(1)
				r.net.Heal()
				for began := time.Now(); len(r.report(1).WholeGroups) == 0; time.Sleep(100 * time.Microsecond) {
					if time.Since(began) > 5*time.Second {
						r.Fatal("it is not repaired")
					}
				}
				r.powerOff(1)
				r.powerOff(2)
				r.powerOff(3)
				r.start(1)
				check(r, r.replicaAt(reader, 0, 1, 2, 3, 4, 5, 6, 7).catchUp(time.Minute))
			})
		})
	}
}

func TestAHolderIsWholeOnlyAsOfTheMapThatHasItsIncarnationAndItsMove(t *testing.T) {
	withRig(t, func(r *rig) {
		r.powerOff(1)
		r.boot(1)
		r.idle(time.Second)
		r.wantWhole(1)
		r.admit(1)
		r.wantWhole(1, 1)

		move := func(m *cluster.Map) {
			m.Groups[0].Incoming, m.Groups[0].Outgoing, m.Groups[0].Since = reader, 1, m.Epoch
		}
		r.commit(via(1, 1, 2))
		r.amend(move)
		r.wantWhole(reader)
		r.idle(time.Second)
		r.wantWhole(reader, 1)

		// The move is called off and begun again, and the newcomer hears only of the last map.
		r.net.Cut(address(0), address(reader))
		r.commit(via(1, 1, 2))
		r.amend(move)
		r.idle(time.Second)
		r.wantWhole(reader)
		r.net.Heal()
		r.idle(3 * time.Second)
		r.wantWhole(reader, 1)
	})
}

func TestBundlesStayUntilTheCutHasPassedTheirLifetime(t *testing.T) {
	withRig(t, func(r *rig) {
		r.idle(time.Second)
		unnamed := r.send(via(1, 1, reader), somePayloads()) // the second is a holder in no map that it has seen
		<-r.stored
		<-r.stored
		r.commit(via(1, 1, 2, 3))
		want := func(kept bool) {
			r.Helper()
			for _, id := range []cluster.NodeID{1, reader} {
				if r.nodes[id].holder.store.Sound(unnamed) != kept {
					r.Fatalf("on node %d, kept is not %t", id, kept)
				}
			}
		}
		for r.header.Time+200*time.Millisecond < unnamed.Born+timing.BundleLifetime {
			r.idle(time.Millisecond)
		}
		justBefore := r.committed.Get()
		r.idle(time.Minute)
		if want(true); r.report(1).BundleBytes == 0 {
			r.Error("it reports no bytes")
		}
		r.header.Cut = justBefore
		r.idle(time.Second)
		if want(true); r.report(1).BundleBytes != 0 {
			r.Error("it reports bytes that no cut would free")
		}
		r.header.Cut += 10
		r.idle(time.Second)
		if want(false); r.nodes[reader].holder.ledger.Load() != nil {
			r.Error("a node with no group and no bundle still follows the log")
		}
	})
}

func TestFilesAreUsedAgainBehindTheCutAndAFeedThereIsToldSo(t *testing.T) {
	withRig(t, func(r *rig) {
		for range 1000 {
			r.header.Time += time.Second
			r.header.Cut = r.committed.Get()
			r.commit(via(1, 1, 2, 3))
		}
		if bytes := r.nodes[1].holder.Usage().DiskBytes; bytes > 100<<10 {
			r.Errorf("its files take %d bytes", bytes)
		}
		if err := r.replicaAt(reader, 1).catchUp(time.Second); !errors.Is(err, feed.ErrCut) {
			r.Errorf("behind the cut: %v", err)
		}
		r.amend(func(m *cluster.Map) { m.Groups = m.Groups[1:] })
		if err := r.replicaAt(reader, 1).catchUp(time.Second); !errors.Is(err, feed.ErrCut) {
			r.Errorf("once the group has gone: %v", err)
		}
	})
}

func TestAHolderFarOverItsBudgetAcknowledgesNothing(t *testing.T) {
	withRig(t, func(r *rig) {
		const sent = 3000
		for range sent {
			r.send(via(1, 1), somePayloads())
			time.Sleep(3 * time.Millisecond)
		}
		if bytes := r.nodes[1].holder.Usage().DiskBytes; len(r.stored) == sent || bytes < 512<<10 || bytes > 1<<20 {
			r.Errorf("it has stored %d bundles in %d bytes", len(r.stored), bytes)
		}
	})
}

func TestAHolderOfTwoGroupsFeedsTheOldEntriesOfBoth(t *testing.T) {
	withRig(t, func(r *rig) {
		for range 100 {
			r.commit(via(1, 1, 3), via(2, 3, 4))
		}
		r.idle(time.Second)
		for _, id := range []cluster.NodeID{1, 2, 4, 5} {
			r.powerOff(id)
		}
		check(r, r.replicaAt(reader, 0, 1, 2, 3).catchUp(time.Minute))
	})
}

func TestANodeWithFewPartitionsCatchesUpFasterThanBusyGroupsStore(t *testing.T) {
	withRig(t, func(r *rig) {
		// Each group stores 25 MB a second, as for 20,000 attempts, and the node wants next to none of that.
		const entries, behind, roundTrip = 100, time.Second, 100 * time.Millisecond
		padding := event.Event{Kind: event.KindRead, Body: make([]byte, 250_000)}
		r.padding = bundle.AppendEvents(nil, []event.Event{padding})
		for id := cluster.NodeID(1); id < reader; id++ {
			r.powerOff(id)
			r.start(id)
		}
		for i := range entries {
			if i < 4 { // so that the streams run out at different entries
				r.commit(via(1, 1, 2, 3))
			} else {
				r.commit(via(1, 1, 2, 3), via(2, 3, 4, 5))
			}
		}
		for id := range cluster.NodeID(reader) {
			r.net.SetPath(address(id), address(reader), memnet.Conditions{Delay: roundTrip})
		}
		began := time.Now()
		check(r, r.replicaAt(reader, (bundle.TagOf(padding.Owner).Partition(partitions)+1)%partitions).catchUp(time.Minute))
		if took := time.Since(began); took >= behind/2+3*roundTrip { // a feed starts with three round trips
			r.Errorf("%v of the log took %v to fetch", behind, took)
		}
	})
}
