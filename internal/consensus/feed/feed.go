// Package feed brings the committed log to a node's replicas. A member reads its own copy.
// Any other node asks a member for the events of its partitions, and is pushed them once it
// has caught up. Only committed entries are ever served, so any source is as good as another.
package feed

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"readgate/internal/base/timing"
	"readgate/internal/base/watermark"
	"readgate/internal/core/bundle"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/rpc"
	"readgate/internal/storage/raftlog"
)

// ErrCut means that the log no longer reaches back to the entries asked for.
const ErrCut rpc.Error = "the log has been cut beyond that index"

const (
	errNothingNew rpc.Error = "nothing new has committed"
	errNoSource   rpc.Error = "no other member is up"
)

const (
	// feedPenalty is how long a source that has failed is passed over.
	feedPenalty      = 2 * time.Second
	feedStretchBytes = 2 << 20
	// sortedBatches is how many batches a member keeps sorted for its subscribers. It must cover
	// several of their ticks, or each would have every batch sorted again for itself.
	sortedBatches = 128
)

// A Feed follows the committed log: from this node's own copy if that keeps up,
// and else from a member, which sends only the partitions asked for.
type Feed struct {
	local *Source
	// reached is the log time that its last stretch brought it to, or 0 if more had committed.
	reached  time.Duration
	failed   string // the last source to fail
	failedAt time.Time
	// patience is the least that a source has before the next is asked too. It is 0 unless stretches
	// have been slow to arrive. Asking twice would then only take the link from the first answer.
	patience time.Duration

	tick   func() time.Duration // set if it subscribes
	pushed *pushed              // set while it is subscribed
}

// Config is what a Source needs.
type Config struct {
	Self      cluster.Node
	Log       *raftlog.Log
	RPC       *rpc.Endpoint
	Directory *cluster.Directory
	// Committed is the index up to which Log is known to have committed.
	Committed *watermark.Mark
	// Voting reports whether Log keeps up, and Silent returns the nodes not to ask.
	Voting func() bool
	Silent func() []cluster.NodeID
}

// A Source is a node's access to the committed log. It opens the node's own feeds, and serves those of others.
type Source struct {
	Config
	pushes chan *push // for the node's pushed feed
	sorted sortedCache
}

// NewSource registers the source's handlers.
func NewSource(cfg Config) *Source {
	p := &Source{Config: cfg, pushes: make(chan *push, maxPushesWaiting)}
	rpc.OnCall(p.RPC, rpc.Feed, p.serveFeed)
	rpc.OnCall(p.RPC, rpc.Subscribe, p.serveSubscription)
	rpc.OnNotice(p.RPC, rpc.Push, p.onPush)
	return p
}

// Feed returns a new feed, for use by one goroutine.
func (p *Source) Feed() *Feed { return &Feed{local: p} }

// Next waits for entries after an index. They hold at least the events of the
// given partitions, each partition's in order. It fails only with ErrCut, or
// when ctx ends.
func (f *Feed) Next(ctx context.Context, after uint64, partitions *cluster.PartitionSet) (*Stretch, error) {
	p := f.local
	var asked pulls
	defer asked.forget(p.RPC)
	for {
		var ownErr error
		if p.Voting() || p.Committed.Get() > after {
			var stretch *Stretch
			if stretch, ownErr = p.read(ctx, after, nil); ownErr == nil {
				return stretch, nil
			}
		}
		request := feedRequest{after, *partitions}
		if stretch := f.takePush(ctx, request); stretch != nil {
			f.reached = stretch.reaches()
			return stretch, nil
		}
		stretch, err := f.pull(ctx, &request, &asked)
		switch {
		case err == nil:
			f.reached = stretch.reaches()
			return stretch, nil
		case errors.Is(err, ErrCut), errors.Is(err, errNoSource) && errors.Is(ownErr, ErrCut):
			return nil, ErrCut
		}
		select {
		case <-time.After(2 * time.Millisecond):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// owed reports whether more is known to have committed than the feed has had.
func (f *Feed) owed() bool { return f.reached != 0 && f.local.Directory.Stamp().Time > f.reached }

// sources returns the other members that are not known to be down, best first.
// Nodes share out the followers and spare the leader, which has the most to do.
func (f *Feed) sources() []string {
	p := f.local
	leader, _ := p.Directory.Leader()
	var followers, last []string
	for _, n := range p.Directory.Map().AllNodes() {
		switch {
		case n.MemberID == 0 || n.ID == p.Self.ID || slices.Contains(p.Silent(), n.ID):
		case n.Address == f.failed && time.Since(f.failedAt) < feedPenalty:
			last = append(last, n.Address)
		case n.ID == leader.Node:
			last = slices.Insert(last, 0, n.Address)
		default:
			followers = append(followers, n.Address)
		}
	}
	first := int(p.Self.ID) % max(1, len(followers))
	return slices.Concat(followers[first:], followers[:first], last)
}

// reaches returns the log time of the stretch's end, or 0 if its source had more.
func (s *Stretch) reaches() time.Duration {
	for _, e := range slices.Backward(s.Entries) {
		if len(e.Batch) > 0 && !s.More {
			return event.Open(e.Batch).Header.Time
		}
	}
	return 0
}

func (p *Source) serveFeed(ctx context.Context, r *feedRequest) (*Stretch, error) {
	if !p.Voting() {
		return nil, errNothingNew
	}
	return p.read(ctx, r.after, &r.partitions)
}

// read returns committed entries from this node's log, filtered unless keep is nil.
func (p *Source) read(ctx context.Context, after uint64, keep *cluster.PartitionSet) (*Stretch, error) {
	committed := p.Committed.Await(ctx, after+1, timing.FeedTimeout)
	if committed <= after {
		return nil, errNothingNew
	}
	entries, err := p.Log.Entries(after+1, committed+1, feedStretchBytes)
	if errors.Is(err, raft.ErrCompacted) {
		return nil, ErrCut
	} else if err != nil {
		return nil, err
	}
	stretch := &Stretch{Entries: make([]Entry, len(entries)), More: after+uint64(len(entries)) < committed}
	for i, e := range entries {
		out := &stretch.Entries[i]
		out.Index = e.GetIndex()
		if e.GetType() != pb.EntryNormal || len(e.GetData()) == 0 {
			continue
		}
		if out.Batch, err = p.batchOf(e, keep); err != nil {
			return nil, err
		}
	}
	return stretch, nil
}

// batchOf joins an entry, and filters its events unless keep is nil.
func (p *Source) batchOf(e *pb.Entry, keep *cluster.PartitionSet) ([]byte, error) {
	if keep == nil {
		return bundle.Join(e.GetData())
	}
	sorted, err := p.sorted.get(e.GetIndex(), e.GetData())
	if err != nil {
		return nil, err
	}
	return sorted.Select(keep), nil
}

func joinAndSort(entry []byte) (*event.Sorted, error) {
	batch, err := bundle.Join(entry)
	if err != nil {
		return nil, err
	}
	return event.Sort(batch)
}

// A sortedCache has the latest committed batches sorted by partition. All
// subscribers want a batch at the same moment, and only the first sorts it.
type sortedCache [sortedBatches]struct {
	mu    sync.Mutex
	index uint64
	batch *event.Sorted
}

func (c *sortedCache) get(index uint64, entry []byte) (*event.Sorted, error) {
	slot := &c[index%sortedBatches]
	slot.mu.Lock()
	if index < slot.index { // for a node that is catching up, which must not hold up the rest
		slot.mu.Unlock()
		return joinAndSort(entry)
	}
	defer slot.mu.Unlock()
	if index > slot.index {
		sorted, err := joinAndSort(entry)
		if err != nil {
			return nil, err
		}
		slot.index, slot.batch = index, sorted
	}
	return slot.batch, nil
}
