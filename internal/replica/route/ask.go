package route

import (
	"context"
	"errors"
	"slices"
	"time"

	"readgate/internal/base/timing"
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

// Ask asks a partition's other replicas: the next as soon as the last has failed
// or is slow. While any has yet to reply, those that were behind or out of reach are asked again,
// as are the addresses in again. A slow answer is waited for as long as it can come.
func (r *Router) Ask(ctx context.Context, kind rpc.Kind, q wire.Message, partition int, again []string, answer wire.Message) error {
	sources := r.Sources(partition, true)
	replies, calls := make(chan rpc.Reply, len(sources)+len(again)), make([]uint64, 0, len(sources))
	defer func() { r.RPC.Forget(calls...) }()
	began, hedgeAfter := time.Now(), r.HedgeAfter()
	timer := time.NewTimer(hedgeAfter)
	defer timer.Stop()
	failure, asked, spared := error(ErrNotHere), time.Time{}, false
	var later []string // those that have failed in a way that takes longer to pass
	for unasked, failed := sources, 0; len(unasked) > 0 || failed < len(calls); {
		var latest string // if it is asked for the first time
		if len(unasked) > 0 {
			if latest, unasked = unasked[0], unasked[1:]; !r.rations.take(latest) {
				again, spared = append(again, latest), true
				continue
			}
			calls, asked = append(calls, r.RPC.Go(latest, kind, q, replies)), time.Now()
		}
		timer.Reset(hedgeAfter)
		select {
		case reply := <-replies:
			err := reply.Into(answer)
			if err == nil {
				r.answered(sources[0], reply.From, time.Since(began))
				return nil
			}
			if errors.Is(err, ErrBehind) {
				r.rations.noteSetback(reply.From)
			}
			if errors.Is(err, ErrBehind) || errors.Is(err, rpc.ErrUnreachable) {
				again = append(again, reply.From)
			} else {
				later = append(later, reply.From)
			}
			if failed++; !errors.Is(failure, ErrGone) {
				failure = err
			}
		case <-timer.C:
			if latest != "" {
				r.rations.noteSetback(latest)
			}
			if len(unasked) == 0 && len(r.Sources(partition, true)) != len(sources) {
				return failure // a peer has fallen silent or come back
			}
			if len(unasked) == 0 && time.Since(asked) >= timing.AskTimeout {
				r.RPC.Watch(calls...) // one may have been lost
				again, later, asked = append(again, later...), nil, time.Now()
			}
			again = slices.DeleteFunc(again, func(address string) bool {
				allowed := r.rations.take(address)
				if allowed {
					calls = append(calls, r.RPC.Go(address, kind, q, replies))
				}
				return allowed
			})
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if spared && !errors.Is(failure, ErrGone) {
		return ErrBehind
	}
	return failure
}
