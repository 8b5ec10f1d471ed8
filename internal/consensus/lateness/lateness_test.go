package lateness

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/net/transport"
)

const period = 100 * time.Millisecond

func TestWhichLinksAreLate(t *testing.T) {
	every := func(n int, gap time.Duration) func(int) time.Duration {
		return func(reply int) time.Duration {
			if reply%n == n-1 {
				return gap
			}
			return period
		}
	}
	for name, c := range map[string]struct {
		gap               func(reply int) time.Duration
		sent, resentEvery int
		late              bool
	}{
		"prompt":                         {every(1, period), 3, 1000, false},
		"a little uneven":                {every(2, period+25*time.Millisecond), 3, 1000, false},
		"one long pause":                 {every(40, time.Minute), 3, 1000, false},
		"a stall every few seconds":      {every(20, time.Second), 3, 1000, true},
		"running half of the time":       {every(1, 2*period), 3, 1000, true},
		"idle, with one packet lost":     {every(1, period), 2, 40, false},
		"idle, losing a twentieth":       {every(1, period), 3, 7, true},
		"busy, losing a twentieth":       {every(1, period), 20, 1, true},
		"busy, losing one in a thousand": {every(1, period), 100, 10, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var m Meter
				var packets transport.Packets
				for reply := range 40 {
					time.Sleep(c.gap(reply))
					if packets.Sent += uint32(c.sent); reply%c.resentEvery == c.resentEvery-1 {
						packets.Resent++
					}
					m.Replied(1, packets)
				}
				if score := m.Links()[0].Score; score >= Late != c.late {
					t.Errorf("the score is %d", score)
				}
			})
		})
	}
}

// review has each node post its links to the members, which are the first three.
func review(b *Board, nodes cluster.NodeID, score func(from, to cluster.NodeID) Score) []cluster.NodeID {
	for from := range nodes {
		var links []Link
		for to := range min(3, nodes) {
			if to != from {
				links = append(links, Link{to, score(from, to)})
			}
		}
		b.Post(from, links)
	}
	b.Review()
	return b.Slow()
}

// ofEnds gives each link the score of its worse end.
func ofEnds(scores ...Score) func(from, to cluster.NodeID) Score {
	return func(from, to cluster.NodeID) Score { return max(scores[from], scores[to]) }
}

func TestWhichNodesAreSlow(t *testing.T) {
	for name, c := range map[string]struct {
		nodes cluster.NodeID
		score func(from, to cluster.NodeID) Score
		slow  []cluster.NodeID
	}{
		"a member":                   {3, ofEnds(0, 100, 0), []cluster.NodeID{1}},
		"not quite":                  {3, ofEnds(0, 99, 0), nil},
		"a member and another":       {6, ofEnds(0, 300, 0, 0, 300, 0), []cluster.NodeID{1, 4}},
		"all are busy":               {3, ofEnds(200, 500, 150), nil},
		"one is far worse than busy": {3, ofEnds(100, 600, 120), []cluster.NodeID{1}},
		"all but the members":        {7, ofEnds(0, 0, 0, 200, 300, 200, 400), nil},
		"two members of three":       {6, ofEnds(300, 300, 0, 0, 0, 0), nil},
		"one of a pair":              {2, ofEnds(300, 0), nil},
		"only a link":                {4, func(from, to cluster.NodeID) Score { return 300 * Score(max(0, 2-int(from+to))) }, nil},
		"only by its own measure":    {3, func(from, _ cluster.NodeID) Score { return 300 * Score(from/2) }, []cluster.NodeID{2}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if slow := review(new(Board), c.nodes, c.score); !slices.Equal(slow, c.slow) {
					t.Errorf("nodes %v are slow, want %v", slow, c.slow)
				}
			})
		})
	}
}

func TestANodeStaysSlowUntilItIsClearlyNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b Board
		for i, step := range []struct {
			own, others Score
			slow        bool
		}{{60, 0, false}, {100, 0, true}, {60, 0, true}, {40, 0, false}, {400, 0, true}, {400, 300, false}} {
			if slow := review(&b, 3, ofEnds(step.own, step.others, step.others)); len(slow) > 0 != step.slow {
				t.Errorf("at step %d nodes %v are slow", i, slow)
			}
		}
	})
}
