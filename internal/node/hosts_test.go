package node_test

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
	"readgate/internal/core/placement"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// These show that of two hosts with one number, only one votes and answers for it; see consensus/hosts.go.

// addHost starts a process with a node's number at another address, and returns its index in
// the stage. Its address is that of the index.
func (s *stage) addHost(id int, disk vfs.FS, configure ...func(*node.Config)) int {
	s.t.Helper()
	s.Nodes = append(s.Nodes, nil)
	s.startHost(len(s.Nodes)-1, id, disk, configure...)
	return len(s.Nodes) - 1
}

// startHost starts a process with a node's number, and no note, at the address of an index.
func (s *stage) startHost(at, id int, disk vfs.FS, configure ...func(*node.Config)) {
	s.t.Helper()
	cfg := node.Config{
		ClusterID: "test", ID: cluster.NodeID(id), Address: nodetest.Address(at), FS: disk, Dir: "/data",
		Network: s.Net.Attach(nodetest.Address(at)), Logger: slog.New(slog.DiscardHandler), MemoryBytes: 64 << 20,
	}
	if os.Getenv("READGATE_TEST_LOG") != "" {
		cfg.Logger = slog.New(slog.NewTextHandler(s.t.Output(), nil)).With("node", id, "host", at)
	}
	for i := range s.Disks {
		cfg.Seeds = append(cfg.Seeds, nodetest.Address(i))
	}
	for _, change := range configure {
		change(&cfg)
	}
	var err error
	if s.Nodes[at], err = node.Start(cfg); err != nil {
		s.t.Fatal(err)
	}
}

// split heals the network, and then cuts it between some hosts and the rest, also those to be added next.
func (s *stage) split(side ...int) {
	var in, out []string
	for i := range len(s.Nodes) + 2 {
		if slices.Contains(side, i) {
			in = append(in, nodetest.Address(i))
		} else {
			out = append(out, nodetest.Address(i))
		}
	}
	s.Net.Heal()
	s.Net.Partition(in, out)
}

func (s *stage) awaitReady(hosts ...int) {
	s.t.Helper()
	for _, i := range hosts {
		s.eventually(fmt.Sprint("host ", i, " to be ready"), s.Nodes[i].Ready)
	}
}

// onlyOneSideServes cuts a follower off together with a host that has lost its place. Of the
// two nodes that keep theirs, the other stays with the host that has taken it.
func (s *stage) onlyOneSideServes(former, present, a, b int) {
	s.t.Helper()
	s.awaitReady(present, a, b)
	if int(s.Nodes[a].Status().Leader) == b {
		a, b = b, a
	}
	s.split(former, b)
	time.Sleep(20 * time.Second)
	s.on(a, "ann get plan => v1 1", "ann put plan 2 => accepted v2")
	s.on(b, "bob get plan => unavailable")
}

func TestAReplacedHostOfAPairElectsNoSecondLeader(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		stays, replaced, absent := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		s.Crash(absent)
		time.Sleep(placement.DefaultExcuseAfter + 5*time.Second)
		s.split(replaced)
		successor := s.addHost(replaced, vfs.NewMem())
		time.Sleep(10 * time.Second)
		if err := s.vouch(successor, replaced); err != nil {
			s.t.Fatal(err)
		}
		s.awaitReady(stays, successor)
		s.Restart(absent)
		s.onlyOneSideServes(replaced, successor, stays, absent)
	})
}

func TestACopyThatResumesBesideItsOriginalElectsNoSecondLeader(t *testing.T) {
	for name, stop := range stops {
		t.Run("and the others restart after a "+name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				a, original, b := s.roles()
				s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
				s.split(original)
				s.Net.Partition([]string{nodetest.Address(a)}, []string{nodetest.Address(b)}) // so the copy's vote is needed
				time.Sleep(3 * time.Second)
				twin := s.addHost(original, s.copyOfDisk(original))
				time.Sleep(10 * time.Second)
				s.split(original)
				s.awaitReady(a, b, twin)
				stop(s.Cluster, a, b)
				s.Restart(a)
				s.Restart(b)
				s.onlyOneSideServes(original, twin, a, b)
			})
		})
	}
}

// awaitSwap returns once the leader has applied a swap of member IDs, and the peer that is cut only has the entry.
func (s *stage) awaitSwap(cut swapCut) {
	s.t.Helper()
	for i := 0; !cut.sent.Load(); i++ {
		if time.Sleep(hop); i > 60_000 {
			s.t.Fatal("no swap")
		}
	}
	time.Sleep(5 * hop)
}

// The copy's disk has run the old member ID, so one entry swaps that for the new one.
func TestAnOriginalThatComesBackDuringItsCopysSwapElectsNoSecondLeader(t *testing.T) {
	cut := swapCut{peer: new(atomic.Pointer[string]), sent: new(atomic.Bool)}
	play(t, nodetest.Options{Nodes: 3, Configure: func(c *node.Config) { c.Network = swapCut{c.Network, cut.peer, cut.sent} }}, func(s *stage) {
		leader, follower, original := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		s.split(original)
		time.Sleep(3 * time.Second)
		cut.peer.Store(new(nodetest.Address(follower)))
		twin := s.addHost(original, s.copyOfDisk(original))
		s.awaitSwap(cut)
		s.split(follower, original)
		cut.peer.Store(nil)
		time.Sleep(10 * time.Second)
		s.on(leader, "ann get plan => v1 1", "ann put plan 2 => accepted v2")
		s.on(follower, "bob get plan => unavailable")
		s.Net.Heal()
		s.awaitReady(leader, follower, twin) // so the follower has committed nothing of its own
	})
}

// The note on the first host says that its directory is as the last process there left it, which is true.
func TestANoteOnAHostThatADirectoryHasLeftProvesNothing(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		knows, moves, misses := s.roles()
		s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
		s.Kill(s.all()...)
		s.Net.Partition([]string{nodetest.Address(knows)}, []string{nodetest.Address(misses)}) // so its vote is needed
		s.Restart(knows)
		s.Restart(misses)
		moved := s.addHost(moves, s.copyOfDisk(moves))
		time.Sleep(10 * time.Second)
		s.split(misses)
		s.on(knows, "sleep 3s", "owner put plan 2 => accepted v2")
		s.Stop(moved)
		s.split(knows)
		s.Restart(moves)
		s.refuse(moves, misses)
		s.Net.Heal()
		s.AwaitReady()
		s.on(moves, "auditor get plan => v2 2")
	})
}

// replace gives a node's number to a new host, and returns that once it is ready.
func (s *stage) replace(id int, configure ...func(*node.Config)) (successor int) {
	s.t.Helper()
	s.Crash(id)
	successor = s.addHost(id, vfs.NewMem(), configure...)
	s.AwaitReady()
	return successor
}

func TestAReplacedHostProvesNoOldDisk(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		forgets, replaced, misses := s.roles()
		successor := s.replace(replaced)
		s.Restart(replaced)
		s.on(forgets, "owner put plan 1 => accepted v1", "sleep 1s")
		s.Crash(misses)
		old := s.copyOfDisk(forgets)
		s.on(forgets, "owner put plan 2 => accepted v2")
		s.split(successor)
		s.Crash(forgets)
		s.Disks[forgets] = old
		s.Restart(forgets)
		s.Restart(misses)
		s.refuse(forgets, misses)
		s.Net.Heal()
		s.awaitReady(forgets, misses, successor)
		s.on(misses, "auditor get plan => v2 2")
	})
}

// The second host was joined with a live node's number by mistake, and has only ever waited.
func TestAnEmptySecondHostProvesNoOldDisk(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		forgets, member, misses := s.roles()
		s.on(forgets, "owner put plan 1 => accepted v1", "sleep 1s")
		second := s.addHost(member, vfs.NewMem())
		time.Sleep(5 * time.Second)
		s.Crash(misses)
		old := s.copyOfDisk(forgets)
		s.on(forgets, "owner put plan 2 => accepted v2")
		s.split(member)
		s.Crash(forgets)
		s.Disks[forgets] = old
		s.Restart(forgets)
		s.Restart(misses)
		s.refuse(forgets, misses)
		s.Stop(second)
		s.Net.Heal()
		s.awaitReady(forgets, misses, member)
		s.on(misses, "auditor get plan => v2 2")
	})
}

// The copy is taken after the third member has gone down, so only the disk that is put back knew it to be old.
func TestAWaitingCopyProvesNoOldDisk(t *testing.T) {
	for _, reboots := range []bool{false, true} {
		t.Run(fmt.Sprint("it reboots: ", reboots), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				forgets, member, misses := s.roles()
				s.on(forgets, "owner put plan 1 => accepted v1", "sleep 1s")
				s.Crash(misses)
				time.Sleep(time.Second)
				old, copied := s.copyOfDisk(forgets), s.copyOfDisk(member)
				second := s.addHost(member, copied)
				s.on(forgets, "sleep 3s", "owner put plan 2 => accepted v2")
				s.split(member)
				s.Crash(forgets)
				if reboots {
					copied = copied.CrashClone(vfs.CrashCloneCfg{})
					s.Stop(second)
					s.startHost(second, member, copied)
				}
				s.Disks[forgets] = old
				s.Restart(forgets)
				s.Restart(misses)
				s.refuse(forgets, misses)
				s.Stop(second)
				s.Net.Heal()
				s.awaitReady(forgets, misses, member)
				s.on(misses, "auditor get plan => v2 2")
			})
		})
	}
}

// The name by which the others call a member has been pointed at a new host, and the member still runs.
func TestAnEmptyHostWithAnotherKeyAtAMembersAddressProvesNoOldDisk(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3, Configure: keyed}, func(s *stage) {
		forgets, member, misses := s.roles()
		s.on(forgets, "owner put plan 1 => accepted v1", "sleep 1s")
		s.Crash(misses)
		old := s.copyOfDisk(forgets)
		s.on(forgets, "owner put plan 2 => accepted v2")
		s.Crash(forgets, member)
		s.Disks[forgets] = old
		s.startHost(member, member, vfs.NewMem(), withKey(7))
		s.Restart(forgets)
		s.Restart(misses)
		s.refuse(forgets, misses)
		s.Stop(member)
		s.restart(member)
		s.on(misses, "auditor get plan => v2 2")
	})
}

// The map has given the member's place to another node, which has yet to get its vote.
func TestAnEmptiedVoterCountsThoughItsPlaceIsGoingToAnother(t *testing.T) {
	play(t, nodetest.Options{Nodes: 4}, func(s *stage) {
		leader, stays, emptied := s.roles()
		spare := 0 + 1 + 2 + 3 - leader - stays - emptied
		s.Run("owner put plan 1 => accepted v1")
		s.Crash(emptied)
		for end := time.Now().Add(time.Minute); s.Nodes[leader].Status().Nodes[emptied].Sequencer; time.Sleep(hop) {
			if time.Now().After(end) {
				s.t.Fatal("it keeps its place")
			}
		}
		s.Crash(spare)
		time.Sleep(time.Second)
		s.Crash(leader, stays)
		s.Disks[emptied] = vfs.NewCrashableMem()
		s.restart(s.all()...)
		s.Run("auditor get plan => v1 1")
	})
}

// The peer cannot tell this host from a replaced one, so it needs an operator's word.
// The host needs one too, since the peer remembers its disk further along.
func TestAnOldDiskAtANewAddressGetsInOnceItsPeerIsVouchedFor(t *testing.T) {
	play(t, nodetest.Options{Nodes: 2}, func(s *stage) {
		old := s.copyOfDisk(1)
		s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
		s.Run("owner put notes x => accepted v2") // the peer stores what it remembers with its next write
		s.Crash(0, 1)
		s.Restart(0)
		moved := s.addHost(1, old)
		s.refuse(0)
		if err := s.vouch(0, 0); err != nil {
			s.t.Fatal(err)
		}
		s.refuse(0, moved)
		if w := s.Nodes[moved].Status().Waiting; w == nil || w.Command != "readgate cluster vouch 1" {
			s.t.Fatalf("the moved host says %+v", w)
		}
		s.must(s.vouch(moved, 1))
		s.AwaitReady()
		s.on(moved, "auditor get plan => v3 1", "auditor get notes => v3 x") // v3 is the floor
	})
}

func TestAMemberThatHearsAReplacedHostFirstStillCountsItsSuccessor(t *testing.T) {
	for name, stop := range stops {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				lost, replaced, restarts := s.roles()
				successor := s.replace(replaced)
				s.Restart(replaced)
				s.on(lost, "owner put plan 1 => accepted v1", "sleep 1s")
				stop(s.Cluster, restarts)
				s.Net.Cut(nodetest.Address(successor), nodetest.Address(restarts))
				s.Restart(restarts)
				time.Sleep(time.Second)
				s.Net.Heal()
				s.awaitReady(restarts, successor)
				s.Crash(lost)
				s.on(restarts, "auditor get plan => v1 1", "auditor put plan 2 => accepted v2")
			})
		})
	}
}

func TestTwoReplacedHostsGainNothingFromAChangeOfLeader(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		stays, one, two := s.roles()
		present := []int{stays, s.replace(one), s.replace(two)}
		s.Restart(one)
		s.Restart(two)
		time.Sleep(5 * time.Second)
		for _, cut := range slices.Concat(present, present) { // one of them leads each time
			s.split(cut)
			time.Sleep(time.Second)
			s.Net.Heal()
			s.awaitReady(present...)
		}
		if s.Nodes[one].Ready() || s.Nodes[two].Ready() {
			s.t.Error("a replaced host is ready")
		}
	})
}

func TestASecondHostSaysWhatItWaitsForAndTakesNoVouch(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		twin := s.addHost(1, s.copyOfDisk(1))
		time.Sleep(5 * time.Second)
		if w := s.Nodes[twin].Status().Waiting; w == nil || w.Command != "" || !strings.Contains(w.Reason, "Another host, at n1,") {
			s.t.Errorf("it says %+v", w)
		}
		if err := s.vouch(twin, 1); !errors.Is(err, consensus.ErrRivalled) {
			s.t.Errorf("a vouch got %v", err)
		}
	})
}

func TestANodeLeadsFromANewAddress(t *testing.T) {
	play(t, nodetest.Options{Nodes: 1}, func(s *stage) {
		s.Run("owner put plan LONG => accepted v1")
		s.Crash(0)
		moved := s.addHost(0, s.Disks[0])
		s.AwaitReady()
		s.on(moved, "auditor get plan => v1 LONG")
	})
}

func TestANewNumberJoinsAtALostNodesAddress(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run("owner put plan LONG => accepted v1")
		s.Crash(2)
		s.startHost(2, 3, vfs.NewMem())
		s.AwaitReady()
		if err := s.Nodes[0].Remove(s.t.Context(), 2); err != nil {
			s.t.Fatal(err)
		}
		s.eventually("node 2 to be gone", func() bool { return len(s.Nodes[0].Status().Nodes) == 3 })
		s.AwaitReady()
		s.Crash(0)
		s.on(2, "auditor get plan => v1 LONG", "auditor put plan LONG => accepted v2")
	})
}

func TestWithTwoReplicasALostNodeIsRebuiltAndRemoved(t *testing.T) {
	play(t, nodetest.Options{Nodes: 4, Replicas: 2}, func(s *stage) {
		const shards = 24
		for i := range shards {
			s.Run(fmt.Sprintf("owner put plan%d LONG => accepted v%d", i, i+1))
		}
		lost := slices.IndexFunc(s.Nodes[0].Status().Nodes, func(m node.Summary) bool { return !m.Sequencer })
		s.Crash(lost)
		time.Sleep(5 * time.Second)
		leader := s.Nodes[s.Leader()]
		if err := leader.Remove(s.t.Context(), cluster.NodeID(lost)); err != nil {
			s.t.Fatal(err)
		}
		s.eventually("the node to be gone", func() bool { return len(leader.Status().Nodes) == 3 })
		for i := range shards {
			s.Run(fmt.Sprintf("agent get plan%d => v%d LONG \n agent put plan%[1]d LONG => accepted v%[3]d", i, i+1, shards+i+1))
		}
	})
}

// foundersFirstDisk returns node 0's directory as it was before any other node had joined.
func (s *stage) foundersFirstDisk() *vfs.MemFS { return s.firstDiskFor(3) }

func (s *stage) firstDiskFor(replicas int) *vfs.MemFS {
	s.t.Helper()
	settings, err := cluster.Settings{Replicas: replicas}.With(cluster.Defaults())
	disk, founder := vfs.NewCrashableMem(), []cluster.Node{{Address: nodetest.Address(0), MemberID: cluster.NewMemberID(0, 0)}}
	if err == nil {
		err = node.Format(disk, "/data", "test", 0, placement.Genesis(founder, 16, settings))
	}
	if err != nil {
		s.t.Fatal(err)
	}
	return disk
}

// The first disk has a map with the founder's first address, which the others must not go by.
func TestTheFoundersFirstDiskCatchesUpAtALaterAddress(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		moved := s.replace(0)
		s.on(1, "owner put plan 1 => accepted v1", "sleep 30s") // the log is cut, so nobody can compare its start
		s.Stop(moved)
		s.Crash(1, 2)
		s.startHost(moved, 0, s.foundersFirstDisk())
		s.restart(1, 2)
		s.on(moved, "auditor get plan => v1 1")
	})
}

func TestNewNodesFormNoClusterWithAFirstDiskThatHasHeardOfTheRealOne(t *testing.T) {
	play(t, nodetest.Options{Nodes: 4}, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1 \n sleep 12s")
		s.Crash(s.all()...)
		s.Disks[0] = s.foundersFirstDisk()
		s.Restart(0)
		first := s.addHost(4, vfs.NewMem())
		time.Sleep(10 * time.Second)
		s.Restart(3)
		time.Sleep(time.Second)
		second := s.addHost(5, vfs.NewMem())
		s.refuse(0, 3, first, second)
	})
}

func TestTheFoundersFirstDiskFoundsNoSecondCluster(t *testing.T) {
	for _, alone := range []time.Duration{0, time.Minute} {
		t.Run(fmt.Sprint("alone for ", alone), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 5}, func(s *stage) {
				const shards = 16
				for i := range shards {
					s.Run(fmt.Sprintf("owner put plan%d LONG => accepted v%d", i, i+1))
				}
				time.Sleep(12 * time.Second) // a checkpoint
				s.Crash(s.all()...)
				s.Disks[0] = s.foundersFirstDisk()
				s.Restart(0)
				time.Sleep(alone)
				s.Restart(3) // these two are no members
				s.Restart(4)
				s.refuse(0, 3, 4)
				s.restart(1, 2)
				for i := range shards {
					s.Run(fmt.Sprintf("auditor get plan%d => v%d LONG", i, i+1))
				}
			})
		})
	}
}
