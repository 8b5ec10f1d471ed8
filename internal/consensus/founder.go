package consensus

import (
	"cmp"
	"context"
	"fmt"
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

// A cluster that spans hosts begins with node 0, the founder, as its only voter. A directory from that
// stage is a first disk. If a first disk could run Raft by itself, a copy of it that was put back later
// would lead a second cluster under the first one's name: it has no other voter to hear from.
//
// So a first disk counts as an empty one, and only a command to the running founder starts Raft on it.
// The command takes effect at once or not at all, and the node never stores it.

// Founder is the node that founds a cluster. There is only one, so two commands cannot found two.
const Founder cluster.NodeID = 0

// Errors of Found that no repeat would mend.
const (
	// ErrFounded means that the cluster exists already.
	ErrFounded rpc.Error = "the cluster has been founded already"
	// ErrOtherSettings means that the founder's first disk has other settings than the command.
	ErrOtherSettings rpc.Error = "readgate cluster init has chosen other settings for this cluster"
)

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
	genesis  *cluster.Map // of the first disk that the node started on, or nil
	obstacle error        // why the last command did not take effect
	askedAt  time.Time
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
		p.founder.genesis = start.cluster
		disk.Members, disk.Voters = nil, rejoin.VoterSet{}
	}
	return disk
}

// knowsOfCluster reports whether anything that the node holds, or has heard, shows the cluster to have been founded.
func (p *Peer) knowsOfCluster() bool {
	var held cluster.Report
	p.Holdings(&held)
	voters, last := p.rejoin.Voters(), p.Log.Standing().LastIndex
	return p.member != nil || p.hosts.Roster().Formed || p.rejoin.Behind() ||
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
	genesis := p.founder.genesis
	switch {
	case p.Self.ID != Founder:
		return ErrNotHeard
	case p.knowsOfCluster():
		return ErrFounded
	case genesis == nil && f.ByInit:
		return ErrOtherSettings // they were lost with the first disk
	case genesis == nil:
	case f.Chosen && f.Settings != genesis.Settings:
		return ErrOtherSettings
	default:
		f.Settings = genesis.Settings
	}
	if p.founder.obstacle, p.founder.askedAt = p.obstacleToFounding(f), time.Now(); p.founder.obstacle != nil {
		return p.founder.obstacle
	}
	if genesis == nil {
		//sim:probe founded on an empty disk
		first := cluster.Node{ID: Founder, Address: p.Self.Address, URL: p.Self.URL, Zone: p.Self.Zone, MemberID: cluster.NewMemberID(Founder, 0)}
		genesis = placement.Genesis([]cluster.Node{first}, cmp.Or(f.Partitions, cluster.MaxPartitions), f.Settings)
		genesis.Version = p.Self.Version
		if err := p.FoundPartitions(genesis); err != nil { // first, as no peer could make up for them
			p.Fatal(err)
			return err
		}
		Found(p.Log, Founder, genesis)
	}
	voters, err := committedVoters(p.Log)
	if err != nil {
		p.Fatal(err)
		return err
	}
	p.Logger.Info("founding the cluster", "replicas", genesis.Settings.Replicas)
	p.rejoin.Admit(voters.Of(Founder))
	p.rejoin.Learn(voters)
	p.sit()
	return nil
}

// callFounder tells a silent founder who leads, now and then. It was given no seeds, and may have lost its
// data before it had kept any. Once its vote has gone to another node, it gets no heartbeats either.
func (o *leaderState) callFounder() {
	const every = 2 * time.Second
	if n := o.current.Node(Founder); o.ticks%int(every/timing.RaftTick) == 0 && n != nil && n.MemberID == 0 && o.healthOf(Founder).Silent > every {
		o.sendHeartbeatReply(n, o.current.Epoch, nil)
	}
}

// obstacleToFounding returns why the cluster cannot be founded yet, or nil. All the nodes that it needs must be
// up. It then forms within seconds, so that no copies of disks are taken while it has some voters but not all.
func (p *Peer) obstacleToFounding(f *Founding) error {
	if heard := 1 + len(p.search.replies); heard < f.Settings.Replicas {
		return fmt.Errorf("%d of %d nodes are up", heard, f.Settings.Replicas)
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
	case p.founder.genesis == nil && !asked || p.knowsOfCluster():
		return nil
	case asked:
		return &Waiting{For: []cluster.NodeID{}, Reason: fmt.Sprintf("The cluster is about to be founded: %v.", p.founder.obstacle)}
	}
	return &Waiting{For: []cluster.NodeID{}, Command: command, Reason: "The directory of node 0 is from before the cluster was founded. " +
		"If the cluster has ever served, start its other nodes. If it is new, run: " + command}
}
