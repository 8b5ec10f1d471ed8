package route_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
	"readgate/internal/replica/route/routetest"
)

func TestEverySlowPeerIsAskedLastForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := routetest.AmongReplicas[rpc.None](t, 3, rpc.Contents, nil, nil)
		usual := r.Sources(0, true)
		expect := func(when string, a, b, c int) {
			t.Helper()
			if got, want := r.Sources(0, true), []string{usual[a], usual[b], usual[c]}; !slices.Equal(got, want) {
				t.Errorf("%s, the order is %v, want %v", when, got, want)
			}
			time.Sleep(time.Millisecond)
		}
		r.Took(usual[0], timing.MinHedge)
		expect("after a prompt answer", 0, 1, 2)
		r.Took(usual[0], 2*timing.MinHedge)
		expect("after a slow one", 1, 2, 0)
		r.Failed(usual[1])
		expect("after the next has failed too", 2, 0, 1)
		time.Sleep(time.Second)
		expect("a second later", 0, 1, 2)

		for range 200 {
			r.Took(usual[1], 2*timing.MinHedge)
		}
		time.Sleep(time.Second)
		r.Took(usual[0], 2*timing.MinHedge)
		expect("where all answers are as slow", 0, 1, 2)
	})
}

func TestWhereAllLinksAreFullAQuestionIsPutOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked atomic.Int64
		r := routetest.Among[rpc.None](t, 3, rpc.View, func(_ cluster.Node, reply func(wire.Message, error)) {
			asked.Add(1)
			time.AfterFunc(200*time.Millisecond, func() { reply(new(rpc.None), nil) })
		})
		for range 100 {
			if asked.Store(0); r.Ask(t.Context(), rpc.View, new(rpc.None), 0, nil, new(rpc.None)) != nil {
				t.Fatal("there was no answer")
			}
		}
		if asked.Load() != 1 {
			t.Errorf("the last was put %d times", asked.Load())
		}
	})
}
