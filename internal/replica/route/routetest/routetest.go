// Package routetest stands in for a partition's replicas, some of them in trouble.
package routetest

import (
	"fmt"
	"testing"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/net/wire"
	"readgate/internal/replica/route"
)

// Recovery is how long a troubled replica fails.
const Recovery = 100 * time.Millisecond

// AmongReplicas returns the router of a node that has no replica. Of the partition's, the first is silent.
// The others answer a kind of call: the second with failure until it has recovered.
func AmongReplicas[M any, P interface {
	*M
	wire.Message
}](t *testing.T, replicas cluster.NodeID, kind rpc.Kind, failure error, answer func(incarnation uint64) wire.Message) *route.Router {
	began := time.Now()
	return Among[M, P](t, replicas, kind, func(node cluster.Node, reply func(wire.Message, error)) {
		if node.ID == 2 && time.Since(began) < Recovery {
			reply(nil, failure)
		} else if node.ID > 1 {
			reply(answer(node.Incarnation), nil)
		}
	})
}

// Among is AmongReplicas for replicas that answer by a function.
func Among[M any, P interface {
	*M
	wire.Message
}](t *testing.T, replicas cluster.NodeID, kind rpc.Kind, serve func(node cluster.Node, reply func(wire.Message, error))) *route.Router {
	net := memnet.New(1)
	t.Cleanup(net.Close)
	m := &cluster.Map{Epoch: 1, Formed: true, Partitions: []cluster.Partition{{Incoming: cluster.NoNode}}}
	s := &route.Router{Directory: cluster.NewDirectory(time.Now), Silent: func() []cluster.NodeID { return nil }}
	for id := range replicas + 1 {
		node := cluster.Node{ID: id, Address: fmt.Sprint(id), Incarnation: uint64(id)}
		m.Nodes = append(m.Nodes, node)
		endpoint := rpc.New(node.Address, net.Attach(node.Address))
		if id == 0 {
			s.RPC = endpoint
		} else {
			m.Partitions[0].Replicas = append(m.Partitions[0].Replicas, id)
		}
		rpc.OnCallAsync[M, P](endpoint, kind, func(_ *M, reply func(wire.Message, error)) { serve(node, reply) })
		endpoint.Start()
		t.Cleanup(func() { _ = endpoint.Close() })
	}
	s.Directory.Learn(cluster.Stamp{}, m)
	return s
}
