package replica

import (
	"context"
	"errors"
	"time"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

// Why a replica did not answer.
const (
	ErrNotHere rpc.Error = "this node has no replica of the partition"
	ErrBehind  rpc.Error = "this replica is behind"
	// ErrGone means that the version, or the view, is too old to be given.
	ErrGone rpc.Error = "that is no longer kept"
)

const (
	// roundTimeout is how long all replicas have before they are asked afresh.
	roundTimeout = 500 * time.Millisecond
	retryAfter   = 5 * time.Millisecond
)

// replica returns the live replica of a partition, once it has applied a position.
func (s *Store) replica(ctx context.Context, partition int, atLeast readgate.Position) (*replica, error) {
	live := s.live.Load()
	if partition < 0 || partition >= len(live) || live[partition] == nil {
		return nil, ErrNotHere
	}
	r := live[partition]
	if s.lagging() {
		return nil, ErrBehind
	}
	if r.position() < atLeast {
		if s.applied.Await(ctx, uint64(atLeast), minHedge); r.position() < atLeast {
			return nil, ErrBehind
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
	for {
		answer, err := answerHere(ctx, s, q)
		if err == nil {
			return answer, nil
		}
		var behind []string
		if answer = new(A); errors.Is(err, ErrBehind) {
			behind = append(behind, s.Self.Address)
		}
		remote := s.askPeers(ctx, kind, q, q.where().partition, behind, PA(answer))
		switch {
		case remote == nil:
			return answer, nil
		case errors.Is(err, ErrGone) || errors.Is(remote, ErrGone):
			return nil, ErrGone
		case !wait.For(ctx, retryAfter):
			return nil, ctx.Err()
		}
	}
}

// askPeers asks a partition's other replicas: the next as soon as the last has failed
// or is slow. While any has yet to reply, those that were behind or out of reach are asked again.
func (s *Store) askPeers(ctx context.Context, kind rpc.Kind, q wire.Message, partition int, again []string, answer wire.Message) error {
	wait.Before(ctx)
	sources := s.sources(partition, true)
	replies, calls := make(chan rpc.Reply, len(sources)+len(again)), make([]uint64, 0, len(sources))
	defer func() { s.RPC.Forget(calls...) }()
	began, hedgeAfter := time.Now(), s.peers.hedgeAfter()
	timer := time.NewTimer(hedgeAfter)
	defer timer.Stop()
	failure, asked := error(ErrNotHere), time.Time{}
	for unasked, failed := sources, 0; len(unasked) > 0 || failed < len(calls); {
		if len(unasked) > 0 {
			calls, unasked, asked = append(calls, s.RPC.Go(unasked[0], kind, q, replies)), unasked[1:], time.Now()
		}
		timer.Reset(hedgeAfter)
		select {
		case reply := <-replies:
			err := reply.Into(answer)
			if err == nil {
				s.peers.answered(sources[0], reply.From, time.Since(began))
				return nil
			}
			if errors.Is(err, ErrBehind) || errors.Is(err, rpc.ErrUnreachable) {
				again = append(again, reply.From)
			}
			if failed++; !errors.Is(failure, ErrGone) {
				failure = err
			}
		case <-timer.C:
			if len(unasked) == 0 && (time.Since(asked) >= roundTimeout || len(s.sources(partition, true)) != len(sources)) {
				return failure // a call may have been lost, or a peer has fallen silent or come back
			}
			for ; len(again) > 0; again = again[1:] {
				calls = append(calls, s.RPC.Go(again[0], kind, q, replies))
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return failure
}

func (s *Store) serveQueries() {
	serve[viewQuery, View](s, rpc.View)
	serve[headQuery, Head](s, rpc.Heads)
	serve[contentQuery, Content](s, rpc.Revisions)
	rpc.OnCall(s.RPC, rpc.Contents, s.serveContents)
	rpc.OnCall(s.RPC, rpc.Pasts, s.servePasts)
	rpc.OnCall(s.RPC, rpc.Versions, s.serveVersions)
	serve[historyQuery, history](s, rpc.History)
	serve[snapshotQuery, SnapshotPage](s, rpc.Snapshot)
	serve[spentQuery, SpentPage](s, rpc.Spent)
	rpc.OnNotice(s.RPC, rpc.Hold, func(_ string, h *hold) { s.holds.renew(h.at) })
	serve[namesQuery, namesPage](s, rpc.Names)
	rpc.OnCall(s.RPC, rpc.NodeNames, s.serveNodeNames)
}
