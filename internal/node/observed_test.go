package node_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/core/cluster"
	"readgate/internal/core/observe"
	"readgate/internal/net/rpc"
	"readgate/internal/node/nodetest"
)

// forgetful is the work of two agents that start from scratch after each commit. It has
// no verdicts, so that it can be played under any rules.
var forgetful = []string{
	"owner put budget 900 + put plan 1",
	"ann get budget", "ann put a1 x",
	"owner get budget", "owner put budget 300",
	"ann put a2 x", // only scope session still holds its read of the budget against it
	"bob get plan", "owner get plan", "owner put plan 2",
	"bob put b1 x", // stale in both
	"cy get plan", "cy put plan 3",
	"cy put plan 4", // only scope commit wants it read again
}

func TestTheReportPredictsWhatEachScopeRejects(t *testing.T) {
	// What the two scopes really do with it.
	want := map[string]string{"session": "ann:stale_read bob:stale_read", "commit": "bob:stale_read cy:unread_target"}
	for scope, want := range want {
		t.Run(scope, func(t *testing.T) {
			play(t, nodetest.Options{}, func(s *stage) {
				s.choose(0, cluster.ReadScope, scope)
				var rejected []string
				for _, line := range forgetful {
					verdict, _, _ := strings.Cut(s.Do(line), " ")
					if session, _, _ := strings.Cut(line, " "); strings.Contains(verdict, "_") {
						rejected = append(rejected, session+":"+verdict)
					}
				}
				if got := strings.Join(rejected, " "); got != want {
					s.t.Errorf("it rejects %s", got)
				}
			})
		})
	}
	play(t, nodetest.Options{Nodes: 6}, func(s *stage) {
		s.choose(0, cluster.Observe, "true")
		for i, line := range forgetful {
			if answer := s.Do(fmt.Sprint(line, " node=", i%6)); strings.Contains(line, " put ") && !strings.HasPrefix(answer, "accepted") {
				s.t.Fatalf("%s: %s", line, answer)
			}
		}
		r := s.observed(3)
		predicted := map[string][]string{}
		for _, session := range r.Sessions {
			for scope, rejections := range map[string]observe.Rejections{"session": session.ScopeSession, "commit": session.ScopeCommit} {
				for range rejections.Count {
					predicted[scope] = append(predicted[scope], session.Name+":"+string(rejections.Last.Code))
				}
			}
		}
		for scope, want := range want {
			if got := strings.Join(slices.Sorted(slices.Values(predicted[scope])), " "); got != want {
				s.t.Errorf("for scope %s it predicts %s", scope, got)
			}
		}
		if r.ScopeSession != (observe.Counts{Commits: 8, StaleRead: 2}) || r.ScopeCommit != (observe.Counts{Commits: 8, StaleRead: 1, UnreadTarget: 1}) {
			s.t.Errorf("the report is %+v", r)
		}
		s.Crash(5)
		if again := s.observed(3); !reflect.DeepEqual(again, r) {
			s.t.Errorf("with node 5 down, the report is %+v", again)
		}
	})
}

func TestNoCommitIsObservedOnceEnforcementHasBegun(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		leader, a, _ := s.roles()
		s.Run("owner put budget 900 => accepted v1 \n agent get budget => v1 900 \n owner put budget 300 => accepted v2")
		s.choose(a, cluster.Observe, "true")
		mendLog, mendEchoes := s.lose(rpc.Raft, leader, a), s.lose(rpc.HeartbeatReply, anyNode, a)
		s.choose(leader, cluster.Observe, "false")
		commit := s.begin(a, "agent put plan x")
		time.Sleep(200 * time.Millisecond)
		mendLog()
		mendEchoes()
		s.expect(commit, "stale_read budget:v1>v2")
	})
}

func TestAnObservedCommitGetsThroughThoughWhatItReadKeepsMoving(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		leader, a, _ := s.roles()
		s.choose(leader, cluster.Observe, "true")
		s.Run("agent get hot => v0 absent")
		s.Net.SetPath(nodetest.Address(a), nodetest.Address(leader), slow(20*hop))
		var writer sync.WaitGroup
		end := time.Now().Add(2 * time.Second)
		writer.Go(func() {
			for time.Now().Before(end) {
				s.Do(fmt.Sprint("writer put hot x node=", leader))
			}
		})
		time.Sleep(50 * hop)
		if answer := s.Do(fmt.Sprint("agent put out x within=1s node=", a)); !strings.Contains(answer, "would_be=stale_read hot:") {
			s.t.Errorf("it got %s", answer)
		}
		writer.Wait()
	})
}

func TestAnObservedCommitDoesNotChaseItsOtherReads(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		const reads = 400
		leader, a, _ := s.roles()
		s.choose(leader, cluster.Observe, "true")
		for i := range reads {
			s.Do(fmt.Sprint("agent get shard", i))
		}
		s.Net.SetPath(nodetest.Address(a), nodetest.Address(leader), slow(20*hop))
		var writer sync.WaitGroup
		writer.Go(func() {
			for i := range reads {
				s.Do(fmt.Sprint("writer put shard", i, " x key=", i, " node=", leader))
				time.Sleep(5 * hop)
			}
		})
		time.Sleep(50 * hop)
		if answer := s.Do(fmt.Sprint("agent put out x within=1s node=", a)); !strings.Contains(answer, "would_be=stale_read") {
			s.t.Errorf("it got %s", answer)
		}
		writer.Wait()
	})
}

func TestObservedWritersOfOneShardDoNotRace(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		const writers = 150
		s.choose(0, cluster.Observe, "true")
		sent := s.measure(func() {
			var all sync.WaitGroup
			for i := range writers {
				all.Go(func() {
					if answer := s.Do(fmt.Sprintf("writer%d append hot x node=%d", i, i%3)); !strings.HasPrefix(answer, "accepted") {
						s.t.Errorf("writer %d: %s", i, answer)
					}
				})
			}
			all.Wait()
		})
		if got := s.Do("auditor get hot"); !strings.HasSuffix(got, " "+strings.Repeat("x", writers)) {
			s.t.Errorf("the shard is %s", got)
		}
		// A writer has its first try, and then at most races one from each node. A try is about 400 bytes.
		if perWriter := sent[rpc.Submission].bytes / writers; perWriter > 400*(1+len(s.Nodes)) {
			s.t.Errorf("each writer sent the leader %d bytes", perWriter)
		}
	})
}

func (s *stage) observed(via int) observe.Report {
	s.t.Helper()
	report, err := s.Nodes[via].Gateway().Observed(s.t.Context())
	s.must(err)
	return report
}

func TestEachObservedCommitIsCountedOnceWhicheverNodesFail(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.choose(0, cluster.Observe, "true")
		for i, fault := range []func(){
			func() { s.Stop(1); s.restart(1) },
			func() { time.Sleep(2 * time.Second); s.Crash(1); s.restart(1) },
			func() { s.Kill(1); s.restart(1) },
			func() { time.Sleep(time.Minute); s.Crash(s.all()...); s.restart(s.all()...) },
			s.replaceEveryDisk,
		} {
			s.mustAccept("agent put plan x node=1")
			if fault(); s.observed(0).ScopeSession.Commits != i+1 {
				s.t.Fatalf("after fault %d the report is %+v", i, s.observed(0))
			}
		}
	})
}

func TestANodesOwnCountOfFormat6IsTakenOverOnce(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Stop(1)
		f, err := s.Disks[1].Create("/data/observed.json", vfs.WriteCategoryUnspecified)
		s.must(err)
		_, err = f.Write([]byte(`{"settings_version":1,"first":"2027-01-06T16:06:33Z","last":"2027-01-06T16:06:33Z","scope_session":{"commits":7,"stale_read":3}}`))
		s.must(err, f.Close())
		for range 2 {
			s.restart(1)
			time.Sleep(time.Second)
			if got := s.observed(0).ScopeSession; got != (observe.Counts{Commits: 7, StaleRead: 3}) {
				s.t.Fatalf("the counts are %+v", got)
			}
			s.Stop(1)
		}
	})
}
