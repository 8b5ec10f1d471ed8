package consensus

// A cluster that spans hosts begins with one voter, which has nobody to hear from. A copy of its
// directory from then, put back later, would lead a second cluster under the first one's name.
// So until a cluster has formed, its only voter does not run Raft before another node has called,
// and never if that node has more of the log than it has. It has nothing to serve meanwhile.

// awaitCallers notes whether the node is the only voter of a cluster that has not formed.
func (p *Peer) awaitCallers() error {
	if !p.soleVoter() {
		return nil
	}
	var start state
	snapshot, _ := p.Log.Snapshot() // it is in memory
	if err := start.decode(snapshot.GetData()); err != nil || start.cluster.Formed {
		return err
	}
	p.search.uncalled = true
	p.Directory.Learn(start.stamp, start.cluster)
	return nil
}

func (p *Peer) soleVoter() bool {
	own := p.rejoin.Voters()
	return len(own.Members) == 1 && len(own.Outgoing) == 0 && own.Of(p.Self.ID) != 0
}

// checkSoleVoter takes in a log index that a peer knows to have committed, by its log or its
// partitions. No peer can know of more than a sole voter has, unless that voter's disk is old.
func (p *Peer) checkSoleVoter(committed uint64) {
	if !p.soleVoter() || committed <= p.Log.Standing().LastIndex {
		return
	}
	if p.member != nil {
		p.vacate("other voters have joined since this disk was last used")
	}
	p.outdate()
}
