package consensus

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/core/rejoin"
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
			reason := fmt.Sprintf("Another host, at %s, has the number of node %d. Stop one of the two.", p.search.rival.Address, p.Self.ID)
			waiting = &Waiting{For: []cluster.NodeID{}, Reason: reason}
		}
	}
	if founding := p.awaitsFounding(); founding != nil && p.hosts.Listened() > timing.StragglerWait {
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
		switch {
		case wait.Forgetful:
			sentences = append(sentences, fmt.Sprintf("The disk of node %d is empty or an older copy. To go on and lose any commit that the running nodes lack, run: %s", self, w.Command))
		case wait.Copied:
			sentences = append(sentences, fmt.Sprintf("The files of node %d have been copied since it last ran on them.", self))
			fallthrough
		default:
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
