package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/core/placement"
	"readgate/internal/core/rejoin"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

// A cluster that spans hosts is founded by all its first members together. On an operator's command node 0, the founder, makes the first
// map from the member IDs that they offer, stores it, and sends it to them. Each begins its own log and partitions from that map.
// So there is never a single voter, and a first member that is lost is like any other lost member.
//
// The command takes effect at once or not at all, and the node never stores it. An offer lasts only as long as its process,
// and is used once. So neither a copy of a disk nor a first map that comes late can found the cluster again.
//
// cluster init leaves the settings in a first disk: a directory whose log has a map with node 0 alone. That log is never
// run, counts as an empty one, and is dropped when the node takes or resumes a member ID.

// Founder is the node that founds a cluster. There is only one, so two commands cannot found two.
const Founder cluster.NodeID = 0

// Errors of Found that no repeat would mend.
const (
	// ErrFounded means that the cluster exists already.
	ErrFounded rpc.Error = "the cluster has been founded already"
	// ErrOtherSettings means that the founder's first disk has other settings than the command.
	ErrOtherSettings rpc.Error = "readgate cluster init has chosen other settings for this cluster"
)

// errUnformed stops the leader of a cluster that version 8 has founded with one node, and that never got its other members.
var errUnformed = errors.New("an earlier release began this cluster, which never formed and has no data; empty its nodes' data and their --note-dir, start them, and run readgate cluster found")

// A Founding is an operator's command to found a cluster.
type Founding struct {
	// Settings are the new cluster's, unless the founder has a first disk, which holds its own.
	// If they are Chosen, and not defaults, the two must agree.
	Settings cluster.Settings
	Chosen   bool
	// Partitions is 0 for cluster.MaxPartitions.
	Partitions int
	// ByInit is set if the command is that of cluster init, which has made the first disk and the cluster's secret.
	// No node can know of such a cluster, so the founder does not wait for word from each of its seeds.
	ByInit bool
}

// Fields implements wire.Message.
func (f *Founding) Fields(c *wire.Codec) {
	carrier := cluster.Map{Settings: f.Settings}
	if c.Nested(&carrier); c.Reading() {
		f.Settings = carrier.Settings
	}
	c.Bool(&f.Chosen)
	wire.Int(c, &f.Partitions)
	c.Bool(&f.ByInit)
}

// founderState is what the founder knows until it has had the command.
type founderState struct {
	firstDisk *cluster.Map                       // that of the first disk which the node has, or nil
	offers    map[cluster.NodeID]*cluster.Report // each node's latest
	obstacle  error                              // why the last command did not take effect
	askedAt   time.Time
}

// firstMembers returns the founder and, of the nodes that have replied, as many as the replicas need. Each has the member ID that it offers.
// The leader moves the votes later, if other nodes suit better.
func (f *founderState) firstMembers(replies map[cluster.NodeID]heard, replicas int) (nodes []cluster.Node) {
	for _, id := range slices.Sorted(maps.Keys(f.offers)) {
		r := f.offers[id]
		if e, ok := replies[id]; id == Founder || ok && e.Incarnation == r.Node.Incarnation {
			n := r.Node
			// A node's replicas wait for a map with its incarnation. They must not look for copies while it makes the first.
			n.MemberID, n.Incarnation = r.Offer, 0
			nodes = append(nodes, n)
		}
	}
	return nodes[:min(len(nodes), replicas)]
}

// discountFirstDisk returns a disk as package rejoin is to see it. A first disk keeps no member ID and knows no voters.
func (p *Peer) discountFirstDisk(disk rejoin.Disk) rejoin.Disk {
	//sim:plant second-founding true
	if voters := disk.Voters; len(voters.Members) != 1 || len(voters.Outgoing) > 0 || voters.Of(p.Self.ID) == 0 {
		return disk
	}
	var start state
	snapshot, _ := p.Log.Snapshot() // it is in memory
	if err := start.decode(snapshot.GetData()); err != nil {
		p.Fatal(err)
	} else if !start.cluster.Formed {
		p.founder.firstDisk = start.cluster
		disk.Members, disk.Voters = nil, rejoin.VoterSet{}
	}
	return disk
}

// dropFirstDisk comes before a node runs Raft, since the real log begins with another map at the same index.
// It reports false if the node has a first disk's log that is still being written.
func dropFirstDisk(p *Peer) bool {
	//sim:plant first-disk-under-the-log insert return true
	if p.founder.firstDisk != nil && p.Log.Discard(p.rejoin.Voters()) {
		p.founder.firstDisk = nil
	}
	return p.founder.firstDisk == nil
}

// hearOffer is for a founder that has no map. If it had stored the first, it may have stopped before it could send that.
// An old copy of its disk looks the same, so it takes the map up only for a node that is still making the offer which the map grants.
func hearOffer(p *Peer, r *cluster.Report) {
	p.founder.offers[r.Node.ID] = r
	if p.Log.Standing().LastIndex != GenesisIndex || !slices.Contains(p.rejoin.Voters().Members, r.Offer) {
		return
	}
	var start state
	snapshot, _ := p.Log.Snapshot() // it is in memory
	if err := start.decode(snapshot.GetData()); err != nil {
		p.Fatal(err)
		return
	}
	p.Directory.Learn(start.stamp, start.cluster)
}

// knowsOfCluster reports whether anything that the node holds, or has heard, shows the cluster to have been founded.
// A note of a log that had only its first map does not: every first disk has that much.
func (p *Peer) knowsOfCluster() bool {
	var held cluster.Report
	p.Holdings(&held)
	voters, last := p.rejoin.Voters(), p.Log.Standing().LastIndex
	return p.Directory.Map() != nil || p.hosts.Roster().Formed || p.rejoin.Claim().Bound.Last.Index > GenesisIndex ||
		len(voters.Members) > 1 || voters.At.Index > last || held.Durable > max(last, GenesisIndex)
}

// Found has the founder found the cluster now. Any error but ErrFounded and ErrOtherSettings says what is still missing.
func (p *Peer) Found(ctx context.Context, f Founding) error {
	if p.hosts.Roster().Formed {
		return ErrFounded
	}
	return p.callNode(ctx, Founder, rpc.Found, &f, &rpc.None{})
}

func (p *Peer) onFound(f *Founding) error {
	switch first := p.founder.firstDisk; {
	case p.Self.ID != Founder:
		return ErrNotHeard
	case p.knowsOfCluster():
		return ErrFounded
	case first == nil && f.ByInit:
		return ErrOtherSettings // they were lost with the first disk
	case first == nil:
	case f.Chosen && f.Settings != first.Settings:
		return ErrOtherSettings
	default:
		f.Settings, f.Partitions = first.Settings, len(first.Partitions)
	}
	p.founder.offers[Founder] = &cluster.Report{Node: p.Self, Offer: p.offer}
	members := p.founder.firstMembers(p.search.replies, f.Settings.Replicas)
	if p.founder.obstacle, p.founder.askedAt = p.obstacleToFounding(f, len(members)), time.Now(); p.founder.obstacle != nil {
		return p.founder.obstacle
	}
	genesis := placement.Genesis(members, cmp.Or(f.Partitions, cluster.MaxPartitions), f.Settings)
	if genesis.Version = p.Self.Version; p.founder.firstDisk != nil {
		genesis.Version = p.founder.firstDisk.Version
	}
	p.Logger.Info("founding the cluster", "replicas", genesis.Settings.Replicas)
	// The others can serve without the founder as soon as they have the map. So its own disk has it first,
	// or after a power cut it would obey a second command. The peer answers nobody meanwhile.
	if err := beginLog(p, genesis); err != nil {
		p.Fatal(err)
		return err
	}
	stored := make(chan struct{})
	p.Log.Append(nil, nil, nil, func() { close(stored) })
	select {
	case <-stored:
	case <-p.answerer.stopped:
		return ErrNotHeard
	}
	p.Directory.Learn(cluster.Stamp{Position: genesis.Settings.Floor}, genesis)
	p.sit()
	for _, n := range members[1:] {
		p.sendHeartbeatReply(&n, 0, nil)
	}
	return nil
}

// beginLog gives a first member its partitions and its log, under the member ID that the first map grants it.
func beginLog(p *Peer, genesis *cluster.Map) error {
	//sim:probe log begun by a first member
	if err := p.FoundPartitions(genesis); err != nil { // first, so that any voter has them
		return err
	}
	Found(p.Log, p.Self.ID, genesis) // which replaces a first disk's map in one write, so no power cut loses the settings
	p.founder.firstDisk = nil
	voters, err := committedVoters(p.Log)
	p.rejoin.Admit(voters.Of(p.Self.ID))
	p.rejoin.Learn(voters)
	return err
}

// callFounder tells a silent founder who leads, now and then. It was given no seeds, and may have lost its
// data before it had kept any. Once its vote has gone to another node, it gets no heartbeats either.
func (o *leaderState) callFounder() {
	const every = 2 * time.Second
	if n := o.current.Node(Founder); o.ticks%int(every/timing.RaftTick) == 0 && n != nil && n.MemberID == 0 && o.healthOf(Founder).Silent > every {
		o.sendHeartbeatReply(n, o.current.Epoch, nil)
	}
}

// obstacleToFounding returns why the cluster cannot be founded yet, with some first members up, or nil.
func (p *Peer) obstacleToFounding(f *Founding, up int) error {
	if up < f.Settings.Replicas {
		return fmt.Errorf("%d of %d nodes are up", up, f.Settings.Replicas)
	}
	silent := slices.DeleteFunc(slices.Clone(p.Seeds), func(seed string) bool { return seed == p.Self.Address })
	for _, e := range p.search.replies {
		silent = slices.DeleteFunc(silent, func(seed string) bool { return seed == e.address })
	}
	if len(silent) > 0 && !f.ByInit {
		return fmt.Errorf("no node with the address %s answers, and it may know of the cluster: start it, or take it out of the seeds of node 0", strings.Join(silent, " or "))
	}
	return nil
}

// lostOnlyLog reports whether the node is the only voter that it knows of, and has no log. A vouch would give it a vote, but nothing to lead with.
func (p *Peer) lostOnlyLog() bool {
	voters := p.rejoin.Voters()
	return len(voters.Members) == 1 && len(voters.Outgoing) == 0 && voters.Of(p.Self.ID) != 0 && p.Log.Standing().LastIndex == 0
}

// NoLogAdvice is what an operator can do about ErrNoLog.
const NoLogAdvice = "If the cluster has ever served, start its other nodes, or else restore a backup. " +
	"If it is new, stop all its nodes, empty their data and their --note-dir, start them, and run readgate cluster found."

// awaitsFounding says what a founder waits for, if it has lost the only log, or knows of no cluster and has a first disk or has just been commanded.
func (p *Peer) awaitsFounding() *Waiting {
	const command, repeatedWithin = "readgate cluster found", 2 * time.Second
	asked := p.founder.obstacle != nil && time.Since(p.founder.askedAt) < repeatedWithin
	switch {
	case p.lostOnlyLog():
		return &Waiting{For: []cluster.NodeID{}, Reason: fmt.Sprintf("Node %d has lost its log, and knows of no other voter. %s", p.Self.ID, NoLogAdvice)}
	case p.founder.firstDisk == nil && !asked || p.knowsOfCluster():
		return nil
	case asked:
		return &Waiting{For: []cluster.NodeID{}, Reason: fmt.Sprintf("The cluster is about to be founded: %v.", p.founder.obstacle)}
	}
	return &Waiting{For: []cluster.NodeID{}, Command: command, Reason: "The directory of node 0 is from before the cluster was founded. " +
		"If the cluster has ever served, start its other nodes. If it is new, run: " + command}
}
