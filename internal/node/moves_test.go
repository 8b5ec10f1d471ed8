package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// These show that a move ends only when the new copy would survive the loss of the old.

// manyShards is enough for every partition to have some.
const manyShards = 100

// held returns the number of partitions that node 0's map gives a node for good.
func (s *stage) held(node int) int {
	for _, m := range s.Nodes[0].Status().Nodes {
		if int(m.ID) == node {
			return m.Partitions
		}
	}
	return 0
}

func (s *stage) moving() bool { return s.Nodes[0].Status().Moving > 0 }

// awaitShare waits until a node has partitions, and no more are on their way.
func (s *stage) awaitShare(node int) {
	s.t.Helper()
	s.eventually("the moves ended", func() bool { return s.held(node) > 0 && !s.moving() })
}

// addUnheard adds a node that copies its first partitions, but whose reports are lost from before it has done so.
func (s *stage) addUnheard() (added int, mend func()) {
	s.t.Helper()
	mendCopies := s.lose(rpc.Copy, anyNode, anyNode)
	added = s.Add()
	s.eventually("a move began", func() bool { return s.Nodes[added].Status().Moving > 0 })
	mend = s.lose(rpc.Heartbeat, added, anyNode)
	mendCopies()
	s.eventually("the partitions were copied", func() bool { return s.usage(added).Partitions == s.Nodes[added].Status().Moving })
	time.Sleep(time.Second)
	return added, mend
}

// expectShards restarts every node, so that no cache has them, and reads the shards that create made.
func (s *stage) expectShards(shards, bytes int) {
	s.t.Helper()
	s.Kill(s.all()...)
	s.restart(s.all()...)
	for i := range shards {
		if _, content, _ := strings.Cut(s.Do(fmt.Sprint("auditor get doc", i)), " "); content != strings.Repeat("x", bytes) {
			s.t.Fatalf("doc%d has %.40q", i, content)
		}
	}
}

func TestAMoveThatBeginsAgainUnseenWaitsForTheBodiesWrittenMeanwhile(t *testing.T) {
	playOn(t, []int{1, 3}, nil, func(s *stage) {
		added, mendReports := s.addUnheard()
		s.eventually("the moves were called off", func() bool { return !s.moving() })
		mendRepair := s.lose(rpc.Blob, added, anyNode)
		s.create(0, manyShards, 2000)

		// The node never sees the map in which it held nothing.
		mendMaps := s.lose(rpc.HeartbeatReply, anyNode, added)
		mendReports()
		s.eventually("the moves began again", s.moving)
		mendMaps()
		time.Sleep(5 * time.Second)
		if s.held(added) > 0 {
			s.t.Fatalf("%d moves ended while %d bodies were missing", s.held(added), s.usage(added).MissingBlobs)
		}
		mendRepair()
		s.awaitShare(added)
		s.expectShards(manyShards, 2000)
	})
}

func TestAMoveWaitsUntilTheNewCopyOnDiskReachesTheLogsCut(t *testing.T) {
	t.Parallel()
	for _, founders := range []int{1, 3} {
		// The node that is added saves its first copy, and then nothing for a long time.
		slowNewcomer := func(cfg *node.Config) {
			if cfg.LogBytes, cfg.CheckpointEvery = 64<<10, time.Second; int(cfg.ID) == founders {
				cfg.LogBytes, cfg.CheckpointEvery = 0, time.Minute
			}
		}
		t.Run(fmt.Sprint(founders, " nodes"), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: founders, Configure: slowNewcomer}, func(s *stage) {
				s.create(0, manyShards, 100)
				added, mendReports := s.addUnheard()
				for i := range 128 { // twice the log's budget
					s.mustAccept(fmt.Sprintf("filler put filler%d %s scope=commit node=0", i, strings.Repeat("x", 1000)))
					time.Sleep(50 * time.Millisecond)
				}
				mendReports()
				time.Sleep(2 * time.Second)
				if s.held(added) > 0 {
					s.t.Fatalf("%d moves ended with a copy that a kill would lose", s.held(added))
				}
				s.Kill(added)
				s.Restart(added)
				s.awaitShare(added)
				s.expectShards(manyShards, 100)
			})
		})
	}
}
