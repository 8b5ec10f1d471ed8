package node_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

// These are about partitions that have lost a majority of their replicas, while the sequencer is whole.

// A shortage is three nodes that are no members, and a shard that they hold.
type shortage struct {
	*stage
	leader, survivor int
	lost             []int
	shard            string
}

const shortageLogBytes = 400 << 10

func playShortage(t *testing.T, test func(shortage)) {
	smallLog := func(cfg *node.Config) { cfg.LogBytes = shortageLogBytes }
	play(t, nodetest.Options{Nodes: 6, Configure: smallLog}, func(s *stage) { test(s.shortage()) })
}

func (s *stage) shortage() shortage {
	leader, a, b := s.roles()
	others := slices.DeleteFunc(s.all(), func(i int) bool { return i == leader || i == a || i == b })
	short, m := shortage{s, leader, others[0], others[1:], "doc"}, s.Nodes[leader].Gateway().Directory.Map()
	for slices.ContainsFunc(others, func(i int) bool {
		return !m.Partitions[m.PartitionOf(readgate.ShardID(short.shard))].Holds(cluster.NodeID(i))
	}) {
		short.shard += "x"
	}
	return short
}

// fill commits more than twice the log's budget, at a pace that checkpoints keep up with. It returns the first refusal.
func (s shortage) fill(round string) string {
	for i := range 6 {
		time.Sleep(10 * time.Second)
		if got := s.Do(fmt.Sprint(bulkyCommit(fmt.Sprint(round, i)), " node=", s.leader)); !strings.HasPrefix(got, "accepted") {
			return got
		}
	}
	return ""
}

func TestAPartitionIsRebuiltFromItsLastReplica(t *testing.T) {
	playShortage(t, func(s shortage) {
		s.Run("owner put " + s.shard + " " + marked("body") + " => accepted v1 \n sleep 1s")
		s.Crash(s.lost...)
		if got := s.fill("short"); got != "" {
			s.t.Fatal("a commit got", got)
		}
		s.AwaitReady()
		s.Crash(s.survivor)
		s.on(s.leader, "auditor get "+s.shard+" => v1 "+marked("body"))
		s.mustAccept(fmt.Sprint("auditor put ", s.shard, " ", marked("next"), " node=", s.leader))
	})
}

// The survivor was away while the log passed its budget, and the two replicas that were not have lost their disks.
func (s shortage) outliveTheOthers(whileAway func()) {
	s.Run("owner put " + s.shard + " one => accepted v1 \n sleep 30s")
	s.Crash(s.survivor)
	s.on(s.leader, "owner put "+s.shard+" two => accepted v2")
	whileAway()
	s.empty(s.lost...)
	for _, i := range append([]int{s.survivor}, s.lost...) {
		s.Restart(i)
	}
}

func TestTheLogOutlastsAReplicasRestartThoughItIsOverItsBudget(t *testing.T) {
	playShortage(t, func(s shortage) {
		s.outliveTheOthers(func() {
			s.mustAccept(fmt.Sprint(bulkyCommit("a"), " node=", s.leader))
			for i := 0; s.Nodes[s.leader].Status().Usage.LogBytes <= shortageLogBytes; i++ {
				s.mustAccept(fmt.Sprint("b", i, " put b/", i, " ", strings.Repeat("x", 1000), " node=", s.leader))
			}
			time.Sleep(15 * time.Second)
		})
		s.AwaitReady()
		s.on(s.leader, "auditor get "+s.shard+" => v2 two")
	})
}

func TestReplicasThatHaveAllLostAPartitionSaySo(t *testing.T) {
	playShortage(t, func(s shortage) {
		s.outliveTheOthers(func() {
			for _, session := range []string{"a", "b", "c"} {
				s.mustAccept(fmt.Sprint(bulkyCommit(session), " node=", s.leader))
			}
			time.Sleep(15 * time.Second)
		})
		time.Sleep(30 * time.Second)
		for _, i := range append([]int{s.survivor}, s.lost...) {
			if reasons := s.Nodes[i].Check(node.Unready); len(reasons) != 1 || !reasons.Has(node.PartitionLost) {
				s.t.Errorf("node %d says: %v", i, reasons)
			}
		}
		got := s.Do(fmt.Sprint("auditor get ", s.shard, " node=", s.survivor))
		knownbug.Open(s.t, "lagging-survivor-has-no-partition", got == "v2 two", "a read of an acknowledged commit got %s", got)
		if got != "unavailable" {
			s.t.Error("the survivor answered", got)
		}
	})
}

func TestAnOldVersionThatTheLastReplicaHasGivenUpHoldsUpNoRebuild(t *testing.T) {
	playShortage(t, func(s shortage) {
		s.on(s.survivor, "owner put "+s.shard+" "+marked("old")+" => accepted v1", "owner put "+s.shard+" "+marked("new")+" => accepted v2")
		time.Sleep(time.Second)
		for _, i := range []int{s.survivor, s.lost[0], s.lost[1]} {
			s.rot(i, "old")
		}
		time.Sleep(time.Minute) // in which each finds the damage, and asks the others in vain
		s.Crash(s.lost...)
		if got := s.fill("short"); got != "" {
			s.t.Fatal("a commit got", got)
		}
		s.AwaitReady()
		s.Crash(s.survivor)
		s.on(s.leader, "auditor get "+s.shard+" => v2 "+marked("new"))
	})
}

func TestNoCopyIsGivenUpWhileTheLastReplicaLacksABody(t *testing.T) {
	t.Parallel()
	for returns := range 2 { // one of them has been replaced by then
		t.Run(fmt.Sprint("absent node ", returns), func(t *testing.T) {
			playShortage(t, func(s shortage) {
				s.on(s.survivor, "owner put "+s.shard+" "+marked("body")+" => accepted v1")
				time.Sleep(time.Second)
				s.Crash(s.lost...)
				s.rot(s.survivor, "body")
				if got := s.fill("short"); got != "" {
					s.t.Fatal("a commit got", got)
				}

				back, mends := s.lost[returns], []func(){}
				for _, i := range s.all() {
					mends = append(mends, s.lose(rpc.Blob, i, back))
				}
				s.Restart(back)
				time.Sleep(20 * time.Second) // in which it would sweep the body
				for _, mend := range mends {
					mend()
				}
				s.eventually("the body has three copies, and no custodian", func() bool {
					m := s.Nodes[s.leader].Map()
					return len(m.Custodians(m.PartitionOf(readgate.ShardID(s.shard)))) == 0 &&
						len(slices.DeleteFunc(s.all(), func(i int) bool { return s.Nodes[i] == nil || s.copies(i, "body") == 0 })) >= 3
				})
				s.AwaitReady()
				s.on(s.leader, "auditor get "+s.shard+" => v1 "+marked("body"))
			})
		})
	}
}

func TestAPartitionWithNoReplicaUpStopsNoOther(t *testing.T) {
	for returning := 1; returning <= 2; returning++ {
		for groups := range 2 {
			t.Run(fmt.Sprint(returning, " return, ", groups, " groups"), func(t *testing.T) { playNoReplicaUp(t, returning, groups) })
		}
	}
}

func TestAPartitionThatIsDownWithAWholeGroupStopsNoOther(t *testing.T) {
	playShortage(t, func(s shortage) {
		s.setGroups(1)
		down := s.holdersOfFirstGroup(s.leader)
		if slices.Sort(down); !slices.Equal(down, append([]int{s.survivor}, s.lost...)) {
			s.t.Fatal("the holders are", down)
		}
		s.on(s.survivor, "owner put "+s.shard+" one => accepted v1")
		time.Sleep(300 * time.Millisecond) // so that the other replicas have its bundle's events, and no checkpoint has
		s.Crash(down...)
		names, got := namer{m: s.Nodes[s.leader].Map()}, "accepted"
		isSound := func(p *cluster.Partition) bool { return p.Holds(cluster.NodeID(s.leader)) }
		for i := 0; i < 10 && strings.HasPrefix(got, "accepted"); i++ {
			time.Sleep(10 * time.Second)
			var writes []string
			for range 200 {
				writes = append(writes, fmt.Sprint("put ", names.name(readgate.ShardID, isSound), " ", strings.Repeat("x", 1000)))
			}
			if got = s.Do(fmt.Sprint(names.name(readgate.SessionID, isSound), " ", strings.Join(writes, " + "), " node=", s.leader)); i == 0 && !strings.HasPrefix(got, "accepted") {
				s.t.Fatal("before the log was full, a commit got", got)
			}
		}
		knownbug.Open(s.t, "down-group-fills-the-log", strings.HasPrefix(got, "accepted"), "a commit to sound partitions got %s: %s", got, s.Nodes[s.leader].Reasons())
		for _, i := range down {
			s.Restart(i)
		}
		s.eventually("the log has room", func() bool { return !s.Nodes[s.leader].Reasons().Has(node.LogFull, node.PartitionsDown) })
		s.on(s.leader, "auditor get "+s.shard+" => v1 one")
	})
}

// namer makes names that are new, and whose partitions suit a test.
type namer struct {
	m     *cluster.Map
	named int
}

func (n *namer) name(id func(string) readgate.ID, suits func(*cluster.Partition) bool) (name string) {
	for ; name == "" || !suits(&n.m.Partitions[n.m.PartitionOf(id(name))]); n.named++ {
		name = fmt.Sprint("n", n.named)
	}
	return name
}

func playNoReplicaUp(t *testing.T, returning, groups int) {
	free := &roomyDisks()[0]
	configure := func(cfg *node.Config) { cfg.LogBytes, cfg.FS = shortageLogBytes, withRoom{cfg.FS, free} }
	play(t, nodetest.Options{Nodes: 6, Configure: configure}, func(stage *stage) {
		s := stage.shortage()
		_, a, b := s.roles()
		members, names := []int{s.leader, a, b}, namer{m: s.Nodes[s.leader].Map()}
		isSound := func(p *cluster.Partition) bool { return p.Holds(cluster.NodeID(s.leader)) }
		isDown := func(p *cluster.Partition) bool {
			return !slices.ContainsFunc(members, func(i int) bool { return p.Holds(cluster.NodeID(i)) })
		}
		sound := func(id func(string) readgate.ID) string { return names.name(id, isSound) }
		commit := func() {
			var writes []string
			for range 200 {
				writes = append(writes, fmt.Sprint("put ", sound(readgate.ShardID), " ", strings.Repeat("x", 1000)))
			}
			s.mustAccept(fmt.Sprint(sound(readgate.SessionID), " ", strings.Join(writes, " + "), " node=", s.leader))
		}
		commitFor := func(budgets int) {
			for range 2 * budgets {
				time.Sleep(10 * time.Second)
				commit()
			}
		}
		kept, moved, reader := sound(readgate.ShardID), sound(readgate.ShardID), names.name(readgate.SessionID, isDown)
		s.mustAccept(fmt.Sprint(sound(readgate.SessionID), " put ", kept, " kept + put ", moved, " old node=", s.leader))
		s.on(s.survivor, "owner put "+s.shard+" one => accepted v2")
		s.Crash(append([]int{s.survivor}, s.lost...)...)
		// Only the log has that commit and this read.
		s.on(s.leader, reader+" get "+moved+" => v1 old")
		if groups > 0 {
			time.Sleep(30 * time.Second)
			s.choose(s.leader, "groups", fmt.Sprint(groups))
		}

		commitFor(5)
		for _, member := range members {
			if reasons := s.Nodes[member].Reasons(); !reasons.Has(node.PartitionsDown) || s.Nodes[member].Map().Arrears == nil || len(reasons.With(node.Unserving)) > 0 {
				s.t.Errorf("node %d has the reasons %q", member, reasons)
			}
			if bytes := s.usage(member).LogBytes; bytes > 2*shortageLogBytes {
				s.t.Errorf("the log of node %d has %d bytes", member, bytes)
			}
		}
		s.on(s.leader, reader+" get "+kept+" => unavailable")
		s.must(s.Nodes[a].MoveLead(s.t.Context(), cluster.NodeID(a)))
		commitFor(1)

		free.Store(roomForReads)
		time.Sleep(3 * time.Second)
		s.on(s.leader, sound(readgate.SessionID)+" get "+kept+" => v1 kept")
		free.Store(plenty)

		s.Crash(members...)
		for _, i := range members {
			s.Restart(i)
		}
		time.Sleep(10 * time.Second)
		writer := sound(readgate.SessionID)
		s.on(s.leader, writer+" get "+moved+" => v1 old")
		s.mustAccept(fmt.Sprint(writer, " put ", moved, " new node=", s.leader))
		commitFor(2)

		mend := s.lose(rpc.Feed, anyNode, s.lost[0])
		for _, i := range s.lost[:returning] {
			s.Restart(i)
		}
		commitFor(2) // while one is up, and has yet to catch up
		mend()
		s.eventually("the arrears are made up", func() bool { return !s.Nodes[s.leader].Reasons().Has(node.LogFull, node.PartitionsDown) })
		commit()
		s.on(s.leader, "auditor get "+s.shard+" => v2 one")
		if got := s.Do(fmt.Sprint(reader, " put ", sound(readgate.ShardID), " x node=", s.leader)); !strings.HasPrefix(got, "stale_read "+moved+":v1>") {
			s.t.Error("the commit of a session whose read was in arrears got", got)
		}
	})
}

func TestAnOldVersionOutlivesTheAbsenceOfTheMajorityThatHasIt(t *testing.T) {
	play(t, nodetest.Options{Nodes: 10, Replicas: 5}, func(s *stage) {
		m := s.Nodes[0].Gateway().Directory.Map()
		shard, holders := "doc", []int(nil)
		for len(holders) < 5 { // which are no members
			shard, holders = shard+"x", nil
			for _, id := range m.Partitions[m.PartitionOf(readgate.ShardID(shard))].Replicas {
				if m.Node(id).MemberID == 0 {
					holders = append(holders, int(id))
				}
			}
		}
		left, away := holders[:2], holders[2:]
		s.on(left[0], "owner put "+shard+" "+marked("old")+" => accepted v1", "owner put "+shard+" "+marked("new")+" => accepted v2", "sleep 1s")
		s.Crash(away...)
		for _, i := range left {
			s.rot(i, "old")
		}
		time.Sleep(40 * time.Second) // in which both find the damage, and the others count as gone
		s.restart(away...)
		s.eventually("both have it again", func() bool { return s.copies(left[0], "old") > 0 && s.copies(left[1], "old") > 0 })
	})
}

func TestArrearsEndUnderLoadThoughTheirReplicasSaveLate(t *testing.T) {
	var late atomic.Bool
	configure := func(cfg *node.Config) {
		if cfg.LogBytes = shortageLogBytes; late.Load() {
			cfg.LogBytes, cfg.CheckpointEvery = 0, 2*time.Minute
		}
		cfg.Placement.GoneAfter = time.Hour
	}
	play(t, nodetest.Options{Nodes: 6, Configure: configure}, func(stage *stage) {
		s := stage.shortage()
		leader, away := s.Nodes[s.leader], append([]int{s.survivor}, s.lost...)
		names := namer{m: leader.Map()}
		sound := func(id func(string) readgate.ID) string {
			return names.name(id, func(p *cluster.Partition) bool {
				return len(slices.DeleteFunc(slices.Clone(away), func(i int) bool { return !p.Holds(cluster.NodeID(i)) })) < 2
			})
		}
		commitUntil := func(owed bool) {
			for began := time.Now(); leader.Reasons().Has(node.PartitionsDown) != owed || (leader.Map().Arrears != nil) != owed; time.Sleep(5 * time.Second) {
				if time.Since(began) > 5*time.Minute {
					s.t.Fatalf("the leader still says %q", leader.Reasons())
				}
				var writes []string
				for range 100 {
					writes = append(writes, fmt.Sprint("put ", sound(readgate.ShardID), " ", strings.Repeat("x", 1000)))
				}
				s.Do(fmt.Sprint(sound(readgate.SessionID), " ", strings.Join(writes, " + "), " node=", s.leader))
			}
		}
		s.on(s.survivor, "owner put "+s.shard+" one => accepted v1", "sleep 30s")
		s.Crash(away...)
		commitUntil(true)
		late.Store(true)
		for _, i := range away {
			s.Restart(i)
		}
		commitUntil(false)
		s.eventually("the log has room", func() bool { return !leader.Reasons().Has(node.LogFull) })
		s.on(s.leader, "auditor get "+s.shard+" => v1 one")
	})
}
