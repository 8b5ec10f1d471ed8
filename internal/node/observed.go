package node

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"readgate/internal/base/wait"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway/observe"
	"readgate/internal/net/rpc"
)

// observedTimeout is how long a node has to send its count of observed commits.
const observedTimeout = 2 * time.Second

// observedFile has the node's own count, as it was at most saveObservedEvery before its process ended.
const (
	observedFile      = "observed.json"
	saveObservedEvery = time.Second
)

// keepObserved takes up the count of the node's last process, and saves it as it changes, until ctx ends.
// The count decides nothing, so the node goes on without a file that it cannot read or write.
func (n *Node) keepObserved(ctx context.Context) {
	var encoded bytes.Buffer
	var saved observe.Report
	err := readInto(&encoded, n.cfg.FS, n.cfg.FS.PathJoin(n.cfg.Dir, observedFile))
	if err == nil {
		err = json.Unmarshal(encoded.Bytes(), &saved)
	}
	if err == nil {
		n.gateway.AddObserved(&saved)
	} else if !errors.Is(err, fs.ErrNotExist) {
		n.cfg.Logger.Warn("the commits that this node observed before its start are not counted", "error", err)
	}
	for running := true; running; {
		running = wait.For(ctx, saveObservedEvery)
		now := n.gateway.Observed()
		if now.Version == saved.Version && now.ScopeSession == saved.ScopeSession && now.ScopeCommit == saved.ScopeCommit {
			continue
		}
		content, _ := json.Marshal(now) // our own types always encode
		if err := writeFile(n.cfg.FS, n.cfg.Dir, observedFile, content); err != nil {
			n.cfg.Logger.Warn("cannot save the count of observed commits", "error", err)
		}
		saved = now
	}
}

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
