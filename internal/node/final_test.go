package node_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/core/arrival"
	"readgate/internal/core/delivery"
	"readgate/internal/gateway"
	"readgate/internal/net/rpc"
	"readgate/internal/node/nodetest"
)

// watchedFetch leaves the answer to a fetch of the plan on an idle connection of some node.
func (s *stage) watchedFetch(node int, route delivery.Route) *gateway.Watch {
	g := s.Nodes[node].Gateway()
	_, receipt, err := g.Read(s.t.Context(), gateway.ReadRequest{Session: "agent", Shard: "plan"})
	s.must(err)
	var d gateway.Delivery
	var announcement gateway.Announcement
	d.Add(receipt)
	s.must(d.Write(s.t.Context(), g, nil, route, func() delivery.Write { return delivery.Whole }))
	announcement.Add(&d)
	announcement.Send(g)
	watch := new(gateway.Watch)
	d.Settle(g, watch)
	return watch
}

// The agent thinks for 3 s. Its connection is then reset, and the news reaches nobody who does not ask.
func TestNodeOfAFetchIsAskedOnlyWhileItCanTakeThatBack(t *testing.T) {
	for _, c := range []struct {
		name         string
		route        delivery.Route
		seenOpen     time.Duration // after the answer
		acknowledged bool
		fate         delivery.Fate
		asks         bool
	}{
		{"an answer that has lain for long", delivery.Route{}, 1100 * time.Millisecond, true, delivery.Reset, false},
		{"a node that has not looked since", delivery.Route{}, 900 * time.Millisecond, true, delivery.Reset, true},
		{"a download", delivery.Route{Download: true}, 1100 * time.Millisecond, true, delivery.Reset, true},
		{"an answer that is not acknowledged", delivery.Route{}, 1100 * time.Millisecond, false, delivery.Lost, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 6}, func(s *stage) {
				_, first, next := s.roles()
				s.Run("owner put plan 1 => accepted v1")
				watch := s.watchedFetch(first, c.route)
				open := time.Now().Add(c.seenOpen)
				s.wantMarks(next)
				if s.wantMarks(next); c.acknowledged {
					watch.Acknowledged(open)
				}
				s.wantMarks(next)
				s.lose(rpc.Submission, first, anyNode)
				s.lose(rpc.Report, first, anyNode)
				watch.EndAt(s.Nodes[first].Gateway(), c.fate, open)
				var got string
				sent := s.measure(func() { got = s.Do(fmt.Sprint("agent put plan 2 key=k node=", next)) })
				if asked := sent[rpc.RollCall].frames > 0; asked != c.asks || strings.HasPrefix(got, "accepted") == c.asks {
					s.t.Errorf("the commit got %s, after %d questions", got, sent[rpc.RollCall].frames)
				}
			})
		})
	}
}

func TestLongSessionThatHasRoamedAsksNobody(t *testing.T) {
	play(t, nodetest.Options{Nodes: several}, func(s *stage) {
		_, _, next := s.roles()
		for node := range s.Nodes {
			s.Do(fmt.Sprintf("owner put doc%d x", node))
			s.Do(fmt.Sprintf("agent get doc%d node=%d", node, node))
		}
		s.wantMarks(next)
		s.wantMarks(next)
		s.commitAsksNobody(next, "agent put doc0 y key=k")
	})
}

func (s *stage) commitAsksNobody(node int, commit string) {
	var got string
	waited := s.waits(node)
	sent := s.measure(func() { got = s.Do(fmt.Sprint(commit, " node=", node)) })
	if !strings.HasPrefix(got, "accepted") || sent[rpc.RollCall].frames > 0 || s.waits(node) != waited {
		s.t.Errorf("the commit got %s. It sent %+v as questions, and had %d waits for marks", got, sent[rpc.RollCall], s.waits(node)-waited)
	}
}

// fillWithCommits leaves a node with other sessions' commits, which come at some rate and each take some time, until ctx ends.
func (s *stage) fillWithCommits(ctx context.Context, node, perSecond int, took time.Duration) {
	const gap = 5 * time.Millisecond
	g := s.Nodes[node].Gateway()
	for n := 0; wait.For(ctx, gap); n++ {
		for i := range perSecond / int(time.Second/gap) {
			key, span := readgate.SessionID(fmt.Sprint(node, " ", n, " ", i)), g.SpanSince(time.Now())
			g.Arrivals().Date(key, arrival.Digest{}, &span)
			time.AfterFunc(took, func() { g.Arrivals().Decide(key) })
		}
	}
}

func TestSlowCommitsMakeNoOtherAsk(t *testing.T) {
	play(t, nodetest.Options{Nodes: 24}, func(s *stage) {
		_, _, next := s.roles()
		ctx, stop := context.WithCancel(s.t.Context())
		defer stop()
		for node := range s.Nodes {
			go s.fillWithCommits(ctx, node, 2000, 100*time.Millisecond)
		}
		s.wantMarks(next)
		s.begin(next, "agent get plan")()
		s.wantMarks(next)
		s.commitAsksNobody(next, "agent put plan 1 key=k")
	})
}
