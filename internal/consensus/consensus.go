// Package consensus runs the sequencer on Raft.
//
// Every node has a Peer, which reports to the members and learns from them who
// leads and who holds what. A node that the map gives a member ID is also a member:
// it replicates the log, and while it leads it orders operations and maintains
// the map. One goroutine at a time runs all of that (baton.go), in three layers:
//
//	the peer    consensus.go, heartbeat.go, tenures.go, barred.go, rejoin.go, stop.go, founder.go, waiting.go, vouch.go, loss.go, diverge.go
//	the member  member.go, election.go, applied.go, overheard.go, voters.go, catchup.go
//	the leader  intake.go, leader.go, answerer.go, pace.go, lead.go, stall.go; controller.go for the map; cut.go and arrears.go for the log
//
// What runs on other goroutines has its own package. Package submit sends operations to the
// leader, in the messages of package protocol. Package sentset tells the leader which fetches
// were answered. Package feed follows what has committed. Package hosts decides which process speaks for a node,
// and package lateness which nodes are slow.
//
// Raft is safe only if members never forget, yet any start may be from an old or
// empty disk. So a node never votes on the word of its disk alone; see package rejoin and rejoin.go.
package consensus

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/base/watermark"
	"readgate/internal/consensus/feed"
	"readgate/internal/consensus/hosts"
	"readgate/internal/consensus/lateness"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/placement"
	"readgate/internal/core/rejoin"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
	"readgate/internal/storage/raftlog"
)

const (
	inboxMessages = 4096
)

// Config is what a Peer needs.
type Config struct {
	// Self is this node, without a member ID.
	Self cluster.Node
	// Seeds are addresses at which to look for the cluster.
	Seeds     []string
	Log       *raftlog.Log
	RPC       *rpc.Endpoint
	Directory *cluster.Directory
	Logger    *slog.Logger
	Fatal     func(error)
	// Holdings fills in what a report says about partitions.
	Holdings func(*cluster.Report)
	// FoundPartitions durably gives the node the empty partitions of a new cluster.
	FoundPartitions func(genesis *cluster.Map) error
	// Answered returns the position of the leader's latest answer to the node's gateway.
	Answered func() readgate.Position
	// Stalled returns how long the node's disk has not answered, or 0 if that is not long.
	Stalled func() time.Duration
	// OutOfRoom, if set, reports whether a disk that the cluster needs is about to fill.
	OutOfRoom func() bool

	// Note is raftlog.NoteBytes of memory that outlives the process but not the host's boot, or nil.
	Note []byte
	// NoteLasts is set if a clean stop passes the note on even to another boot or host.
	NoteLasts bool
	// OneHost is set if all the cluster's nodes run on this host, so that none can have been replaced by another host.
	OneHost bool
	// KeptBars is what KnownBars returned to an earlier process, which may have had another disk.
	KeptBars cluster.Roster

	Placement placement.Policy
	// WindowSize is about the number of shards whose last write the sequencer remembers.
	WindowSize int
	// LogBytes is how much log is kept for absent nodes. At twice that, which
	// means that partitions cannot save what they apply, operations are shed; but see arrears.go.
	LogBytes int64
}

// A Peer is one node's part in the cluster's consensus.
type Peer struct {
	Config
	// Any goroutine may use these. The fields further down belong to the one that has the baton.
	baton       baton
	register    registrar
	inbox       chan func()
	durable     durableQueue
	intake      intake
	answerer    *answerer
	feeds       *feed.Source
	committed   watermark.Mark // the log index applied here
	silent      atomic.Pointer[[]cluster.NodeID]
	lag         atomic.Bool  // see ReplicasLag
	backedUp    atomic.Bool  // see Strained
	copiedBytes atomic.Int64 // see copiedPieces
	bundled     atomic.Int64 // see fullestHolder
	voting      atomic.Bool
	counted     atomic.Bool
	waiting     atomic.Pointer[Waiting]
	running     context.Context // until Stop
	stop        context.CancelFunc
	goroutines  sync.WaitGroup

	offer    cluster.MemberID
	rejoin   *rejoin.State
	search   search
	founder  founderState
	silences silences
	meter    lateness.Meter
	board    lateness.Board
	hunger   hunger
	vouch    rejoin.Vouch    // the latest that was a loss; see loss.go
	member   *member         // set while it runs Raft
	hosts    *hosts.Register // whose roster and bars any goroutine may ask for
	stops    stops
	gaveWay  handover
	copying  *copying     // perhaps of an earlier term
	rosterOf *cluster.Map // the last map that has gone into the roster
	placed   bool         // a map has had this incarnation
	left     chan struct{}
	leave    sync.Once
	followed raftlog.Landmark // the latest that a leader has named
	heard    event.SentSets   // since it last led
	retiring bool             // it is shutting down and will not stand for election
	ticks    int
	// reportAfter is the count of pulses after which its next heartbeat is due.
	reportAfter int64

	strays, refusals, obstacles, divergences rate.Sometimes // for the log
}

// Found writes the log with which a founding member of a cluster starts.
func Found(log *raftlog.Log, self cluster.NodeID, genesis *cluster.Map) {
	var contacts []string
	conf := new(pb.ConfState)
	for _, n := range genesis.Nodes {
		if n.MemberID != 0 {
			conf.Voters, contacts = append(conf.Voters, uint64(n.MemberID)), append(contacts, n.Address)
		}
	}
	log.SetContacts(contacts)
	if memberID := genesis.Node(self).MemberID; memberID != 0 {
		log.TakeMemberID(memberID, genesis.Epoch, nil)
		snapshot := snapshotOf(GenesisIndex, 1, conf, state{stamp: cluster.Stamp{Position: genesis.Settings.Floor}, cluster: genesis})
		log.Append(snapshot, nil, &pb.HardState{Term: new(uint64(1)), Commit: new(GenesisIndex)}, func() {})
	}
}

// GenesisIndex is the log index at which a cluster starts, with every partition empty.
const GenesisIndex uint64 = 1

func snapshotOf(index, term uint64, conf *pb.ConfState, s state) *pb.Snapshot {
	return &pb.Snapshot{
		Data:     wire.Marshal(&s),
		Metadata: &pb.SnapshotMetadata{Index: &index, Term: &term, ConfState: pb.EnsureConfState(conf)},
	}
}

// NewPeer registers the peer's handlers. Call Start once the endpoint has started.
func NewPeer(cfg Config) *Peer {
	p := &Peer{
		Config: cfg, inbox: make(chan func(), inboxMessages), left: make(chan struct{}),
		hosts:    hosts.New(cfg.Self, cfg.Directory, cfg.Logger, cfg.Log.Roster(), cfg.KeptBars),
		refusals: rate.Sometimes{Interval: time.Minute}, obstacles: rate.Sometimes{Interval: time.Minute},
		strays: rate.Sometimes{Interval: time.Minute}, divergences: rate.Sometimes{Interval: time.Minute},
	}
	p.baton.free, p.baton.wake, p.baton.ticked = make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 1)
	p.stops = stops{heard: map[cluster.NodeID]time.Time{}, answers: map[cluster.NodeID]heard{}}
	p.founder.offers = map[cluster.NodeID]*cluster.Report{}
	p.silent.Store(new([]cluster.NodeID))
	rpc.OnNotice(p.RPC, rpc.Raft, func(from string, e *envelope) { p.bring(func() { p.onRaft(from, e) }) })
	rpc.OnNotice(p.RPC, rpc.Heartbeat, func(_ string, m *heartbeat) { p.bring(func() { p.onHeartbeat(m) }) })
	rpc.OnNotice(p.RPC, rpc.HeartbeatReply, func(from string, m *heartbeatReply) { p.bring(func() { p.onHeartbeatReply(from, m) }) })
	rpc.OnNotice(p.RPC, rpc.Refusal, func(_ string, r *refusal) { p.post(func() { p.onRefusal(r) }) })
	p.RPC.OnFrame(rpc.Submission, p.onSubmission)
	p.RPC.OnFrame(rpc.Parcel, p.onParcel)
	rpc.OnNotice(p.RPC, rpc.Report, p.register.onReport)
	rpc.OnCallAsync(p.RPC, rpc.Claim, p.register.onClaim)
	rpc.OnNotice(p.RPC, rpc.SentSet, p.onSentSets)
	onChange(p, rpc.Command, (*leaderState).onCommand)
	onChange(p, rpc.Advance, (*leaderState).onRestoreStep)
	onChange(p, rpc.Finalize, (*leaderState).onFinalization)
	onChange(p, rpc.Rules, (*leaderState).onRuleChange)
	rpc.OnCallAsync(p.RPC, rpc.Vouch, func(r *word, answer func(wire.Message, error)) {
		p.post(func() { answer(p.onVouch(r)) })
	})
	rpc.OnCallAsync(p.RPC, rpc.Found, func(f *Founding, answer func(wire.Message, error)) {
		p.post(func() { answer(&rpc.None{}, p.onFound(f)) })
	})
	p.feeds = feed.NewSource(feed.Config{
		Self: p.Self, Log: p.Log, RPC: p.RPC, Directory: p.Directory, Committed: &p.committed, Voting: p.Voting, Silent: p.Silent,
	})
	p.RPC.OnLost(func(peer string) {
		p.post(func() {
			if p.member != nil {
				p.member.onLost(peer)
			}
		})
	})
	return p
}

// Start runs the peer until Stop.
func (p *Peer) Start() {
	ctx, stop := context.WithCancel(context.Background())
	p.running, p.stop, p.offer = ctx, stop, cluster.NewMemberID(p.Self.ID, rand.Uint64())
	p.beginSearch()
	p.answerer = &answerer{rpc: p.RPC, batches: make(chan []*parcel, maxBatchesUnanswered), stopped: ctx.Done()}
	p.goroutines.Go(func() { p.answerer.run(ctx) })
	p.goroutines.Go(func() { p.baton.pulse(ctx) })
	p.goroutines.Go(func() { p.run(ctx) })
}

// Stop ends the peer's work.
func (p *Peer) Stop() {
	p.stop()
	p.goroutines.Wait()
}

func (p *Peer) tick() {
	if pulses := p.baton.pulses.Load(); pulses > p.reportAfter || p.meter.Overdue() {
		p.reportAfter = (pulses + timing.ReportTicks - 1) / timing.ReportTicks * timing.ReportTicks
		leader, _ := p.Directory.Leader()
		known := p.Directory.Map()
		p.board.Weigh(p.Directory.Stamp(), known != nil && known.Large())
		p.board.Review(leader.Node, p.Logger)
		p.sendHeartbeats()
		p.reviewWait()
		p.reviewQuarantine()
		if !p.copying.of(p.leaderState()) {
			p.copying.abandon()
			p.copying = nil
		}
		p.bundled.Store(p.leaderState().fullestHolder())
	}
	p.ticks++
	p.reviewMemberID()
	p.counted.Store(p.countable())
	p.reviewCopy()
	if p.member != nil {
		p.member.tick()
	}
}

// leaderState returns the leader's state if this node is ordering operations.
func (p *Peer) leaderState() *leaderState {
	if p.member == nil {
		return nil
	}
	return p.member.leaderState
}

// Feeds returns the node's access to the committed log.
func (p *Peer) Feeds() *feed.Source { return p.feeds }

// Voting reports whether the node has a vote in the sequencer, and the
// sequencer is not in the middle of replacing a member.
func (p *Peer) Voting() bool { return p.voting.Load() }

// Counted reports whether the sequencer has any vote that it needs from this
// node, so that it could lose another member.
func (p *Peer) Counted() bool { return p.counted.Load() }

// Silent returns the nodes from which the leader has not heard lately.
func (p *Peer) Silent() []cluster.NodeID { return *p.silent.Load() }
