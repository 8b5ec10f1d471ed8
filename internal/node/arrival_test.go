package node_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/gateway"
	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// Rules 4, 7 and 11 for requests that wait somewhere, and answers that do.

func TestCommitThatWaitedUnseenIsJudgedByItsFirstByte(t *testing.T) {
	for name, c := range map[string]struct{ meanwhile, want string }{
		"a fetch":          {"agent get plan => v2 2", "stale_read plan:v1>v2"},
		"a fresh plan":     {"agent get plan => v2 2 \n agent put notes x => accepted v3", "stale_read plan:v1>v2"},
		"the next agent's": {"agent reset => done \n agent get plan => v2 2", "stale_read plan:v1>v2"},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, []int{3, 6}, nil, func(s *stage) {
				s.Run(rejectedOnce + "\n agent send old \n sleep 500ms \n" + c.meanwhile)
				s.Run("agent put plan old key=k sent=old => " + c.want)
				s.Run("agent put plan old key=k => " + c.want + " replayed")
			})
		})
	}
}

// The commit may have come at any time in the wait, so also after its reads had ended.
func TestReadThatEndedWhileACommitWaitedUnseenPermitsItNothing(t *testing.T) {
	for _, end := range []string{"agent reset => done", "agent put notes x scope=commit => accepted v2"} {
		t.Run(end, func(t *testing.T) {
			playOn(t, []int{3, 6}, nil, func(s *stage) {
				s.Run("owner put plan 1 => accepted v1 \n agent get plan => v1 1 \n agent send blind \n sleep 500ms \n" + end)
				s.Run("agent put plan unseen sent=blind => unread_target plan")
			})
		})
	}
}

func TestRequestsThatOvertakeACommitOnItsWayToTheLeaderAreLaterThanIt(t *testing.T) {
	for name, c := range map[string]struct{ before, meanwhile, want string }{
		"a fetch":   {rejectedOnce, "agent get plan => v2 2", "stale_read plan:v1>v2"},
		"a sibling": {"agent put plan 1 => accepted v1", "agent put plan 2 => accepted v2", "stale_read plan:v1>v2"},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, []int{3, 6}, nil, func(s *stage) {
				leader, a, b := s.roles()
				s.Run(c.before)
				s.on(a, "other get nothing => v0 absent")
				s.Net.SetPath(nodetest.Address(a), nodetest.Address(leader), slow(30*hop))
				first := s.Go(fmt.Sprint("agent put plan first key=k node=", a))
				time.Sleep(hop)
				s.on(b, c.meanwhile)
				s.expect(first, c.want)
			})
		})
	}
}

func TestAgentThatMovesOnAtOnceIsNotRejectedHoweverSlowItsNextNodeIs(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		leader, a, b := s.roles()
		s.Run(rejectedOnce)
		s.on(a, "other get nothing => v0 absent")
		s.Net.SetPath(nodetest.Address(leader), nodetest.Address(a), slow(150*hop))
		s.on(b, "agent get plan => v2 2")
		s.on(a, "agent put plan x key=k => accepted v3")
	})
}

func TestDelayedFetchReplacesOnlyWhatWasDecidedBeforeItCame(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		leader, a, b := s.roles()
		s.Run("owner put plan 1 => accepted v1 \n agent get plan => v1 1")
		mend := s.lose(rpc.Submission, a, leader)
		fetch := s.begin(a, "agent get plan")
		s.on(b, "agent put notes x => accepted v2", "owner put plan 2 => accepted v3")
		mend()
		s.expect(fetch, "v3 2")
		s.Run(`agent put plan old => stale_read plan:v1>v3
			agent get plan        => v3 2
			agent put plan new    => accepted v4`)
	})
}

// fetch records a read, and leaves its answer to the caller.
func (s *stage) fetch(node int, request gateway.ReadRequest) (*gateway.Gateway, gateway.Receipt) {
	g := s.Nodes[node].Gateway()
	_, receipt, err := g.Read(context.Background(), request)
	if err != nil {
		s.t.Error(err)
	}
	return g, receipt
}

// answerLate completes an answer that has waited.
func (s *stage) answerLate(g *gateway.Gateway, receipt gateway.Receipt) {
	if err := g.Late(context.Background(), receipt); err != nil {
		s.t.Error(err)
	}
	g.Announce(receipt)
	g.Settle(receipt, true)
}

var agentsPlan = gateway.ReadRequest{Session: "agent", Shard: "plan"}

func TestAnswerIsOverdueIfItsVerdictWasLate(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		leader, a, _ := s.roles()
		if _, receipt := s.fetch(a, agentsPlan); receipt.Overdue() {
			s.t.Error("a prompt answer is overdue")
		}
		time.AfterFunc(100*time.Millisecond, s.lose(rpc.Verdicts, leader, a))
		if _, receipt := s.fetch(a, agentsPlan); !receipt.Overdue() {
			s.t.Error("an answer counts as given half a second before it can be")
		}
	})
}

func TestLateAnswerCountsWhateverEndedItsFirstRecord(t *testing.T) {
	for name, c := range map[string]struct{ meanwhile, then string }{
		"a retirement": {
			"agent put notes x scope=commit => accepted v2 \n owner put plan 2 => accepted v3",
			"agent put out x => stale_read plan:v1>v3 \n agent get plan => v3 2 \n agent put plan 3 => accepted v4",
		},
		"a replacement": {
			"agent put notes x => accepted v2 \n owner put plan 2 => accepted v3 \n agent get plan => v3 2",
			"agent put plan x => stale_read plan:v1>v3",
		},
		"a decision": {
			"agent put notes x => accepted v2 \n owner put plan 2 => accepted v3",
			"agent get plan => v3 2 \n agent put plan x => stale_read plan:v1>v3",
		},
		"but not a reset": {"agent reset => done", "agent reads => none"},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, []int{3, 6}, nil, func(s *stage) {
				s.Run("owner put plan 1 => accepted v1")
				g, receipt := s.fetch(0, agentsPlan)
				s.Run(c.meanwhile + "\n sleep 5s")
				s.answerLate(g, receipt)
				s.Run(c.then)
			})
		})
	}
}

func TestSessionsDownloadsDoNotStarveItsCommits(t *testing.T) {
	play(t, nodetest.Options{Nodes: 6}, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1 \n agent get plan => v1 1")
		until, ended := time.Now().Add(5*time.Second), make(chan bool)
		for i := range 12 {
			go func() {
				for time.Sleep(time.Duration(i) * hop / 3); time.Now().Before(until); {
					s.answerLate(s.fetch(i%6, gateway.ReadRequest{Session: "agent", Shard: fmt.Sprint("large", i)}))
				}
				ended <- true
			}()
		}
		answer := s.Do("agent put plan 2 key=k within=500ms")
		for range 12 {
			<-ended
		}
		if answer != "accepted v2" {
			s.t.Fatal(answer)
		}
	})
}

func TestUploadIsCheckedThoughItsSessionHasBeenForgotten(t *testing.T) {
	tiny := func(cfg *node.Config) { cfg.SessionBytes, cfg.CheckpointEvery = 1, time.Second }
	play(t, nodetest.Options{Nodes: 3, Configure: tiny}, func(s *stage) {
		s.Run(`agent get plan => v0 absent
			agent arrive upload
			sleep 400ms
			agent reset       => done
			owner put plan 1  => accepted v1`)
		for second := range 55 {
			for i := range 16 {
				s.Run(fmt.Sprintf("other%d-%d get plan => v1 1", second, i))
			}
			time.Sleep(time.Second)
		}
		s.Run("agent put out x arrival=upload => stale_read plan:v0>v1")
	})
}

func TestUploadDoesNotRestOnAFetchThatIsCancelledMeanwhile(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		const call event.CallID = 1
		s.Run(rejectedOnce)
		g, receipt := s.fetch(0, gateway.ReadRequest{Session: "agent", Shard: "plan", Call: call})
		g.Announce(receipt)
		g.Settle(receipt, true)
		s.Run(`agent arrive upload
			sleep 400ms
			agent put notes x => accepted v3
			agent put notes y => accepted v4
			sleep 2s
			agent put notes z => accepted v5`)
		if err := g.Cancel(context.Background(), "agent", call); err != nil {
			s.t.Fatal(err)
		}
		s.Run("agent put plan old arrival=upload => stale_read plan:v1>v2")
	})
}

func TestResetEndsNoReadThatWasMadeAfterItArrived(t *testing.T) {
	for name, c := range map[string]struct{ meanwhile, want string }{
		"after another reset": {"agent reset => done", "plan:v1"},
		"by itself":           {"", "plan:v1"},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, []int{3, 6}, nil, func(s *stage) {
				s.Run("owner put plan 1 => accepted v1 \n agent get old => v0 absent \n agent send late \n sleep 500ms \n" + c.meanwhile)
				s.Run(`agent get plan     => v1 1
					agent reset sent=late => done
					agent reads           => ` + c.want + `
					owner put plan 2      => accepted v2
					agent put out x       => stale_read plan:v1>v2`)
			})
		})
	}
}

func TestResetDoesNotExcuseReadsThatWereDroppedAfterItArrived(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3, MaxReads: 1}, func(s *stage) {
		s.Run(`agent get a        => v0 absent
			agent get b           => v0 absent
			agent send late
			sleep 500ms
			agent get c           => v0 absent
			agent get d           => v0 absent
			agent reset sent=late => session_pruned
			agent put out x       => session_pruned
			agent reset           => done
			agent put out x       => accepted v1`)
	})
}

func TestWriteThatMayHaveFollowedAResetIsARead(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		s.Run(`agent send both
			sleep 10ms
			agent reset sent=both      => done
			agent put plan 1 sent=both => accepted v1
			owner get plan             => v1 1
			owner put plan 2           => accepted v2
			agent put out x            => stale_read plan:v1>v2`)
	})
}

// The reset is ordered long after it arrived, while the next agent's upload is under way.
func TestWriteThatArrivedAfterALateResetIsARead(t *testing.T) {
	for name, meanwhile := range map[string]string{"by itself": "", "after its repeat": "agent reset => done"} {
		t.Run(name, func(t *testing.T) {
			playOn(t, []int{3, 6}, nil, func(s *stage) {
				s.Run("agent send late \n sleep 500ms \n" + meanwhile)
				s.Run(`agent arrive upload
					sleep 100ms
					agent reset sent=late           => done
					agent put plan 1 arrival=upload => accepted v1
					owner get plan                  => v1 1
					owner put plan 2                => accepted v2
					agent put out x                 => stale_read plan:v1>v2`)
			})
		})
	}
}

// The session has not changed since the reset arrived, but the order has gone on.
func TestWriteThatArrivedAfterALateResetIsAReadInABusyCluster(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		s.Run(`agent send late
			sleep 500ms
			agent arrive upload
			sleep 100ms
			owner put other 1               => accepted v1
			sleep 100ms
			agent reset sent=late           => done
			agent put plan 1 arrival=upload => accepted v2
			owner get plan                  => v2 1
			owner put plan 2                => accepted v3
			agent put out x                 => stale_read plan:v2>v3`)
	})
}

func TestEarlierAgentsLateCommitIsAnotherSessions(t *testing.T) {
	for name, script := range map[string]string{
		"to a listing": `agent arrive old
			agent reset                        => done
			agent list claims/                 => none
			agent put claims/7 x arrival=old   => accepted v1
			agent put out x                    => stale_read claims/*>v1
			agent list claims/                 => claims/7
			agent put claims/8 x               => accepted v2
			agent put out x                    => accepted v3`,
		"to a parallel commit": `agent put budget 900 => accepted v1
			agent arrive old
			agent reset                           => done
			agent get budget                      => v1 900
			agent arrive new
			agent edit budget 900 300 arrival=old => accepted v2
			agent put plan x arrival=new          => stale_read budget:v1>v2`,
		"and so is the next agent's to it": `agent put budget 900 => accepted v1
			agent arrive old
			agent reset                  => done
			agent get budget             => v1 900
			agent put budget 300         => accepted v2
			agent put plan x arrival=old => stale_read budget:v1>v2`,
	} {
		t.Run(name, func(t *testing.T) { playOn(t, []int{3, 6}, nil, func(s *stage) { s.Run(script) }) })
	}
}

func TestMergedReadsAreNoBaseForADiffUnlessThatVersionWasSent(t *testing.T) {
	play(t, nodetest.Options{}, func(s *stage) {
		s.Run("agent put notes x => accepted v1 \n owner put plan 0 => accepted v2 \n agent head plan => v2")
		g := s.Nodes[0].Gateway()
		glanced, err := g.Peek(context.Background(), "plan", readgate.Position(0))
		for i := range 10 {
			s.Run(fmt.Sprintf("owner put plan x => accepted v%d \n agent get plan => v%[1]d x", i+3))
		}
		if held, holdsErr := g.Holds(context.Background(), "agent", "plan", readgate.Shown(glanced.Version), 0); held || err != nil || holdsErr != nil {
			s.t.Fatal("it holds a version of which it saw only the head:", held, err, holdsErr)
		}
	})
}

func TestOneSessionsUploadsHoldABoundedNumberOfCopiesOfItsReads(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run("agent get plan => v0 absent \n agent put notes x => accepted v1")
		for i := range 20 {
			s.on(0, fmt.Sprint("agent arrive ", i), "sleep 10ms")
		}
		// The second fetch replaces the first, so that only a copy knows of that.
		s.Run(`sleep 400ms
			agent get plan    => v0 absent
			agent put notes y => accepted v2
			sleep 6s
			agent put notes z => accepted v3
			owner put plan 1  => accepted v4`)
		for i := range 20 {
			want := "stale_read plan:v0>v4" // by its copy
			if i >= 16 {
				want = "unread_target out"
			}
			s.on(0, fmt.Sprintf("agent put out x arrival=%d => %s", i, want))
		}
	})
}

func TestCommitAtACutOffNodeBelongsWhereItArrived(t *testing.T) {
	for name, c := range map[string]struct{ before, commit, meanwhile, want, then string }{
		"before a reset": {
			"agent put plan 1 => accepted v1", "agent put plan 2 key=k", "agent reset => done \n agent get plan => v1 1", "",
			"agent put plan 3 => stale_read plan:v1>v2",
		},
		"before the next task's reads": {
			"owner put plan 1 => accepted v1", "agent put out x key=k scope=commit", "agent get plan => v1 1", "accepted v2",
			"owner put plan 2 => accepted v3 \n agent put more x scope=commit => stale_read plan:v1>v3",
		},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, []int{3, 6}, nil, func(s *stage) {
				leader, a, _ := s.roles()
				s.Run(c.before + "\n sleep 300ms")
				s.Net.Pause(nodetest.Address(a))
				commit := s.begin(a, c.commit)
				s.Run("sleep 300ms")
				s.on(leader, strings.Split(c.meanwhile, "\n")...)
				s.Net.Resume(nodetest.Address(a))
				if got := commit(); c.want == "" && got == "unread_target plan" {
					return // the reset may have come first, for all that the node knows
				} else if got != "accepted v2" {
					s.t.Fatal(got)
				}
				s.Run(c.then)
			})
		})
	}
}

// Its node has heard of a position that it cannot apply, so it waits before it asks for a barrier.
func TestWideCommitIsDatedByItsArrivalAndNotByItsBarrier(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3, Configure: func(cfg *node.Config) { cfg.MaxCheckedReads = 1 }}, func(s *stage) {
		leader, a, b := s.roles()
		s.Run(rejectedOnce + "\n agent get notes => v0 absent \n sleep 300ms")
		mend := s.lose(rpc.Raft, leader, a)
		s.on(a, "other head nothing => v0 absent")
		s.Net.Pause(nodetest.Address(a))
		commit := s.begin(a, "agent put plan old key=k")
		s.Run("sleep 200ms")
		s.on(b, "agent get plan => v2 2")
		mend()
		s.Net.Resume(nodetest.Address(a))
		s.expect(commit, "stale_read plan:v1>v2")
	})
}
