package replica

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/net/wire"
	"readgate/internal/storage/blob"
)

// recovery is how long a troubled replica fails.
const recovery = 100 * time.Millisecond

// amongReplicas returns a store that has no replica. Of the partition's, the first is silent.
// The others answer a kind of call: the second with failure until it has recovered.
func amongReplicas[M any, P message[M]](t *testing.T, replicas cluster.NodeID, kind rpc.Kind, failure error, answer func(incarnation uint64) wire.Message) *Store {
	net, began := memnet.New(1), time.Now()
	t.Cleanup(net.Close)
	m := &cluster.Map{Epoch: 1, Partitions: []cluster.Partition{{Incoming: cluster.NoNode}}}
	s := &Store{Config: Config{Directory: cluster.NewDirectory(time.Now)}}
	for id := range replicas + 1 {
		node := cluster.Node{ID: id, Address: fmt.Sprint(id), Incarnation: uint64(id)}
		m.Nodes = append(m.Nodes, node)
		endpoint := rpc.New(node.Address, net.Attach(node.Address))
		if id == 0 {
			s.RPC, s.Peer = endpoint, consensus.NewPeer(consensus.Config{RPC: endpoint})
		} else {
			m.Partitions[0].Replicas = append(m.Partitions[0].Replicas, id)
		}
		rpc.OnCallAsync[M, P](endpoint, kind, func(_ *M, reply func(wire.Message, error)) {
			if id == 2 && time.Since(began) < recovery {
				reply(nil, failure)
			} else if id > 1 {
				reply(answer(node.Incarnation), nil)
			}
		})
		endpoint.Start()
		t.Cleanup(func() { _ = endpoint.Close() })
	}
	s.Directory.Learn(cluster.Stamp{}, m)
	s.live.Store(new(replicaSet))
	return s
}

func TestReplicaThatFailedIsAskedAgainWhileAnotherIsSilent(t *testing.T) {
	for _, failure := range []error{ErrBehind, rpc.ErrUnreachable} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			s := amongReplicas[headQuery](t, 2, rpc.Heads, failure, func(uint64) wire.Message { return &Head{Version: 7} })
			head, err := s.Head(t.Context(), readgate.Subject{Name: "plan"}, Asker{}, 0)
			if err != nil || head.Version != 7 || time.Since(began) > recovery+2*minHedge {
				t.Errorf("%v: %+v, %v, after %v", failure, head, err, time.Since(began))
			}
		})
	}
}

func TestOnlyAHolderThatWasOutOfReachIsSoonSentABlobAgain(t *testing.T) {
	for failure, want := range map[error]time.Duration{rpc.ErrUnreachable: recovery, errLowDisk: stageTimeout} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			s := amongReplicas[staging](t, 3, rpc.Stage, failure, func(incarnation uint64) wire.Message { return &ack{incarnation} })
			incarnations, err := s.Stage(t.Context(), blob.ID{}, []byte("plan"))
			slices.Sort(incarnations)
			if took := time.Since(began); err != nil || !slices.Equal(incarnations, []uint64{2, 3}) || took < want || took > want+minHedge {
				t.Errorf("%v: %v, %v, after %v", failure, incarnations, err, took)
			}
		})
	}
}
