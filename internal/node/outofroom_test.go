package node_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/storage/room/roomtest"
)

// With roomForReads free, a disk has none for commits.
const plenty, roomForReads = 1 << 39, 200 << 20

func roomyDisks() *[3]atomic.Uint64 {
	var free [3]atomic.Uint64
	for i := range free {
		free[i].Store(plenty)
	}
	return &free
}

func TestCommitsAreRefusedBeforeTheDisksThatAreNeededFill(t *testing.T) {
	free := roomyDisks()
	play(t, nodetest.Options{Nodes: 3, Configure: func(cfg *node.Config) { cfg.FS = withRoom{cfg.FS, &free[cfg.ID]} }}, func(s *stage) {
		fill := func(id int, isFull bool) {
			if free[id].Store(plenty); isFull {
				free[id].Store(roomForReads)
			}
			time.Sleep(10 * time.Second)
		}
		refusedAt := func(id int) {
			_, err := s.Nodes[id].Gateway().Commit(s.t.Context(), gateway.CommitRequest{Session: "bob", Key: "k", Writes: []readgate.Write{{Shard: "note", Content: []byte("x")}}})
			if err == nil || !strings.Contains(err.Error(), "is about to fill") {
				s.t.Fatalf("a small commit at node %d gave %v", id, err)
			}
		}
		fill(0, true)
		s.Run("ann put a one => accepted v1\nann put b one => accepted v2") // the others are a majority
		fill(1, true)
		for id := range 3 {
			refusedAt(id)
		}
		s.Run("ann get a => v1 one\nann delete a => unavailable")
		fill(1, false)
		s.Run("ann put c one => accepted v3")
		s.Crash(1)
		time.Sleep(10 * time.Second)
		refusedAt(2)
		fill(0, false)
		outcome, err := s.Nodes[2].Gateway().Commit(s.t.Context(), gateway.CommitRequest{Session: "bob", Key: "k", Writes: []readgate.Write{{Shard: "note", Content: []byte("x")}}})
		if err != nil || outcome.Verdict != readgate.Accepted {
			s.t.Fatalf("once there was room, its retry gave %+v and %v", outcome, err)
		}
	})
}

func TestALowDiskBehindABadLinkStopsNoOtherNode(t *testing.T) {
	for name, cut := range map[string]func(s *stage, leader, a, b int) (low int){
		"a follower is cut off":    func(s *stage, _, a, _ int) int { s.isolate(a); return a },
		"the leader is cut off":    func(s *stage, leader, _, _ int) int { s.isolate(leader); return leader },
		"only the followers' link": func(s *stage, _, a, b int) int { s.cutFrom(a, b); return a },
	} {
		t.Run(name, func(t *testing.T) {
			free := roomyDisks()
			play(t, nodetest.Options{Nodes: 3, Configure: func(cfg *node.Config) { cfg.FS = withRoom{cfg.FS, &free[cfg.ID]} }}, func(s *stage) {
				s.Run("ann put a one => accepted v1")
				leader, a, b := s.roles()
				low := cut(s, leader, a, b)
				free[low].Store(1 << 20)
				time.Sleep(3 * time.Second)
				for round := range 8 {
					if round == 3 {
						s.Net.Heal()
					}
					time.Sleep(700 * time.Millisecond)
					for _, id := range []int{(low + 1) % 3, (low + 2) % 3} {
						s.on(id, "bob get a => v1 one")
						if answer := s.Do(fmt.Sprintf("node=%d task%d-%d put note%[2]d-%[3]d x", id, round, id)); !strings.HasPrefix(answer, "accepted") {
							s.t.Fatalf("in round %d a commit at node %d gave %s", round, id, answer)
						}
					}
				}
			})
		})
	}
}

func TestAClusterThatIsOutOfRoomSaysSoAndWritesNothingForRefusals(t *testing.T) {
	free := &roomyDisks()[0]
	play(t, nodetest.Options{Nodes: 3, Configure: func(cfg *node.Config) { cfg.FS = withRoom{cfg.FS, free} }}, func(s *stage) {
		_, follower, _ := s.roles()
		g := s.Nodes[follower].Gateway()
		s.Run("ann put a one => accepted v1\nbob get a => v1 one")
		free.Store(roomForReads)
		time.Sleep(10 * time.Second)
		const commits, gap = 500, 10 * time.Millisecond
		frames := func(meanwhile func()) (n, submissions int) {
			for kind, sent := range s.measure(meanwhile) {
				if kind != rpc.Submission && kind != rpc.Verdicts { // barriers that leave at one instant share these as the scheduler has it
					n += sent.frames
				} else {
					submissions += sent.frames
				}
			}
			return n, submissions
		}
		idle, idleSubmissions := frames(func() { time.Sleep(commits * gap) })
		var arrivals []*gateway.Arrival
		busy, submissions := frames(func() {
			for i := range commits {
				arrivals = append(arrivals, g.Arrive(time.Now())) // as for a body that follows its head
				s.on(follower, fmt.Sprintf("bob put a two key=%d => unavailable", i))
				time.Sleep(gap)
			}
		})
		for _, arrival := range arrivals {
			defer arrival.Close()
		}
		// The two other nodes are told of a refused commit, and the leader of its flag. A round of the log takes at least four frames more.
		if each := float64(busy-idle) / commits; each > 6 {
			s.t.Errorf("a refused commit took %.1f frames", each)
		}
		if each := float64(submissions-idleSubmissions) / commits; each > 2.5 { // a barrier that shares nothing takes two
			s.t.Errorf("a refused commit took %.1f frames of submissions and verdicts", each)
		}
		if reasons := s.Nodes[follower].Reasons(); !reasons.Has(node.OutOfRoom) {
			s.t.Errorf("the reasons are: %v", reasons)
		}
		ctx, cancel := context.WithTimeout(s.t.Context(), 4*time.Second)
		defer cancel()
		_, err := g.Commit(ctx, gateway.CommitRequest{Session: readgate.SystemSession("operator"), Forced: true, Writes: []readgate.Write{{Shard: "a", Content: make([]byte, 5000)}}})
		if err == nil || !strings.Contains(err.Error(), "nodes [0 1 2] are nearly full") {
			s.t.Errorf("an operator's write gave %v", err)
		}
		s.Run("bob reset => done\nbob reads => none")
	})
}

func TestReadsTakeNoMoreRoomOnDisksThatAreAboutToFill(t *testing.T) {
	free := roomyDisks()
	play(t, nodetest.Options{Nodes: 3, Configure: func(cfg *node.Config) { cfg.FS = withRoom{cfg.FS, &free[cfg.ID]} }}, func(s *stage) {
		s.Run("ann put a one => accepted v1\nbob get a => v1 one")
		free[0].Store(1 << 20)
		time.Sleep(10 * time.Second)
		s.Run("ann get a => v1 one") // the others are a majority
		free[1].Store(1 << 20)
		time.Sleep(30 * time.Second)
		before := s.usage(2).SessionBytes
		for i := range 60 {
			for _, request := range []string{"get a", "list a", "search text=one", "reset"} {
				s.on(i%3, fmt.Sprintf("task%d %s => unavailable", i, request))
			}
		}
		if time.Sleep(30 * time.Second); s.usage(2).SessionBytes != before {
			s.t.Errorf("sessions have grown from %d bytes to %d", before, s.usage(2).SessionBytes)
		}
		if reasons := s.Nodes[2].Reasons(); !strings.Contains(reasons.String(), "refuses agents' reads and commits") {
			s.t.Errorf("the reasons are: %v", reasons)
		}
		s.must(s.force(2, removal("a", readgate.NoTrash)))
		free[1].Store(plenty)
		time.Sleep(10 * time.Second)
		s.Run("bob put b two => stale_read a:v1>v2")
	})
}

func TestAClusterThatIsOutOfRoomKeepsNoLogForANodeThatIsDown(t *testing.T) {
	free := &roomyDisks()[0]
	play(t, nodetest.Options{Nodes: 3, Configure: func(cfg *node.Config) { cfg.FS = withRoom{cfg.FS, free} }}, func(s *stage) {
		s.Crash(2)
		time.Sleep(5 * time.Second)
		s.Run("ann put a one => accepted v1")
		free.Store(roomForReads)
		time.Sleep(time.Minute)
		free.Store(plenty)
		directory := s.Nodes[0].Gateway().Directory
		if cut, _ := directory.Cut(); cut < 150 {
			s.t.Errorf("after a minute the log has been cut only at entry %d", cut)
		}
		s.Restart(2)
		s.AwaitReady()
		s.on(2, "bob get a => v1 one")
	})
}

// playOnSmallDisks has each of three nodes on a disk that can fill, with a reserve of 4 MiB.
func playOnSmallDisks(t *testing.T, test func(s *stage, disks []*roomtest.Disk)) {
	disks := []*roomtest.Disk{roomtest.New(320 << 20), roomtest.New(320 << 20), roomtest.New(320 << 20)}
	play(t, nodetest.Options{Nodes: 3, Configure: func(cfg *node.Config) { cfg.FS = disks[cfg.ID].Holding(cfg.FS) }}, func(s *stage) {
		s.Run("ann put a one => accepted v1\nann put b two => accepted v2")
		time.Sleep(2 * time.Second)
		test(s, disks)
	})
}

func TestNodesRunAndStartOnDisksThatAnotherProgramHasFilled(t *testing.T) {
	playOnSmallDisks(t, func(s *stage, disks []*roomtest.Disk) {
		leave := func(bytes int64) {
			for _, disk := range disks {
				disk.Leave(bytes)
			}
		}
		leave(0)
		time.Sleep(15 * time.Second)
		s.Run("bob get a => unavailable")
		s.Crash(0, 1, 2)
		leave(0)
		for id := range disks {
			s.Restart(id)
		}
		time.Sleep(10 * time.Second)
		s.must(s.force(1, removal("b", readgate.NoTrash)))
		leave(200 << 20)
		time.Sleep(10 * time.Second)
		s.Run("bob get a => v1 one\nbob put a three => accepted v3")
	})
}

func TestALeaderWhoseDiskStaysFullWaitsAndHandsOver(t *testing.T) {
	playOnSmallDisks(t, func(s *stage, disks []*roomtest.Disk) {
		full, other, _ := s.roles()
		for i := 0; !s.Nodes[full].Reasons().Has(node.DiskStalled) || i < 300; i++ {
			if disks[full].Leave(0); i == 1000 {
				s.t.Fatal("its reserve has not run out")
			}
			if answer := s.Do(fmt.Sprintf("node=%d task%d put note%d %x", other, i, i, noise(400))); !strings.HasPrefix(answer, "accepted") {
				s.t.Fatalf("commit %d gave %s", i, answer)
			}
			time.Sleep(100 * time.Millisecond)
		}
		if leader, _ := s.Nodes[other].Gateway().Directory.Leader(); int(leader.Node) == full {
			s.t.Error("it still leads")
		}
		disks[full].Leave(200 << 20)
		s.AwaitReady()
		s.on(full, "bob get a => v1 one")
	})
}
