package partition

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/cluster"
	"readgate/internal/consensus"
	"readgate/internal/rpc"
	"readgate/internal/transport/memnet"
)

func TestReplicaThatWasBehindIsAskedAgainWhileAnotherIsSilent(t *testing.T) {
	const catchingUp = 100 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		net, began := memnet.New(1), time.Now()
		defer net.Close()
		m := &cluster.Map{Epoch: 1, Partitions: []cluster.Partition{{Replicas: []cluster.NodeID{1, 2}}}}
		var endpoints []*rpc.Endpoint
		for id := range cluster.NodeID(3) {
			m.Nodes = append(m.Nodes, cluster.Node{ID: id, Address: fmt.Sprint(id)})
			endpoints = append(endpoints, rpc.New(fmt.Sprint(id), net.Attach(fmt.Sprint(id))))
		}
		rpc.OnCall(endpoints[2], rpc.Heads, func(context.Context, *headQuery) (*Head, error) {
			if time.Since(began) < catchingUp {
				return nil, ErrBehind
			}
			return &Head{Version: 7}, nil
		})
		s := &Store{Config: Config{RPC: endpoints[0], Directory: cluster.NewDirectory()}}
		s.Peer = consensus.NewPeer(consensus.Config{RPC: s.RPC})
		s.Directory.Learn(cluster.Stamp{}, m)
		s.live.Store(new(replicaSet))
		for _, e := range endpoints {
			e.Start()
			defer e.Close()
		}
		head, err := s.Head(t.Context(), readgate.Subject{Name: "plan"}, "", 0)
		if err != nil || head.Version != 7 || time.Since(began) > catchingUp+2*minHedge {
			t.Errorf("%+v, %v, after %v", head, err, time.Since(began))
		}
	})
}
