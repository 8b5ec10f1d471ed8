package consensus

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"readgate/internal/base/timing"
	"readgate/internal/consensus/hosts"
	"readgate/internal/core/cluster"
	"readgate/internal/core/rejoin"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
)

// A member runs Raft under one member ID. The peer's baton guards it.
type member struct {
	*Peer
	memberID    cluster.MemberID
	tenure      cluster.Tenure
	raft        *raft.RawNode
	storage     budgetedLog
	applied     *applied
	leaderState *leaderState // set while it leads and has applied all earlier terms

	// relieved is set once it has been a voter while there were no more voters than replicas. Any voter
	// that it was to replace has then gone.
	relieved bool
	// unbroken is set once it has, as a voter, seen an entry commit that came after lastAtStart.
	// It had every commit then, and its disk cannot have been replaced since.
	unbroken    bool
	lastAtStart uint64
	// answered is the tick at which each node last answered a heartbeat.
	answered     map[cluster.NodeID]int
	acknowledged acknowledgement // the last of new entries

	standIn   int       // ticks until it stands for election
	holdUntil time.Time // before which it does not
	election  uint64    // the latest term that it has entered without a leader
	yielded   bool      // it has left this round of pre-votes to a rival
	chosen    time.Time
	appended  time.Time // when a batch last reached its log, or it began to run
	lastLed   time.Time // when it last heard from a leader
	vigil     vigil
}

func newMember(p *Peer) (*member, error) {
	m := &member{
		Peer: p, memberID: p.Log.Standing().MemberID, storage: budgetedLog{Storage: p.Log}, answered: map[cluster.NodeID]int{},
		lastAtStart: p.Log.Standing().LastIndex,
		tenure:      p.rejoin.Tenure(), chosen: time.Now(), appended: time.Now(), standIn: 1 + rand.IntN(timing.RetrySpreadTicks),
	}
	snapshot, _ := p.Log.Snapshot() // it is in memory
	var err error
	if m.applied, err = restore(snapshot, &p.Config); err != nil {
		return nil, err
	}
	m.raft, err = raft.NewRawNode(&raft.Config{
		ID: uint64(m.memberID), Storage: &m.storage, Logger: raftLogger{p.Logger},
		ElectionTick: timing.LeaseTicks, HeartbeatTick: timing.HeartbeatTicks,
		MaxSizePerMsg: 1 << 20, MaxCommittedSizePerReady: 8 << 20,
		MaxInflightMsgs: 512, MaxInflightBytes: 16 << 20,
		AsyncStorageWrites: true, CheckQuorum: true, PreVote: true,
		DisableProposalForwarding: true, StepDownOnRemoval: true,
	})
	return m, err
}

// leader returns the member ID that this member follows, or 0.
func (m *member) leader() cluster.MemberID {
	status := m.raft.BasicStatus()
	if status.RaftState != raft.StateLeader && time.Since(m.lastLed) > lease {
		return 0
	}
	return cluster.MemberID(status.Lead)
}

// retired reports whether Raft can do without this member ID, which a map no longer grants.
func (m *member) retired(known *cluster.Map, granted cluster.MemberID) bool {
	if known == nil || known.Epoch < m.Log.Standing().Generation.Epoch || granted == m.memberID {
		return false
	}
	// A removed member may never be sent its own removal. A leader that the
	// directory hears from, and Raft does not, has gone on without it.
	_, alive := m.Directory.Leader()
	return alive && min(time.Since(m.lastLed), time.Since(m.chosen)) > 2*time.Second
}

// onRaft hands a message to Raft, unless this member has a reason to ignore it.
func (p *Peer) onRaft(from string, e *envelope) {
	msg := e.message
	sender := cluster.MemberID(msg.GetFrom()).Node()
	if p.Log.Contradicts(e.committed) || !p.admit(hosts.Speaker{Node: sender, Address: from, Tenure: e.tenure, MemberID: cluster.MemberID(msg.GetFrom()), Wants: true}) {
		return
	}
	p.extendRoster(cluster.Roster{Grants: e.grants, Losses: e.losses})
	p.Log.Remember(sender, e.generation)
	m := p.member
	if m == nil || cluster.MemberID(msg.GetTo()) != m.memberID {
		return
	}
	if !p.keepsPromises(msg) {
		return
	}
	switch msg.GetType() {
	case pb.MsgApp:
		if p.Log.DiskBehind() {
			return
		}
	case pb.MsgHeartbeat:
		if own := p.Log.Standing(); msg.GetTerm() >= own.Term && msg.GetCommit() > own.LastIndex {
			p.vacate("the leader has had acknowledgements that this disk does not bear out")
			p.outdate()
			return
		}
	case pb.MsgHeartbeatResp:
		// A node that wakes from a pause answers dozens, and Raft would send it the same entries for each.
		if m.answered[sender] == p.ticks {
			return
		}
		m.answered[sender] = p.ticks
	case pb.MsgPreVote:
		if m.raft.BasicStatus().RaftState == raft.StateCandidate && m.storingVote() {
			return // its consent would leave just as it wins, and depose it
		}
		if msg.GetTerm() > m.raft.BasicStatus().GetTerm() {
			if lead := m.leader(); lead != 0 && lead != m.memberID && !m.board.Laden() && m.vigil.agrees(time.Now(), m.lastLed, timing.PunctualGap) {
				m.standIn = 1 + m.giveUpEarly(lead)
			}
			m.makeWay(msg)
			m.onLost(from) // a leader that stands for election has stepped down
		}
	case pb.MsgPreVoteResp:
		if m.yielded && !msg.GetReject() {
			return
		}
	case pb.MsgTimeoutNow:
		if p.retiring {
			return
		}
	}
	m.receive(msg)
}

// keepsPromises is false for a message that asks the member to vote, for another or for
// itself, against a promise that its disk may have lost.
func (p *Peer) keepsPromises(msg *pb.Message) bool {
	switch msg.GetType() {
	case pb.MsgVote, pb.MsgPreVote:
		return p.rejoin.MayVoteFor(rejoin.Entry{Term: msg.GetLogTerm(), Index: msg.GetIndex()})
	case pb.MsgTimeoutNow:
		return !p.rejoin.Behind()
	default:
		return true
	}
}

// advance does all that Raft has asked for, and orders the waiting operations if it leads.
func (m *member) advance() {
	for {
		for _, msg := range m.durable.drain() {
			if cluster.MemberID(msg.GetTo()) == m.memberID {
				m.receive(msg)
			}
		}
		for m.raft.HasReady() {
			if err := m.handle(m.raft.Ready()); err != nil {
				m.fail(err)
				return
			}
		}
		m.reviewLeaderState()
		if m.leaderState != nil {
			m.leaderState.propose()
		} else {
			m.proposeQuarantine()
		}
		if !m.raft.HasReady() {
			m.storage.renew(m.applied.index)
			return
		}
	}
}

// fail stops the node, for a log that it cannot follow.
func (m *member) fail(err error) {
	m.Fatal(err)
	m.vacate(err.Error())
}

func (m *member) handle(ready raft.Ready) error {
	if ready.SoftState != nil {
		m.Logger.Debug("the member's role has changed", "role", ready.RaftState.String(), "term", m.raft.BasicStatus().GetTerm())
	}
	// Raft puts its messages to storage last: followers get a batch as early as they can.
	var requests []*pb.Message
	for _, msg := range ready.Messages {
		var err error
		switch msg.GetType() {
		case pb.MsgVote:
			// Raft would let it leave at once. A candidate could then win with no record of that
			// term on its disk, be killed, and win the same term again with other entries.
			//sim:plant vote-request-before-term insert m.send(msg)
			requests = append(requests, msg)
		case pb.MsgStorageAppend:
			msg.Responses = append(msg.Responses, requests...)
			err = m.store(msg)
		case pb.MsgStorageApply:
			err = m.apply(msg)
		default:
			m.send(msg)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// A promise is a message that may leave, or count here, only once a write is durable.
type promise struct {
	message *pb.Message
	address string
	haste   transport.Haste
}

// An acknowledgement is a follower's word that it has an entry. Raft would repeat that for each new commit index.
// The leader needs it again only if it has been lost, and so it is not repeated within its tick.
type acknowledgement struct {
	term, index uint64
	tick        int
}

// store appends to the log. Raft may read the entries back at once, and apply
// those that a majority has; but no vote, request for one or acknowledgement
// leaves, or counts here, until they are durable.
func (m *member) store(msg *pb.Message) error {
	hasData := func(e *pb.Entry) bool { return len(e.GetData()) > 0 }
	if slices.ContainsFunc(msg.GetEntries(), hasData) || !raft.IsEmptySnap(msg.GetSnapshot()) {
		m.appended = time.Now()
	}
	var visible *pb.Message
	var promises []promise
	news := len(msg.GetEntries()) > 0 || !raft.IsEmptySnap(msg.GetSnapshot())
	for _, r := range msg.GetResponses() {
		switch to := cluster.MemberID(r.GetTo()); {
		case r.GetType() == pb.MsgStorageAppendResp:
			visible = r
		case to == m.memberID:
			promises = append(promises, promise{message: r})
		case r.GetType() != pb.MsgAppResp || r.GetReject():
			promises = append(promises, promise{r, m.hosts.Address(to.Node()), transport.Now})
		case news:
			m.acknowledged = acknowledgement{r.GetTerm(), r.GetIndex(), m.ticks}
			promises = append(promises, promise{r, m.hosts.Address(to.Node()), transport.Now})
		case m.acknowledged != acknowledgement{r.GetTerm(), r.GetIndex(), m.ticks}:
			promises = append(promises, promise{r, m.hosts.Address(to.Node()), transport.Whenever})
		}
	}
	hard := &pb.HardState{Term: msg.Term, Vote: msg.Vote, Commit: msg.Commit}
	m.Log.Append(msg.GetSnapshot(), msg.GetEntries(), hard, func() {
		for _, p := range promises {
			if cluster.MemberID(p.message.GetTo()) == m.memberID {
				m.onDurable(p.message)
			} else {
				m.transmit(p.haste, p.address, p.message)
			}
		}
	})
	if !raft.IsEmptySnap(msg.GetSnapshot()) {
		var err error
		if m.applied, err = restore(msg.GetSnapshot(), &m.Config); err != nil {
			return err
		}
	}
	if visible == nil {
		return nil
	}
	return m.raft.Step(visible)
}

func (m *member) apply(msg *pb.Message) error {
	m.reviewLeaderState()
	// No verdict on these entries has left yet, so a request that has arrived by now does not follow from their answers.
	var unanswered time.Duration
	if m.leaderState != nil {
		unanswered = m.leaderState.logTime(time.Now()) - timing.DatingSlack
	}
	for _, e := range msg.GetEntries() {
		if err := m.applied.apply(e, m.raft, unanswered); err != nil {
			return fmt.Errorf("apply log entry %d: %w", e.GetIndex(), err)
		}
	}
	// A member that is catching up keeps no backlog, and one that has been elected is about to lend its windows.
	if n := len(m.applied.unobserved); n > maxUnobserved || n > 0 && m.raft.BasicStatus().RaftState == raft.StateLeader {
		if err := m.applied.observe(); err != nil {
			return err
		}
	}
	m.Directory.Learn(m.applied.stamp, m.applied.cluster)
	m.committed.Raise(m.applied.index)
	if m.leaderState != nil {
		m.leaderState.release()
	}
	if snapshot := m.applied.cutPoint(); snapshot != nil {
		m.Log.Compact(snapshot)
		m.applied.copied.dropThrough(snapshot.GetMetadata().GetIndex())
	}
	m.copiedBytes.Store(m.applied.copied.bytes)
	m.voting.Store(m.applied.votes(m.memberID))
	m.unbroken = m.unbroken || m.Voting() && !m.rejoin.Behind() && m.applied.index > m.lastAtStart && m.applied.term == m.raft.BasicStatus().GetTerm()
	if m.applied.confIndex > m.rejoin.Voters().At.Index {
		if voters := m.applied.voters(); !slices.Equal(voters, m.rejoin.Voters().Members) {
			m.Logger.Info("the sequencer's voters have changed", "voters", voters)
		}
		m.rejoin.Learn(m.applied.voterSet())
	}
	return m.step(msg.GetResponses())
}

func (m *member) step(messages []*pb.Message) error {
	for _, msg := range messages {
		if err := m.raft.Step(msg); err != nil {
			return err
		}
	}
	return nil
}

func (m *member) send(msg *pb.Message) {
	to := msg.GetTo()
	if msg.GetType() == pb.MsgSnap {
		//sim:probe snapshot sent
		// The snapshot is of the log's start, which may be from before the receiver
		// was added; Raft would ignore it. Naming it as a learner changes no majority.
		conf := msg.GetSnapshot().GetMetadata().GetConfState()
		if !slices.Contains(slices.Concat(conf.GetVoters(), conf.GetVotersOutgoing(), conf.GetLearners()), to) {
			conf.Learners = append(conf.Learners, to)
		}
		defer m.raft.ReportSnapshot(to, raft.SnapshotFinish) // if it is lost, Raft probes and sends another
	}
	if !m.transmit(m.hasteOf(msg), m.hosts.Address(cluster.MemberID(to).Node()), msg) {
		m.raft.ReportUnreachable(to)
	}
}

// hasteOf says when a Raft message should leave. In a busy cluster, one that only tells of
// a new commit index goes with the follower's verdicts or the next batch.
func (m *member) hasteOf(msg *pb.Message) transport.Haste {
	switch kind := msg.GetType(); {
	case kind == pb.MsgHeartbeat, kind == pb.MsgHeartbeatResp:
		return transport.Soon
	case kind == pb.MsgApp && len(msg.GetEntries()) == 0 && m.leaderState != nil && m.leaderState.busy:
		return transport.Soon
	default:
		return transport.Now
	}
}

// transmit may be called from any goroutine. It names the tenure in which the member began to
// run, since an acknowledgement that has waited for the disk may outlast that.
func (m *member) transmit(haste transport.Haste, address string, msg *pb.Message) bool {
	own, roster := m.Log.Standing(), m.hosts.Roster()
	return address != "" && m.RPC.NotifyWith(haste, address, rpc.Raft, &envelope{m.tenure, roster.Grants, roster.Losses, own.Generation, own.Committed, msg})
}

// reviewLeaderState opens the leader state once a new leader has applied an entry of its
// own term, and with it every earlier one; and closes it when the term is over.
func (m *member) reviewLeaderState() {
	status := m.raft.BasicStatus()
	leads := status.RaftState == raft.StateLeader
	if m.leaderState != nil && (!leads || status.GetTerm() != m.leaderState.term) {
		m.Logger.Info("no longer leading", "term", m.leaderState.term)
		m.applied.reclaimWindows()
		m.standIn = timing.TimeoutTicks + rand.IntN(timing.TimeoutSpreadTicks)
		if status.GetTerm() == m.leaderState.term {
			// It has lost its majority. Followers that still hear it would wait out
			// their timeout too; its standing for election tells them not to.
			m.standIn = 1
		}
		m.leaderState.closeRegister()
		m.leaderState = nil
	}
	if m.leaderState == nil && leads && m.applied.term == status.GetTerm() && !m.owesQuarantine() {
		if !m.applied.cluster.Formed {
			m.Fatal(errUnformed)
			return
		}
		m.Logger.Info("leading", "term", status.GetTerm())
		m.leaderState = openLeaderState(m)
		for _, n := range m.applied.cluster.Nodes {
			m.sendHeartbeatReply(&n, m.applied.cluster.Epoch-1, nil)
		}
	}
}
