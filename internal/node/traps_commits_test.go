package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

func TestPausedGatewayDropsOldKeylessCommit(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		leader, a, _ := s.roles()
		s.Run("owner put plan 1 => accepted v1 \n agent get plan => v1 1")
		s.Net.Pause(nodetest.Address(a))
		old := s.begin(a, "agent put plan old")
		s.HangUp("agent")
		// Judged by the reads that these leave, the old commit would pass.
		s.on(leader,
			"owner put plan 2   => accepted v2",
			"agent put plan old => stale_read plan:v1>v2",
			"agent get plan     => v2 2",
			"agent put plan new => accepted v3")
		s.Net.Resume(nodetest.Address(a))
		s.expect(old, "unavailable")
		s.Run("auditor get plan => v3 new")
	})
}

func TestKeylessCommitAbandonedInAnOutageIsDropped(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		leader, a, b := s.roles()
		s.on(leader, "agent get plan => v0 absent", "sleep 100ms")
		s.Net.Pause(nodetest.Address(a))
		s.Net.Pause(nodetest.Address(b))
		old := s.begin(leader, "agent put plan old")
		time.Sleep(100 * time.Millisecond)
		s.HangUp("agent")
		s.Net.Resume(nodetest.Address(a))
		s.Net.Resume(nodetest.Address(b))
		s.expect(old, "unavailable")
		s.Run("auditor get plan => v0 absent")
	})
}

func TestPausedGatewayDropsOldKeylessReset(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		leader, a, _ := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		s.Net.Pause(nodetest.Address(a))
		old := s.begin(a, "agent reset")
		s.HangUp("agent")
		s.on(leader, "agent reset => done", "agent get plan => v1 1")
		s.Net.Resume(nodetest.Address(a))
		s.expect(old, "unavailable")
		s.Run("agent reads => plan:v1")
	})
}

func TestPausedGatewayReplaysOldKeyedReset(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		leader, a, _ := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		s.Net.Pause(nodetest.Address(a))
		old := s.begin(a, "agent reset key=k")
		s.on(leader, "agent reset key=k => done", "agent get plan => v1 1")
		s.Net.Resume(nodetest.Address(a))
		s.expect(old, "done replayed")
		s.Run("agent reads => plan:v1")
	})
}

func TestTwoCommitsOfOneSessionInFlightDoNotBothWin(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		_, a, b := s.roles()
		s.Run("agent put plan 1 => accepted v1 \n sleep 20ms")
		first, second := s.Go(fmt.Sprint("agent put plan a node=", a)), s.Go(fmt.Sprint("agent put plan b node=", b))
		answers := []string{first(), second()}
		if slices.Sort(answers); !slices.Equal(answers, []string{"accepted v2", "stale_read plan:v1>v2"}) {
			s.t.Fatal(answers)
		}
	})
}

// Staging waits for disks, and the session may do much in that time.
func TestCommitIsJudgedByTheReadsAtItsArrival(t *testing.T) {
	for name, c := range map[string]struct{ meanwhile, want string }{
		"an own write":                     {"agent put out 2 => accepted v2", "unread_target out"},
		"an own write of what it rests on": {"agent put plan 2 => accepted v2", "accepted v3"}, // rule 12
		"a replacement": {`owner put plan 2 => accepted v2
			agent put note x => stale_read plan:v1>v2
			agent get plan   => v2 2`, "stale_read plan:v1>v2"},
		"a retirement": {"agent put note x scope=commit => accepted v2 \n owner put plan 2 => accepted v3", "stale_read plan:v1>v3"},
		"a reset":      {"agent reset => done \n owner put plan 2 => accepted v2", "stale_read plan:v1>v2"},
		"a later read": {"agent get spec => v0 absent \n owner put spec 1 => accepted v2", "accepted v3"},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, []int{3, 6}, nil, func(s *stage) {
				_, a, _ := s.roles()
				s.Run("owner put plan 1 => accepted v1 \n agent get plan => v1 1")
				mend := s.lose(rpc.Stage, a, anyNode)
				commit := s.begin(a, "agent put out LONG")
				s.Run(c.meanwhile)
				mend()
				s.expect(commit, c.want)
			})
		})
	}
}

func TestCommitWhoseArrivalIsForgottenIsRejected(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		_, a, _ := s.roles()
		s.Run("agent put plan 1 => accepted v1")
		// A gateway that was behind would fix the commit's reads before it staged, and keep them.
		s.eventually("the gateway applied it", func() bool { return s.usage(a).Applied > 0 })
		mend := s.lose(rpc.Stage, a, anyNode)
		commit := s.begin(a, "agent put plan LONG key=k within=10s")
		s.Run("agent put plan 2 => accepted v2 \n sleep 6s \n agent put plan 3 => accepted v3")
		mend()
		s.expect(commit, "unread_target plan")
		s.Run("agent put plan LONG key=k => unread_target plan replayed \n auditor get plan => v3 3")
	})
}

func TestLostVerdictAppliesOnce(t *testing.T) {
	for _, key := range []string{"", " key=k"} {
		for _, fault := range []string{"resend", "failover"} {
			t.Run(fault+key, func(t *testing.T) {
				playOn(t, []int{3, 6}, nil, func(s *stage) {
					leader, a, b := s.roles()
					// In this scope nothing but the key stands between a resend and a second creation.
					commit := s.Go(fmt.Sprint("agent append log x scope=commit", key, " node=", a))
					// Without a key, the first verdict is that of the commit's barrier.
					for key == "" && s.measure(func() { time.Sleep(hop / 10) })[rpc.Verdicts].frames == 0 {
						continue
					}
					mend := s.lose(rpc.Verdicts, leader, a)
					time.Sleep(20 * hop)
					s.on(b, "other get log => v1 x", "other delete log => accepted v2")
					if fault == "failover" {
						s.Crash(leader)
					}
					mend()
					s.expect(commit, "accepted v1")
					s.Run("auditor get log => v2 absent")
				})
			})
		}
	}
}

func TestRetryIsNotRejectedByItsOwnWrite(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		leader, a, b := s.roles()
		s.Run("agent put plan one => accepted v1 \n sleep 20ms")
		// The retry's node has seen neither the write nor the key's outcome.
		s.lose(rpc.Raft, leader, a)
		s.on(b, "agent edit plan one two if-match=v1 key=k => accepted v2")
		s.on(a, "agent edit plan one two if-match=v1 key=k => accepted v2 replayed")
	})
}

func TestRefusalRestsOnCurrentState(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		leader, a, b := s.roles()
		s.Run("agent put plan one => accepted v1 \n sleep 20ms")
		s.lose(rpc.Raft, leader, a)
		s.on(b, "agent put plan two => accepted v2")
		s.on(a, "agent edit plan two three if-match=v2 => accepted v3")
	})
}

func TestDuplicateInFlightWaitsForTheOneOutcome(t *testing.T) {
	playOn(t, []int{1, 3, 6}, tinyWindow, func(s *stage) {
		var duplicates []func() string
		for range 12 {
			duplicates = append(duplicates, s.Go("agent append log LONG key=k"))
		}
		answers := map[string]int{}
		for _, answer := range duplicates {
			answers[answer()]++
		}
		if answers["accepted v1"] != 1 || answers["accepted v1 replayed"] != 11 {
			s.t.Fatal(answers)
		}
		s.Run("auditor get log => v1 LONG")
	})
}

func TestExpiredKeyIsRefusedAndNeverRunAgain(t *testing.T) {
	short := func(cfg *node.Config) {
		cfg.Rules, cfg.ReplaceRules, cfg.CheckpointEvery = map[string]string{"key-retention": "1m"}, true, time.Second
	}
	playOn(t, []int{3}, short, func(s *stage) {
		s.Run(`agent append log x key=commit => accepted v1
			agent reset key=reset           => done
			sleep 55s
			agent append log x key=commit   => accepted v1 replayed
			sleep 20s`)
		s.replaceEveryDisk()
		s.Run(`agent get log              => v1 x
			agent append log x key=commit => key_expired
			agent append log y key=commit => key_expired
			agent reset key=reset         => key_expired
			agent append log y key=new    => accepted v2`)
	})
}

func TestCommitOlderThanItsLifetimeIsNeverAccepted(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		_, a, _ := s.roles()
		mend := s.lose(rpc.Submission, a, anyNode)
		commit := s.begin(a, "agent put plan LONG within=5m")
		time.Sleep(70 * time.Second) // its blob has been swept
		mend()
		s.expect(commit, "unavailable")
		s.Run("auditor get plan => v0 absent")
	})
}

// A 410 is no outcome of the key, so a copy that arrives after a reset is judged
// afresh. The simulation does not know what bytes to expect of such an append.
func TestAppendSentAgainAfterA410AddsToWhatIsThere(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3, MaxReads: 3}, func(s *stage) {
		s.Run(`owner put gone old + put kept old + put unread old => accepted v1
			agent get gone                 => v1 old
			agent get kept                 => v1 old
			agent get unread               => v1 old
			agent get excess               => v0 absent
			agent append gone LONG key=a   => session_pruned
			agent append kept LONG key=b   => session_pruned
			agent append unread LONG key=c scope=commit => session_pruned
			owner delete gone              => accepted v2
			agent reset                    => done
			agent get kept                 => v1 old
			agent append gone LONG key=a   => accepted v3
			agent append kept LONG key=b   => accepted v4
			agent append unread LONG key=c scope=commit => unread_target unread
			auditor get gone               => v3 LONG
			auditor get kept               => v4 oldLONG
			auditor get unread             => v1 old`)
	})
}

// A node that is cut off learns where the order stood only once it is back.
func TestCommitThatArrivesAtACutOffNodeIsNotSavedByALaterFetch(t *testing.T) {
	for name, upload := range map[string]bool{"whole": false, "slow upload": true} {
		t.Run(name, func(t *testing.T) {
			playOn(t, []int{3, 6}, nil, func(s *stage) {
				leader, a, _ := s.roles()
				s.Run(`owner put plan 1 => accepted v1
					agent get plan   => v1 1
					owner put plan 2 => accepted v2
					agent put plan x => stale_read plan:v1>v2
					sleep 300ms`)
				s.Net.Pause(nodetest.Address(a))
				first := "agent put plan old key=k"
				if upload {
					first = "agent arrive upload"
				}
				answer := s.begin(a, first)
				s.Run("sleep 200ms")
				s.on(leader, "agent get plan => v2 2")
				s.Run("sleep 50ms")
				s.Net.Resume(nodetest.Address(a))
				if upload {
					s.expect(answer, "")
					answer = s.begin(a, "agent put plan old key=k arrival=upload")
				}
				s.expect(answer, "stale_read plan:v1>v2")
				s.Run("agent put plan old key=k => stale_read plan:v1>v2 replayed")
				s.Run("agent put plan new => accepted v3")
			})
		})
	}
}
