// Package admission decides which requests a node works on now, which wait, and which it refuses.
//
// A node that starts every request as it arrives collapses under overload: all of them slow
// down together until none meets its deadline, and heartbeats wait behind them for a core.
// A limit on their number does not help, since one request can cost a million times more
// than another. So each request carries a [Pass], which is charged for what it really takes,
// from these pools:
//
//	pool     bounds                                          when it is empty
//	present  the memory of requests and their small bodies   a request is refused
//	buffers  the memory of large uploads and answers         a request waits
//	work     the work in progress                            a request waits
//
// There is a pool of work for each of three sizes of request, so that none waits behind one
// that costs a hundred times more. Space in the log cannot be given back, so a session that
// takes much more of it than it sent pays with time: see [Pass.Logged].
//
// A limit on requests is not enough either. If all agents may begin attempts, each attempt is slow, and its reads
// go stale. So the attempts that have begun go first, and new ones wait: see places.go, gate.go and window.go.
//
// These invariants hold:
//
//   - No session holds more than its share of a pool, or else it holds just one charge.
//   - Token holders that wait are served equally. Of one holder's usual requests, those that
//     continue an attempt go before those that start one, but do not starve them: see [gate].
//   - A usual request is refused for delay only near its deadline. A costlier one is refused at once if its
//     queue has stood for a while, and at the speed that it moves would take longer than Config.MaxWait.
//     A burst or a stall of the cluster, such as a failover, thus causes waits and no refusals. The exceptions
//     are a burst of large bodies, or of one session's costly requests: see [Pass.HoldUpload] and sessionTurn.
//   - Requests that wait for their clients hold at most half of present: see [Controller.BeginStall].
//   - So do those that are held for turns: see [Pass.BeginTurnHold]. Those with no pass yet have as much: see [Controller.BeginUnidentified].
//   - Waits cannot form a cycle. A request that waits for the usual work holds none of any size,
//     and one that holds buffers never waits for more.
//
// While a pool has room, a charge is a few atomic operations on lines that are its session's or its core's, with no allocation or timer.
// A few hundred requests a second take a lock as they end, to measure the node's speed.
package admission

import (
	"cmp"
	"hash/maphash"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"readgate"
)

// Work is measured in bytes: a unit is what it takes to receive, replicate and store one
// byte of a shard, which is about 10 ns of a core. These are the costs of other things.
const (
	ReadWork   = 4 << 10  // of any request
	CommitWork = 16 << 10 // of a commit, besides its content
	// ItemWork is for each name or read that a request goes through.
	ItemWork = 128
	// CopyWork is for each read that a fork or a join copies, which goes through the log and is applied by every replica.
	CopyWork = 3 * ItemWork
	// EventWork is for each event that a commit adds to the log, and so to every replica's index.
	EventWork = 1 << 10

	// FreeReads is how many reads a commit's basic charge covers.
	FreeReads = CommitWork / ItemWork
)

// The sizes of request, as indexes of Controller.work.
const (
	light = iota
	medium
	heavy
	sizes
)

func sizeOf(cost int) int {
	switch {
	case cost <= maxLightWork:
		return light
	case cost <= maxMediumWork:
		return medium
	default:
		return heavy
	}
}

// WithReads adds to a commit's cost that of so many of its session's reads, beyond FreeReads.
//
// A usual commit stays one unless they are thousands. They cost only while its session is in no cache, as after a fault.
// It would then leave the gate just when the gate has to hold newcomers back for it, and could be refused with its view in hand.
func WithReads(cost, reads int) int {
	if cost <= maxLightWork && reads <= maxUsualReads {
		return min(cost+reads*ItemWork, maxLightWork)
	}
	return cost + reads*ItemWork
}

// ReadBytes is the memory that a commit keeps for each of its session's reads.
const ReadBytes = 128

// SmallBytes is the most content that a request may have in memory without first calling Hold.
const SmallBytes = 64 << 10

const (
	// requestBytes is the memory of a request's stack and buffers.
	requestBytes = 32 << 10
	// maxLightWork is the most that a usual request costs.
	maxLightWork  = CommitWork + SmallBytes
	maxUsualReads = 2048
	// The light work in progress is enough to keep the cores busy while most of it waits for
	// disks and peers, and yet is done in a small part of the time that sets off an election.
	lightWorkPerCore, minLightWork, maxLightWorkInAll = 2 << 20, 8 << 20, 32 << 20
	// maxMediumWork is the most that a long document, a listing or a wide commit costs.
	maxMediumWork, mediumWork = 1 << 20, 8 << 20
	// apartMediumWork is the room for that on a gateway of a large cluster, for each of up to apartCores.
	// It lets a core have 60 commits of sessions with 1,000 reads, which mostly wait for other nodes.
	apartMediumWork, apartCores = 8 << 20, 8
	// heavyWork is two of the largest shards. More would only queue at the disks, ahead of small commits.
	heavyWork = 2 * readgate.MaxShardBytes

	// A session's burst of such costly requests is not queued whole, or most would be refused
	// only after a long wait. Its share is assumed to take sessionTurn, so 15 shares may queue.
	sessionTurn = 100 * time.Millisecond

	// assumedTransferRate is the bytes a second of large bodies that a node is taken to move, until that has been measured.
	assumedTransferRate = 384 << 20

	// sessionSlots is the number of accounts for the sessions that have requests on the node; see slots.go.
	sessionSlots = 1 << 14
)

// The defaults for a Config.
const (
	DefaultMemoryBytes = 1 << 30
	DefaultMaxWait     = 1500 * time.Millisecond
)

// Config is what a Controller is made from. A zero field means its default.
type Config struct {
	// MemoryBytes is the node's memory, of which requests get three eighths at most.
	MemoryBytes int64
	// Cores is the number of cores that the node may use.
	Cores int
	// Connections is how many agents the node can have connected.
	Connections int
	// MaxWait is the longest wait that is worth starting.
	MaxWait time.Duration
	// Serving reports whether the cluster has a leader. While it has none, load is not why requests wait.
	Serving func() bool
	// Apart, if it is set, reports whether the cluster is so large that its sequencer has other machines.
	Apart func() bool
	// Saturated, if it is set, reports whether the cores that the node may use have no time to spare.
	Saturated func() bool
	// Lagging, if it is set, reports whether the log has fallen behind its gateways, or the replicas behind the log.
	Lagging func() bool
	// Peers, if it is set, carries places between nodes.
	Peers Peers
}

// A Controller admits the requests of one node. It is safe for concurrent use.
type Controller struct {
	cfg              Config
	present, buffers pool
	work             [sizes]pool
	// heldBuffers is what has been granted. The pool's demand also counts a request that is only asking.
	heldBuffers atomic.Int64

	seed  maphash.Seed
	slots slots
	// shares has the demand on each pool of the session in each slot, in one line of memory.
	shares *[sessionSlots][8]atomic.Int64
	places places
	gossip gossip
	// reads holds the mark of each session that was last seen to have many reads, and their number.
	reads  [sessionSlots]atomic.Uint64
	debts  debts
	stalls stalls
	turns  heldForTurns

	unidentified stalls
}

// New returns a controller with nothing charged.
func New(cfg Config) *Controller {
	cfg.MemoryBytes = cmp.Or(cfg.MemoryBytes, DefaultMemoryBytes)
	cfg.Cores = cmp.Or(cfg.Cores, runtime.NumCPU())
	cfg.Connections = cmp.Or(cfg.Connections, math.MaxInt32)
	cfg.MaxWait = cmp.Or(cfg.MaxWait, DefaultMaxWait)
	if cfg.Serving == nil {
		cfg.Serving = func() bool { return true }
	}
	const maxBufferBytes = 256 << 20
	c := &Controller{cfg: cfg, seed: maphash.MakeSeed(), shares: new([sessionSlots][8]atomic.Int64)}
	c.present.init(c, sizes, cfg.MemoryBytes/4, 4)
	c.buffers.init(c, sizes+1, min(max(cfg.MemoryBytes/8, 2*readgate.MaxCommitBytes), maxBufferBytes), 4)
	c.buffers.node.assumedTurn = time.Duration(c.buffers.node.limit) * time.Second / assumedTransferRate
	c.work[light].init(c, light, min(max(int64(cfg.Cores)*lightWorkPerCore, minLightWork), maxLightWorkInAll), 16)
	c.work[medium].init(c, medium, mediumWork, 4)
	c.work[heavy].init(c, heavy, heavyWork, 2)
	c.work[medium].sessionTurn, c.work[heavy].sessionTurn = sessionTurn, sessionTurn
	c.places.init(&cfg)
	c.work[light].node.gate = newGate(&c.places, &cfg)
	if cfg.Peers != nil {
		c.gossip.peers, c.gossip.askers = cfg.Peers, map[string]time.Time{}
		cfg.Peers.Listen(c.hear)
	}
	return c
}

func (c *Controller) age() time.Duration { return time.Since(c.places.epoch) }

// extraRoom returns how far a pool's limit is raised just now.
//
// A gateway of a large cluster waits several times as long for other nodes, so the usual limits on work
// would have it refuse requests while its cores are mostly idle. And no election depends on those cores.
func (c *Controller) extraRoom(p *pool) int64 {
	switch {
	case p.index > medium || c.cfg.Apart == nil || !c.cfg.Apart():
		return 0
	case p.index == medium:
		return int64(min(c.cfg.Cores, apartCores))*apartMediumWork - p.node.limit
	}
	return maxLightWorkInAll - p.node.limit
}

// crowded reports whether a line takes so much of the room for requests that it must leave the rest to others.
//
// Each also takes a connection. Clients that share theirs open more while requests wait, and at the
// node's limit on those every try would cost a handshake, and its balancer would send all its agents away.
func (c *Controller) crowded(waiters, ofPool int) bool {
	limit, connections := c.present.node.limit, c.cfg.Connections
	return c.present.demand.sum.Load() > limit/4*3 && int64(waiters)*requestBytes > limit/8 || ofPool > connections/3 && waiters > connections/12
}

// The errors of a Pass.
var (
	ErrOverloaded = &readgate.Refusal{
		Code:   readgate.Overloaded,
		Detail: "This node is too busy and did nothing: wait, then send the same request again.",
	}
	errNoLeader = &readgate.Refusal{
		Code:   readgate.Unavailable,
		Detail: "The cluster has no leader just now; send the same request again, with the same Idempotency-Key if it had one.",
	}
)
