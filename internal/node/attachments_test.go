package node_test

import (
	"crypto/rand"
	"strings"
	"testing"
	"time"

	"readgate"
	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// rejectAtLength has "wide" rejected under the key k, with names that are too many for the log, and returns the answer.
func (s *stage) rejectAtLength() string {
	var writes []string
	for range 100 {
		name := strings.Repeat(rand.Text(), 19)
		s.Run("wide get " + name + " => v0 absent")
		writes = append(writes, "put "+name+" x")
	}
	s.mustAccept("mate " + strings.Join(writes, " + "))
	answer := s.Do("wide put plan x key=k node=0")
	if strings.Count(answer, ":v0>v1") != len(writes) {
		s.t.Fatalf("the answer is %.80s", answer)
	}
	return answer
}

func TestALongRejectionIsReplayedWholeForAsLongAsItsKeyIsHeld(t *testing.T) {
	short := func(cfg *node.Config) { cfg.Rules, cfg.ReplaceRules = map[string]string{"key-retention": "4m"}, true }
	playOn(t, []int{3, 5}, short, func(s *stage) {
		mend := s.lose(rpc.Stage, anyNode, 2)
		first := s.rejectAtLength()
		mend()
		replays := func() {
			for _, i := range s.all() {
				s.on(i, "wide put plan x key=k => "+first+" replayed")
			}
		}
		replays()
		s.replaceEveryDisk()
		time.Sleep(90 * time.Second) // which is past the sweep of blobs that nothing names
		s.Crash(s.all()...)
		s.restart(s.all()...)
		replays()
		s.Run("wide put plan y key=k => key_reused \n sleep 4m \n wide put plan x key=k => key_expired")
		s.replaceEveryDisk() // no node waits for the blob
	})
}

func TestALongRejectionsKeyIsAnsweredAfterTheLastHoldersOfItsListAreRemoved(t *testing.T) {
	t.Parallel()
	for _, holders := range []string{"up", "down and started", "lost"} {
		t.Run(holders, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 6, Configure: func(cfg *node.Config) { cfg.MaxLoggedNameBytes = 1 }}, func(whole *stage) {
				s := whole.shortage()
				m, agent := s.Nodes[s.leader].Map(), "agent"
				for m.PartitionOf(readgate.SessionID(agent)) != m.PartitionOf(readgate.ShardID(s.shard)) {
					agent += "x"
				}
				s.on(s.leader, "owner put plan 1 => accepted v1", "sleep 1s")
				s.lose(rpc.Stage, anyNode, s.survivor)
				s.Crash(s.survivor) // so that it does not fetch the list either
				time.Sleep(2 * time.Second)
				commit := func() string { return s.begin(s.leader, agent+" put plan x key=k")() }
				first := commit()
				if !strings.HasPrefix(first, "unread_target") {
					t.Fatal("the commit got", first)
				}
				time.Sleep(time.Second)
				if holders != "up" {
					s.Crash(s.lost...)
				}
				s.Restart(s.survivor)
				s.beginRemoval(s.lost...)
				time.Sleep(time.Minute)
				want := first + " replayed"
				switch holders {
				case "down and started":
					s.Restart(s.lost[0])
					s.Restart(s.lost[1])
				case "lost":
					s.giveUpVersions(s.lost...)
					want = "key_expired"
				}
				s.awaitRemovals()
				if again := commit(); again != want {
					t.Errorf("the commit got %q, and its replay %q", first, again)
				}
			})
		})
	}
}
