package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/node/nodetest"
)

// relayed runs a test on seven nodes with one group, once every gateway has a relay. Home is no member and no holder.
func relayed(t *testing.T, test func(s *stage, home, relay int)) {
	play(t, nodetest.Options{Nodes: 7}, func(s *stage) {
		s.setGroups(1)
		status := s.Nodes[0].Status()
		home := slices.IndexFunc(s.all(), func(i int) bool {
			return !status.Nodes[i].Sequencer && !slices.Contains(status.Groups[0].Holders, cluster.NodeID(i))
		})
		test(s, home, s.relayOf(home))
	})
}

// setGroups waits until the gateways have followed the change.
func (s *stage) setGroups(number int) {
	s.t.Helper()
	if _, err := s.Nodes[0].Choose(s.t.Context(), cluster.Choices{cluster.Groups: fmt.Sprint(number)}); err != nil {
		s.t.Fatal(err)
	}
	s.eventually("the gateways changed their ways", func() bool {
		return !slices.ContainsFunc(s.all(), func(i int) bool { return s.relayOf(i) >= 0 != (number > 0) })
	})
}

// relayOf returns -1 if a node has none.
func (s *stage) relayOf(node int) int {
	if relay := s.Nodes[node].Status().Relay; relay != nil {
		return int(*relay)
	}
	return -1
}

// inTime plays a line, which must take less than a limit of simulated time.
func (s *stage) inTime(limit time.Duration, node int, line string) {
	s.t.Helper()
	began := time.Now()
	if s.on(node, line); time.Since(began) >= limit {
		s.t.Errorf("%q took %v", line, time.Since(began))
	}
}

func TestWithGroupsNoPayloadReachesTheMembers(t *testing.T) {
	relayed(t, func(s *stage, home, relay int) {
		content := strings.Repeat("x", 900)
		sent := s.measure(func() {
			s.on(home, fmt.Sprintf("ann put a %s + put b %[1]s + put c %[1]s + put d %[1]s key=k => accepted v1", content))
		})
		if payload := 4 * len(content); sent[rpc.Submission].frames > 0 || sent[rpc.Raft].bytes+sent[rpc.Parcel].bytes > payload || sent[rpc.Bundle].bytes < 2*payload {
			t.Errorf("the nodes sent %v", sent)
		}
		s.on(relay, "bob get a => v1 "+content)
		s.setGroups(0)
		s.on(home, "ann put a new => accepted v2")
		s.setGroups(2)
		s.on(home, "bob put notes seen => stale_read a:v1>v2")
	})
}

func TestAClosedGroupStillFeedsANodeThatIsBehind(t *testing.T) {
	relayed(t, func(s *stage, home, relay int) {
		s.isolate(home)
		s.on(relay, "ann put plan a => accepted v1")
		_, err := s.Nodes[relay].Choose(s.t.Context(), cluster.Choices{cluster.Groups: "0"})
		s.must(err)
		time.Sleep(5 * time.Second)
		if groups := s.Nodes[relay].Status().Groups; len(groups) != 1 || !groups[0].Closed {
			s.t.Fatalf("the log still names its bundles, and the groups are %+v", groups)
		}
		s.Net.Heal()
		s.AwaitReady()
		s.on(home, "bob get plan => v1 a")
		s.eventually("the group has gone", func() bool { return len(s.Nodes[relay].Status().Groups) == 0 })
	})
}

func TestALostRelayCostsOneSilence(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(s *stage, relay int)
		limit time.Duration
	}{
		"killed":               {func(s *stage, relay int) { s.Kill(relay) }, 20 * hop},
		"paused":               {func(s *stage, relay int) { s.Net.Pause(nodetest.Address(relay)) }, 100 * time.Millisecond},
		"cut off from holders": {func(s *stage, _ int) { s.lose(rpc.Stored, anyNode, anyNode) }, timing.StoreWithin},
		"cut off from members": {func(s *stage, relay int) { s.lose(rpc.Parcel, relay, anyNode) }, timing.FailoverWithin},
	} {
		t.Run(name, func(t *testing.T) {
			relayed(t, func(s *stage, home, relay int) {
				s.on(home, "ann put plan a => accepted v1", "bob get plan => v1 a")
				c.fault(s, relay)
				s.inTime(c.limit, home, "cat get plan => v1 a")
				for i := range 30 {
					time.Sleep(timing.ShunRelay / 10)
					s.inTime(20*hop, home, fmt.Sprintf("agent%d get plan => v1 a", i))
				}
				s.on(home, "bob put plan b => accepted v2", "cat put notes seen => stale_read plan:v1>v2")
				s.Net.Resume(nodetest.Address(relay))
			})
		})
	}
}

// The first record counts too, so the answer must not show a later version than that.
func TestAReadThatWasPlacedThroughALostRelayIsAnsweredByThatRecord(t *testing.T) {
	relayed(t, func(s *stage, home, relay int) {
		s.on(relay, "ann put plan a => accepted v1")
		s.lose(rpc.Verdicts, relay, home)
		answer := s.begin(home, "bob get plan")
		s.on(relay, "ann put plan b key=k => accepted v2")
		s.expect(answer, "v1 a")
	})
}

// The fetch has the later position, but it began first (rule 4).
func TestAFetchThatADecisionOvertakesAtARelayReplacesNothing(t *testing.T) {
	relayed(t, func(s *stage, home, relay int) {
		s.on(relay, "ann put plan a => accepted v1", "bob get plan => v1 a", "ann put plan b => accepted v2")
		s.Net.SetPath(nodetest.Address(home), nodetest.Address(relay), slow(45*hop))
		fetch := s.begin(home, "bob get plan")
		s.Net.SetPath(nodetest.Address(home), nodetest.Address(relay), slow(hop))
		s.expect(s.begin(relay, "bob put notes seen key=first"), "stale_read plan:v1>v2")
		s.expect(fetch, "v2 b")
		s.on(relay, "bob put notes seen key=second => stale_read plan:v1>v2")
	})
}

func TestASlowLeaderMakesNoGatewayLeaveItsRelay(t *testing.T) {
	relayed(t, func(s *stage, home, _ int) {
		leader, a, b := s.roles()
		for _, follower := range []int{a, b} {
			s.Net.SetPath(nodetest.Address(follower), nodetest.Address(leader), slow(2*timing.RelaySilence))
		}
		sent := s.measure(func() { s.on(home, "ann get plan => v0 absent", "ann put plan a => accepted v1") })
		if sent[rpc.Submission].frames > 0 || sent[rpc.Relayed].frames == 0 {
			t.Errorf("the nodes sent %v", sent)
		}
	})
}

func TestACommitWithoutAKeyThatARelayPassesOnLateIsNotApplied(t *testing.T) {
	for name, stall := range map[string]func(s *stage, from, to string){
		"its holders stall": func(s *stage, _, relay string) {
			for _, holder := range s.Nodes[0].Status().Groups[0].Holders {
				s.Net.SetPath(nodetest.Address(int(holder)), relay, slow(time.Second))
			}
		},
		"it gets the commit late": func(s *stage, home, relay string) { s.Net.SetPath(home, relay, slow(time.Second)) },
	} {
		for _, within := range []time.Duration{timing.RequestTimeout, timing.RelaySilence / 2} { // after which nothing else awaits the relay
			t.Run(fmt.Sprint(name, " within ", within), func(t *testing.T) {
				relayed(t, func(s *stage, home, relay int) {
					s.on(home, "ann get plan => v0 absent", think)
					answer := s.Go(fmt.Sprintf("ann put plan a node=%d within=%v", home, within))
					time.Sleep(8 * hop) // the marks have come. Its barrier has been stored, and is on its way back
					stall(s, nodetest.Address(home), nodetest.Address(relay))
					if sent := s.measure(func() { time.Sleep(20 * hop) }); sent[rpc.Relay].bytes < 100 {
						t.Fatalf("the commit has not gone to the relay: %v", sent)
					}
					s.HangUp("ann")
					answer()
					time.Sleep(2 * time.Second)
					s.on(home, "bob get plan => v0 absent")
				})
			})
		}
	}
}

// The way out includes a round trip to the holders, and the way back does not.
func TestTimeAtARelayDoesNotMakePositionsSeemEarlier(t *testing.T) {
	relayed(t, func(s *stage, home, relay int) {
		const held = 15 * time.Millisecond
		for _, holder := range s.Nodes[0].Status().Groups[0].Holders {
			s.Net.SetPath(nodetest.Address(int(holder)), nodetest.Address(relay), slow(held))
		}
		time.Sleep(held * timing.DriftShare) // what it has measured before no longer helps
		s.on(home, "ann get plan => v0 absent", think)
		sequencer := s.Nodes[home].Gateway().Sequencer
		before, asked := s.Nodes[home].Status().Position, time.Now()
		if s.on(home, "bob get plan => v0 absent"); s.relayOf(home) != relay {
			t.Fatal("the gateway has left its relay")
		}
		if early, now := sequencer.ReachedBy(asked.Add(held)), sequencer.ReachedBy(time.Now()); early != before || now <= before {
			t.Errorf("a read that follows position %d lay at the relay at %d, and was answered at %d", before, early, now)
		}
	})
}

func TestAnElectionCostsNoLookupsWithGroups(t *testing.T) {
	relayed(t, func(s *stage, home, _ int) {
		var reads, commits []string
		for i := range 8 {
			reads = append(reads, fmt.Sprintf("agent%d get plan%[1]d => v0 absent", i))
			commits = append(commits, fmt.Sprintf("agent%d put plan%[1]d a key=k => accepted v%d", i, i+1))
		}
		s.on(home, append(reads, think, "other get spec => v0 absent")...) // the order goes past their copies
		leader := s.Leader()
		s.Net.PowerOff(nodetest.Address(leader))
		s.Crash(leader)
		if sent := s.measure(func() { s.on(home, "other get spec => v0 absent") }); sent[rpc.Submission].frames > 0 {
			t.Error("the election has made gateways leave their relay")
		}
		s.withoutLookup(home, commits...)
	})
}
