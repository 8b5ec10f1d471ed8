package node_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate"
	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/net/rpc"
	"readgate/internal/node/nodetest"
)

// These show what holds after a vouch that may have lost entries of the log; see consensus/loss.go.

// vouchAsAsked vouches for a node on a host, and checks that its status and its answer both say whether a quarantine follows.
func (s *stage) vouchAsAsked(host int, quarantine bool) {
	s.t.Helper()
	status := s.Nodes[host].Status()
	if w := status.Waiting; w == nil || w.Command == "" || w.Quarantine != quarantine || strings.Contains(w.Reason, "quarantine") != quarantine {
		s.t.Fatalf("host %d says %+v", host, w)
	}
	if got, err := s.Nodes[host].GiveWord(s.t.Context(), status.Node, false); err != nil || got.Quarantine != quarantine {
		s.t.Fatalf("the vouch for host %d gave %+v, %v", host, got, err)
	}
}

// loseSite empties two members, heals the network, and starts them again.
func (s *stage) loseSite(a, b int) {
	s.empty(a, b)
	s.Net.Heal()
	s.Restart(a)
	s.Restart(b)
	time.Sleep(5 * time.Second)
}

func (s *stage) liftQuarantine(via int) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), 10*time.Second)
	defer cancel()
	s.must(s.Nodes[via].Advance(ctx, consensus.LiftQuarantine()))
	time.Sleep(time.Second)
}

func (s *stage) shownVersion(via int, shard string) readgate.Shown {
	s.t.Helper()
	doc, receipt, err := s.Nodes[via].Gateway().Read(s.t.Context(), gateway.ReadRequest{Session: "watcher", Shard: shard, Head: true})
	s.must(err)
	s.Nodes[via].Gateway().Settle(receipt, true)
	return doc.Version
}

func TestThePromisesHoldOnceTwoOfThreeMembersAreLost(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		a, b, survivor := s.roles()
		s.on(survivor, "ann put budget 900 key=kept => accepted v1", "reader get other => v0 absent", "emptied reset => done", "finished put note x scope=commit => accepted v2", "sleep 1s")
		s.isolate(survivor)
		// The survivor has reads of the first session, has none of the next two, and has never heard of the last.
		sessions := []string{"reader", "emptied", "finished", "unknown"}
		for _, session := range append(sessions, "silent") {
			s.on(a, session+" get budget => v1 900")
		}
		s.on(a, "ann put budget 800 + put extra x key=lost => accepted v3")
		lost := s.shownVersion(a, "budget")
		s.loseSite(a, b)
		retrying := s.begin(survivor, "unknown put plan fly within=20s")
		s.vouchAsAsked(a, true)
		s.expect(retrying, "session_pruned")
		s.AwaitReady()

		for i := range s.Nodes {
			if s.shownVersion(i, "budget") < lost || s.shownVersion(i, "extra") < lost {
				s.t.Errorf("node %d shows a version below %d", i, lost)
			}
		}
		if doc, err := s.Nodes[a].Gateway().PeekShown(s.t.Context(), "budget", s.shownVersion(a, "budget")); err != nil || string(doc.Content) != "900" || doc.Version != s.shownVersion(a, "budget") {
			s.t.Errorf("the version that agents are shown has %q, %v", doc.Content, err)
		}
		s.Run(`
			ann put budget 900 key=kept               => accepted v1 replayed
			ann put budget 800 + put extra x key=lost => session_pruned
			ann reset                                 => done
			ann get budget                            => v4 900
			ann put budget 300 if-match=v4            => accepted v5`)
		refused := func() {
			s.t.Helper()
			for i := range s.Nodes {
				for _, session := range sessions {
					s.on(i, session+" put plan fly => session_pruned")
				}
			}
		}
		sessions = sessions[3:] // the others stay silent, and must be refused all the same
		refused()
		s.liftQuarantine(a)
		sessions = []string{"reader", "emptied", "finished", "unknown"}
		refused()
		s.Run("newcomer put idea x => accepted v6 \n sleep 12s")

		s.Crash(s.all()...)
		s.restart(s.all()...)
		refused()
		s.Run("newcomer put idea y => accepted v7") // one vouch causes one quarantine
	})
}

// The disk is an older copy, which nobody in reach can know.
func TestAWrongVouchLetsNoStaleCommitPassAndNoVersionGoBack(t *testing.T) {
	for _, version := range []cluster.Version{cluster.OldestVersion, cluster.NewestVersion} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3, Version: version}, func(s *stage) {
				knows, forgets, misses := s.roles()
				s.on(knows, "ann put budget 900 => accepted v1", "sleep 1s")
				s.isolate(misses)
				time.Sleep(time.Second)
				old := s.copyOfDisk(forgets)
				s.on(knows, "ann put budget 800 => accepted v2", "bob get budget => v2 800")
				lost := s.shownVersion(knows, "budget")
				s.Crash(knows, forgets)
				s.Disks[forgets] = old
				s.Net.Heal()
				s.Restart(forgets)
				time.Sleep(5 * time.Second)
				retrying := s.begin(misses, "bob put plan fly within=20s")
				warned := s.Nodes[forgets].Status().Waiting.Quarantine
				s.must(s.vouch(misses, forgets))
				s.expect(retrying, "session_pruned")
				if shown := s.shownVersion(misses, "budget"); shown < lost || !warned {
					s.t.Errorf("version %d is shown after %d; the status warned of a quarantine: %t", shown, lost, warned)
				}
				s.on(misses, "bob reset => done", "bob get budget => v3 900", "bob put plan stay => accepted v4")
			})
		})
	}
}

// The node that was vouched for may have voted, and caught up, before the quarantine has committed.
func TestNoRestartAfterALossSkipsTheQuarantine(t *testing.T) {
	for name, stop := range stops {
		for _, millis := range []time.Duration{0, 15, 40, 80, 120, 160, 200, 240, 280, 320, 400, 600} {
			t.Run(fmt.Sprint(name, " after ", millis*time.Millisecond), func(t *testing.T) {
				play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
					a, b, survivor := s.roles()
					s.on(a, "ann put budget 900 => accepted v1", "sleep 1s")
					s.isolate(survivor)
					s.on(a, "bob get budget => v1 900")
					s.loseSite(a, b)
					s.moveApart(40 * time.Millisecond)
					s.vouchAsAsked(a, true)
					time.Sleep(millis * time.Millisecond)
					stop(s.Cluster, s.all()...)
					for i := range s.Nodes {
						s.Restart(i)
					}
					for range 2 {
						time.Sleep(5 * time.Second)
						for i, n := range s.Nodes {
							if w := n.Status().Waiting; w != nil && w.Command != "" {
								_ = s.vouch(i, i) // an earlier one may have been enough
							}
						}
					}
					s.on(survivor, "bob put plan fly => session_pruned")
				})
			})
		}
	}
}

// The node has not used the vouch when it is killed. Its next process may, by its note.
func TestALossOutlivesTheProcessThatWasVouchedFor(t *testing.T) {
	play(t, nodetest.Options{Nodes: 2}, func(s *stage) {
		s.Crash(0, 1)
		s.Restart(0)
		time.Sleep(5 * time.Second)
		s.vouchAsAsked(0, true)
		time.Sleep(time.Second)
		s.Kill(0)
		s.restart(0, 1)
		s.Run("bob put plan fly => session_pruned")
	})
}

func TestAVouchThatIsNeverUsedCausesNoQuarantine(t *testing.T) {
	play(t, nodetest.Options{Nodes: 4}, func(s *stage) {
		const emptied, spare = 1, 3
		s.split(emptied, spare)
		s.empty(emptied)
		s.Restart(emptied)
		time.Sleep(5 * time.Second)
		s.vouchAsAsked(emptied, true)
		s.Net.Heal()
		s.AwaitReady()
		s.Kill(s.all()...)
		s.restart(s.all()...)
		s.Run("bob put plan fly => accepted v1")
	})
}

func TestAVouchForOneOfAPairIsALossUnlessItsPeerHasRunWithoutABreak(t *testing.T) {
	for _, putBack := range []bool{false, true} {
		t.Run(fmt.Sprint("the peer's disk is put back: ", putBack), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 2, Configure: keyed}, func(s *stage) {
				s.Run("ann put budget 900 => accepted v1 \n sleep 1s")
				old := s.copyOfDisk(0)
				s.Run("bob get budget => v1 900")
				if s.Crash(1); putBack {
					s.Crash(0)
					s.Disks[0] = old
					s.Restart(0)
				}
				s.startHost(1, 1, vfs.NewMem(), withKey(8))
				time.Sleep(5 * time.Second)
				if putBack {
					s.vouchAsAsked(0, true)
				}
				s.vouchAsAsked(1, putBack)
				s.AwaitReady()
				s.Run("bob put plan fly => " + map[bool]string{false: "accepted v2", true: "session_pruned"}[putBack])
			})
		})
	}
}

// The spare is no member. It has the lost commit in its cache, and perhaps in its replicas.
func TestANodeThatHasSeenLostEntriesServesNothingFromThem(t *testing.T) {
	for _, applied := range []bool{false, true} {
		t.Run(fmt.Sprint("its replicas have applied them: ", applied), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 4}, func(s *stage) {
				const spare = 3
				a := s.Leader()
				b, survivor := (a+1)%3, (a+2)%3
				s.on(spare, "ann put budget 900 => accepted v1", "sleep 1s")
				// Replies would name the end of the lost log, which gives the spare away before it is asked anything.
				var mends []func()
				for _, member := range []int{a, b} {
					if !applied {
						mends = append(mends, s.lose(rpc.Push, member, spare), s.lose(rpc.Feed, spare, member))
					}
					mends = append(mends, s.lose(rpc.HeartbeatReply, member, spare))
				}
				s.Net.Partition([]string{nodetest.Address(survivor)}, []string{nodetest.Address(a), nodetest.Address(b), nodetest.Address(spare)})
				s.on(spare, "ann put budget 800 => accepted v2", "sleep 20ms")
				s.loseSite(a, b)
				for _, mend := range mends {
					mend()
				}
				time.Sleep(20 * time.Second) // two checkpoints
				s.vouchAsAsked(a, true)
				time.Sleep(5 * time.Second)
				select {
				case err := <-s.Nodes[spare].Failed():
					if !errors.Is(err, consensus.ErrServedLost) && (!applied || !errors.Is(err, consensus.ErrDiverged)) {
						s.t.Errorf("it stopped with: %v", err)
					}
				default:
					s.t.Errorf("it runs on, and answers %s", s.Do("bob get budget node=3"))
				}
				s.Crash(spare)
				s.Restart(spare)
				for range 10 { // what it has saved of them stops it again, and some partitions may have no other replica
					for i := range s.Nodes {
						if got := s.Do(fmt.Sprint("bob get budget within=1s node=", i)); got != "v3 900" && got != "unavailable" {
							s.t.Fatalf("node %d answered %s", i, got)
						}
					}
					time.Sleep(time.Second)
				}
				select {
				case err := <-s.Nodes[spare].Failed():
					if !applied || !errors.Is(err, consensus.ErrDiverged) {
						s.t.Errorf("it stopped again with: %v", err)
					}
				default:
					if !applied {
						s.on(spare, "bob get budget => v3 900")
					}
				}
			})
		})
	}
}

// The spare follows the log, and answers for sessions, but gets no new map.
func TestAReplicaWithAnOldMapNeitherSkipsNorProlongsTheQuarantine(t *testing.T) {
	play(t, nodetest.Options{Nodes: 4}, func(s *stage) {
		const spare, sessions = 3, 32
		a := s.Leader()
		b, survivor := (a+1)%3, (a+2)%3
		deafen := func() (mends []func()) {
			for member := range 3 {
				mends = append(mends, s.lose(rpc.HeartbeatReply, member, spare))
			}
			return mends
		}
		s.split(a, b, survivor) // so that the spare has nothing that the survivor lacks
		time.Sleep(time.Second)
		s.loseSite(a, b)
		mends := append(deafen(), s.lose(rpc.Copy, a, spare), s.lose(rpc.Copy, b, spare)) // it stays the only replica of some
		s.vouchAsAsked(a, true)
		for i := range sessions {
			s.on(survivor, fmt.Sprint("old", i, " put plan fly => session_pruned"))
		}

		for _, mend := range mends[:3] {
			mend()
		}
		time.Sleep(time.Second)
		mends = deafen()
		s.liftQuarantine(survivor)
		var answers []func() string
		for i := range sessions {
			answers = append(answers, s.begin(survivor, fmt.Sprint("new", i, " put note", i, " x within=10s")))
		}
		time.Sleep(time.Second)
		for _, mend := range mends {
			mend()
		}
		for _, answer := range answers {
			if got := answer(); !strings.HasPrefix(got, "accepted") { // a 410 would not last
				s.t.Errorf("a new session got %s", got)
			}
		}
	})
}
