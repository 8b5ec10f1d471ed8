package feed

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"readgate/internal/base/timing"
	"readgate/internal/base/watermark"
	"readgate/internal/core/bundle"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
	"readgate/internal/storage/raftlog"
)

// StretchBytes is about the most that a source reads for one stretch.
const StretchBytes = 2 << 20

// A request that is over farBehind entries back may take a whole stretch from the disk, and a member serves only maxCatchingUp of those at a time.
// After a restart of all, every node asks at once, also through each group. Together they would take the memory and the cores that Raft needs.
const farBehind, maxCatchingUp = 64, 2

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
	// ServeGroup answers a request for a group's events. The node's holder sets it, before the endpoint starts.
	ServeGroup func(context.Context, *Request) (*Stretch, error)

	subscribed sync.Map     // the node's own subscriptions: *pushed by ID
	served     sync.Map     // those that it serves: a channel for their hurries, by ID
	hurried    atomic.Value // the time.Time of the last Hurry that was passed on
	sorted     Cache[outline]
	unreached  atomic.Pointer[Unreached]
	catchingUp chan struct{} // has an element for each request from far behind that is being served
}

// NewSource registers the source's handlers.
func NewSource(cfg Config) *Source {
	p := &Source{Config: cfg, catchingUp: make(chan struct{}, maxCatchingUp)}
	rpc.OnCall(p.RPC, rpc.Feed, p.serveFeed)
	rpc.OnCall(p.RPC, rpc.Subscribe, p.serveSubscription)
	rpc.OnNotice(p.RPC, rpc.Push, p.onPush)
	rpc.OnNotice(p.RPC, rpc.Hurry, p.onHurry)
	return p
}

func (p *Source) serveFeed(ctx context.Context, r *Request) (*Stretch, error) {
	switch {
	case r.Group != 0:
		return p.ServeGroup(ctx, r)
	case !p.Voting():
		return nil, ErrNothingNew
	case r.After+farBehind < p.Committed.Get():
		select {
		case p.catchingUp <- struct{}{}:
			defer func() { <-p.catchingUp }()
		case <-time.After(timing.FeedTimeout): // the caller is about to ask another member
			return nil, errBusy
		}
	}
	return p.read(ctx, r, p.fillIn)
}

// read returns committed entries from this node's log. fillIn gives each the events of the partitions that are asked for.
func (p *Source) read(ctx context.Context, r *Request, fillIn func(*Entry, []byte, *Request) error) (*Stretch, error) {
	first := r.After + 1
	if r.After == 0 {
		first, _ = p.Log.FirstIndex() // which never fails
	}
	committed := p.Committed.Await(ctx, first, timing.FeedTimeout)
	if committed < first {
		return nil, ErrNothingNew
	}
	entries, err := p.Log.Entries(first, committed+1, StretchBytes)
	if errors.Is(err, raft.ErrCompacted) {
		return nil, ErrCut
	} else if err != nil {
		return nil, err
	}
	m := p.Directory.Map()
	stretch := &Stretch{Entries: make([]Entry, len(entries)), More: first+uint64(len(entries)) <= committed}
	for i, e := range entries {
		stretch.Entries[i].Index = e.GetIndex()
		if e.GetType() != pb.EntryNormal || len(e.GetData()) == 0 {
			continue
		}
		switch out := &stretch.Entries[i]; {
		case r.arrears:
			err = fillInArrears(out, e.GetData())
		case r.Partitions == (cluster.PartitionSet{}):
			err = fillInRulings(out, e.GetData(), r.rulings)
			passOverLost(out, m)
		default:
			err = fillIn(out, e.GetData(), r)
			passOverLost(out, m)
		}
		if err != nil {
			return nil, err
		}
	}
	return stretch, nil
}

// passOverLost empties an entry that has been given up.
func passOverLost(e *Entry, m *cluster.Map) {
	if m.LostBefore() != 0 && m.Lost(event.Open(e.Batch).Header.Position) {
		*e = Entry{Index: e.Index}
	}
}

// An outline is what a member can make of an entry. Its batch ends before the first bundle that is stored elsewhere.
type outline struct {
	batch  []byte        // unless it is
	sorted *event.Sorted // sorted
	rest   []Joined
}

func (p *Source) outlineOf(entry []byte, sorts bool) (o outline, err error) {
	var rest []bundle.Ruled
	if o.batch, rest, err = bundle.JoinCarried(entry); err == nil && sorts {
		o.sorted, err = event.Sort(o.batch)
		o.batch = nil
	}
	for i := 0; i < len(rest) && err == nil; i++ {
		j := Joined{Ruled: &rest[i]}
		if j.Through == j.After { // it has no events, so nobody need wait for it
			continue
		}
		if j.Name == nil {
			j, err = Join(j.Ruled, j.Carried, len(p.Directory.Map().Partitions))
		}
		o.rest = append(o.rest, j)
	}
	return o, err
}

// fillIn gives an entry what another node asks for.
func (p *Source) fillIn(e *Entry, data []byte, r *Request) error {
	o, err := p.sorted.Get(e.Index, len(data), func() (outline, error) { return p.outlineOf(data, true) })
	if err != nil {
		return err
	}
	e.Batch = o.sorted.Select(&r.Partitions)
	return p.addParts(e, o.rest, r)
}

// addParts gives an entry the bundles that follow its batch.
func (p *Source) addParts(e *Entry, rest []Joined, r *Request) error {
	if len(rest) == 0 {
		return nil
	}
	e.Parts = make([]Part, len(rest))
	for i, j := range rest {
		switch {
		case j.Name == nil:
			e.Parts[i] = j.Part(&r.Partitions)
		case p.Directory.Map().Group(j.Name.Group) == nil:
			return ErrCut // a group goes once the cut has passed its bundles, and a member keeps a little of the log before the cut
		default:
			e.Parts[i] = PartOf(j.Ruled, nil)
		}
	}
	return nil
}

// fillInRulings gives an entry its header, and the rulings on some groups' bundles. It joins nothing.
func fillInRulings(e *Entry, data []byte, groups groupFilter) error {
	opened, err := bundle.Open(data)
	opened.Header.Map = nil
	e.Batch = wire.Marshal(&opened.Header)
	for _, b := range opened.Bundles {
		if b.Name != nil && b.Through > b.After && groups&filterOf(b.Name.Group) != 0 {
			e.Parts = append(e.Parts, Part{Bundle: b})
		}
	}
	return err
}
