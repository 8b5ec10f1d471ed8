package node_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/arrival"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

// refuseInAnOutage has a commit get 503 while two members are away. It returns the node that refused it, and another.
func (s *stage) refuseInAnOutage(commit string) (refuser, other int) {
	leader, a, b := s.roles()
	s.Run("sleep 300ms")
	s.Net.Pause(nodetest.Address(leader))
	s.Net.Pause(nodetest.Address(b))
	s.Run("sleep 1500ms")
	s.on(a, commit+" => unavailable")
	s.Net.Resume(nodetest.Address(leader))
	s.Net.Resume(nodetest.Address(b))
	return a, b
}

func TestRetryAfterAnOutageGainsNothingFromAFetchInBetween(t *testing.T) {
	for name, before := range map[string]struct{ script, want string }{
		"stale":  {rejectedOnce, "stale_read plan:v1>v2"},
		"unread": {"owner put plan 1 => accepted v1 \n owner put plan 2 => accepted v2", "unread_target plan"},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, []int{3, 6}, nil, func(s *stage) {
				s.Run(before.script)
				_, other := s.refuseInAnOutage("agent put plan old key=k")
				s.on(other, "sleep 2s", "agent get plan => v2 2", "agent put plan old key=k => "+before.want+" replayed")
				s.Run("agent put plan new key=l => accepted v3")
			})
		})
	}
}

func TestRefusedCommitIsAppliedOnlyByItsRetry(t *testing.T) {
	for _, node := range []string{"the same", "another"} {
		t.Run(node, func(t *testing.T) {
			playOn(t, []int{3, 6}, nil, func(s *stage) {
				s.Run("owner put plan 1 => accepted v1 \n agent get plan => v1 1")
				next, other := s.refuseInAnOutage("agent put plan 2 key=k")
				if node == "another" {
					next = other
				}
				s.on(next, "sleep 1m", "auditor get plan => v1 1", "agent put plan 2 key=k => accepted v2")
			})
		})
	}
}

func TestRetryIsDatedByTheFirstCopyThatItsNodeTurnedAway(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1 \n agent get plan => v1 1 \n agent put notes x => accepted v2")
		g := s.Nodes[0].Gateway()
		g.Arrivals().Add(arrival.Entry{Span: g.SpanSince(time.Now()), Session: readgate.SessionID("agent")}, "k")
		s.Run("owner put plan 2 => accepted v3 \n agent get plan => v3 2")
		s.on(0, "agent put plan old key=k => stale_read plan:v1>v3")
	})
}

func TestFetchJustBeforeAnAcceptedRetryPermitsNoWriteInScopeCommit(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		s.on(0, "owner put plan 1 => accepted v1")
		g := s.Nodes[0].Gateway()
		g.Arrivals().Add(arrival.Entry{Span: g.SpanSince(time.Now()), Session: readgate.SessionID("agent")}, "k")
		s.on(0, "sleep 1ms", "agent get plan => v1 1", "agent put notes x key=k scope=commit => accepted v2", "agent put plan 2 scope=commit => unread_target plan")
	})
}

func TestRetryGainsNothingFromAFetchInBetweenIfItsFirstNodeIsLostAfterTellingOfIt(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run(rejectedOnce)
		refuser, other := s.refuseInAnOutage("agent put plan old key=k")
		s.Run("sleep 2s")
		s.Crash(refuser)
		s.on(other, "sleep 2s", "agent get plan => v2 2", "agent put plan old key=k => stale_read plan:v1>v2 replayed")
	})
}

// The first copy's node is cut off before that copy comes, so no other node ever hears of it.
func TestRetryGainsNothingFromAFetchInBetweenThoughItsFirstNodeIsLost(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run(rejectedOnce + "\n sleep 300ms")
		_, refuser, other := s.roles()
		s.Net.Crash(nodetest.Address(refuser))
		s.Run("sleep 1500ms")
		s.on(refuser, "agent put plan old key=k => unavailable")
		s.Crash(refuser)
		s.on(other, "sleep 2s", "agent get plan => v2 2")
		got := s.Do(fmt.Sprint("agent put plan old key=k node=", other))
		rejected := strings.TrimSuffix(got, " replayed") == "stale_read plan:v1>v2"
		if !rejected && got != "accepted v3" {
			s.t.Fatalf("the retry got %q", got)
		}
		knownbug.Open(s.t, "kb7-retry-after-503", rejected, "the stale plan got %q", got)
	})
}

// No node can tell whether its client has seen a refusal that the key does not store. The control is a copy that it has turned away.
func TestRetryGainsNothingFromAResetAfterItsFirstCopysRefusalWasLost(t *testing.T) {
	for name, isTurnedAway := range map[string]bool{"refused": false, "turned away": true} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3, MaxReads: 1}, func(s *stage) {
				s.Run("owner put plan 1 => accepted v1 \n agent get plan => v1 1 \n agent get news => v0 absent \n owner put plan 2 => accepted v2")
				if g := s.Nodes[0].Gateway(); isTurnedAway {
					g.Arrivals().Add(arrival.Entry{Span: g.SpanSince(time.Now()), Session: readgate.SessionID("agent")}, "k")
				} else {
					s.on(0, "agent put plan old key=k => session_pruned")
				}
				s.Run("sleep 100ms \n agent reset => done \n agent get plan => v2 2")
				got := s.Do("agent put plan old key=k node=0")
				rejected := got == "unread_target plan" || got == "session_pruned"
				if !rejected && (isTurnedAway || got != "accepted v3") {
					s.t.Fatalf("the retry got %q", got)
				} else if !isTurnedAway {
					knownbug.Open(s.t, "kb7-retry-after-503", rejected, "the stale plan got %q", got)
				}
			})
		})
	}
}

// A heldBack is a connection whose client hung up long ago, or is still waiting. A hang-up shows only after a wait.
type heldBack struct {
	since         time.Time
	closed, shown bool
}

func (c *heldBack) QuietSince() time.Time       { return c.since }
func (c *heldBack) AwaitHangUp(context.Context) { c.shown = true }

func (s *stage) commitOn(c *heldBack) (readgate.Outcome, error) {
	return s.Nodes[0].Gateway().Commit(context.Background(), gateway.CommitRequest{
		Session: "agent", Key: "k", Writes: []readgate.Write{{Shard: "plan", Content: []byte("old")}},
		HungUp: func() bool { return c.closed && c.shown }, Quiet: c,
	})
}

func TestCommitThatTheNetworkHeldBackIsDroppedIfItsHangUpIsBehindIt(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		s.Run(rejectedOnce)
		c := &heldBack{since: time.Now(), closed: true}
		s.Run("sleep 5s \n agent get plan => v2 2")
		if outcome, err := s.commitOn(c); err == nil {
			s.t.Fatal(outcome)
		}
		s.Run("sleep 1s \n auditor get plan => v2 2")
	})
}

func TestCommitOfAnAgentThatKeepsToItsConnectionWaitsForNoHangUp(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		s.Run(rejectedOnce + "\n agent get plan node=0 => v2 2")
		c := &heldBack{since: time.Now()}
		s.Run("sleep 5s")
		if outcome, err := s.commitOn(c); err != nil || outcome.Verdict != readgate.Accepted || c.shown {
			s.t.Fatal(outcome, err, c.shown)
		}
	})
}

func TestCommitThatTheNetworkHeldBackGainsNothingFromAFetchThoughItsClientStillWaits(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run(rejectedOnce)
		c := &heldBack{since: time.Now()}
		s.Run("sleep 5s \n agent get plan => v2 2")
		outcome, err := s.commitOn(c)
		knownbug.Open(s.t, "commit-delayed-in-network", err != nil || outcome.Verdict != readgate.Accepted, "the stale plan was accepted")
	})
}
