package consensus

import (
	"context"
	"fmt"
	"strings"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/core/rejoin"
	"readgate/internal/net/rpc"
)

// Errors of Vouch.
const (
	// ErrNotWaiting means that the node is not withholding its vote.
	ErrNotWaiting rpc.Error = "the node is not waiting for proof of its disk"
	// ErrNotHeard means that the node which was asked does not hear from the one that was named.
	ErrNotHeard rpc.Error = "the node is not running, or cannot be reached"
)

// Waiting says why the sequencer has no leader, as one node sees it.
type Waiting struct {
	// For lists the voters that the node does not hear from.
	For []cluster.NodeID `json:"for"`
	// Command, if set, is how an operator can vouch for the node's disk.
	Command string `json:"command,omitempty"`
	// Reason says the same in sentences.
	Reason string `json:"reason"`
}

// Waiting returns why the node has had no leader for a while, or nil.
func (p *Peer) Waiting() *Waiting { return p.waiting.Load() }

// reviewWait publishes what the node is waiting for, and logs each reason that lasts.
func (p *Peer) reviewWait() {
	if _, alive := p.Directory.Leader(); alive {
		p.search.led = time.Now()
	}
	var waiting *Waiting
	if time.Since(p.search.led) > timing.StragglerWait {
		waiting = explain(p.Self.ID, p.rejoin.Wait())
	}
	before := p.waiting.Swap(waiting)
	if waiting == nil || before == nil || before.Reason != waiting.Reason {
		p.search.waited = 0
	}
	const heartbeatsBeforeLogging = 5
	p.search.waited++
	if p.search.waited == heartbeatsBeforeLogging {
		p.Logger.Warn(waiting.Reason)
	}
}

func explain(self cluster.NodeID, wait rejoin.Wait) *Waiting {
	if len(wait.For) == 0 && !wait.Unproven {
		return nil
	}
	w := &Waiting{For: append([]cluster.NodeID{}, wait.For...)}
	var sentences []string
	if len(wait.For) > 0 {
		var names []string
		for _, id := range wait.For {
			names = append(names, fmt.Sprint("node ", id))
		}
		sentences = append(sentences, fmt.Sprintf("Node %d is waiting for %s.", self, strings.Join(names, " and ")))
	}
	if wait.Unproven {
		w.Command = fmt.Sprint("readgate cluster vouch ", self)
		if wait.Forgetful {
			sentences = append(sentences, fmt.Sprintf("The disk of node %d is empty or an older copy. To go on and lose any commit that the running nodes lack, run: %s", self, w.Command))
		} else {
			sentences = append(sentences, fmt.Sprintf("Node %d cannot prove that its disk is not an older copy. If you know that it is not, run: %s", self, w.Command))
		}
	}
	w.Reason = strings.Join(sentences, " ")
	return w
}

// Vouch gives an operator's word for a node's disk. The word holds for the node's present
// incarnation only, and only if that has no leader.
func (p *Peer) Vouch(ctx context.Context, id cluster.NodeID) error {
	found := make(chan string, 1)
	p.post(func() {
		if id == p.Self.ID {
			found <- p.Self.Address
		} else {
			found <- p.search.replies[id].address
		}
	})
	select {
	case address := <-found:
		if address == "" {
			return ErrNotHeard
		}
		return p.RPC.Call(ctx, time.Second, address, rpc.Vouch, &nodeRequest{id}, &rpc.None{})
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *Peer) onVouch(r *nodeRequest) error {
	if r.node != p.Self.ID {
		return ErrNotHeard
	}
	if _, alive := p.Directory.Leader(); alive {
		return ErrNotWaiting
	}
	needed := p.rejoin.Vouch()
	if !needed {
		return ErrNotWaiting
	}
	p.Logger.Warn("an operator has vouched for this disk")
	return nil
}
