package node

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/gateway/observe"
	"readgate/internal/net/rpc"
)

// observedTimeout is how long a node has to send its count of observed commits.
const observedTimeout = 2 * time.Second

// Observed is what all the nodes have counted in observe mode.
type Observed struct {
	observe.Report
	// Missing lists the nodes that did not answer, and whose commits are left out.
	Missing []cluster.NodeID `json:"missing_nodes,omitzero"`
}

func (n *Node) answerObserved(context.Context, *rpc.None) (*opaque, error) {
	encoded, err := json.Marshal(n.gateway.Observed())
	return (*opaque)(&encoded), err
}

// Observed asks every node for its count, and adds them up.
func (n *Node) Observed(ctx context.Context) Observed {
	var (
		total   observe.Counter
		missing []cluster.NodeID
		mu      sync.Mutex
		calls   sync.WaitGroup
	)
	for _, peer := range n.directory.Map().AllNodes() {
		calls.Go(func() {
			var answer opaque
			var report observe.Report
			err := n.endpoint.Call(ctx, observedTimeout, peer.Address, rpc.Observed, &rpc.None{}, &answer)
			if err == nil && json.Unmarshal(answer, &report) == nil {
				total.Add(&report)
				return
			}
			mu.Lock()
			defer mu.Unlock()
			missing = append(missing, peer.ID)
		})
	}
	calls.Wait()
	slices.Sort(missing)
	return Observed{total.Report(), missing}
}
