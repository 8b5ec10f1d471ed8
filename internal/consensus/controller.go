package consensus

import (
	"cmp"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/core/placement"
	"readgate/internal/core/rejoin"
)

// reviewTicks lies between two looks at the cluster.
const reviewTicks = timing.ReportTicks / 2

// A controller is the part of the leader's state that looks after the cluster: it
// keeps the map true to the nodes, Raft true to the map, and the log short.
type controller struct {
	current *cluster.Map // in force at the end of the proposed log
	next    *cluster.Map // to go out with the next batch
	cut     uint64
	reports map[cluster.NodeID]received
	// born holds, for each node, an epoch by which the map had its present incarnation.
	born   map[cluster.NodeID]uint64
	chases map[cluster.NodeID]chase
	// closedBy holds, for each closed group, a log index after which no entry names a bundle of it.
	closedBy map[cluster.GroupID]uint64

	succession succession

	// lag is set while most replicas of some partition say that they lag.
	lag bool
	// backedUp counts the reviews in a row at which more than a batch of operations was waiting.
	backedUp int

	// These are for reviewDisk.
	diskBehindTicks int
	yielding        bool
}

type received struct {
	*cluster.Report
	at time.Time
}

func newController(current *cluster.Map) controller {
	s := controller{
		current: current, reports: map[cluster.NodeID]received{}, born: map[cluster.NodeID]uint64{},
		chases: map[cluster.NodeID]chase{}, closedBy: map[cluster.GroupID]uint64{},
	}
	for _, n := range current.Nodes {
		s.born[n.ID] = current.Epoch
	}
	return s
}

func (o *leaderState) hear(r *cluster.Report) {
	held := o.healthOf(r.Node.ID)
	if held.Report != nil {
		// A host whose disk has stalled still keeps a leader in office. So here it does not count as
		// silent: its place may go to another host only under a leader that lasts without it.
		held.Silent -= held.Report.Stalled
	}
	if !o.posthumous(r) && !o.tooOld(r) && !o.barsNeededVoter(r) && placement.Admits(o.current, held, r) {
		o.reports[r.Node.ID] = received{r, time.Now()}
	}
	if o.current.Node(r.Node.ID) != nil {
		return
	}
	if obstacle := placement.Obstacle(o.current, o.health(), r); obstacle != "" {
		o.obstacles.Do(func() {
			o.Logger.Warn("a node cannot join, because "+obstacle, "peer", r.Node.ID, "at", r.Node.Address)
		})
	}
}

// barsNeededVoter reports whether accepting a report would bar a voter that the others cannot
// commit without. That is so if it comes from a host with a new key, which runs no member ID. The
// map that replaces the old host would then wait in the log until that very host committed it.
func (o *leaderState) barsNeededVoter(r *cluster.Report) bool {
	n, voters := o.current.Node(r.Node.ID), o.applied.voters()
	voter := rejoin.MemberOf(r.Node.ID, voters)
	if n == nil || !otherKey(n, &r.Node) || voter == 0 || r.Node.MemberID != 0 {
		return false
	}
	majority := len(voters)/2 + 1
	others := slices.DeleteFunc(voters, func(s cluster.MemberID) bool { return s == voter })
	return o.runningAmong(others) < majority || !o.logMoves()
}

// posthumous reports whether r may be a delayed report of an earlier incarnation, whose
// acknowledgements must not come to count again. Incarnations are not ordered, but only
// a later one can have seen the map that has the present one.
func (s *controller) posthumous(r *cluster.Report) bool {
	n := cmp.Or(s.next, s.current).Node(r.Node.ID)
	return n != nil && n.Incarnation != 0 && n.Incarnation != r.Node.Incarnation && r.Epoch < s.born[n.ID]
}

func (o *leaderState) healthOf(id cluster.NodeID) cluster.Health {
	if r, ok := o.reports[id]; ok {
		return cluster.Health{Report: r.Report, Silent: time.Since(r.at) + r.Stalled, BehindCut: r.Durable < max(o.cut, o.applied.cut)}
	}
	return cluster.Health{Silent: o.unreportedFor(id)}
}

func (o *leaderState) health() map[cluster.NodeID]cluster.Health {
	health := make(map[cluster.NodeID]cluster.Health, len(o.current.Nodes))
	for _, n := range o.current.Nodes {
		health[n.ID] = o.healthOf(n.ID)
	}
	for id := range o.reports {
		health[id] = o.healthOf(id)
	}
	return health
}

// silent returns the nodes that others should not wait for. A new leader knows some
// from when it followed, and above all the leader whose silence got it elected.
func (o *leaderState) silent() (nodes []cluster.NodeID) {
	for _, n := range o.current.Nodes {
		health, last := o.healthOf(n.ID), o.hosts.Last(n.ID).At
		if health.Silent > timing.SilentAfter || health.Report == nil && !last.IsZero() && time.Since(last) > timing.LeaseTicks*timing.RaftTick {
			nodes = append(nodes, n.ID)
		}
	}
	return nodes
}

func (o *leaderState) tick() {
	if o.ticks%reviewTicks != 0 {
		return
	}
	o.lag = o.majorityLags()
	if o.backedUp++; o.waitingBytes <= maxBatchBytes {
		o.backedUp = 0
	}
	o.reviewLead()
	o.callFounder()
	if o.next != nil || o.current.Epoch != o.applied.cluster.Epoch {
		return // one change at a time, each on a committed map
	}
	//sim:plant early-cut insert o.cut = o.applied.index
	if o.reviewCut(); o.next != nil {
		return
	}
	// Placement goes by the map's version, which this node speaks only once its label has it.
	if !o.reconfigure() && !o.dropSpentGroup() && o.Directory.Version() >= o.current.Version {
		o.next = placement.Next(o.current, o.health(), o.applied.voters(), o.Placement)
	}
	for _, n := range o.next.AllNodes() {
		if was := o.current.Node(n.ID); was == nil || was.Incarnation != n.Incarnation {
			o.born[n.ID] = o.next.Epoch
		}
	}
}

// majorityLags reports whether most replicas of some partition say that they lag. It counts no node
// that is down or has yet to copy the partition, since waiting would not help those.
func (o *leaderState) majorityLags() bool {
	lagging := map[cluster.NodeID]*cluster.Report{}
	for id, r := range o.reports {
		if r.Lags && time.Since(r.at) < timing.SilentAfter {
			lagging[id] = r.Report
		}
	}
	for i := 0; len(lagging) > 0 && i < len(o.current.Partitions); i++ {
		replicas, behind := o.current.Partitions[i].Replicas, 0
		for _, id := range replicas {
			if r := lagging[id]; r != nil && r.Stored.Has(i) {
				behind++
			}
		}
		if 2*behind > len(replicas) {
			return true
		}
	}
	return false
}

// ReplicasLag reports whether the leader last said that most replicas of some partition are well behind the log.
func (p *Peer) ReplicasLag() bool { return p.lag.Load() }

// Strained reports whether the leader last said that the cluster is given more than its log or its replicas can take.
// A log that is only slow, as on slow disks, takes all that waits with each batch.
func Strained(p *Peer) bool { return p.lag.Load() || p.backedUp.Load() }

// reconfigure takes one step to make Raft's members those of the map. It reports
// whether the map should wait for that step.
func (o *leaderState) reconfigure() bool {
	status := o.raft.Status()
	propose := func(change pb.ConfChangeI) bool {
		// Raft turns it into an empty entry if another is pending, and it is tried again.
		_ = o.raft.ProposeConfChange(change)
		return true
	}
	change := func(kind pb.ConfChangeType, memberID uint64) bool {
		return propose(&pb.ConfChange{Type: &kind, NodeId: &memberID})
	}
	if !o.applied.grants(o.memberID) && o.handOver() {
		return true
	}
	for _, id := range o.applied.conf.GetLearners() {
		if !o.applied.grants(cluster.MemberID(id)) {
			return change(pb.ConfChangeRemoveNode, id)
		}
	}
	if third := excusedThird(o.current, o.applied.voters()); third != 0 && o.aVoterStops() && o.hasRun(third) {
		//sim:probe vote given back at a stop
		return propose(resize(pb.ConfChangeAddNode, third, len(o.applied.voters())))
	}
	for _, memberID := range o.applied.voters() {
		if memberID == o.memberID {
			continue
		}
		excused := o.shouldExcuse(memberID)
		if excused {
			if n := o.current.Node(memberID.Node()); n != nil && n.MemberID != 0 {
				if _, known := status.Progress[uint64(n.MemberID)]; !known {
					return change(pb.ConfChangeAddLearnerNode, uint64(n.MemberID)) // for hasRun
				}
			}
			//sim:probe absent voter excused
			o.Logger.Warn("going on without a voter that has long been silent; it cannot stand in for another until it has caught up", "peer", memberID.Node())
		}
		if excused || o.canSpare(memberID) {
			return propose(resize(pb.ConfChangeRemoveNode, memberID, len(o.applied.voters())))
		}
	}
	for _, n := range o.current.Nodes {
		progress, known := status.Progress[uint64(n.MemberID)]
		switch {
		case n.MemberID == 0, !placement.Live(o.healthOf(n.ID)):
		case !known:
			return change(pb.ConfChangeAddLearnerNode, uint64(n.MemberID))
		case progress.IsLearner && o.hosts.Running(n.MemberID) && !o.defersFourth(n.ID) && o.caughtUp(n.MemberID, progress.Match, status.GetCommit()):
			if r, ok := o.reports[n.ID]; ok && r.Node.MemberID == n.MemberID && canSwap(r.Report, o.applied.voters()) {
				return propose(promotion(r.Report, o.applied.voters()))
			}
		}
	}
	return false
}

// canSwap reports whether a node's new member ID can take the place of its old one. Between two voters it cannot if
// that takes joint consensus, which would need both of the node's IDs at once. The node resumes the old one instead.
func canSwap(r *cluster.Report, voters []cluster.MemberID) bool {
	old := rejoin.MemberOf(r.Node.ID, voters)
	return len(voters) > 2 || old == 0 || slices.Contains(r.Kept, old)
}

// promotion returns the change that makes a voter of the member ID that r reports, in
// place of any other of its node; see rejoin.go.
func promotion(r *cluster.Report, voters []cluster.MemberID) pb.ConfChangeI {
	memberID, old := uint64(r.Node.MemberID), rejoin.MemberOf(r.Node.ID, voters)
	if old == 0 {
		return resize(pb.ConfChangeAddNode, r.Node.MemberID, len(voters))
	}
	//sim:plant swap-beside-a-twin true
	if slices.Contains(r.Kept, old) {
		return &pb.ConfChange{Type: pb.ConfChangeAddNode.Enum(), NodeId: &memberID}
	}
	//sim:probe joint swap proposed
	return &pb.ConfChangeV2{Changes: []*pb.ConfChangeSingle{
		{Type: pb.ConfChangeAddNode.Enum(), NodeId: &memberID},
		{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(old))},
	}}
}

// resize returns the change that adds one voter to some number of them, or removes one.
func resize(kind pb.ConfChangeType, member cluster.MemberID, voters int) pb.ConfChangeI {
	after := voters + 1
	if kind == pb.ConfChangeRemoveNode {
		after = voters - 1
	}
	if !rejoin.NeedsJoint(voters, after) {
		return &pb.ConfChange{Type: &kind, NodeId: new(uint64(member))}
	}
	return &pb.ConfChangeV2{
		Transition: pb.ConfChangeTransitionJointImplicit.Enum(),
		Changes:    []*pb.ConfChangeSingle{{Type: &kind, NodeId: new(uint64(member))}},
	}
}

// shouldExcuse reports whether to remove a voter that has long been silent, and that no other node has replaced.
// A voter that restarts has to hear from all the others, which it cannot while the silent one is among them.
//
// Only an odd number of voters shrinks, so a commit is on as many disks as before: two of three
// become two of two. The price is that the absent node, once back, cannot stand in for one of
// the rest until they have made it a voter again.
//
// A voter that got its vote back at a clean stop had been silent for that long already, under an earlier leader.
func (o *leaderState) shouldExcuse(voter cluster.MemberID) bool {
	silent := o.healthOf(voter.Node()).Silent >= o.excuseAfter() || voter == o.recalledInVain()
	return silent && !o.aVoterStops() && o.mayExcuse() && o.majorityRunsWithout(voter)
}

func (p *Peer) excuseAfter() time.Duration {
	return cmp.Or(p.Placement.ExcuseAfter, placement.DefaultExcuseAfter)
}

func (o *leaderState) mayExcuse() bool {
	voters := len(o.applied.voters())
	return voters == o.current.Settings.Replicas && voters%2 == 1
}

// canSpare reports whether a voter's node is to have no member ID, and the others would
// be enough, with a majority running. With fewer, the loss of one disk could leave
// them without a majority for good.
func (o *leaderState) canSpare(memberID cluster.MemberID) bool {
	if n := o.current.Node(memberID.Node()); n != nil && n.MemberID != 0 || len(o.applied.voters()) <= o.current.Settings.Replicas {
		return false
	}
	return o.majorityRunsWithout(memberID)
}

// majorityRunsWithout counts no voter whose disk has stalled. It is false while nothing commits, since
// a change would then wait in the log, until the return of the very voter that it removes.
func (o *leaderState) majorityRunsWithout(memberID cluster.MemberID) bool {
	left := slices.DeleteFunc(o.applied.voters(), func(s cluster.MemberID) bool { return s == memberID })
	return o.runningAmong(left) > len(left)/2 && o.logMoves()
}

func (o *leaderState) runningAmong(voters []cluster.MemberID) (running int) {
	for _, s := range voters {
		if (s == o.memberID || o.hosts.Running(s)) && placement.Live(o.healthOf(s.Node())) {
			running++
		}
	}
	return running
}

// amend returns the map that goes out with the next batch, for an operator's change.
func (o *leaderState) amend() *cluster.Map {
	if o.next == nil {
		o.next = o.current.Clone()
		o.next.Epoch++
	}
	return o.next
}
