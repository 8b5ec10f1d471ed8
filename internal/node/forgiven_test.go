package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"readgate/internal/node/nodetest"
)

func TestStalePartThatAWholeFetchReplacedCountsWhileANodeIsSilent(t *testing.T) {
	for name, changed := range map[string]string{"the first part": `a2\nb1\n`, "the second part": `a1\nb2\n`} {
		t.Run(name, func(t *testing.T) {
			playOn(t, []int{3, 6}, nil, func(s *stage) {
				_, lost, next := s.roles()
				s.on(next, `owner put plan a1\nb1\n => accepted v1`, `agent get plan?lines:a => v1 a1\n`, `agent get plan?lines:b => v1 b1\n`,
					"agent put notes x => accepted v2", "owner put plan "+changed+" => accepted v3")
				s.Kill(lost)
				s.on(next, "agent get plan => v3 "+changed)
				if got := s.begin(next, "agent put notes old key=k")(); !strings.HasPrefix(got, "stale_read") {
					s.t.Fatalf("the retry got %s", got)
				}
				s.on(next, "agent get plan => v3 "+changed, "agent put notes new key=l => accepted v4")
			})
		})
	}
}

func TestEchoEndsAForgivenReadThoughItsCommitIsNotAccepted(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		_, lost, next := s.roles()
		s.Run(readAndDecided)
		s.Kill(lost)
		s.on(next, "agent get plan => v3 2", "agent put notes old key=k offer=o => stale_read plan:v1>v3 shows 2",
			"agent take queue/ mine/ key=m echo=o => nothing_to_take", "agent put notes new key=n => accepted v4")
	})
}

func TestForgivenReadOutlastsAnAcceptThatWasNotHeldToIt(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		_, lost, next := s.roles()
		s.Run(readAndDecided)
		s.Kill(lost)
		s.on(next, "agent get plan => v3 2", "agent append log x => accepted v4")
		s.on(next, "agent append log y => accepted v5", "sleep 10s", "agent put plan old key=k => stale_read plan:v1>v3",
			"agent append log z => accepted v6", "agent get plan => v3 2", "agent put plan new key=l => accepted v7")
	})
}

func TestForgivenReadCountsThoughTheSilentNodeHasRestarted(t *testing.T) {
	for _, c := range []struct{ fetchesFirst, retriesThere bool }{{true, false}, {true, true}, {false, false}, {false, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				_, lost, next := s.roles()
				s.Run(readAndDecided)
				if s.Kill(lost); c.fetchesFirst {
					s.on(next, "agent get plan => v3 2")
				}
				s.Restart(lost)
				s.AwaitReady()
				if s.Run("sleep 2s"); c.retriesThere {
					next = lost
				}
				s.on(next, "agent get plan => v3 2", "agent put plan old key=k => stale_read plan:v1>v3",
					"agent get plan => v3 2", "agent put notes new key=l => accepted v4",
					"owner put plan 3 => accepted v5", "agent get plan => v5 3", "agent put notes newer key=m => accepted v6")
			})
		})
	}
}

func TestForgivenReadThatAnAcceptSparedRejectsNothingWhileAllNodesRun(t *testing.T) {
	playOn(t, []int{1, 3, 6}, nil, func(s *stage) {
		s.Run(readAndDecided)
		s.on(0, "agent get plan => v3 2", "agent append log x => accepted v4", "agent put plan new key=k => accepted v5")
	})
}

func TestWholeFetchForgivesUnchangedPartsWhileANodeIsSilent(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		_, lost, next := s.roles()
		s.on(next, `owner put plan a1\nb1\n => accepted v1`, `agent get plan?lines:a => v1 a1\n`, "agent put notes x => accepted v2", `owner put plan a1\nb2\n => accepted v3`)
		s.Kill(lost)
		s.on(next, `agent get plan => v3 a1\nb2\n`, "agent append plan c key=k => accepted v4", `auditor get plan => v4 a1\nb2\nc`)
	})
}

func TestUnchangedPartsHideNoStaleReadWhileANodeIsSilent(t *testing.T) {
	for _, parts := range []int{1, 40} {
		t.Run(fmt.Sprint(parts, " parts"), func(t *testing.T) {
			playOn(t, []int{3}, nil, func(s *stage) {
				_, lost, next := s.roles()
				var same string
				for i := range parts {
					same += fmt.Sprintf(`a%02d\n`, i)
				}
				s.on(next, "owner put plan "+same+`z1\n => accepted v1`, `agent get plan?lines:z => v1 z1\n`)
				for i := range parts {
					s.on(next, fmt.Sprintf(`agent get plan?lines:a%02d => v1 a%02[1]d\n`, i))
				}
				s.on(next, "agent put notes x => accepted v2", "owner put plan "+same+`z2\n => accepted v3`)
				s.Kill(lost)
				s.on(next, "agent get plan => v3 "+same+`z2\n`)
				if got := s.begin(next, "agent put notes old key=k")(); !strings.HasPrefix(got, "stale_read") {
					s.t.Errorf("the retry got %s", got)
				}
			})
		})
	}
}

func TestEmptyTakeIsNoRejectionThatForgivesAStalePlan(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		_, lost, next := s.roles()
		s.on(next, "owner put plan 1 => accepted v1", "agent get plan => v1 1", "agent put notes x => accepted v2",
			"agent take queue/ mine/ key=t => nothing_to_take", "owner put plan 2 => accepted v3")
		s.Kill(lost)
		s.on(next, "agent get plan => v3 2", "agent put plan old key=k => stale_read plan:v1>v3", "agent get plan => v3 2", "agent put plan new key=l => accepted v4")
	})
}

func TestForgivenReadCountsThoughTheSilentNodeHasBeenRemoved(t *testing.T) {
	play(t, nodetest.Options{Nodes: 6}, func(s *stage) {
		leader, lost, next := s.roles()
		s.Run(readAndDecided)
		id := s.Nodes[lost].Gateway().Self
		s.Kill(lost)
		s.on(next, "agent get plan => v3 2")
		s.must(s.Nodes[leader].Remove(s.t.Context(), id))
		for began := time.Now(); s.Nodes[next].Gateway().Directory.Map().Node(id) != nil; s.Run("sleep 1s") {
			if time.Since(began) > time.Minute {
				s.t.Fatal("the node is still in the map")
			}
		}
		s.on(next, "agent put plan old key=k => stale_read plan:v1>v3", "agent get plan => v3 2", "agent put plan new key=l => accepted v4")
	})
}
