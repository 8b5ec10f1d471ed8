package staging

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/net/wire"
	"readgate/internal/replica/route/routetest"
	"readgate/internal/storage/blob"
)

func TestBlobIsSentAgainOnlyIfItWasLost(t *testing.T) {
	for name, test := range map[string]struct {
		lost, wantSent int32
		sync           time.Duration
	}{
		"a slow disk":  {0, 1, 10 * time.Second},
		"a lost frame": {1, 2, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			net := memnet.New(1)
			defer net.Close()
			gateway, holder := rpc.New("gateway", net.Attach("gateway")), rpc.New("holder", net.Attach("holder"))
			var sent atomic.Int32
			stored := time.Now().Add(test.sync)
			acknowledge := func(answer func(wire.Message, error)) {
				time.AfterFunc(time.Until(stored), func() { answer(&ack{1}, nil) })
			}
			rpc.OnCallAsync(holder, rpc.Stage, func(_ *Blob, answer func(wire.Message, error)) {
				if sent.Add(1) > test.lost {
					acknowledge(answer)
				}
			})
			rpc.OnCallAsync(holder, rpc.Staged, func(_ *blob.ID, answer func(wire.Message, error)) {
				if sent.Load() > test.lost {
					acknowledge(answer)
				} else {
					answer(nil, errNotStaged)
				}
			})
			for _, e := range []*rpc.Endpoint{gateway, holder} {
				e.Start()
				defer e.Close()
			}
			s := &Stager{Config: Config{Directory: cluster.NewDirectory(time.Now), RPC: gateway}}
			s.Directory.Learn(cluster.Stamp{}, &cluster.Map{
				Formed: true,
				Epoch:  1, Nodes: []cluster.Node{{Address: "holder", Incarnation: 1}},
				Partitions: []cluster.Partition{{Replicas: []cluster.NodeID{0}, Incoming: cluster.NoNode}},
			})
			if incarnations, err := s.Stage(t.Context(), blob.ID{}, []byte("plan")); err != nil || len(incarnations) != 1 || sent.Load() != test.wantSent {
				t.Errorf("%s: got %v, %v, having sent it %d times", name, incarnations, err, sent.Load())
			}
		})
	}
}

func TestOnlyAHolderThatWasOutOfReachIsSoonSentABlobAgain(t *testing.T) {
	for failure, want := range map[error]time.Duration{rpc.ErrUnreachable: routetest.Recovery, errLowDisk: stageTimeout} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			router := routetest.AmongReplicas[Blob](t, 3, rpc.Stage, failure, func(incarnation uint64) wire.Message { return &ack{incarnation} })
			s := &Stager{Config: Config{RPC: router.RPC, Directory: router.Directory}}
			incarnations, err := s.Stage(t.Context(), blob.ID{}, []byte("plan"))
			slices.Sort(incarnations)
			if took := time.Since(began); err != nil || !slices.Equal(incarnations, []uint64{2, 3}) || took < want || took > want+timing.MinHedge {
				t.Errorf("%v: %v, %v, after %v", failure, incarnations, err, took)
			}
		})
	}
}

func TestAnUploadEndsOnceThoughNobodyWaitsForIt(t *testing.T) {
	for name, test := range map[string]struct {
		patience time.Duration
		want     error
	}{
		"a majority in time": {time.Minute, nil},
		"given up":           {routetest.Recovery / 2, context.DeadlineExceeded},
	} {
		synctest.Test(t, func(t *testing.T) {
			router := routetest.AmongReplicas[Blob](t, 3, rpc.Stage, rpc.ErrUnreachable, func(incarnation uint64) wire.Message { return &ack{incarnation} })
			s := &Stager{Config: Config{RPC: router.RPC, Directory: router.Directory}}
			ctx, cancel := context.WithTimeout(t.Context(), test.patience)
			defer cancel()
			ends := make(chan error, 2)
			s.Start(ctx, blob.ID{}, []byte("plan"), func(_ []uint64, err error) { ends <- err })
			if len(ends) != 0 {
				t.Fatalf("%s: it ended without a majority: %v", name, <-ends)
			}
			time.Sleep(2 * time.Minute)
			if len(ends) != 1 {
				t.Fatalf("%s: it ended %d times", name, len(ends))
			}
			if err := <-ends; !errors.Is(err, test.want) {
				t.Errorf("%s: got %v", name, err)
			}
		})
	}
}
