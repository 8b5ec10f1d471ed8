package consensus

// A cluster that spans hosts begins with one voter, which has nobody to hear from. A copy of its
// directory from then, put back later, would lead a second cluster under the first one's name.
// So until a cluster has formed, its only voter does not run Raft before another node has called,
// and never if that node knows more of the cluster than it does. It has nothing to serve meanwhile.
// If a new node calls first, the two may elect a leader. That one forms no cluster once it has heard of the real one.

// awaitCallers notes whether the node is the only voter of a cluster that has not formed.
func (p *Peer) awaitCallers() error {
	//sim:plant second-founding true
	if !p.soleVoter() {
		return nil
	}
	var start state
	snapshot, _ := p.Log.Snapshot() // it is in memory
	if err := start.decode(snapshot.GetData()); err != nil || start.cluster.Formed {
		return err
	}
	p.search.founding, p.search.uncalled = true, true
	p.Directory.Learn(start.stamp, start.cluster)
	p.checkSoleVoter(0, p.roster.Load().Formed)
	return nil
}

// forming reports whether the cluster has yet to form, in the history that the node follows. A member
// goes by its own log too: on a founder's first disk, it may have learned the real cluster's map from a peer.
func (p *Peer) forming() bool {
	if m := p.member; m != nil && m.applied.cluster != nil && !m.applied.cluster.Formed {
		return true
	}
	known := p.Directory.Map()
	return known != nil && !known.Formed
}

func (p *Peer) soleVoter() bool {
	own := p.rejoin.Voters()
	return len(own.Members) == 1 && len(own.Outgoing) == 0 && own.Of(p.Self.ID) != 0
}

// checkSoleVoter takes in a log index that a peer knows to have committed, by its log or its
// partitions, and whether it knows the cluster to have formed. No peer can know of more than a
// sole voter does, unless that voter's disk is old.
func (p *Peer) checkSoleVoter(committed uint64, formed bool) {
	//sim:plant second-founding insert committed, formed = 0, false
	if !p.soleVoter() || committed <= p.Log.Standing().LastIndex && (!formed || !p.search.founding) {
		return
	}
	//sim:probe founder's first disk noticed
	if p.member != nil {
		p.vacate("other voters have joined since this disk was last used")
	}
	p.outdate()
}
