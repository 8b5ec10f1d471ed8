package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/base/timing"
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
