package replica

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

const askWorkers = 64

// askAll puts a question to every partition. It first calls as few nodes as hold them all, and each says which
// partitions its answer covers. Whatever a node could not answer at once is asked of all that partition's replicas.
//
// That second step costs a hundred times the first, just when nodes are slow. Callers whose number nothing else
// bounds give turns for it. One that has had to wait for its turn first tries the nodes again.
func askAll[A any](ctx context.Context, s *Store, turns *semaphore.Weighted,
	ofNode func(source string, wanted *cluster.PartitionSet) (A, *cluster.PartitionSet),
	ofPartition func(ctx context.Context, partition int) (A, error),
) (answers []A, _ error) {
	partitions := len(s.Directory.Map().Partitions)
	var mu sync.Mutex
	var answered cluster.PartitionSet
	askNodes := func() {
		var calls sync.WaitGroup
		answers, answered = nil, cluster.PartitionSet{}
		for source, wanted := range s.router.Cover(partitions) {
			calls.Go(func() {
				answer, covered := ofNode(source, wanted)
				mu.Lock()
				defer mu.Unlock()
				answers = append(answers, answer)
				for partition := range partitions {
					if covered.Has(partition) {
						answered.Add(partition)
					}
				}
			})
		}
		calls.Wait()
	}
	if askNodes(); answered.Len() < partitions && turns != nil {
		if !turns.TryAcquire(1) {
			if err := turns.Acquire(ctx, 1); err != nil {
				return nil, err
			}
			askNodes()
		}
		defer turns.Release(1)
	}

	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(askWorkers)
	for partition := range partitions {
		if answered.Has(partition) {
			continue
		}
		group.Go(func() error {
			answer, err := ofPartition(ctx, partition)
			mu.Lock()
			defer mu.Unlock()
			answers = append(answers, answer)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return answers, nil
}

// askNode tries one call, which serve answers if the source is this node. If the call fails, the answer is empty.
func askNode[Q wire.Message, A any, PA interface {
	*A
	wire.Message
}](ctx context.Context, s *Store, source string, kind rpc.Kind, question Q, serve func(context.Context, Q) (PA, error)) PA {
	return askNodeWithin(ctx, s, 2*s.router.HedgeAfter(), source, kind, question, serve)
}

func askNodeWithin[Q wire.Message, A any, PA message[A]](ctx context.Context, s *Store, timeout time.Duration, source string, kind rpc.Kind, question Q, serve func(context.Context, Q) (PA, error)) PA {
	answer := PA(new(A))
	if source == s.Self.Address {
		answer, _ = serve(ctx, question) // it does not fail
	} else if s.RPC.Call(ctx, timeout, source, kind, question, answer) != nil {
		s.router.Failed(source)
		return new(A)
	}
	return answer
}

// askLocally puts a question to those of the wanted replicas that have reached a position, and returns the ones that answered.
func (s *Store) askLocally(ctx context.Context, wanted *cluster.PartitionSet, atLeast readgate.Position, ask func(*replica) error) (answered cluster.PartitionSet) {
	if s.lagging() {
		return answered
	}
	s.applied.Await(ctx, uint64(atLeast), timing.MinHedge)
	for partition, r := range s.live.Load() {
		if r != nil && wanted.Has(partition) && r.position() >= atLeast && ask(r) == nil {
			answered.Add(partition)
		}
	}
	return answered
}
