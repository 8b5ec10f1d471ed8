package lateness

import (
	"log/slog"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/net/transport"
)

const period = 100 * time.Millisecond

func TestWhichMeasuresAreLate(t *testing.T) {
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
				var last Measures
				for reply := range 40 {
					time.Sleep(c.gap(reply))
					if packets.Sent += uint32(c.sent); reply%c.resentEvery == c.resentEvery-1 {
						packets.Resent++
					}
					m.Heard(1, packets)
					last = m.Beat()
				}
				if score := max(last.Links[0].Delay, last.Links[0].Loss); score >= Late != c.late || last.Stops != last.Links[0].Delay {
					t.Errorf("the score is %d", score)
				}
			})
		})
	}
}

// review has each node post its stops, and its links to the members, which are the first three. Those post their links to all.
// They do so twice, lastingFor apart.
func review(b *Board, stops []Score, loss func(from, to cluster.NodeID) Score) []cluster.NodeID {
	reviewOnce(b, cluster.NoNode, stops, loss)
	time.Sleep(lastingFor)
	return reviewOnce(b, cluster.NoNode, stops, loss)
}

func reviewOnce(b *Board, leader cluster.NodeID, stops []Score, loss func(from, to cluster.NodeID) Score) []cluster.NodeID {
	for from := range cluster.NodeID(len(stops)) {
		m := Measures{Stops: stops[from]}
		for to := range cluster.NodeID(len(stops)) {
			if to != from && min(from, to) < 3 {
				m.Links = append(m.Links, Link{to, max(stops[from], stops[to]), loss(from, to)})
			}
		}
		b.Post(from, m)
	}
	b.Review(leader, slog.New(slog.DiscardHandler))
	return b.Slow()
}

// ofEnds gives each link the score of its worse end.
func ofEnds(scores ...Score) func(from, to cluster.NodeID) Score {
	return func(from, to cluster.NodeID) Score { return max(scores[from], scores[to]) }
}

func noLoss(_, _ cluster.NodeID) Score { return 0 }

func TestWhichNodesAreSlow(t *testing.T) {
	type nodes = []cluster.NodeID
	for name, c := range map[string]struct {
		scores         []Score
		stopped, lossy nodes // that are slow if those are the scores of their stops, and of their loss
	}{
		"a member":                   {[]Score{0, 100, 0}, nodes{1}, nodes{1}},
		"not quite":                  {[]Score{0, 99, 0}, nil, nil},
		"a member and another":       {[]Score{0, 300, 0, 0, 300, 0}, nodes{1, 4}, nodes{1, 4}},
		"all are busy":               {[]Score{200, 500, 150}, nil, nil},
		"one is far worse than busy": {[]Score{100, 600, 120}, nodes{1}, nodes{1}},
		"all but the members":        {[]Score{0, 0, 0, 200, 300, 200, 400}, nil, nil},
		"two members of three":       {[]Score{300, 300, 0, 0, 0, 0}, nodes{0, 1}, nodes{0, 1}},
		"one of a pair":              {[]Score{300, 0}, nodes{0}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				stopped, lossy := review(new(Board), c.scores, noLoss), review(new(Board), make([]Score, len(c.scores)), ofEnds(c.scores...))
				if !slices.Equal(stopped, c.stopped) || !slices.Equal(lossy, c.lossy) {
					t.Errorf("nodes %v are slow for stops, and %v for loss", stopped, lossy)
				}
			})
		})
	}
}

func TestWhichLossMakesANodeSlow(t *testing.T) {
	for name, c := range map[string]struct {
		stops []Score
		loss  func(from, to cluster.NodeID) Score
		slow  []cluster.NodeID
	}{
		"only a link":                    {make([]Score, 4), func(from, to cluster.NodeID) Score { return 300 * Score(max(0, 2-int(from+to))) }, nil},
		"what a member sends":            {make([]Score, 3), func(from, _ cluster.NodeID) Score { return 300 * Score(from/2) }, []cluster.NodeID{2}},
		"what another node is sent":      {make([]Score, 4), func(_, to cluster.NodeID) Score { return 300 * Score(to/3) }, []cluster.NodeID{3}},
		"a member's, while all are busy": {[]Score{200, 300, 250}, ofEnds(0, 300, 0), []cluster.NodeID{1}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if slow := review(new(Board), c.stops, c.loss); !slices.Equal(slow, c.slow) {
					t.Errorf("nodes %v are slow, want %v", slow, c.slow)
				}
			})
		})
	}
}

func TestOnePauseOfABusyNodeNamesOnlyALeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b Board
		for fading := 1.0; fading > 0.6; fading *= math.Exp(-period.Seconds() / memory.Seconds()) {
			mild, bad := Score(145*fading), Score(200*fading)
			if slow := reviewOnce(&b, 0, []Score{mild, mild, bad, mild, 0, 0, 0, 0}, noLoss); !slices.Equal(slow, []cluster.NodeID{0, 2}) {
				t.Fatalf("nodes %v are slow", slow)
			}
			time.Sleep(period)
		}
	})
}

func TestANodeStaysSlowUntilItIsClearlyNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b Board
		for i, step := range []struct {
			scores []Score
			slow   bool
		}{
			{[]Score{0, 0, 60}, false}, {[]Score{0, 0, 100}, true}, {[]Score{0, 0, 60}, true}, {[]Score{0, 0, 40}, false}, {[]Score{0, 0, 400}, true},
			{[]Score{0, 0}, true}, {[]Score{0, 0}, false}, {[]Score{0, 0, 400}, true}, {[]Score{300, 300, 400}, false},
		} {
			time.Sleep(slowFor*2/3 - lastingFor)
			if slow := review(&b, step.scores, noLoss); len(slow) > 0 != step.slow {
				t.Errorf("at step %d nodes %v are slow", i, slow)
			}
		}
	})
}

func TestWhichLossOnABusyLinkIsLate(t *testing.T) {
	for name, c := range map[string]struct {
		added func(reply int) transport.Packets
		late  bool
	}{
		"one in twenty": {func(int) transport.Packets { return transport.Packets{Sent: 500, Resent: 25} }, true},
		"one in forty":  {func(int) transport.Packets { return transport.Packets{Sent: 500, Resent: 12} }, false},
		"overtaken":     {func(int) transport.Packets { return transport.Packets{Sent: 500, Resent: 50, Doubled: 48} }, false},
		"a burst every two seconds": {func(reply int) transport.Packets {
			return transport.Packets{Sent: 500, Resent: uint32(reply % 20 / 19 * 400)}
		}, false},
		"heavy, before six idle seconds": {func(reply int) transport.Packets {
			if reply < 40 {
				return transport.Packets{Sent: 500, Resent: 25}
			}
			return transport.Packets{Sent: 10}
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var m Meter
				var all transport.Packets
				for reply := range 100 {
					time.Sleep(period)
					added := c.added(reply)
					all = transport.Packets{Sent: all.Sent + added.Sent, Resent: all.Resent + added.Resent, Doubled: all.Doubled + added.Doubled}
					m.Heard(1, all)
				}
				if score := m.Beat().Links[0].Loss; score >= Late != c.late {
					t.Errorf("the score is %d", score)
				}
			})
		})
	}
}

func TestWhenAnHeirKeepsTheLead(t *testing.T) {
	const never = time.Hour
	// Node 0 is slow, and node 1 takes the lead from it. Scores tend to their levels as a meter's do.
	for name, c := range map[string]struct {
		formerUntil, heirFrom, worseFrom time.Duration
		passesAfter                      time.Duration
	}{
		"the lateness moves with the lead": {0, 0, never, burdenKept},
		"and then a fault comes":           {0, 0, time.Minute, time.Minute},
		"the former leader stays slow":     {never, 0, never, 0},
		"the heir's fault comes later":     {0, 3 * time.Second, never, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var b Board
				scores, since := [5]float64{120}, time.Duration(0)
				for leader := cluster.NodeID(0); since < never; leader, since = 1, since+period {
					for node, score := range scores {
						b.Post(cluster.NodeID(node), Measures{Stops: Score(score)})
					}
					b.Review(leader, slog.New(slog.DiscardHandler))
					if _, slow := b.SlowSince(1); slow && !b.Burdened() {
						break
					}
					level := func(holds bool, score float64) float64 { return map[bool]float64{true: score}[holds] }
					for node, level := range []float64{level(since < c.formerUntil, 200), level(since >= c.heirFrom, 200) + level(since >= c.worseFrom, 500)} {
						scores[node] = level + (scores[node]-level)*math.Exp(-period.Seconds()/memory.Seconds())
					}
					time.Sleep(period)
				}
				if since < c.passesAfter || since > c.passesAfter+5*time.Second {
					t.Errorf("it would pass the lead on after %v", since)
				}
			})
		})
	}
}
