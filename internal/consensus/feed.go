package consensus

import (
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"readgate/internal/cluster"
	"readgate/internal/event"
	"readgate/internal/rpc"
)

// ErrCut means that the log no longer reaches back to the entries asked for.
const ErrCut rpc.Error = "the log has been cut beyond that index"

const errNothingNew rpc.Error = "nothing new has committed"

const (
	// feedPatience is how long a source may have nothing new before another is
	// tried. Even an idle leader commits a batch more often.
	feedPatience     = idleBatchEvery + 100*time.Millisecond
	feedStretchBytes = 2 << 20
)

// A Feed follows the committed log: from this node's own copy if that keeps up,
// and else from a member, which sends only the partitions asked for.
type Feed struct {
	peer   *Peer
	source int // counts failures, to take the members in turn
}

// Feed returns a new feed, for use by one goroutine.
func (p *Peer) Feed() *Feed { return &Feed{peer: p, source: int(p.Self.ID)} }

// Next waits for entries after an index. They hold at least the events of the
// given partitions. It fails only with ErrCut, or when ctx ends.
func (f *Feed) Next(ctx context.Context, after uint64, partitions *cluster.PartitionSet) (*Stretch, error) {
	p := f.peer
	for {
		var err error
		stretch := new(Stretch)
		if p.Voting() || p.committed.Get() > after {
			if stretch, err = p.read(ctx, after, nil); err == nil {
				return stretch, nil
			}
			stretch = new(Stretch)
		}
		if members := f.members(); len(members) > 0 {
			source := members[f.source%len(members)]
			err = p.RPC.Call(ctx, feedPatience+50*time.Millisecond, source, rpc.Feed, &feedRequest{after, *partitions}, stretch)
			if err == nil {
				return stretch, nil
			}
			f.source++
		}
		if errors.Is(err, ErrCut) {
			return nil, err
		}
		select {
		case <-time.After(2 * time.Millisecond):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// members returns the addresses of the other members that are not known to be down.
func (f *Feed) members() (addresses []string) {
	for _, n := range f.peer.Directory.Map().AllNodes() {
		if n.Seat != 0 && n.ID != f.peer.Self.ID && !slices.Contains(f.peer.Silent(), n.ID) {
			addresses = append(addresses, n.Address)
		}
	}
	return addresses
}

func (p *Peer) serveFeed(ctx context.Context, r *feedRequest) (*Stretch, error) {
	if !p.Voting() {
		return nil, errNothingNew
	}
	return p.read(ctx, r.after, &r.partitions)
}

// read returns committed entries from this node's log, filtered unless keep is nil.
func (p *Peer) read(ctx context.Context, after uint64, keep *cluster.PartitionSet) (*Stretch, error) {
	committed := p.committed.Await(ctx, after+1, feedPatience)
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
		if out.Batch = e.GetData(); keep != nil {
			if out.Batch, err = event.Filter(out.Batch, keep); err != nil {
				return nil, err
			}
		}
	}
	return stretch, nil
}
