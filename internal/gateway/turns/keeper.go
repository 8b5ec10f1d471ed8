package turns

import (
	"slices"
	"sync"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

const (
	reviewEvery = 50 * time.Millisecond
	// The hot shards are announced when they change, and again every announceEvery.
	announceEvery = time.Second
	// Every node gets the whole list from the leader's machine, so a long one is sent less often in a large cluster.
	announcedBytesPerSecond = 2 << 20
)

// A Keeper runs the queues for whichever gateways ask it. Every node has one, and
// gateways ask the leader's, so after a failover the queues form afresh.
type Keeper struct {
	rpc       *rpc.Endpoint
	directory *cluster.Directory
	self      cluster.NodeID

	mu        sync.Mutex
	queues    *Queues
	timer     *time.Timer // set while a review is due
	stopped   bool
	hot       names
	announced time.Time
}

// NewKeeper registers a keeper's handlers.
func NewKeeper(endpoint *rpc.Endpoint, directory *cluster.Directory, self cluster.NodeID) *Keeper {
	k := &Keeper{rpc: endpoint, directory: directory, self: self, queues: NewQueues()}
	k.queues.declared = declaredIn(directory)
	rpc.OnNotice(endpoint, rpc.TurnNews, func(_ string, r *Request) { k.handle(*r, func(Answer) {}) })
	rpc.OnCallAsync(endpoint, rpc.Turn, func(r *Request, answer func(wire.Message, error)) {
		k.handle(*r, func(a Answer) { answer(&a, nil) })
	})
	rpc.OnCallAsync(endpoint, rpc.Queues, func(_ *rpc.None, answer func(wire.Message, error)) {
		k.mu.Lock()
		defer k.mu.Unlock()
		described := snapshot(k.queues.Describe(time.Now(), k.hot))
		answer(&described, nil)
	})
	return k
}

// Stop ends the keeper's work.
func (k *Keeper) Stop() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.stopped = true; k.timer != nil {
		k.timer.Stop()
	}
}

func (k *Keeper) handle(r Request, answer func(Answer)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.queues.Handle(time.Now(), r, answer); k.timer == nil {
		k.schedule()
	}
}

func (k *Keeper) schedule() {
	if k.timer = nil; !k.stopped && !k.queues.Idle() {
		k.timer = time.AfterFunc(reviewEvery, k.review)
	}
}

// announceAfter returns how long after the last list another may be sent.
func announceAfter(hot []string, nodes int) time.Duration {
	bytes := 0
	for _, name := range hot {
		bytes += nodes * len(name)
	}
	return min(announceEvery, time.Duration(bytes)*(time.Second/announcedBytesPerSecond))
}

func (k *Keeper) review() {
	k.mu.Lock()
	defer k.mu.Unlock()
	defer k.schedule()
	now := time.Now()
	hot := k.queues.Review(now)
	if len(k.queues.newcomers) > 0 {
		k.tellAll(rpc.Losers, &k.queues.newcomers)
	}
	if slices.Equal(hot, k.hot) && (len(hot) == 0 || now.Sub(k.announced) < announceEvery) ||
		now.Sub(k.announced) < announceAfter(hot, len(k.directory.Map().AllNodes())) {
		return
	}
	k.hot, k.announced = hot, now
	k.tellAll(rpc.HotShards, &k.hot)
}

func (k *Keeper) tellAll(kind rpc.Kind, m wire.Message) {
	if leader, _ := k.directory.Leader(); leader.Node == k.self {
		for _, n := range k.directory.Map().AllNodes() {
			k.rpc.Notify(n.Address, kind, m)
		}
	}
}
