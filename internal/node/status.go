package node

import (
	"slices"

	"readgate"
	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
	"readgate/internal/replica"
)

// Status is the cluster as one node knows it.
type Status struct {
	// Leader is the ID of the node that orders commits, or -1 if none is known.
	Leader   cluster.NodeID    `json:"leader"`
	Term     uint64            `json:"term"`
	Node     cluster.NodeID    `json:"node"`
	Position readgate.Position `json:"position"`
	Epoch    uint64            `json:"epoch"`
	Formed   bool              `json:"formed"`
	Replicas int               `json:"replicas"`
	// Version is the one that the cluster speaks, as far as this node knows.
	Version cluster.Version `json:"version"`
	// Restoring is set until a backup has been loaded, and Quarantine from then
	// until an operator lifts it.
	Restoring  bool `json:"restoring,omitempty"`
	Quarantine bool `json:"quarantine,omitempty"`
	// Settings are those that decide verdicts, as far as the cluster has stored them.
	Settings cluster.Choices `json:"settings"`
	// Waiting is set while the node knows why there is no leader, or none that commits.
	Waiting *consensus.Waiting `json:"waiting,omitempty"`
	// Reasons says what is wrong with this node, if anything.
	Reasons Reasons `json:"reasons,omitempty"`
	// AwaitedHolders is set while a bundle is out of reach. One of them must return.
	AwaitedHolders []cluster.NodeID `json:"awaited_holders,omitempty"`
	// Moving counts the partitions that are being copied to another node.
	Moving int       `json:"moving"`
	Nodes  []Summary `json:"nodes"`
	Groups []Group   `json:"groups,omitempty"`
	// Relay is the node through which this one submits, unless it submits straight to the leader.
	Relay *cluster.NodeID `json:"relay,omitempty"`
	Usage Usage           `json:"usage"`
	// Rebuild is set while this node is fetching what it lacks.
	Rebuild *replica.Rebuild `json:"rebuild,omitempty"`
}

// A Summary is one node of a Status.
type Summary struct {
	ID        cluster.NodeID `json:"id"`
	URL       string         `json:"url"`
	Address   string         `json:"address"`
	Zone      string         `json:"zone,omitempty"`
	Up        bool           `json:"up"`
	Sequencer bool           `json:"sequencer"`
	Leaving   bool           `json:"leaving,omitempty"`
	Drained   bool           `json:"drained,omitempty"`
	// Slow is set if it runs, but much more slowly than most. Up may then come and go.
	Slow bool `json:"slow,omitempty"`
	// Stopping is set from the start of a clean stop until the node is back.
	Stopping   bool `json:"stopping,omitempty"`
	Partitions int  `json:"partitions"`
	// LastHolder is set if it is down, and may have bodies that no node which is up has.
	LastHolder bool `json:"last_holder,omitempty"`
	// Version is the latest that it can speak, or could when it was last up.
	Version cluster.Version `json:"version,omitempty"`
}

// A Group is one group of a Status: the nodes that store some of the log's payloads.
type Group struct {
	ID      cluster.GroupID  `json:"id"`
	Holders []cluster.NodeID `json:"holders"`
	// Next is set while a holder is being replaced, and has the holders as they will be.
	Next []cluster.NodeID `json:"next,omitempty"`
	// Closed is set if it takes no new payloads, and only keeps those that the log still names.
	Closed bool `json:"closed,omitempty"`
}

// Usage is what the node that made a Status holds.
type Usage struct {
	Partitions    int               `json:"partitions"`
	Applied       readgate.Position `json:"applied"`
	LogBytes      int64             `json:"log_bytes"`
	DatabaseBytes int64             `json:"database_bytes"`
	BlobBytes     int64             `json:"blob_bytes"`
	SessionBytes  int64             `json:"session_bytes"`
	HistoryBytes  int64             `json:"history_bytes"`
	MissingBlobs  int               `json:"missing_blobs"`
	// CachedBytes is the memory that shards' content takes, and CacheLimitBytes the most that it may now.
	CachedBytes     int64 `json:"cached_bytes"`
	CacheLimitBytes int64 `json:"cache_limit_bytes"`
	// BundleBytes is the size of the files of its groups' bundles. It has yet to find or fetch MissingBundles.
	BundleBytes    int64 `json:"bundle_bytes"`
	MissingBundles int   `json:"missing_bundles"`
	// History says how far back its old versions go.
	History replica.Reach `json:"history"`
	// Record says the same of its part of the record of commits.
	Record replica.RecordUsage `json:"record"`
}

// Status returns what the node knows now, without asking any other.
func (n *Node) Status() Status {
	u, bundles := n.store.Usage(), n.holder.Usage()
	s := Status{
		Leader: cluster.NoNode, Node: n.self.ID, Version: n.directory.Version(), Position: n.directory.Stamp().Position, Reasons: n.Reasons(), Rebuild: n.store.Rebuild(),
		Usage: Usage{u.Partitions, u.Applied, n.log.DiskBytes(), u.DatabaseBytes, u.BlobBytes, u.SessionBytes, u.HistoryBytes, u.MissingBlobs, n.bodies.Bytes(), n.bodies.LimitBytes(), bundles.DiskBytes, bundles.Missing, u.History, n.store.RecordUsage()},
	}
	if unreached := n.peer.Feeds().Unreached(); unreached != nil {
		s.AwaitedHolders = unreached.Awaited
	}
	if leader, alive := n.directory.Leader(); alive {
		s.Leader, s.Term = leader.Node, leader.Term
	}
	if s.Leader == cluster.NoNode || s.Reasons.Has(NoProgress) {
		s.Waiting = n.peer.Waiting()
	}
	m := n.directory.Map()
	if m == nil {
		return s
	}
	s.Epoch, s.Formed, s.Replicas = m.Epoch, m.Formed, m.Settings.Replicas
	s.Restoring, s.Quarantine = m.Settings.Awaits != 0, m.Settings.Restored && m.Settings.Awaits == 0
	s.Settings, s.Relay = m.Settings.Stored(), n.relayIn(m)
	held := map[cluster.NodeID]int{}
	for _, p := range m.Partitions {
		for _, id := range p.Replicas {
			held[id]++
		}
		if p.Incoming != cluster.NoNode {
			s.Moving++
		}
	}
	for _, g := range m.Groups {
		shown := Group{ID: g.ID, Holders: g.Replicas, Closed: g.Closed}
		if g.Incoming != cluster.NoNode {
			shown.Next = g.Next()
		}
		s.Groups = append(s.Groups, shown)
	}
	for _, peer := range m.Nodes {
		if peer.ID == n.self.ID && n.hasLeft() { // it may be refused before it gets the map that says so
			continue
		}
		s.Nodes = append(s.Nodes, Summary{
			ID: peer.ID, URL: peer.URL, Address: peer.Address, Zone: peer.Zone,
			Up: !slices.Contains(n.peer.Silent(), peer.ID), Sequencer: peer.MemberID != 0, Leaving: peer.Leaving, Partitions: held[peer.ID],
			Slow: n.directory.Slow(peer.ID), Drained: peer.Drained(), Stopping: peer.Stopping, Version: peer.Version, LastHolder: m.LastHolder(peer.ID, n.peer.Silent()),
		})
	}
	return s
}

func (n *Node) hasLeft() bool {
	select {
	case <-n.Left():
		return true
	default:
		return false
	}
}

// ClusterID tells a node's cluster from others.
func ClusterID(n *Node) string { return n.cfg.ClusterID }
