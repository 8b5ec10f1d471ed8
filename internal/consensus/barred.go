package consensus

import (
	"readgate/internal/consensus/hosts"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
)

// Bars implements transport.Guard.
func (p *Peer) Bars(key transport.Key) string { return p.hosts.Bars(key) }

// KnownBars returns the hosts that this process knows to be barred, for the next process's Config.KeptBars.
func (p *Peer) KnownBars() cluster.Roster { return p.hosts.KnownBars() }

// Barred implements transport.Guard.
func (p *Peer) Barred(reason string) {
	if rpc.Error(reason) != hosts.ErrShunned {
		p.post(func() { p.dismiss(rpc.Error(reason)) })
	}
}

// reviewKeptBars drops the kept bars once a leader commits. The roster then says who is barred.
func (p *Peer) reviewKeptBars() {
	if !p.hosts.KeepsBars() {
		return
	}
	led := p.leaderState() != nil && p.logMoves()
	for _, e := range p.search.replies {
		led = led || e.follows
	}
	if led {
		p.hosts.DropKeptBars()
	}
}

// enforceBars acts on a roster that has grown. What a barred host has said counts toward no proof.
func (p *Peer) enforceBars() {
	if reason := p.hosts.Barring(p.Self.ID, p.Self.Host); reason != "" {
		p.dismiss(reason)
	}
	for id, e := range p.search.replies {
		if p.hosts.Barring(id, e.host) != "" {
			delete(p.search.replies, id)
			p.rejoin.Miss(id)
		}
	}
}

// dismiss ends this process's part in the cluster. The removal of a node that was
// running is what its operator has asked for, and so is no failure.
func (p *Peer) dismiss(reason rpc.Error) {
	//sim:probe barred host dismissed
	if reason != hosts.ErrRemoved || !p.placed {
		p.Fatal(reason)
		return
	}
	p.leave.Do(func() {
		p.Logger.Info("this node has been removed from the cluster")
		close(p.left)
	})
}

// Left returns a channel that is closed if the node is removed while it runs. Its peers then refuse it.
func (p *Peer) Left() <-chan struct{} { return p.left }
