package node_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

const notes = 600

// writeNotes gives each of many shards its own name as its content.
func (s *stage) writeNotes() {
	request := gateway.CommitRequest{Session: "writer"}
	for i := range notes {
		name := fmt.Sprint("note", i)
		request.Writes = append(request.Writes, readgate.Write{Shard: name, Content: []byte(name)})
	}
	if outcome, err := s.Nodes[0].Gateway().Commit(s.t.Context(), request); err != nil || outcome.Verdict != readgate.Accepted {
		s.t.Fatalf("got %+v, %v", outcome, err)
	}
	time.Sleep(time.Second)
}

// readNotes begins a read of each note in a range at a steady pace, each in a round of
// its own, and returns the longest that one took.
func (s *stage) readNotes(n *node.Node, first, end int, every time.Duration) time.Duration {
	return s.readNotesInSessionsOf(notes, n, first, end, every)
}

func (s *stage) readNotesInSessionsOf(reads int, n *node.Node, first, end int, every time.Duration) time.Duration {
	var readers sync.WaitGroup
	took := make([]time.Duration, end)
	for i := first; i < end; i++ {
		readers.Go(func() {
			ctx, cancel := context.WithTimeout(s.t.Context(), 4*time.Second)
			defer cancel()
			name, began := fmt.Sprint("note", i), time.Now()
			doc, _, err := n.Gateway().Read(ctx, gateway.ReadRequest{Session: fmt.Sprint("reader", i/reads), Shard: name, Head: true})
			if took[i] = time.Since(began); err != nil || string(doc.Content) != name {
				s.t.Errorf("%s: got %q, %v", name, doc.Content, err)
			}
		})
		time.Sleep(every)
	}
	readers.Wait()
	return slices.Max(took)
}

func TestReadsOfManyRoundsShareTheirCalls(t *testing.T) {
	playOn(t, []int{12}, nil, func(s *stage) {
		s.writeNotes()
		sent := s.measure(func() { s.readNotes(s.Nodes[11], 0, notes, hop/5) })
		if calls := sent[rpc.Contents].frames + sent[rpc.Revisions].frames; calls > notes/4 {
			s.t.Errorf("%d reads made %d calls", notes, calls)
		}
	})
}

func TestNewSessionsShareTheCallsForContent(t *testing.T) {
	playOn(t, []int{12}, nil, func(s *stage) {
		s.writeNotes()
		sent := s.measure(func() { s.readNotesInSessionsOf(1, s.Nodes[11], 0, notes, hop/5) })
		if answers := sent[replies].frames - sent[rpc.Subscribe].frames - sent[rpc.Feed].frames; answers > notes/3 {
			s.t.Errorf("the first reads of %d sessions took %d answers: %v", notes, answers, sent)
		}
	})
}

func TestAnIdleGatewayAsksForContentAtOnce(t *testing.T) {
	playOn(t, []int{12}, nil, func(s *stage) {
		s.writeNotes()
		missing := s.readNotes(s.Nodes[11], 0, 100, 50*hop)
		if cached := s.readNotes(s.Nodes[11], 0, 100, 50*hop); missing > cached+hop {
			s.t.Errorf("a read took up to %v, and %v once its shard was cached", missing, cached)
		}
	})
}

// One call goes beside the round, and one after it for the versions that were expected to be current.
func TestReplacedVersionsAreFetchedInTwoCallsAtMost(t *testing.T) {
	playOn(t, []int{6}, nil, func(s *stage) {
		for edition := range 4 {
			writeAll(s, edition)
			sent := s.measure(func() { readAll(s.t, s.Nodes[4], edition) })
			if calls := sent[rpc.Contents].frames + sent[rpc.Revisions].frames; calls > 2 {
				s.t.Errorf("edition %d took %d calls", edition, calls)
			}
		}
	})
}

func TestReadsOfWhatTheWindowHasForgottenTakeOneRound(t *testing.T) {
	playOn(t, []int{12}, tinyWindow, func(s *stage) {
		s.writeNotes()
		writeAll(s, 1)
		const reads, short = 50, 10 // a long session would have the node ask for all writes, in further rounds
		s.readNotesInSessionsOf(short, s.Nodes[11], 0, notes/2, hop)
		sent := s.measure(func() { s.readNotesInSessionsOf(short, s.Nodes[11], notes-reads, notes, 50*hop) })
		if rounds := sent[rpc.Submission].frames; rounds != reads {
			s.t.Errorf("%d reads took %d rounds", reads, rounds)
		}
	})
}

func TestReadsStayWithinTheirPromiseWhenASourceFallsSilent(t *testing.T) {
	for name, configure := range map[string]func(*node.Config){"in the window": nil, "before the window": tinyWindow} {
		t.Run(name, func(t *testing.T) {
			playOn(t, []int{12}, configure, func(s *stage) {
				s.writeNotes()
				writeAll(s, 1)
				s.Net.SetConditions(memnet.Conditions{Delay: 2 * hop})
				s.readNotes(s.Nodes[11], 0, notes/3, hop/2)
				s.Net.Pause(nodetest.Address(5))
				var longest time.Duration
				sent := s.measure(func() { longest = s.readNotes(s.Nodes[11], notes/3, notes, hop) })
				if sent[rpc.Revisions].frames == 0 {
					s.t.Error("no read had to turn to another replica")
				}
				if longest > 100*time.Millisecond {
					s.t.Errorf("a read took %v", longest)
				}
			})
		})
	}
}

// S3 shows each object's date and size, which took a call and a look-up in the database for each.
func TestAListingsDatesAndSizesTakeAFewCalls(t *testing.T) {
	playOn(t, []int{3, 12}, nil, func(s *stage) {
		s.writeNotes()
		read(s.t, s.Nodes[0], "editor", "note1")
		put(s.t, s.Nodes[0], "editor", "note1", text(1), readgate.Accepted)
		g := s.Nodes[len(s.Nodes)-1].Gateway()
		page, _, err := g.List(s.t.Context(), gateway.ListRequest{Session: "lister", Limit: notes})
		if err != nil || len(page.Shards) != notes {
			s.t.Fatalf("it listed %d names: %v", len(page.Shards), err)
		}
		var want []gateway.Listed
		for _, name := range page.Shards {
			history, err := g.History(s.t.Context(), name)
			if err != nil {
				s.t.Fatal(err)
			}
			want = append(want, gateway.Listed{Version: readgate.Shown(history[0].Version), Time: history[0].Time, Bytes: history[0].Bytes})
		}
		read(s.t, s.Nodes[0], "editor", "note0")
		put(s.t, s.Nodes[0], "editor", "note0", text(2), readgate.Accepted) // which the page is too early to show
		var got []gateway.Listed
		sent := s.measure(func() {
			got, _, err = g.Glance(s.t.Context(), gateway.GlanceRequest{Session: "lister", Shards: page.Shards, At: page.Position})
		})
		if err != nil || !slices.Equal(got, want) {
			s.t.Errorf("got %v, and %v; want %v", got[:min(3, len(got))], err, want[:3])
		}
		if calls := sent[rpc.Latest].frames + sent[rpc.History].frames; calls > 6 {
			s.t.Errorf("it made %d calls", calls)
		}
	})
}
