package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

func TestStalePartThatAWholeFetchReplacedCountsWhileANodeIsSilent(t *testing.T) {
	for name, changed := range map[string]string{"the first part": `a2\nb1\n`, "the second part": `a1\nb2\n`} {
		t.Run(name, func(t *testing.T) {
			playOn(t, []int{3, 6}, nil, func(s *stage) {
				_, lost, next := s.roles()
				s.on(next, `owner put plan a1\nb1\n => accepted v1`, `agent get plan?lines:a => v1 a1\n`, `agent get plan?lines:b => v1 b1\n`,
					"agent put notes x => accepted v2", "owner put plan "+changed+" => accepted v3")
				s.Kill(lost)
				s.on(next, "agent get plan => v3 "+changed)
				if got := s.begin(next, "agent put notes old key=k")(); !strings.HasPrefix(got, "stale_read") {
					s.t.Fatalf("the retry got %s", got)
				}
				s.on(next, "agent get plan => v3 "+changed, "agent put notes new key=l => accepted v4")
			})
		})
	}
}

func TestEchoEndsAForgivenReadThoughItsCommitIsNotAccepted(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		_, lost, next := s.roles()
		s.Run(readAndDecided)
		s.Kill(lost)
		s.on(next, "agent get plan => v3 2", "agent put notes old key=k offer=o => stale_read plan:v1>v3 shows 2",
			"agent take queue/ mine/ key=m echo=o => nothing_to_take", "agent put notes new key=n => accepted v4")
	})
}

func TestForgivenReadOutlastsAnAcceptThatWasNotHeldToIt(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		_, lost, next := s.roles()
		s.Run(readAndDecided)
		s.Kill(lost)
		s.on(next, "agent get plan => v3 2", "agent append log x => accepted v4")
		s.on(next, "agent append log y => accepted v5", "sleep 10s", "agent put plan old key=k => stale_read plan:v1>v3",
			"agent append log z => accepted v6", "agent get plan => v3 2", "agent put plan new key=l => accepted v7")
	})
}

func TestForgivenReadCountsThoughTheSilentNodeHasRestarted(t *testing.T) {
	for _, c := range []struct{ fetchesFirst, retriesThere bool }{{true, false}, {true, true}, {false, false}, {false, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				_, lost, next := s.roles()
				s.Run(readAndDecided)
				if s.Kill(lost); c.fetchesFirst {
					s.on(next, "agent get plan => v3 2")
				}
				s.Restart(lost)
				s.AwaitReady()
				if s.Run("sleep 2s"); c.retriesThere {
					next = lost
				}
				s.on(next, "agent get plan => v3 2", "agent put plan old key=k => stale_read plan:v1>v3",
					"agent get plan => v3 2", "agent put notes new key=l => accepted v4",
					"owner put plan 3 => accepted v5", "agent get plan => v5 3", "agent put notes newer key=m => accepted v6")
			})
		})
	}
}

func TestForgivenReadThatAnAcceptSparedRejectsNothingWhileAllNodesRun(t *testing.T) {
	playOn(t, []int{1, 3, 6}, nil, func(s *stage) {
		s.Run(readAndDecided)
		s.on(0, "agent get plan => v3 2", "agent append log x => accepted v4", "agent put plan new key=k => accepted v5")
	})
}

func TestWholeFetchForgivesUnchangedPartsWhileANodeIsSilent(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		_, lost, next := s.roles()
		s.on(next, `owner put plan a1\nb1\n => accepted v1`, `agent get plan?lines:a => v1 a1\n`, "agent put notes x => accepted v2", `owner put plan a1\nb2\n => accepted v3`)
		s.Kill(lost)
		s.on(next, `agent get plan => v3 a1\nb2\n`, "agent append plan c key=k => accepted v4", `auditor get plan => v4 a1\nb2\nc`)
	})
}

func TestUnchangedPartsHideNoStaleReadWhileANodeIsSilent(t *testing.T) {
	for _, parts := range []int{1, 40, 300} {
		t.Run(fmt.Sprint(parts, " parts"), func(t *testing.T) {
			playOn(t, []int{3}, nil, func(s *stage) {
				_, lost, next := s.roles()
				var same string
				for i := range parts {
					same += fmt.Sprintf(`a%03d\n`, i)
				}
				s.on(next, "owner put plan "+same+`z1\n => accepted v1`, `agent get plan?lines:z => v1 z1\n`)
				for i := range parts {
					s.on(next, fmt.Sprintf(`agent get plan?lines:a%03d => v1 a%03[1]d\n`, i))
				}
				s.on(next, "agent put notes x => accepted v2", "owner put plan "+same+`z2\n => accepted v3`)
				s.Kill(lost)
				s.on(next, "agent get plan => v3 "+same+`z2\n`)
				if got := s.begin(next, "agent put notes old key=k")(); !strings.HasPrefix(got, "stale_read") {
					s.t.Errorf("the retry got %s", got)
				}
			})
		})
	}
}

func TestEmptyTakeIsNoRejectionThatForgivesAStalePlan(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		_, lost, next := s.roles()
		s.on(next, "owner put plan 1 => accepted v1", "agent get plan => v1 1", "agent put notes x => accepted v2",
			"agent take queue/ mine/ key=t => nothing_to_take", "owner put plan 2 => accepted v3")
		s.Kill(lost)
		s.on(next, "agent get plan => v3 2", "agent put plan old key=k => stale_read plan:v1>v3", "agent get plan => v3 2", "agent put plan new key=l => accepted v4")
	})
}

func TestForgivenReadCountsThoughTheSilentNodeHasBeenRemoved(t *testing.T) {
	play(t, nodetest.Options{Nodes: 6}, func(s *stage) {
		leader, lost, next := s.roles()
		s.Run(readAndDecided)
		id := s.Nodes[lost].Gateway().Self
		s.Kill(lost)
		s.on(next, "agent get plan => v3 2")
		s.must(s.Nodes[leader].Remove(s.t.Context(), id))
		for began := time.Now(); s.Nodes[next].Gateway().Directory.Map().Node(id) != nil; s.Run("sleep 1s") {
			if time.Since(began) > time.Minute {
				s.t.Fatal("the node is still in the map")
			}
		}
		s.on(next, "agent put plan old key=k => stale_read plan:v1>v3", "agent get plan => v3 2", "agent put plan new key=l => accepted v4")
	})
}

// withANodeLost plays a script, loses a follower, and plays the rest at another.
func withANodeLost(t *testing.T, before string, after ...string) {
	playOn(t, []int{3}, nil, func(s *stage) {
		_, lost, next := s.roles()
		s.Run(before)
		s.Kill(lost)
		s.on(next, after...)
	})
}

func TestForgivenReadCountsRightAfterAnAcceptThatWasNotHeldToIt(t *testing.T) {
	withANodeLost(t, readAndDecided, "agent get plan => v3 2", "agent append log x => accepted v4", "agent put plan old key=k => stale_read plan:v1>v3")
}

func TestForgivenReadCountsAfterARestartWithNoSecondFetch(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		_, lost, next := s.roles()
		s.Run(readAndDecided)
		s.Kill(lost)
		s.on(next, "agent get plan => v3 2")
		s.Restart(lost)
		s.AwaitReady()
		s.on(next, "sleep 2s", "agent put plan old key=k => stale_read plan:v1>v3")
	})
}

func TestRejectionFromBeforeAnAcceptForgivesNoStalePlan(t *testing.T) {
	withANodeLost(t, readAndDecided, "agent get plan => v3 2", "agent put plan new key=j => stale_read plan:v1>v3", "agent append log x => accepted v4",
		"owner put plan 3 => accepted v5", "agent get plan => v5 3", "agent put plan old key=k => stale_read plan:v3>v5",
		"agent get plan => v5 3", "agent put plan new key=l => accepted v6")
}

func TestRejectionForAnotherShardForgivesNoStalePlan(t *testing.T) {
	const start = "owner put plan 1 => accepted v1 \n owner put news 1 => accepted v2 \n agent get plan => v1 1"
	t.Run("unread_target", func(t *testing.T) {
		withANodeLost(t, start, "agent put news x key=j => unread_target news", "agent get news => v2 1", "owner put plan 2 => accepted v3",
			"agent get plan => v3 2", "agent put plan old key=k => stale_read plan:v1>v3", "agent get plan => v3 2", "agent put plan new key=l => accepted v4")
	})
	t.Run("stale_read", func(t *testing.T) {
		withANodeLost(t, start, "agent get news => v2 1", "owner put news 2 => accepted v3", "agent put plan x key=j => stale_read news:v2>v3", "agent get news => v3 2",
			"owner put plan 2 => accepted v4", "agent get plan => v4 2", "agent put plan old key=k => stale_read plan:v1>v4")
	})
	t.Run("after the fetch", func(t *testing.T) {
		withANodeLost(t, readAndDecided, "agent get plan => v3 2", "owner put news 1 => accepted v4", "agent put news x => unread_target news",
			"agent get news => v4 1", "agent put plan old key=k => stale_read plan:v1>v3")
	})
}

func TestAgentWhoseShardsGoStaleByTurnsGetsThroughWhileANodeIsSilent(t *testing.T) {
	withANodeLost(t, readAndDecided,
		"owner put news 1 => accepted v4", "agent get news => v4 1", "agent get plan => v3 2", "agent put notes y key=i => stale_read plan:v1>v3",
		"owner put news 2 => accepted v5", "agent get plan => v3 2", "agent get news => v5 2", "agent put notes y key=j => stale_read news:v4>v5",
		"owner put plan 3 => accepted v6", "agent get news => v5 2", "agent get plan => v6 3", "agent put notes y key=k => accepted v7")
}

func TestResetThatKeepsAShardKeepsItsForgivenRead(t *testing.T) {
	withANodeLost(t, readAndDecided, "agent get plan => v3 2", "agent keep plan => done", "agent put out old key=k => stale_read plan:v1>v3",
		"agent get plan => v3 2", "agent put out new key=l => accepted v4")
}

func TestResetThatKeepsAnotherShardEndsAForgivenRead(t *testing.T) {
	withANodeLost(t, readAndDecided, "agent get plan => v3 2", "agent keep notes => done", "agent put out new key=k => accepted v4")
}

func TestUnchangedPartsHideNoStaleListingWhileANodeIsSilent(t *testing.T) {
	for _, c := range []struct {
		version cluster.Version
		parts   int
		stale   string
	}{
		{9, 31, "locks/*>v4"}, {9, 32, "locks/*>v4"}, {9, 33, "plan:v1>v3"},
		{10, 33, "locks/*>v4"}, {10, 255, "locks/*>v4"}, {10, 256, "locks/*>v4"}, {10, 257, "plan:v1>v3"},
	} {
		t.Run(fmt.Sprint(c.parts, " parts in version ", c.version), func(t *testing.T) {
			var text, reads string
			for i := range c.parts {
				text, reads = text+fmt.Sprintf(`a%03d\n`, i), reads+fmt.Sprintf(`agent get plan?lines:a%03d => v1 a%03[1]d\n`, i)+"\n"
			}
			play(t, nodetest.Options{Nodes: 3, Version: c.version}, func(s *stage) {
				_, lost, next := s.roles()
				s.Run("owner put plan " + text + " => accepted v1\n" + reads + "agent list locks/ => none \n agent put notes x => accepted v2")
				s.Kill(lost)
				s.on(next, "owner put plan "+text+"z => accepted v3", "agent get plan => v3 "+text+"z", "owner put locks/owner x => accepted v4",
					"agent list locks/ => locks/owner", "agent put locks/agent x key=k => stale_read "+c.stale, "agent list locks/ => locks/owner")
				if c.parts > 256 { // the listing was left out, and no rejection has named it
					s.on(next, "agent put locks/agent y key=m => stale_read "+c.stale, "agent list locks/ => locks/owner")
				}
				s.on(next, "agent put notes y key=l => accepted v5")
			})
		})
	}
}

func TestStaleFactThatAFetchReplacedCountsWhileANodeIsSilent(t *testing.T) {
	const decided = "\n agent put notes x => accepted v2"
	t.Run("nothing_to_take", func(t *testing.T) {
		withANodeLost(t, "owner put plan 1 => accepted v1 \n agent take queue/ mine/ key=t => nothing_to_take"+decided,
			"owner put queue/a x => accepted v3", "agent list queue/ => queue/a", "agent put idle x key=k => stale_read queue/*>v3",
			"agent list queue/ => queue/a", "agent put busy x key=l => accepted v4")
	})
	t.Run("out_of_bounds", func(t *testing.T) {
		withANodeLost(t, `owner put n {"n":0} => accepted v1`+"\n agent add n /n -1 min=0 key=t => out_of_bounds n"+decided,
			`owner put n {"n":5} => accepted v3`, `agent get n => v3 {"n":5}`, `agent put broke x key=k => stale_read n?add:{"pointer":"/n","amount":-1,"min":0}:v1>v3`,
			"agent add n /n -1 min=0 key=u => accepted v4", "agent put rich x key=l => accepted v5")
	})
	t.Run("unread_target", func(t *testing.T) {
		withANodeLost(t, "owner put lock 1 => accepted v1 \n agent put lock mine => unread_target lock"+decided,
			"owner delete lock => accepted v3", "agent get lock => v3 absent", "agent put locked x key=k => stale_read lock?exists:v1>v3",
			"agent put lock mine key=l => accepted v4")
	})
}

func TestAcceptSparesForgivenReadsWhileANodeHasAFirstCopy(t *testing.T) {
	for name, accept := range map[string]string{"without a key": "agent append log x", "with another key": "agent put notes y key=j"} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				s.Run(readAndDecided)
				g := s.Nodes[0].Gateway()
				g.Arrivals().Add(arrival.Entry{Span: g.SpanSince(time.Now()), Session: readgate.SessionID("agent")}, "k")
				s.on(1, "sleep 1s", "agent get plan => v3 2", accept+" => accepted v4")
				for i := range s.Nodes {
					s.Kill(i)
					s.Restart(i)
					s.AwaitReady()
				}
				s.Run("sleep 2s")
				s.on(1, "agent put plan old key=k => stale_read plan:v1>v3", "agent get plan => v3 2", "agent put plan new key=l => accepted v5")
			})
		})
	}
}

func TestAgentThatDoesOtherWorkBetweenAttemptsGetsThroughWhileANodeIsSilent(t *testing.T) {
	for name, c := range map[string]struct{ afterFetch, afterRejection []string }{
		"an append":            {nil, []string{"agent append log x"}},
		"a put":                {nil, []string{"agent put notes y"}},
		"a reset":              {nil, []string{"agent keep plan"}},
		"a fetch and a put":    {nil, []string{"agent get notes", "agent put notes y key=n#"}},
		"a second busy shard":  {[]string{"agent append log x", "owner put news text#", "agent get news"}, nil},
		"appends on each side": {[]string{"agent append log x"}, []string{"agent append log y"}},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, []int{3}, nil, func(s *stage) {
				_, lost, next := s.roles()
				s.Run(readAndDecided)
				s.Kill(lost)
				for i, want := range []string{"stale_read", "stale_read", "accepted", "stale_read", "stale_read", "accepted"} {
					do := func(steps ...string) (got string) {
						for _, step := range steps {
							got = s.begin(next, strings.ReplaceAll(step, "#", fmt.Sprint(i)))()
							s.Run("sleep 100ms")
						}
						return got
					}
					do("owner put plan text#", "agent get plan")
					do(c.afterFetch...)
					if got := do("agent put out# x key=k#"); !strings.HasPrefix(got, want) {
						s.t.Fatalf("attempt %d got %s, want %s", i, got, want)
					}
					do(c.afterRejection...)
				}
			})
		})
	}
}

func TestResetThatKeepsAnotherShardEndsManyForgivenReads(t *testing.T) {
	for _, c := range []struct {
		version cluster.Version
		shards  int
		isFull  bool
	}{{9, 31, false}, {9, 40, true}, {10, 40, false}, {10, 255, false}, {10, 260, true}} {
		t.Run(fmt.Sprint(c.shards, " shards in version ", c.version), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3, Version: c.version}, func(s *stage) {
				_, lost, next := s.roles()
				for i := range c.shards {
					s.Do(fmt.Sprint("agent get f", i))
				}
				s.Run("agent put notes x => accepted v1")
				for i := range c.shards {
					s.Run(fmt.Sprintf("owner put f%d x => accepted v%d \n agent get f%[1]d => v%[2]d x", i, i+2))
				}
				s.Run("sleep 100ms \n agent keep notes => done \n sleep 100ms")
				s.Kill(lost)
				time.Sleep(2 * hop) // in which its connections are seen to have broken
				got := s.begin(next, "agent put out x key=k")()
				if accepted := strings.HasPrefix(got, "accepted"); c.isFull {
					knownbug.Open(s.t, "full-list-outlives-reset", accepted, "the commit got %s", got)
				} else if !accepted {
					s.t.Errorf("the commit got %s", got)
				}
			})
		})
	}
}

// afterTwoSetbacks loses a follower, and has an agent rejected twice for plan, with some steps after each rejection.
func afterTwoSetbacks(t *testing.T, afterRejection []string, rest func(expect func(want string, steps ...string))) {
	playOn(t, []int{3}, nil, func(s *stage) {
		_, lost, next := s.roles()
		s.Run(readAndDecided)
		s.Kill(lost)
		sent := 0
		expect := func(want string, steps ...string) {
			var got string
			for _, step := range steps {
				sent++
				got = s.begin(next, strings.ReplaceAll(step, "#", fmt.Sprint(sent)))()
				s.Run("sleep 100ms")
			}
			if !strings.HasPrefix(got, want) {
				s.t.Fatalf("%q ended in %s, want %s", steps, got, want)
			}
		}
		for range 2 {
			expect("stale_read plan", "agent get plan", "agent put notes# x", "owner put plan text#", "agent get plan", "agent put out x key=k#")
			expect("", afterRejection...)
		}
		rest(expect)
	})
}

func TestSetbacksOfAbandonedWorkExcuseNoOtherShard(t *testing.T) {
	for name, abandon := range map[string][]string{
		"a reset that ends the read":  {"agent keep notes"},
		"a reset that keeps the read": {"agent keep plan"},
		"no reset":                    {"agent get notes"},
	} {
		t.Run(name, func(t *testing.T) {
			afterTwoSetbacks(t, abandon, func(expect func(string, ...string)) {
				expect("accepted", "agent get news", "agent get task", "agent put status x key=k#")
				expect("stale_read news", "owner put news 1", "owner put task 1", "agent get task", "agent get news", "agent put news old key=k#")
				expect("accepted", "owner put news 2", "agent get news", "agent put news new key=k#")
			})
		})
	}
}

func TestThirdAttemptGetsThroughThoughItFirstReadsAnotherBusyShard(t *testing.T) {
	afterTwoSetbacks(t, []string{"agent get news", "agent put status# x"}, func(expect func(string, ...string)) {
		expect("accepted", "owner put news 1", "owner put plan text#", "agent get news", "agent get plan", "agent put out x key=k#")
	})
}

func TestReadsThatAreKeptPastTwoSetbacksDoNotProlongTheirCount(t *testing.T) {
	afterTwoSetbacks(t, []string{"agent get news", "agent put status# x"}, func(expect func(string, ...string)) {
		expect("unread_target", "owner put task 1", "agent put task x")
		expect("accepted", "agent append log x", "owner put news 1", "agent get news", "agent append log y")
		expect("stale_read", "owner put plan text#", "agent get task", "agent get plan", "agent put plan old key=k#")
	})
}

func TestAgentThatForksAndJoinsBetweenAttemptsGetsThroughWhileANodeIsSilent(t *testing.T) {
	playOn(t, []int{3}, nil, func(s *stage) {
		_, lost, next := s.roles()
		s.Run(readAndDecided)
		s.Kill(lost)
		do := func(i int, steps ...string) (got string) {
			for _, step := range steps {
				got = s.begin(next, strings.ReplaceAll(step, "#", fmt.Sprint(i)))()
				s.Run("sleep 100ms")
			}
			return got
		}
		const attempts = 6
		var got string
		for i := 0; i < attempts && !strings.HasPrefix(got, "accepted"); i++ {
			got = do(i, "owner put plan text#", "agent get plan", "agent put out x key=k#")
			do(i, "kid# copy agent", "agent copy kid#")
		}
		do(attempts, "agent get plan", "agent put other x key=k#") // this is judged by the last join's copy
		if last := do(attempts, "agent get plan", "agent put last x key=l"); !strings.HasPrefix(last, "accepted") {
			s.t.Fatalf("with no join since its last rejection, the agent got %s", last)
		}
		knownbug.Open(s.t, "join-brings-back-stale-read", strings.HasPrefix(got, "accepted"), "attempt %d got %s", attempts, got)
	})
}

func TestAgentThatSeemsToHaveMovedOnGetsThroughWhileANodeIsSilent(t *testing.T) {
	for name, c := range map[string]struct {
		round  string // @ is plan and news by turns
		passes int
	}{
		"a refusal":               {"agent put marker x, agent put status x, owner put plan text#, agent get plan", 4},
		"a refusal and an append": {"agent put marker x, agent put status x, owner put plan text#, agent get plan, agent append log x", 3},
		"two jobs":                {"agent put status x, owner put @ text#, agent get @", 4},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, []int{3}, nil, func(s *stage) {
				_, lost, next := s.roles()
				s.on(next, "owner put plan 1 => accepted v1", "owner put news 1 => accepted v2", "owner put marker 1 => accepted v3",
					"agent get plan => v1 1", "agent get news => v2 1", "agent put notes x => accepted v4")
				s.Kill(lost)
				for i := 1; i <= 2*c.passes; i++ {
					got, want := "", "stale_read"
					if i%c.passes == 0 {
						want = "accepted"
					}
					round := strings.NewReplacer("#", fmt.Sprint(i), "@", []string{"news", "plan"}[i%2]).Replace(c.round + ", agent put out x key=k#")
					for step := range strings.SplitSeq(round, ", ") {
						got = s.begin(next, step)()
						s.Run("sleep 100ms")
					}
					if !strings.HasPrefix(got, want) {
						s.t.Fatalf("attempt %d got %s, want %s", i, got, want)
					}
				}
			})
		})
	}
}

func TestAgentThatReadsAgainForOtherWorkGetsThroughWhileANodeIsSilent(t *testing.T) {
	playOn(t, []int{3}, nil, func(s *stage) {
		_, lost, next := s.roles()
		s.Run(readAndDecided)
		s.Kill(lost)
		do := func(i int, steps ...string) (got string) {
			for _, step := range steps {
				got = s.begin(next, strings.ReplaceAll(step, "#", fmt.Sprint(i)))()
				s.Run("sleep 100ms")
			}
			return got
		}
		passes := func(i int) bool {
			return strings.HasPrefix(do(i, "owner put plan text#", "agent get plan", "agent put out x key=k#"), "accepted")
		}
		const attempts = 6
		passed := false
		for i := 0; i < attempts && !passed; i++ {
			passed = passes(i)
			do(i, "agent get plan", "agent put notes y key=n#")
		}
		if !passes(attempts) && !passes(attempts+1) {
			s.t.Fatal("two attempts with no other work between them were rejected")
		}
		knownbug.Open(s.t, "other-commit-takes-the-second-attempt", passed, "all %d attempts were rejected", attempts)
	})
}

func TestReadThatStoodInForADroppedFetchIsOnlyAsOldAsThoseItReplaced(t *testing.T) {
	for restarts, want := range map[bool]string{false: "accepted", true: "stale_read"} {
		t.Run(want, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				_, lost, next := s.roles()
				s.Run("sleep 1s \n owner put plan 1 => accepted v1 \n agent get plan => v1 1 \n agent put notes x => accepted v2")
				if restarts {
					s.Kill(lost)
					s.Restart(lost)
					s.AwaitReady()
					s.Run("sleep 2s")
				}
				g, fetch := s.answerFetch(next, agentsPlan)
				s.Run("sleep 100ms")
				g.TakeBack(fetch)
				s.on(next, "sleep 100ms", "agent get plan => v1 1")
				if got := s.begin(next, "agent put notes y key=k")(); !strings.HasPrefix(got, want) {
					s.t.Errorf("the commit got %s", got)
				}
			})
		})
	}
}
