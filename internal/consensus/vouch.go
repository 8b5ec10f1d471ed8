package consensus

import (
	"context"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

// Errors of Vouch.
const (
	// ErrNotWaiting means that the node is not withholding its vote.
	ErrNotWaiting rpc.Error = "the node is not waiting for proof of its disk"
	// ErrAwaitsLongerLog means that the node has all that a word for its disk can give it.
	ErrAwaitsLongerLog rpc.Error = "the node is waiting for a longer log than its own"
	// ErrNoLog means that the node has lost its log, and knows of no other voter that could send it one.
	ErrNoLog rpc.Error = "the only voter has no log"
	// ErrRivalled means that another host with the node's number is running.
	ErrRivalled rpc.Error = "another host has the node's number"
	// ErrNotHeard means that the node which was asked does not hear from the one that was named.
	ErrNotHeard rpc.Error = "the node is not running, or cannot be reached"
)

// A word is an operator's request to vouch for a node's disk.
type word struct {
	nodeRequest
	giveUp bool
}

func (w *word) Fields(c *wire.Codec) {
	w.nodeRequest.Fields(c)
	c.Bool(&w.giveUp)
}

// Vouched is a node's answer to an operator's word.
type Vouched struct {
	// Quarantine is set if the word is a loss: the cluster goes into quarantine when the node votes on it.
	Quarantine bool `json:"quarantine"`
}

// Fields implements wire.Message.
func (v *Vouched) Fields(c *wire.Codec) { c.Bool(&v.Quarantine) }

// GiveWord gives an operator's word for a node's disk. The word holds for the node's present incarnation only, and
// only if that has no leader that commits. With giveUp it also ends the node's wait for a log that is longer than its own.
func (p *Peer) GiveWord(ctx context.Context, id cluster.NodeID, giveUp bool) (Vouched, error) {
	var v Vouched
	if err := p.callNode(ctx, id, rpc.Vouch, &word{nodeRequest{id}, giveUp}, &v); err != nil {
		return Vouched{}, err
	}
	return v, nil
}

// callNode passes an operator's command to a node that this one hears from. It needs no leader and no map.
func (p *Peer) callNode(ctx context.Context, id cluster.NodeID, kind rpc.Kind, request, answer wire.Message) error {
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
		return p.RPC.CallIfWanted(ctx, time.Second, address, kind, request, answer)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *Peer) onVouch(r *word) (*Vouched, error) {
	if r.node != p.Self.ID {
		return nil, ErrNotHeard
	}
	if _, alive := p.Directory.Leader(); alive && p.logMoves() {
		return nil, ErrNotWaiting
	}
	loss := r.giveUp || p.vouchIsLoss()
	switch {
	case p.rivalled():
		return nil, ErrRivalled
	case p.lostOnlyLog():
		return nil, ErrNoLog
	case r.giveUp && p.rejoin.GiveUp():
		p.Logger.Warn("an operator has vouched for this disk, and given up any longer log")
	case p.rejoin.Vouch():
		p.Logger.Warn("an operator has vouched for this disk")
	case p.rejoin.Wait().Longer:
		return nil, ErrAwaitsLongerLog
	default:
		return nil, ErrNotWaiting
	}
	if loss {
		p.noteLoss()
	}
	return &Vouched{Quarantine: p.vouch.Member == p.rejoin.Voters().Of(p.Self.ID)}, nil
}
