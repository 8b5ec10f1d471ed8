package consensus

import (
	"errors"
	"fmt"

	"readgate/internal/core/cluster"
	"readgate/internal/storage/raftlog"
)

// Two nodes' logs can differ only after commits were lost: an operator vouched for an old disk,
// a trusted disk was put back, or most disks were. Every heartbeat, reply and Raft message names
// a committed entry, which its receiver compares with its own log. If they differ it takes
// nothing from the message. The node whose history the cluster has left then stops.

// ErrDiverged stops a node that has commits which the rest of the cluster has lost. Its
// directory may be the only copy of them, so it is left as it is.
var ErrDiverged = errors.New("this node has commits that the cluster has gone on without, because an old disk was vouched for, or most disks were old; " +
	"keep its directory if you need them, and start it on an empty one")

// landmark returns the latest committed entry that the node knows. One that is no member has
// no log, but its replicas have applied the history of the members that it has heard from.
func (p *Peer) landmark() raftlog.Landmark {
	if own := p.Log.Standing().Committed; own.Index >= p.followed.Index {
		return own
	}
	return p.followed
}

// serving reports whether the node's side of the cluster is taking commits.
func (p *Peer) serving() bool {
	_, alive := p.Directory.Leader()
	return alive && p.Directory.Map() != nil
}

// diverged takes in that a peer has another history, and whether that one is being served.
func (p *Peer) diverged(peer cluster.NodeID, served bool) {
	//sim:probe logs found to differ
	if served {
		p.Fatal(fmt.Errorf("the log differs from node %d's: %w", peer, ErrDiverged))
		return
	}
	p.divergences.Do(func() {
		p.Logger.Error("ignoring a node whose log differs from this one's: commits have been lost", "peer", peer)
	})
}
