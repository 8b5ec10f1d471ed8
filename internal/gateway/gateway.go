// Package gateway carries out agents' requests: see Read and Commit.
//
// Any node serves any request of any session. A gateway works from what some replica last told it,
// and has the sequencer check that. What is out of date costs another round, never a wrong answer.
// The only state of its own that bears on a verdict is its arrival.Table, which dates retries. Package rollcall shares that.
package gateway

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"readgate/internal/core/judge"
	"readgate/internal/gateway/convoy"
	"readgate/internal/gateway/maker"
	"readgate/internal/gateway/merge"
	"readgate/internal/gateway/take"

	"readgate"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/gateway/content"
	"readgate/internal/gateway/deal"
	"readgate/internal/gateway/part"
	"readgate/internal/gateway/quota"
	"readgate/internal/gateway/rollcall"
	"readgate/internal/gateway/sessioncache"
	"readgate/internal/gateway/turns"
	"readgate/internal/gateway/watchers"
	"readgate/internal/net/rpc"
	"readgate/internal/replica"
)

// Config is what a Gateway needs.
type Config struct {
	Self       cluster.NodeID
	RPC        *rpc.Endpoint
	Directory  *cluster.Directory
	Sequencer  *submit.Client
	Partitions *replica.Store
	Turns      *turns.Client
	// ViewBytes is the memory for the cache of short sessions, and LongViewBytes for long ones. Slow uploads may hold ViewBytes again.
	ViewBytes, LongViewBytes int64
	// MaxCheckedReads, unless it is 0, lets a test treat a small read set as a large one.
	MaxCheckedReads int
	// MaxLoggedNameBytes, unless it is 0, lets a test treat a short rejection as a long one.
	MaxLoggedNameBytes int
}

// A Gateway is safe for concurrent use. Its methods fail only with a
// *readgate.Refusal, and go on trying until their context ends.
type Gateway struct {
	Config
	Space quota.Space
	Rates quota.Rates
	// TrashShares needs package trashcan to count for it.
	TrashShares *quota.TrashShares

	arrivals      *arrival.Table
	roll          *rollcall.Roll
	askCounts     askCounts
	seed          seed
	atHand        replica.AtHand
	cache         *content.Cache
	forecast      content.Forecast
	sessions      *sessioncache.Cache
	pursuedWrites atomic.Int64 // see refused.go
	pursuedBytes  atomic.Int64
	holding       *holding
	held          atomic.Bool // see HoldCommits
	watchers      *watchers.Table
	makers        maker.Node
	convoys       convoy.Station
	takes         take.Folders
	lookouts      lookouts
	texts         part.Texts
	dealing       dealing
	unechoed      unechoed
	runs          toolRuns
	answered      answeredInQuarantine

	largeSearches, largeChecks *largeSearches // a commit does not wait behind searches
	checkedSearches            checkedSearches
}

// New returns a gateway. Call it before the node's endpoint starts.
func New(cfg Config) *Gateway {
	g := &Gateway{Config: cfg, arrivals: arrival.NewTable(time.Now()), cache: content.New(cfg.Partitions)}
	g.roll = rollcall.New(&cfg.Partitions.Self, cfg.Sequencer, cfg.RPC, cfg.Directory, g.arrivals, g.backUpNotice)
	g.Space.Count, g.runs.arrivals = g.FolderSize, g.arrivals
	g.TrashShares = quota.NewTrashShares(cfg.roomForTrash)
	g.makers = maker.Node{TrashShares: g.TrashShares, Cache: g.cache, Partitions: cfg.Partitions, Texts: &g.texts, Merges: new(merge.Texts), Space: &g.Space, FindCommits: g.FindCommits}
	g.dealing = dealing{deal.New(cfg.RPC, cfg.Directory), g.makers.Merges}
	g.convoys = convoy.Station{Node: &g.makers, Sequencer: cfg.Sequencer, Directory: cfg.Directory}
	g.takes = take.Folders{Node: &g.makers, Sequencer: cfg.Sequencer, Directory: cfg.Directory}
	g.holding, g.seed, g.atHand = newHolding(cfg.ViewBytes), newSeed(), replica.AtHandIn(cfg.Partitions)
	g.largeSearches, g.largeChecks = newLargeSearches(maxLargeSearches), newLargeSearches(maxLargeChecks)
	g.sessions = sessioncache.New(sessioncache.Config{
		Replicas: cfg.Partitions, AtHand: emptyPasts{g.atHand, g.cache}, Floor: cfg.floor, Writes: cfg.writesAfter, ShortBytes: cfg.ViewBytes, LongBytes: cfg.LongViewBytes,
		Term: func() uint64 { leader, _ := cfg.Directory.Leader(); return leader.Term },
	})
	cfg.Sequencer.Watch(g.sessions)
	g.watchers = watchers.New(cfg.Partitions, cfg.Directory)
	go g.retellAfterRestarts()
	return g
}

// emptyPasts is where the cache of sessions learns that one is new.
type emptyPasts struct {
	replica.AtHand
	*content.Cache
}

// Serving reports whether the node knows its cluster, and a leader.
func (g *Gateway) Serving() bool {
	_, alive := g.Directory.Leader()
	return alive && g.Directory.Map() != nil
}

// formed waits until the cluster serves agents. It has done so if it ever did.
func (g *Gateway) formed(ctx context.Context) error {
	if g.Directory.Map() != nil {
		return nil
	}
	_, err := g.Directory.Serving(ctx)
	return err
}

// barrier returns a position that covers every answer given before the call.
func (g *Gateway) barrier(ctx context.Context) (readgate.Position, error) {
	if err := g.formed(ctx); err != nil {
		return 0, err
	}
	return g.Sequencer.Barrier(ctx)
}

var (
	errUnavailable, errPruned = judge.ErrUnavailable, judge.ErrPruned
	errShed                   = errors.New("the replicas that would have to save this are down, or far behind")
)

// refusal turns any failure to finish into the refusal that says to try again.
func refusal(err error) error {
	if err == nil {
		return nil
	}
	if r, ok := errors.AsType[*readgate.Refusal](err); ok {
		return r
	}
	return errUnavailable
}

func newRequestID() event.RequestID { return event.RequestID(rand.Uint64() | 1) }

// pause leaves a moment before asking again.
func pause(ctx context.Context) error {
	time.Sleep(time.Millisecond)
	return ctx.Err()
}
