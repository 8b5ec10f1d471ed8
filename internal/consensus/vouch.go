package consensus

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/core/rejoin"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

// Errors of Vouch.
const (
	// ErrNotWaiting means that the node is not withholding its vote.
	ErrNotWaiting rpc.Error = "the node is not waiting for proof of its disk"
	// ErrAwaitsLongerLog means that the node has all that a word for its disk can give it.
	ErrAwaitsLongerLog rpc.Error = "the node is waiting for a longer log than its own"
	// ErrRivalled means that another host with the node's number is running.
	ErrRivalled rpc.Error = "another host has the node's number"
	// ErrNotHeard means that the node which was asked does not hear from the one that was named.
	ErrNotHeard rpc.Error = "the node is not running, or cannot be reached"
)

// Waiting says why the sequencer has no leader, as one node sees it.
type Waiting struct {
	// For lists the voters that the node does not hear from.
	For []cluster.NodeID `json:"for"`
	// Command, if set, is how an operator can vouch for the disk that the node waits for, which is usually its own.
	Command string `json:"command,omitempty"`
	// GiveUp is set if the node waits for a longer log than its own. It is how an operator can end that wait.
	GiveUp string `json:"give_up,omitempty"`
	// Quarantine is set if GiveUp, or Command for this node, would put the cluster in quarantine.
	Quarantine bool `json:"quarantine,omitempty"`
	// Reason says the same in sentences.
	Reason string `json:"reason"`
}

// Waiting returns why the node has had no leader for a while, or nil.
func (p *Peer) Waiting() *Waiting { return p.waiting.Load() }

// reviewWait publishes what the node is waiting for, and logs each reason that lasts.
func (p *Peer) reviewWait() {
	if _, alive := p.Directory.Leader(); alive && p.logMoves() {
		p.search.led = time.Now()
	}
	var waiting *Waiting
	if time.Since(p.search.led) > timing.StragglerWait {
		waiting = explain(p.Self.ID, p.rejoin.Wait(), p.stranger() || p.mappedElsewhere(&p.Self), p.newHosts(), p.unprovenPeers())
		p.warnOfLoss(waiting)
		if p.rivalled() {
			reason := fmt.Sprintf("Another host, at %s, has the number of node %d. Stop one of the two.", p.search.rival.address, p.Self.ID)
			waiting = &Waiting{For: []cluster.NodeID{}, Reason: reason}
		}
	}
	if founding := p.awaitsFounding(); founding != nil && time.Since(p.started) > timing.StragglerWait {
		waiting = founding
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

// newHosts returns the other voters' nodes that answer from another host than their own, without their member IDs.
func (p *Peer) newHosts() (hosts []cluster.Node) {
	for _, voter := range p.rejoin.Voters().Members {
		e, ok := p.search.replies[voter.Node()]
		if !ok || e.member == voter || slices.Contains(e.Kept, voter) {
			continue
		}
		if host := (cluster.Node{ID: e.From, Host: e.host, Address: e.address}); e.Stranger || p.mappedElsewhere(&host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// unprovenPeers returns the other voters that answer, and withhold their votes.
func (p *Peer) unprovenPeers() (nodes []cluster.NodeID) {
	for _, voter := range p.rejoin.Voters().Members {
		if e, ok := p.search.replies[voter.Node()]; ok && e.unproven {
			nodes = append(nodes, e.From)
		}
	}
	return nodes
}

func explain(self cluster.NodeID, wait rejoin.Wait, stranger bool, newHosts []cluster.Node, unproven []cluster.NodeID) *Waiting {
	if len(wait.For) == 0 && !wait.Unproven && len(newHosts)+len(unproven) == 0 {
		return nil
	}
	w := &Waiting{For: append([]cluster.NodeID{}, wait.For...)}
	var sentences []string
	if len(wait.For) > 0 {
		sentences = append(sentences, fmt.Sprintf("Node %d is waiting for %s.", self, nodesNamed(wait.For)))
	}
	if stranger && wait.Unproven && (len(wait.For) > 0 || wait.Forgetful) {
		sentences = append(sentences, fmt.Sprintf("Node %d was last on another host. Before you vouch for it, make sure that no other host has its number, or there may be two clusters.", self))
	}
	if wait.Unproven && wait.Deputy != 0 && slices.Contains(wait.For, wait.Deputy.Node()) {
		sentences = append(sentences, fmt.Sprintf("Node %d is its deputy. After a vouch, put no directory back from a copy until that node has returned or been replaced.", wait.Deputy.Node()))
	}
	if wait.InPair && wait.Unproven && wait.Forgetful && len(wait.For) == 0 {
		sentences = append(sentences, fmt.Sprintf("Node %d is one of a pair, and cannot tell whether the other is a host that was replaced. Make sure that it is not.", self))
	}
	if wait.Longer {
		w.GiveUp = fmt.Sprint("readgate cluster vouch ", self, " --give-up-longer-log")
		if len(wait.Holders) > 0 {
			w.Command = fmt.Sprint("readgate cluster vouch ", wait.Holders[0])
			sentences = append(sentences, fmt.Sprintf("Node %d votes only for a log as long as that of %s. If that disk is no older copy and its node asks for it, run: %s.",
				self, nodesNamed(wait.Holders), w.Command))
		} else {
			sentences = append(sentences, fmt.Sprintf("Node %d knows of a longer log than any that it hears from. Start the node that has it.", self))
		}
		sentences = append(sentences, "To go on and lose any commit that only that log has, run: "+w.GiveUp)
	} else if wait.Unproven {
		w.Command = fmt.Sprint("readgate cluster vouch ", self)
		if wait.Forgetful {
			sentences = append(sentences, fmt.Sprintf("The disk of node %d is empty or an older copy. To go on and lose any commit that the running nodes lack, run: %s", self, w.Command))
		} else {
			sentences = append(sentences, fmt.Sprintf("Node %d cannot prove that its disk is not an older copy. If you know that it is not, run: %s", self, w.Command))
		}
	} else {
		for _, n := range newHosts {
			sentences = append(sentences, fmt.Sprintf("Node %d answers from a new host, at %s, and may need a vouch: run readgate cluster status there.", n.ID, n.Address))
		}
		for _, id := range unproven {
			if !slices.ContainsFunc(newHosts, func(n cluster.Node) bool { return n.ID == id }) {
				sentences = append(sentences, fmt.Sprintf("Node %d has no proof of its disk. Read its own status, which says what to check before you run: readgate cluster vouch %[1]d", id))
			}
		}
	}
	w.Reason = strings.Join(sentences, " ")
	return w
}

func nodesNamed(ids []cluster.NodeID) string {
	var names []string
	for _, id := range ids {
		names = append(names, fmt.Sprint("node ", id))
	}
	return strings.Join(names, " and ")
}

// A word is an operator's, for a node's disk.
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
		return p.RPC.Call(ctx, time.Second, address, kind, request, answer)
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
