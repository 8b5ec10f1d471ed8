package node_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"readgate/internal/base/wait"
	"readgate/internal/core/arrival"
	"readgate/internal/node/nodetest"
)

// starve has a node get to its input late, though it talks to its peers in time.
func (s *stage) starve(node int, by time.Duration) {
	table := s.Nodes[node].Gateway().Arrivals()
	table.Flagger.SetFiled(func() time.Time { return time.Now().Add(-by) })
	table.SetReader(func(ctx context.Context, _ []arrival.Tag) []arrival.Doubt {
		wait.For(ctx, by)
		return nil
	})
}

func TestForgivenReadsRejectNobodyBesideANodeThatIsOnlyStarved(t *testing.T) {
	for want, hasCopy := range map[string]bool{"accepted v10": false, "stale_read plan:v1>v3": true} {
		t.Run(want, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: several}, func(s *stage) {
				_, others := s.outsiders()
				starved, next := others[0], others[1]
				s.Run(readAndDecided)
				s.starve(starved, 600*time.Millisecond)
				s.wantMarks(next)
				if s.wantMarks(next); hasCopy {
					s.turnAway(starved)
				}
				s.on(next, "agent get plan => v3 2", "agent put plan old key=k => "+want)
			})
		})
	}
}

func TestCommitsWaitOnlyOnceForANodeThatIsStarved(t *testing.T) {
	play(t, nodetest.Options{Nodes: 24}, func(s *stage) {
		_, others := s.outsiders()
		next := others[0]
		for _, starved := range others[1:4] {
			s.starve(starved, 600*time.Millisecond)
		}
		for i := range 12 {
			s.begin(next, "agent get plan")()
			time.Sleep(300 * time.Millisecond)
			began := time.Now()
			if s.begin(next, "agent put plan x")(); i > 1 && time.Since(began) > 25*time.Millisecond {
				s.t.Errorf("commit %d took %v", i, time.Since(began))
			}
		}
	})
}

func TestStarvedNodeThatStillReportsRejectsNobodyAtAnyMoment(t *testing.T) {
	for _, after := range []time.Duration{0, 140 * time.Millisecond, 2 * time.Second} {
		t.Run(after.String(), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: several}, func(s *stage) {
				_, others := s.outsiders()
				starved, next := others[0], others[1]
				s.Run(readAndDecided)
				s.wantMarks(next)
				s.starve(starved, 600*time.Millisecond)
				for began := time.Now(); time.Since(began) < after; { // each commit has the leader send summaries
					s.Do(fmt.Sprint("busy get scratch node=", next))
					s.Do(fmt.Sprint("busy put scratch x node=", next))
				}
				s.on(next, "agent get plan => v3 2")
				if got := s.Do(fmt.Sprint("agent put plan old key=k node=", next)); !strings.HasPrefix(got, "accepted") {
					s.t.Errorf("the commit got %s", got)
				}
			})
		})
	}
}
