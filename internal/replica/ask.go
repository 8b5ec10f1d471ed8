package replica

import (
	"context"
	"errors"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/core/event"
	"readgate/internal/core/observe"
	"readgate/internal/core/record"
	"readgate/internal/core/session"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
	"readgate/internal/replica/route"
)

// ErrGone means that the version, or the view, is too old to be given.
const ErrGone = route.ErrGone

// retryAfter returns the pause before all replicas are asked afresh. It grows with the
// pauses so far, since requests pile up for a partition that stays out of reach.
func retryAfter(paused time.Duration) time.Duration {
	return min(max(paused/16, 5*time.Millisecond), timing.MinHedge)
}

// replica returns the live replica of a partition, once it has applied a position.
func (s *Store) replica(ctx context.Context, partition int, atLeast readgate.Position) (*replica, error) {
	live := s.live.Load()
	if partition < 0 || partition >= len(live) || live[partition] == nil {
		return nil, route.ErrNotHere
	}
	r := live[partition]
	if s.lagging() {
		return nil, route.ErrBehind
	}
	if r.position() < atLeast {
		if s.applied.Await(ctx, uint64(atLeast), timing.MinHedge); r.position() < atLeast {
			return nil, route.ErrBehind
		}
	}
	return r, nil
}

// A target is the part of a query that says who may answer it.
type target struct {
	partition int
	atLeast   readgate.Position
}

func (t *target) Fields(c *wire.Codec) {
	wire.Int(c, &t.partition)
	wire.Int(c, &t.atLeast)
}

func (t *target) where() *target { return t }

func (s *Store) target(owner readgate.ID, atLeast readgate.Position) target {
	return target{s.Directory.Map().PartitionOf(owner), atLeast}
}

// A query is a question that any replica can answer with an A.
type query[A any] interface {
	wire.Message
	where() *target
	// answer runs without the replica's lock.
	answer(r *replica) (*A, error)
}

type message[A any] interface {
	*A
	wire.Message
}

func answerHere[A any](ctx context.Context, s *Store, q query[A]) (*A, error) {
	r, err := s.replica(ctx, q.where().partition, q.where().atLeast)
	if err != nil {
		return nil, err
	}
	return q.answer(r)
}

func serve[Q, A any, PQ interface {
	*Q
	query[A]
}, PA message[A]](s *Store, kind rpc.Kind) {
	rpc.OnCall[Q, A, PQ, PA](s.RPC, kind, func(ctx context.Context, q *Q) (*A, error) { return answerHere[A](ctx, s, PQ(q)) })
}

// ask puts a query to this node's replica, or failing that to the others, until
// one answers or ctx ends.
func ask[A any, PA message[A]](ctx context.Context, s *Store, kind rpc.Kind, q query[A]) (*A, error) {
	for paused := time.Duration(0); ; paused += retryAfter(paused) {
		answer, err := answerHere(ctx, s, q)
		if err == nil {
			return answer, nil
		}
		var behind []string
		if answer = new(A); errors.Is(err, route.ErrBehind) {
			behind = append(behind, s.Self.Address)
		}
		remote := s.router.Ask(ctx, kind, q, q.where().partition, behind, PA(answer))
		switch {
		case remote == nil:
			return answer, nil
		case errors.Is(err, ErrGone) || errors.Is(remote, ErrGone):
			return nil, ErrGone
		case !wait.For(ctx, retryAfter(paused)):
			return nil, ctx.Err()
		}
	}
}

func (s *Store) serveQueries() {
	serve[viewQuery, View](s, rpc.View)
	serve[attachmentQuery, event.Outcome](s, rpc.Attachment)
	serve[observedQuery, observe.Report](s, rpc.Observed)
	serve[stakeQuery, session.Stake](s, rpc.Stake)
	serve[headQuery, Head](s, rpc.Heads)
	serve[contentQuery, Content](s, rpc.Revisions)
	s.serveContents()
	rpc.OnCall(s.RPC, rpc.News, s.serveNews)
	rpc.OnCall(s.RPC, rpc.Pasts, s.servePasts)
	rpc.OnCallAsync(s.RPC, rpc.EmptyPast, AtHandIn(s).serveEmptyPast)
	rpc.OnCall(s.RPC, rpc.Versions, s.serveVersions)
	rpc.OnCall(s.RPC, rpc.Latest, latestServer(s))
	rpc.OnCall(s.RPC, rpc.Search, s.serveScan)
	serve[historyQuery, history](s, rpc.History)
	serve[snapshotQuery, SnapshotPage](s, rpc.Snapshot)
	serve[spentQuery, SpentPage](s, rpc.Spent)
	serve[purgesQuery, purgeReport](s, rpc.Purges)
	serve[marksQuery, marksPage](s, rpc.Marks)
	rpc.OnNotice(s.RPC, rpc.Hold, func(_ string, h *hold) { s.holds.renew(*h) })
	serve[usageQuery, FolderSize](s, rpc.Usage)
	rpc.OnCall(s.RPC, rpc.NodeUsage, s.serveNodeUsage)
	serve[recordQuery, record.Found](s, rpc.Record)
	rpc.OnCall(s.RPC, rpc.NodeRecord, s.serveNodeRecord)
	serve[namesQuery, namesPage](s, rpc.Names)
	rpc.OnCall(s.RPC, rpc.NodeNames, s.serveNodeNames)
}
