// Package node puts one node together from its parts, on whatever disk and
// network it is given. The command and the simulator both run this.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/consensus"
	"readgate/internal/consensus/holder"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/gateway/turns"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
	"readgate/internal/replica"
	"readgate/internal/storage/arena"
	"readgate/internal/storage/meter"
	"readgate/internal/storage/pebbledb"
	"readgate/internal/storage/raftlog"
	"readgate/internal/storage/room"
	"readgate/internal/storage/tombstone"
)

// A Node is a running gateway, its share of the partitions and, if the map says
// so, a member of the sequencer.
type Node struct {
	cfg       Config
	self      cluster.Node
	directory *cluster.Directory
	log       *raftlog.Log
	endpoint  *rpc.Endpoint
	speaker   *speaker
	peer      *consensus.Peer
	sequencer *submit.Client
	bodies    *arena.Arena
	store     *replica.Store
	holder    *holder.Holder
	keeper    *turns.Keeper
	gateway   *gateway.Gateway
	surveys   errands
	rotations errands
	tokens    tokenCopies
	places    places
	culprits  Culprits
	written   *meter.FS
	room      *room.FS
	sealed    bool // by this process

	stopRules  func()
	rulesAgree atomic.Bool // the cluster is known to have the rules in cfg

	watch        watch
	wiper        wiper
	stopWatching context.CancelFunc
	watchers     sync.WaitGroup

	failOnce sync.Once
	failing  atomic.Bool
	failed   chan error
	broken   chan error // is also told, unless the fault is the files'
	// Close closes these, at its start and at its end.
	stopping, stopped chan struct{}
}

// Start opens the node's directory and starts it. It does not wait for the
// cluster; see Ready. If the directory's databases are damaged and peers
// have their data, they are set aside.
func Start(cfg Config) (*Node, error) {
	cfg.setDefaults()
	files := room.New(cfg.FS, cfg.Dir, cfg.Logger, cfg.GiveUp)
	cfg.FS = files
	n, err := openOrSetAside(cfg)
	if err != nil {
		files.Stop()
		return nil, err
	}
	n.room = files
	n.wiper.start(n)
	rpc.OnCall(n.endpoint, rpc.Tokens, n.answerRefresh)
	rpc.OnCall(n.endpoint, rpc.Consult, n.tokens.consultations.answer)
	rpc.OnCall(n.endpoint, rpc.Ping, answerPing)
	rpc.OnCall(n.endpoint, rpc.Ability, n.answerAbility)
	serveDemands(n.endpoint)
	n.places.serve(n)
	n.culprits.serve(n)
	rpc.OnCall(n.endpoint, rpc.Survey, n.surveys.answer)
	rpc.OnCall(n.endpoint, rpc.Rotation, n.rotations.answer)
	if cfg.Note != nil {
		n.peer.Note = cfg.Note()
	}
	if guarded, ok := cfg.Network.(transport.Guarded); ok {
		guarded.SetGuard(n.peer)
	}
	n.endpoint.Start()
	n.peer.Start()
	n.store.Start()
	n.holder.Start()
	n.stopRules = n.startRules()
	ctx, cancel := context.WithCancel(context.Background())
	n.stopWatching = cancel
	n.watchers.Go(func() { n.markOnceFormed(ctx) })
	n.watchers.Go(func() { n.sealOnceAllowed(ctx) })
	n.watchers.Go(func() { n.speaker.followMap(ctx) })
	n.watchers.Go(func() { n.keepWatch(ctx) })
	n.watchers.Go(func() { n.room.KeepReserve(ctx) })
	n.tendTrash(ctx)
	n.watchers.Go(func() { n.wiper.run(ctx, n) })
	n.watchers.Go(func() { n.migrateObserved(ctx) })
	return n, nil
}

// open gives up on a disk that fails, where Pebble would wait for it or for
// Close. The process should then exit, as after Failed.
func open(cfg Config) (*Node, error) {
	cfg.Dir = homeOf(cfg.FS, cfg.Dir)
	written := meter.New(cfg.FS, cfg.Dir)
	cfg.FS = written
	var opened struct {
		node *Node
		err  error
	}
	done, broken := make(chan struct{}), make(chan error, 1)
	go func() {
		defer close(done)
		opened.node, opened.err = assemble(cfg, broken)
	}()
	select {
	case <-done:
		if opened.err != nil {
			return nil, noteUnreadable(cfg.FS, cfg.Dir, opened.err)
		}
		opened.node.written = written
		return opened.node, nil
	case err := <-broken:
		return nil, err
	}
}

func assemble(cfg Config, broken chan error) (n *Node, err error) {
	n = &Node{
		cfg:       cfg,
		self:      cluster.Node{ID: cfg.ID, Address: cfg.Address, URL: cfg.URL, Zone: cfg.Zone, PreferMember: cfg.PreferMember, Host: cfg.Host, Version: cfg.Version, Incarnation: rand.Uint64() | 1},
		directory: cluster.NewDirectory(time.Now), endpoint: rpc.New(cfg.Address, cfg.Network),
		failed: make(chan error, 1), broken: broken, stopping: make(chan struct{}), stopped: make(chan struct{}),
	}
	env := pebbledb.Env{FS: cfg.FS, Dir: cfg.Dir, Logger: cfg.Logger, Fatal: n.fail, Stopping: n.stopping, Stopped: n.stopped}
	if cfg.ExitsOnFailure {
		env.Stopped = nil
	}
	version, err := claim(&cfg)
	if err == nil || pebbledb.Unreadable(err) { // or it may be another's
		err = cmp.Or(checkReadable(env), err)
	}
	if err != nil {
		return nil, err
	}
	if err := checkWhole(env); err != nil {
		return nil, err
	}
	n.directory.Speak(version)
	n.speaker = &speaker{&n.cfg, n.directory, n.fail, make(chan struct{}, 1)}
	n.endpoint.SetSpeaker(n.speaker)
	if n.bodies, err = arena.New(cfg.BodyBytes, cfg.PoisonsBodies); err != nil {
		return nil, err
	}
	if n.log, err = openLog(env, int(cfg.percent(logPercent))); err != nil {
		n.bodies.Close()
		return nil, err
	}
	if err := n.checkSeal(); err != nil {
		n.bodies.Close()
		return nil, errors.Join(err, n.log.Close())
	}
	n.peer = consensus.NewPeer(consensus.Config{
		Self: n.self, Seeds: cfg.Seeds, Log: n.log, RPC: n.endpoint, Directory: n.directory,
		Logger: cfg.Logger, Fatal: n.fail, Stalled: n.stalledFor,
		FoundPartitions: func(genesis *cluster.Map) error { return n.store.Found(genesis) },
		OutOfRoom:       func() bool { _, out := n.store.NoRoomForCommits.On(); return out },
		Answered:        func() readgate.Position { return n.sequencer.Answered() },
		Holdings: func(r *cluster.Report) {
			n.store.Holdings(r)
			n.holder.Holdings(r)
			r.Stalled = n.stalledFor()
			if cfg.StolenPercent != nil && n.directory.Version() >= 10 {
				r.StolenPercent = cfg.StolenPercent()
			}
		},
		OneHost: cfg.OneHost, NoteLasts: cfg.NoteLasts, KeptBars: cfg.KeptBars, Placement: cfg.Placement, WindowSize: cfg.WindowSize, LogBytes: cfg.LogBytes,
	})
	n.sequencer = submit.NewClient(cfg.ID, n.endpoint, n.directory)
	if err := n.openHolder(env); err != nil {
		n.sequencer.Stop()
		n.bodies.Close()
		return nil, errors.Join(err, n.log.Close())
	}
	n.store, err = replica.Open(replica.Config{
		Self: n.self, Env: env, RPC: n.endpoint, Directory: n.directory, Peer: n.peer, Sequencer: n.sequencer, Bodies: n.bodies,
		Budgets: replica.Budgets{
			MemoryBytes: cfg.percent(sessionPercent), DatabaseBytes: cfg.percent(databasePercent),
			SessionBytes: cfg.SessionBytes, HistoryBytes: cfg.AgelessHistoryBytes, MaxHistoryBytes: cfg.HistoryBytes, HistoryRetention: cfg.HistoryRetention,
			RecordBytes: cfg.recordBytes(), CheckpointEvery: cfg.CheckpointEvery, SegmentBytes: cfg.SegmentBytes,
		},
	})
	if err != nil {
		n.sequencer.Stop()
		n.bodies.Close()
		return nil, errors.Join(fmt.Errorf("%w: %w", errInDatabase, err), n.holder.Close(), n.log.Close())
	}
	n.keeper = turns.NewKeeper(n.endpoint, n.directory, cfg.ID)
	n.gateway = gateway.New(gateway.Config{
		Self: cfg.ID, RPC: n.endpoint, Directory: n.directory, Sequencer: n.sequencer, Partitions: n.store,
		ViewBytes: cfg.percent(viewPercent), LongViewBytes: cfg.percent(longViewPercent), MaxCheckedReads: cfg.MaxCheckedReads, MaxLoggedNameBytes: cfg.MaxLoggedNameBytes,
		Turns: turns.NewClient(n.endpoint, n.directory),
	})
	return n, nil
}

// fail cuts the node off at once, so that nothing it does next is heard of.
func (n *Node) fail(err error) {
	n.failOnce.Do(func() {
		n.endpoint.Mute()
		n.failing.Store(true)
		if errors.Is(err, pebbledb.ErrDamaged) {
			err = errors.Join(err, writeFile(n.cfg.FS, n.cfg.Dir, damageFile, []byte(err.Error())))
		}
		n.failed <- noteUnreadable(n.cfg.FS, n.cfg.Dir, err)
	})
	// The device may fail after damage was found, while the stores are being closed.
	if !errors.Is(err, pebbledb.ErrDamaged) {
		select {
		case n.broken <- err:
		default:
		}
	}
}

// Failed yields the error after which the node cannot go on. Its process should
// then exit, as in a crash.
func (n *Node) Failed() <-chan error { return n.failed }

// Left is closed if the node is removed from the cluster while it runs. It can then serve nobody.
func (n *Node) Left() <-chan struct{} { return n.peer.Left() }

// KnownBars returns the keys and numbers of others that the cluster no longer admits.
func (n *Node) KnownBars() cluster.Roster { return n.peer.KnownBars() }

// Gateway returns the node's gateway.
func (n *Node) Gateway() *gateway.Gateway { return n.gateway }

// Tombstones returns what the node has of them.
func (n *Node) Tombstones() tombstone.Usage { return n.store.TombstoneUsage() }

// Written returns the count of what the node has written to its disk.
func (n *Node) Written() *meter.FS { return n.written }

// Bodies returns the memory that holds shards' content, so that the process can size it.
func (n *Node) Bodies() *arena.Arena { return n.bodies }

// Remove asks the cluster to move everything off a node and forget it.
func (n *Node) Remove(ctx context.Context, id cluster.NodeID) error {
	// What the leader has been sent cannot be called back, so first see that it can be reached.
	if _, err := n.sequencer.Barrier(ctx); err != nil {
		return err
	}
	return n.peer.Remove(ctx, id)
}

// Advance takes a step in a restore.
func (n *Node) Advance(ctx context.Context, step consensus.RestoreStep) error {
	return n.peer.Advance(ctx, step)
}

// receiptsTimeout is how long a node that is about to stop tries to settle its reads.
const receiptsTimeout = 250 * time.Millisecond

// BeginStop tells the node's peers that it is about to stop. It goes on serving, but is no longer a witness. Call it before the listener closes.
func (n *Node) BeginStop() {
	n.Gateway().Arrivals().BeginStop()
	n.peer.BeginStop()
}

// HandOver prepares the node to stop. It sees its last receipts into the log, for
// want of which commits would be rejected, and passes on the sequencer's lead.
func (n *Node) HandOver(ctx context.Context) error {
	settling, cancel := context.WithTimeout(ctx, receiptsTimeout)
	defer cancel()
	_, _ = n.sequencer.Barrier(settling) // it is ordered after them; losing them is safe
	n.peer.HandOver(ctx)
	return ctx.Err()
}

// Close stops the node and closes its network. No request may be in progress.
// Like Start, it gives up on a disk that fails meanwhile.
func (n *Node) Close() error {
	n.room.Stop()
	if close(n.stopping); n.failing.Load() {
		close(n.stopped) // which frees the goroutines that met the failure
		return n.stop()
	}
	stopped := make(chan error, 1)
	go func() { stopped <- n.stop() }()
	select {
	case err := <-stopped:
		close(n.stopped)
		return err
	case err := <-n.broken:
		return err
	}
}

func (n *Node) stop() (err error) {
	n.stopRules()
	n.stopWatching()
	n.watchers.Wait()
	n.keeper.Stop()
	n.holder.Stop()
	n.store.Stop()
	n.sequencer.Stop()
	if n.peer.Stop(); !n.failing.Load() {
		n.peer.LeaveStopNote()
		err = n.renewSeal()
	}
	defer n.bodies.Close()
	return errors.Join(err, n.endpoint.Close(), n.holder.Close(), n.store.Close(), n.log.Close())
}
