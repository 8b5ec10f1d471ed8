package gateway

import (
	"context"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/core/arrival"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
	"readgate/internal/replica"
)

const (
	// maxCommandReads bounds what a Command keeps.
	maxCommandReads = 4096
	// maxCommandTime is less than the minute after which rclone closes an idle connection, and carries on.
	maxCommandTime = 50 * time.Second
	// maxDecidedWait bounds the look at a session's last decision.
	maxDecidedWait = 4 * time.Second
)

// A Command is the DeliveryLog of a connection from one run of a command-line tool.
//
// A model sees nothing of a run until it has ended, so no write of that run rests on what the run has read. And a run
// that writes reads for its own ends, and does not show what it finds. So a read that may replace a stale one does
// that only once the run has ended, and only if no commit of its session has been decided meanwhile, at any node.
type Command struct {
	DeliveryLog
	// MaxExit, if set, is how soon after its last answer a run closes its connection as it ends.
	// It is for tools that also close one that has been idle, and carry on.
	MaxExit time.Duration

	proved   []Receipt
	wrote    bool
	answered time.Time
	atExit   []func()
}

// AtExit has f called if the run is seen to end, so that its model has been shown how it went. f must not block.
func (c *Command) AtExit(f func()) {
	if len(c.atExit) < maxCommandReads {
		c.atExit = append(c.atExit, f)
	}
}

// NoteWrite says that the run has tried to write. That voids its reads even if the write is refused with no decision.
func (c *Command) NoteWrite() { c.wrote = true }

// NoteAnswer says that an answer has been written.
func (c *Command) NoteAnswer() { c.answered = time.Now() }

// Settle implements DeliveryLog.
func (c *Command) Settle(r Receipt, delivered bool) {
	if delivered && r.needsProof && len(c.proved) < maxCommandReads {
		c.proved = append(c.proved, r)
	} else {
		c.DeliveryLog.Settle(r, delivered && !r.needsProof)
	}
}

// End settles the reads. ended is false if the run may be going on without this connection. It does not block.
func (c *Command) End(ended bool) {
	var shown []Receipt
	lingered := c.MaxExit > 0 && time.Since(c.answered) > c.MaxExit
	if ended && !lingered {
		for _, f := range c.atExit {
			f()
		}
	}
	for _, r := range c.proved {
		if lingered && r.sight == MaybeSeen {
			r.sight = Unseen
		}
		if ended && !c.wrote && time.Since(r.placedAt) < maxCommandTime {
			shown = append(shown, r)
		} else {
			c.DeliveryLog.Settle(r, false)
		}
	}
	if c.proved = nil; shown != nil {
		c.SettleUnlessDecided(shown)
	}
}

// toolRuns is what a node knows of each session's tools, over all their connections.
type toolRuns struct {
	arrivals *arrival.Table

	mu       sync.Mutex
	settling map[readgate.ID]int // counts the reads that SettleUnlessDecided is at work on. A commit waits for those
}

func (r *toolRuns) addSettling(receipts []Receipt, n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.settling == nil {
		r.settling = map[readgate.ID]int{}
	}
	for i := range receipts {
		id := receipts[i].session
		if r.settling[id] += n; r.settling[id] == 0 {
			delete(r.settling, id)
		}
	}
}

func (r *toolRuns) isSettling(session readgate.ID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.settling[session] > 0
}

// ToolWrites returns the tag of the writes of a session's tools that have had no decision.
func ToolWrites(session readgate.ID) arrival.Tag {
	return arrival.ToolWrite.Tag(xxh3.Hash(session[:]), 0)
}

// NoteToolWrite is Command.NoteWrite for the run's other connections, at any node. It is for a write that is refused.
func (g *Gateway) NoteToolWrite(session string) {
	latest := arrival.Sighting{Kind: arrival.ToolWrite, Serial: uint64(g.Self), Stage: arrival.Stopped}
	g.arrivals.SightAndShare(time.Now(), ToolWrites(readgate.SessionID(session)), latest)
}

// lastUndecided returns a time after which no node has seen a write of a session's tools fail with no decision.
// A write that is pending belongs to the agent's next run, unless its client has gone.
func (g *Gateway) lastUndecided(ctx context.Context, session readgate.ID) (last time.Time) {
	asked := time.Now()
	writes, err := g.Sightings(ctx, ToolWrites(session))
	if err != nil || slices.ContainsFunc(writes, func(d arrival.Doubt) bool { return d.Sighting.HungUp }) {
		return time.Now()
	}
	tooEarly := max(0, time.Since(asked)-timing.MaxDatingError) // is what a slow roll call may make its dates
	for _, d := range writes {
		if at := g.arrivals.Time(d.FirstByte + tooEarly); d.Sighting.Stage == arrival.Stopped && at.After(last) {
			last = at
		}
	}
	return last
}

// settleOnDownload takes the first download of something new in an Unfollowed listing's folder for the end of its run.
func (g *Gateway) settleOnDownload(listing Receipt) {
	ctx, cancel := context.WithTimeout(g.Sequencer.Running(), maxDecidedWait)
	defer cancel()
	for wait.For(ctx, timing.SettleWait/4) {
		if by, err := g.barrier(ctx); err == nil && g.fetchedBeneath(ctx, listing, by) {
			break
		}
	}
	listing.sight = Unseen
	g.SettleUnlessDecided([]Receipt{listing})
}

// SettleUnlessDecided settles each read as delivered if its session is sure to have had no decision since, and else as failed.
// A listing that is Unseen also needs a later fetch from its folder, by which a download shows what is new. It does not block.
func (g *Gateway) SettleUnlessDecided(receipts []Receipt) {
	if len(receipts) == 1 && receipts[0].IsUnfollowed() {
		go g.settleOnDownload(receipts[0])
		return
	}
	g.runs.addSettling(receipts, 1)
	go func() {
		defer g.runs.addSettling(receipts, -1)
		ctx, cancel := context.WithTimeout(g.Sequencer.Running(), maxDecidedWait)
		defer cancel()
		type past struct {
			failed        time.Time
			decided, asOf readgate.Position
		}
		pasts := map[readgate.ID]past{}
		for _, r := range receipts {
			p, known := pasts[r.session]
			if !known {
				p.failed = g.lastUndecided(ctx, r.session) // first, since a write may be decided meanwhile
				p.decided, p.asOf = g.lastDecided(ctx, r)
				pasts[r.session] = p
			}
			if r.sight == Unseen && g.fetchedBeneath(ctx, r, p.asOf) {
				r.sight = Seen
			}
			g.Settle(r, p.decided < r.again.First && !p.failed.After(r.arrived))
		}
		for id := range pasts {
			_, _ = g.latestView(ctx, id) // which comes after that news. If it fails, commits just wait no longer
		}
	}()
}

// fetchedBeneath reports whether a listing's session is known to have fetched one of its shards since, by some position.
func (g *Gateway) fetchedBeneath(ctx context.Context, listing Receipt, by readgate.Position) bool {
	view, err := g.Partitions.View(ctx, replica.ViewRequest{Session: listing.session, AtLeast: by})
	if err != nil {
		return false
	}
	listed := listing.again.First
	for i := range view.Reads {
		if r := &view.Reads[i]; r.Subject == listing.read.Subject {
			listed = min(listed, r.Version)
		}
	}
	return slices.ContainsFunc(view.Reads, func(r session.Counted) bool {
		return r.Fetched && !r.Listing && r.AsOf > listing.again.First && strings.HasPrefix(r.Name, listing.read.Subject.Name) &&
			(!listing.IsUnfollowed() || r.Version > listed && g.isNewTo(ctx, listing.session, r.Name, listed, by)) // the fetch may be another command's
	})
}

// isNewTo reports whether a shard is known to have been absent from a session's listing, and written only by others since.
func (g *Gateway) isNewTo(ctx context.Context, session readgate.ID, shard string, listed, by readgate.Position) bool {
	changes, err := g.Partitions.History(ctx, readgate.ShardID(shard), by, math.MaxInt)
	if err != nil {
		return false
	}
	for _, c := range changes {
		if c.Version <= listed {
			return c.Deleted
		} else if readgate.SessionID(c.Session) == session {
			return false
		}
	}
	return len(changes) == 1 && changes[0].Only // or else a version that was listed may have been trimmed
}

// lastDecided returns a position after which a read's session has had no decision, and the position as of which that is so. The
// sequencer tells that with every read, so this repeats the read like a HEAD, and withdraws it.
func (g *Gateway) lastDecided(ctx context.Context, read Receipt) (decided, asOf readgate.Position) {
	r := Reading{g: g, Receipt: Receipt{session: read.session, read: event.Receipt{Subject: read.read.Subject}}}
	if !r.read.Subject.Listing {
		r.found = &replica.Head{Version: read.again.Version, AsOf: read.again.First}
	}
	r.takeRequestID()
	r.record(ctx, nil)
	if g.retract(r.Receipt, event.KindWithdrawn); r.err != nil {
		return math.MaxInt64, 0
	}
	return r.decided, r.result.Position
}
