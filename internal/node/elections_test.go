package node_test

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

// These show that a cluster which can keep a leader can also elect one.

// elects fails the test unless a node gets an operation through the log in time, and its leader then lasts.
func (s *stage) elects(via int) {
	s.t.Helper()
	const limit = 2 * time.Minute // elections draw lots, and a few in a row may fail
	began := time.Now()
	for s.Do(fmt.Sprint("bob get plan within=", limit, " node=", via)) != "v0 absent" {
		if time.Since(began) >= limit {
			s.t.Fatalf("nothing was served for %v", limit)
		}
	}
	term := s.Nodes[via].Status().Term
	time.Sleep(5 * time.Second)
	if now := s.Nodes[via].Status().Term; now != term || term == 0 {
		s.t.Errorf("term %d was followed by %d", term, now)
	}
}

func TestALeaderIsElectedThoughVotesWaitForSlowDisks(t *testing.T) {
	for _, takes := range []time.Duration{500 * time.Millisecond, 800 * time.Millisecond, 2 * time.Second} {
		for name, slow := range map[string][]int{"the first to stand": {0}, "the other": {1}, "both": {0, 1}} {
			t.Run(fmt.Sprint(name, " takes ", takes), func(t *testing.T) {
				playOnLogDisks(t, 3, func(s *stage, disks *syncTimes) {
					leader, a, b := s.roles()
					for _, i := range slow {
						disks.set(takes, []int{a, b}[i])
					}
					s.Crash(leader)
					s.elects(a)
				})
			})
		}
	}
}

// moveApart lengthens the round trip between all nodes.
func (s *stage) moveApart(trip time.Duration) {
	// A sudden rise would be a silence. The odd microsecond keeps messages from arriving just as
	// tickers are due, which can crash the race detector: https://go.dev/issue/78156.
	for delay := hop + time.Microsecond; delay < trip/2+hop; delay += hop {
		s.Net.SetConditions(memnet.Conditions{Delay: delay})
		time.Sleep(10 * hop)
	}
}

func TestALeaderIsElectedThoughTheMembersAreFarApart(t *testing.T) {
	for _, members := range []int{3, 5} {
		for _, trip := range []time.Duration{400 * time.Millisecond, 700 * time.Millisecond} {
			t.Run(fmt.Sprint(members, " members at ", trip), func(t *testing.T) {
				play(t, nodetest.Options{Nodes: members, Replicas: members}, func(s *stage) {
					leader, a, _ := s.roles()
					s.moveApart(trip)
					s.Crash(leader)
					s.elects(a)
				})
			})
		}
	}
}

func TestARemovedLeaderHandsOverThoughCommitsAreSlow(t *testing.T) {
	for name, slow := range map[string]func(*stage, *syncTimes){
		"syncs of 500ms": func(s *stage, disks *syncTimes) { disks.set(500*time.Millisecond, s.all()...) },
		"syncs of 800ms": func(s *stage, disks *syncTimes) { disks.set(800*time.Millisecond, s.all()...) },
		"trips of 400ms": func(s *stage, _ *syncTimes) { s.moveApart(400 * time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			playOnLogDisks(t, 4, func(s *stage, disks *syncTimes) {
				leader, a, _ := s.roles()
				slow(s, disks)
				defer s.keepBusy(a)()
				s.must(s.Nodes[a].Remove(s.t.Context(), cluster.NodeID(leader)))
				s.eventually("another member led", func() bool {
					now := int(s.Nodes[a].Status().Leader)
					return now >= 0 && now != leader
				})
			})
		})
	}
}

// The rejection has about 300 KB. In the log, the heartbeats would wait behind it.
func TestALongRejectionOnSlowLinksDeposesNoLeader(t *testing.T) {
	links := []*slowLink{newSlowLink(0), newSlowLink(1), newSlowLink(2)}
	attach := func(cfg *node.Config) {
		for _, link := range links {
			link.attach(cfg)
		}
	}
	play(t, nodetest.Options{Nodes: 3, Configure: attach}, func(s *stage) {
		leader := s.Leader()
		for mate := range 10 {
			var writes []string
			for range 100 {
				var name string
				for len(name) < 480 {
					name += rand.Text() // or the entry would be compressed
				}
				s.on(leader, "wide get "+name+" => v0 absent")
				writes = append(writes, "put "+name+" x")
			}
			s.mustAccept(fmt.Sprint("mate", mate, " ", strings.Join(writes, " + ")))
		}
		time.Sleep(time.Second)
		for _, link := range links {
			link.bytesPerSecond.Store(512 << 10)
		}
		time.Sleep(time.Second)
		before := s.Nodes[leader].Status().Term
		answer := s.Do(fmt.Sprint("wide put plan x key=k node=", leader))
		if after := s.Nodes[leader].Status().Term; after != before || strings.Count(answer, ":v0>") != 1000 {
			s.t.Errorf("term %d was followed by %d, and the answer was %.80s", before, after, answer)
		}
	})
}

// fourVoters matches what Raft logs as it takes up that many.
var fourVoters = regexp.MustCompile(`switched to configuration voters=\((\w+ ){3}\w+\)`)

// onFourVoters is a log that is called at each such line, before its node goes on.
type onFourVoters func()

func (f onFourVoters) Write(line []byte) (int, error) {
	if fourVoters.Match(line) {
		f()
	}
	return len(line), nil
}

// Until the lost member is removed there are four voters, and every majority needs the newcomer.
func TestAGatewayThatStallsAsItStandsInForAMemberDeposesNoLeader(t *testing.T) {
	const gateway = 3
	for name, atOnce := range map[string]bool{"as it gets its vote": true, "later": false} {
		t.Run(name, func(t *testing.T) {
			var promoted atomic.Bool
			var network atomic.Pointer[memnet.Net]
			log := onFourVoters(func() {
				if !promoted.Swap(true) && atOnce {
					network.Load().Pause(nodetest.Address(gateway))
				}
			})
			listen := func(cfg *node.Config) {
				cfg.Logger = slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelDebug}))
			}
			play(t, nodetest.Options{Nodes: 4, Configure: listen}, func(s *stage) {
				network.Store(s.Net)
				leader, follower, lost := s.roles()
				term := s.Nodes[leader].Status().Term
				s.Net.PowerOff(nodetest.Address(lost))
				for began := time.Now(); !promoted.Load(); time.Sleep(10 * hop) {
					if time.Since(began) > time.Minute {
						s.t.Fatal("the gateway got no vote")
					}
				}
				if !atOnce {
					time.Sleep(5 * time.Second)
					s.Net.Pause(nodetest.Address(gateway))
				}
				if now := s.Nodes[leader].Status().Term; now != term {
					s.t.Fatalf("before the stall, term %d was followed by %d", term, now)
				}
				time.Sleep(time.Second)
				s.Net.Resume(nodetest.Address(gateway))
				s.elects(follower)
				if now := s.Nodes[follower].Status().Term; atOnce {
					knownbug.Open(s.t, "KB24", now == term, "term %d was followed by %d", term, now)
				} else if now != term {
					s.t.Errorf("term %d was followed by %d", term, now)
				}
			})
		})
	}
}
