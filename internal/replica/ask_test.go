package replica

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
	"readgate/internal/replica/route"
	"readgate/internal/replica/route/routetest"
)

func TestReplicaThatFailedIsAskedAgainWhileAnotherIsSilent(t *testing.T) {
	for _, failure := range []error{route.ErrBehind, rpc.ErrUnreachable} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			router := routetest.AmongReplicas[headQuery](t, 2, rpc.Heads, failure, func(uint64) wire.Message { return &Head{Version: 7} })
			s := &Store{Config: Config{Directory: router.Directory}, router: router}
			s.live.Store(new(replicaSet))
			head, err := s.Head(t.Context(), readgate.Subject{Name: "plan"}, Asker{}, 0)
			if err != nil || head.Version != 7 || time.Since(began) > routetest.Recovery+2*timing.MinHedge {
				t.Errorf("%v: %+v, %v, after %v", failure, head, err, time.Since(began))
			}
		})
	}
}

func TestAPartitionThatStaysOutOfReachIsAskedForLessOften(t *testing.T) {
	for _, away := range []time.Duration{50 * time.Millisecond, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			const replicas = 3
			began, looks := time.Now(), 0
			router := routetest.AmongReplicas[headQuery](t, replicas, rpc.Heads, nil, func(uint64) wire.Message { return &Head{Version: 7} })
			router.Silent = func() []cluster.NodeID {
				if looks++; time.Since(began) < away {
					return []cluster.NodeID{1, 2, 3}
				}
				return []cluster.NodeID{1, 2}
			}
			s := &Store{Config: Config{Directory: router.Directory}, router: router}
			s.live.Store(new(replicaSet))
			head, err := s.Head(t.Context(), readgate.Subject{Name: "plan"}, Asker{}, 0)
			if late := time.Since(began) - away; err != nil || head.Version != 7 || late > min(away/10, timing.MinHedge) {
				t.Errorf("after %v away: %+v, %v, late by %v", away, head, err, late)
			}
			if rounds := looks / replicas; rounds > 150 {
				t.Errorf("it tried %d times in %v", rounds, away)
			}
		})
	}
}

func TestReplicasThatAllLagAreNotBuriedInCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lag, requests = 2 * time.Second, 1000
		began, calls := time.Now(), new(atomic.Int64)
		router := routetest.Among[headQuery](t, 3, rpc.Heads, func(_ cluster.Node, reply func(wire.Message, error)) {
			if time.Since(began) >= lag {
				reply(&Head{Version: 7}, nil)
				return
			}
			calls.Add(1)
			reply(nil, route.ErrBehind)
		})
		s := &Store{Config: Config{Directory: router.Directory}, router: router}
		s.live.Store(new(replicaSet))
		var asking sync.WaitGroup
		for range requests {
			asking.Go(func() {
				if head, err := s.Head(t.Context(), readgate.Subject{Name: "plan"}, Asker{}, 0); err != nil || head.Version != 7 {
					t.Errorf("%+v, %v", head, err)
				}
			})
			time.Sleep(lag / requests)
		}
		asking.Wait()
		if late := time.Since(began) - lag; calls.Load() > 300 || late > 2*timing.MinHedge {
			t.Errorf("%d requests made %d calls in vain, and the last was late by %v", requests, calls.Load(), late)
		}
	})
}
