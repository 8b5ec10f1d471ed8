package replica

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/replica/route/routetest"
)

func TestQuestionsThatMeetASlowMomentDoNotAllAskEachPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router := routetest.AmongReplicas[rpc.None](t, 3, rpc.Record, nil, nil)
		router.Local = func(int) bool { return false }
		s := &Store{Config: Config{Directory: router.Directory}, router: router}
		turns, recovery := semaphore.NewWeighted(recordTurns), time.Now().Add(time.Second)
		ofNode := func(_ string, wanted *cluster.PartitionSet) (int, *cluster.PartitionSet) {
			if time.Now().Before(recovery) {
				return 0, new(cluster.PartitionSet)
			}
			return wanted.Len(), wanted
		}
		var singly atomic.Int32
		ofPartition := func(context.Context, int) (int, error) {
			singly.Add(1)
			time.Sleep(time.Until(recovery))
			return 1, nil
		}
		var askers sync.WaitGroup
		for range 100 {
			askers.Go(func() {
				answers, err := askAll(t.Context(), s, turns, ofNode, ofPartition)
				covered := 0
				for _, n := range answers {
					covered += n
				}
				if err != nil || covered != 1 {
					t.Errorf("the one partition was covered %d times: %v", covered, err)
				}
			})
		}
		if askers.Wait(); singly.Load() != recordTurns {
			t.Errorf("%d of 100 questions went to single partitions, want %d", singly.Load(), recordTurns)
		}
	})
}
