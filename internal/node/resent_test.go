package node_test

import (
	"bytes"
	"testing"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/net/rpc"
)

func TestHeadRecordedTwiceAnswersItsFirstRecord(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		leader, a, _ := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		mend := s.lose(rpc.Verdicts, leader, a)
		read := s.begin(a, "agent head plan")
		s.on(leader, "agent reads => plan:v1", "owner put plan 2 => accepted v2")
		mend()
		s.expect(read, "v1")
		s.on(a, "agent reads => plan:v1", "agent put out x => stale_read plan:v1>v2")
	})
}

func TestListingRecordedTwiceAnswersItsFirstRecord(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		leader, a, _ := s.roles()
		s.Run("owner put docs/a 1 => accepted v1")
		mend := s.lose(rpc.Verdicts, leader, a)
		read := s.begin(a, "agent list docs/")
		time.Sleep(10 * hop)
		s.on(leader, "owner put docs/b 1 => accepted v2")
		mend()
		s.expect(read, "docs/a")
	})
}

func TestBatchRecordedTwiceAnswersItsFirstRecords(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		leader, a, _ := s.roles()
		read(s.t, s.Nodes[leader], "owner", "plan")
		put(s.t, s.Nodes[leader], "owner", "plan", text(1), readgate.Accepted)
		read(s.t, s.Nodes[a], "another", "plan") // so that the batch has a guess
		g, round, reading := s.Nodes[a].Gateway(), new(gateway.Round), new(gateway.Reading)
		if err := g.BeginRead(s.t.Context(), round, reading, gateway.ReadRequest{Session: "agent", Shard: "plan", Head: true}); err != nil {
			s.t.Fatal(err)
		}
		mend, recorded := s.lose(rpc.Verdicts, leader, a), make(chan struct{})
		go func() {
			defer close(recorded)
			round.Submit(s.t.Context(), true)
		}()
		time.Sleep(10 * hop)
		put(s.t, s.Nodes[leader], "owner", "plan", text(2), readgate.Accepted)
		mend()
		<-recorded
		if doc, err := g.FinishRead(s.t.Context(), reading); err != nil || !bytes.Equal(doc.Content, text(1)) {
			s.t.Fatalf("it did not answer the first edition: %v", err)
		}
	})
}
