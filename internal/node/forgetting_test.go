package node_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"readgate"
	"readgate/internal/base/recent"
	"readgate/internal/core/arrival"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
)

func TestRetryGainsNothingFromAFloodThatPushesOutItsFirstCopy(t *testing.T) {
	for _, c := range []struct{ fetchesFirst, retriesThere bool }{{true, false}, {true, true}, {false, false}, {false, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				_, first, next := s.roles()
				s.Run(readAndDecided)
				g := s.Nodes[first].Gateway()
				if g.Arrivals().Add(arrival.Entry{Span: g.SpanSince(time.Now()), Session: readgate.SessionID("agent")}, "k"); c.fetchesFirst {
					s.on(next, "sleep 10ms", "agent get plan => v3 2")
				}
				flood := arrival.Entry{Span: g.SpanSince(time.Now()), Session: readgate.SessionID("batch")}
				for i := range 2 * recent.Capacity {
					g.Arrivals().Add(flood, strconv.Itoa(i))
				}
				if c.retriesThere {
					next = first
				}
				s.on(next, "sleep 1s", "agent get plan => v3 2", "sleep 1s", "agent put plan old key=k => stale_read plan:v1>v3")
				s.on(first, "agent get plan => v3 2", "agent put notes new key=l => accepted v4", "agent get plan => v3 2", "agent put notes newer key=m => accepted v5",
					"owner put plan 3 => accepted v6", "agent get plan => v6 3", "agent put notes newest key=n => accepted v7")
			})
		})
	}
}

func TestRetryAsksForAFirstCopyThatItsNodeHasHeardOfAndForgotten(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		_, first, next := s.roles()
		s.Run(readAndDecided)
		s.turnAway(first)
		s.on(next, "sleep 100ms", "agent get plan => v3 2", "agent put notes y key=l => accepted v4")
		s.Run("sleep 4500ms") // past timing.NewsWithin, and short of timing.KeepReplaced
		for i := range 2 * recent.Capacity {
			s.Nodes[next].Gateway().Arrivals().Hear(time.Now(), arrival.Doubt{Tag: arrival.Tag{ID: readgate.SessionID(strconv.Itoa(i))}})
		}
		s.on(next, "agent put order old key=k => stale_read plan:v1>v3")
	})
}

// The first copy of the commit with the key k has gone to the node that restarts.
func TestRetryWhoseCopyWasLostInARestartGainsNothingFromLaterReads(t *testing.T) {
	for name, c := range map[string]struct{ read, since string }{
		"a fetch of the same version": {"agent get plan", "agent get plan, agent put notes y"},
		"several":                     {"agent get plan", "agent get plan, agent put notes y key=i, agent get plan, agent put notes z key=j"},
		"its own write":               {"agent get plan", "agent put plan a2 key=j"},
		"a fetch of the whole":        {"agent get plan?lines:a", "agent get plan, agent put notes y"},
		"a reset that keeps the read": {"agent get plan", "agent keep plan, agent get plan, agent put log y"},
		"a rejection for another":     {"agent get plan", "agent get plan, other put news 1, agent put news x key=j, agent get news, agent put news y key=i"},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				_, lost, next := s.roles()
				expect := func(want, steps string) {
					var got string
					for step := range strings.SplitSeq(steps, ", ") {
						got = s.begin(next, step)()
						s.Run("sleep 100ms")
					}
					if !strings.HasPrefix(got, want) {
						s.t.Fatalf("%q ended in %s, want %s", steps, got, want)
					}
				}
				expect("accepted", "owner put plan a1, "+c.read+", agent put notes x")
				s.Kill(lost)
				s.Restart(lost)
				s.AwaitReady()
				s.Run("sleep 2s")
				expect("accepted", c.since)
				expect("stale_read plan", "owner get plan, owner put plan a3, agent get plan, agent put plan old key=k")
				expect("accepted", "agent get plan, agent put plan new key=l")
				expect("accepted", "last get plan, last put plan a4, agent get plan, agent put plan newer key=m") // it pays once
			})
		})
	}
}

// The commit may have been sent after the accept that ended its session's reads (rule 8).
func TestCommitThatIsDatedEarlyIsNotTakenForParallel(t *testing.T) {
	for early, want := range map[bool]readgate.Verdict{false: readgate.Accepted, true: readgate.UnreadTarget} {
		t.Run(fmt.Sprint(early), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				s.on(0, "owner put plan 1 => accepted v1", "agent get plan => v1 1", "sleep 200ms")
				g, date := s.Nodes[0].Gateway(), time.Now()
				if s.on(0, "sleep 1ms", "agent put notes x scope=commit => accepted v2"); early {
					g.Arrivals().NoteEarlyDate(date)
				}
				outcome, err := g.Commit(s.t.Context(), gateway.CommitRequest{
					Session: "agent", Scope: readgate.ScopeCommit, Arrived: date, Writes: []readgate.Write{{Shard: "plan", Content: []byte("2")}},
				})
				if err != nil || outcome.Verdict != want {
					s.t.Errorf("dated early: %t; the commit got %v, %v", early, outcome.Verdict, err)
				}
			})
		})
	}
}
