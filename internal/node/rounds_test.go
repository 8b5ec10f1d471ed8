package node_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/record"
	"readgate/internal/gateway"
	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

func TestRejectionTakesOneRound(t *testing.T) {
	onEachOfSix(t, nil, func(s *stage, home, other int) {
		s.on(home, "agent get plan => v0 absent", "agent get spec => v0 absent", "agent get note => v0 absent", think)
		s.on(other, "owner put spec 1 => accepted v1", "editor put note 1 => accepted v2")
		g, request := s.Nodes[home].Gateway(), gateway.CommitRequest{Session: "agent", Key: "k", Writes: []readgate.Write{{Shard: "plan"}}}
		var round gateway.Round
		begun := g.BeginCommit(s.t.Context(), &round, request)
		round.Submit(s.t.Context(), true)
		submitted := time.Now()
		outcome, err := g.FinishCommit(s.t.Context(), begun)
		if err != nil || time.Since(submitted) > 0 || len(outcome.Stale) != 2 || outcome.Stale[0].By != "editor" || outcome.Stale[1].By != "owner" {
			s.t.Fatalf("got %+v, %v, %v after its round", outcome, err, time.Since(submitted))
		}
		replay, err := s.Nodes[other].Gateway().Commit(s.t.Context(), request)
		if err != nil || !replay.Replayed || fmt.Sprint(replay.Stale) != fmt.Sprint(outcome.Stale) {
			s.t.Fatalf("it was replayed as %+v, %v", replay, err)
		}
		// The rejection was a decision, so these replace the stale reads, in the gateway's copy too.
		s.on(home, "agent get spec => v1 1", "agent get note => v2 1", think)
		s.withoutLookup(home, "agent put plan 1 key=next => accepted v3")
	})
}

func TestAnUnreadTargetThatTheLeaderMadeStaleIsReplayed(t *testing.T) {
	onEachOfSix(t, nil, func(s *stage, home, other int) {
		s.on(other, "owner put plan 1 => accepted v1")
		s.on(home, "agent head plan => v1", "agent get spec => v0 absent", think)
		s.on(other, "owner put spec 1 => accepted v2")
		s.on(home, "agent put plan blind key=k => stale_read spec:v0>v2", "agent put plan blind key=k => stale_read spec:v0>v2 replayed")
	})
}

func TestTheLeaderRejectsNoCommitForItsSessionsParallelWrite(t *testing.T) {
	onEachOfSix(t, nil, func(s *stage, home, other int) {
		s.on(home, "agent get plan => v0 absent", "agent get spec => v0 absent", think)
		g := s.Nodes[home].Gateway()
		arrival := g.Arrive(time.Now())
		defer arrival.Close()
		s.must(arrival.Await(s.t.Context()))
		var round gateway.Round
		begun := g.BeginCommit(s.t.Context(), &round, gateway.CommitRequest{Session: "agent", Key: "k", Arrival: arrival, Writes: []readgate.Write{{Shard: "plan"}}})
		s.on(other, "agent put spec 1 => accepted v1")
		round.Submit(s.t.Context(), true)
		if outcome, err := g.FinishCommit(s.t.Context(), begun); err != nil || outcome.Verdict != readgate.Accepted {
			s.t.Fatalf("got %+v, %v", outcome, err)
		}
	})
}

func TestARejectionGivesAShardOneCurrentVersion(t *testing.T) {
	onEachOfSix(t, nil, func(s *stage, home, other int) {
		s.on(other, "owner put plan a1 => accepted v1")
		s.on(home, "agent get plan?lines:a => v1 a1")
		s.on(other, "owner put plan a2 => accepted v2")
		s.on(home, "agent get plan => v2 a2", think)
		s.on(other, "owner put plan a3 => accepted v3")
		s.on(home, "agent put out x key=k => stale_read plan:v2>v3")
	})
}

func TestLargeReadSetSendsTheLeaderLittle(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		const reads = 1000
		_, a, b := s.roles()
		for i := range reads {
			read(s.t, s.Nodes[a], "agent", fmt.Sprint("doc", i))
		}
		s.Run(think)
		sent := s.measure(func() { s.on(a, "agent put doc0 1 key=a => accepted v1") })
		// The read set for the record of commits is payload, which the leader only copies.
		set := record.BeginSet(record.BeginBody(nil, nil), 0)
		for _, r := range s.recorded(a, record.Query{ReadSets: true}).Commits[0].ReadSet.Reads {
			set.Add(&r.Read, r.Answer)
		}
		if recorded := len(set.End(false)); recorded > 6*reads || sent[rpc.Submission].bytes-recorded > 5*reads || sent[rpc.Heads].frames > 0 {
			s.t.Errorf("it sent the leader %d bytes, %d of them for the record, and asked for %d heads", sent[rpc.Submission].bytes, recorded, sent[rpc.Heads].frames)
		}
		s.on(b, "owner put doc7 1 + put doc999 1 => accepted v2")
		s.on(a, "agent put doc0 2 key=b => stale_read doc7:v0>v2 doc999:v0>v2")
	})
}

func TestLargeReadSetMeetsAWriteAfterItsGatewayHasChecked(t *testing.T) {
	playOn(t, []int{3, 6}, func(cfg *node.Config) { cfg.MaxCheckedReads = 1 }, func(s *stage) {
		_, a, b := s.roles()
		s.on(a, "agent get spec => v0 absent", "agent get note => v0 absent", "agent list old/ => none", think)
		mend := s.lose(rpc.Stage, a, anyNode)
		commit := s.begin(a, "agent put plan LONG key=k")
		s.on(b, "owner put spec 1 + put old/x 1 => accepted v1")
		mend()
		s.expect(commit, "stale_read old/*>v1 spec:v0>v1")
	})
}

func TestLargeReadSetDoesWithoutReplicasThatDoNotAnswer(t *testing.T) {
	play(t, nodetest.Options{Nodes: 6, Configure: func(cfg *node.Config) { cfg.MaxCheckedReads = 1 }}, func(s *stage) {
		for i := range 20 {
			read(s.t, s.Nodes[5], "agent", fmt.Sprint("doc", i))
		}
		defer s.lose(rpc.Versions, 5, anyNode)()
		s.on(5, "agent put plan 1 key=a => accepted v1", "owner put doc3 1 => accepted v2", "agent put plan 2 key=b => stale_read doc3:v0>v2")
	})
}

func TestKeylessCommitsShareTheirRounds(t *testing.T) { playKeylessRounds(t, -1) }

func TestOnlyTheAbandonedCommitOfARoundIsDropped(t *testing.T) { playKeylessRounds(t, 2) }

// playKeylessRounds takes five commits through their two rounds. One's client may hang up in between.
func playKeylessRounds(t *testing.T, abandoned int) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		_, a, _ := s.roles()
		g, ctx, hungUp := s.Nodes[a].Gateway(), s.t.Context(), -1
		g.SetTick(timing.MaxTick)
		var first gateway.Round
		var commits []gateway.Committing
		for i := range 5 {
			commits = append(commits, g.BeginCommit(ctx, &first, gateway.CommitRequest{
				Session: fmt.Sprint("agent", i), Writes: []readgate.Write{{Shard: fmt.Sprint("doc", i)}},
				HungUp: func() bool { return hungUp == i },
			}))
		}
		first.Submit(ctx, true)
		s.Run("auditor get doc0 => v0 absent")
		hungUp = abandoned
		var next gateway.Round // of a tick that the commits just miss
		var reading gateway.Reading
		s.must(g.BeginRead(ctx, &next, &reading, gateway.ReadRequest{Session: "auditor", Shard: "doc0", Head: true}))
		defer reading.Release()
		next.Submit(ctx, true)
		sent := s.measure(func() {
			var finishing sync.WaitGroup
			for i, c := range commits {
				finishing.Go(func() {
					outcome, err := g.FinishCommit(ctx, c)
					if accepted := err == nil && outcome.Verdict == readgate.Accepted; accepted == (i == abandoned) {
						s.t.Errorf("commit %d got %+v, %v", i, outcome, err)
					}
				})
			}
			finishing.Wait()
		})
		if frames := sent[rpc.Submission].frames; frames != 1 {
			s.t.Errorf("their second rounds took %d messages", frames)
		}
		if abandoned >= 0 {
			s.Run("auditor get doc2 => v0 absent")
		}
	})
}
