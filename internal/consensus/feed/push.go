package feed

import (
	"context"
	"math/rand/v2"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
)

// A feed that has caught up subscribes to its source, which then sends each stretch unasked.
// That halves the feed's packets. A subscription is one call, which its source answers when
// it stops pushing. Whatever goes wrong, the feed forgets the subscription and asks as before,
// so there is nothing to repair and nothing to cancel.
const (
	maxPushesWaiting = 256
)

// pushed is a feed's end of a subscription.
type pushed struct {
	subscription // whose index is that of the last push
	source       string
	call         uint64
	ended        chan rpc.Reply
}

// PushedFeed returns a feed that is sent new entries once in each of the node's ticks. A node may have only one.
func (p *Source) PushedFeed(tick func() time.Duration) *Feed { return &Feed{local: p, tick: tick} }

// subscribe asks a source to push what follows a stretch that it has sent.
func (f *Feed) subscribe(source string, request feedRequest, last *Stretch) {
	if f.tick == nil || last.More || len(last.Entries) == 0 {
		return
	}
	request.after = last.Entries[len(last.Entries)-1].Index
	s := &pushed{
		subscription: subscription{request, rand.Uint64(), f.local.Self.Address, f.tick()},
		source:       source, ended: make(chan rpc.Reply, 1),
	}
	s.call, f.pushed = f.local.RPC.Go(source, rpc.Subscribe, &s.subscription, s.ended), s
}

// takePush returns the stretch that a request would, if the subscription brings it. Otherwise it ends the subscription.
func (f *Feed) takePush(ctx context.Context, request feedRequest) *Stretch {
	s := f.pushed
	if s == nil {
		return nil
	}
	if s.feedRequest == request {
		if stretch := f.awaitPush(ctx); stretch != nil && len(stretch.Entries) > 0 && stretch.Entries[0].Index == s.after+1 {
			s.after += uint64(len(stretch.Entries))
			return stretch
		}
	}
	f.local.RPC.Forget(s.call)
	f.pushed = nil
	return nil
}

// awaitPush returns the subscription's next stretch, or nil if it has ended or is overdue.
func (f *Feed) awaitPush(ctx context.Context) *Stretch {
	s, pushes := f.pushed, f.local.pushes
	review := time.NewTicker(timing.FeedHedgeAfter)
	defer review.Stop()
	for began, owed := time.Now(), false; ; {
		ended := s.ended
		if len(pushes) > 0 {
			ended = nil // those were sent before the end
		}
		select {
		case next := <-pushes:
			if next.id == s.id {
				return &next.Stretch
			}
		case reply := <-ended:
			if reply.Into(&rpc.None{}) != nil {
				f.failed, f.failedAt = s.source, time.Now()
			}
			return nil
		case <-review.C:
			if f.overdue(began, owed) {
				f.failed, f.failedAt = s.source, time.Now()
				return nil
			}
			owed = f.owed()
		case <-ctx.Done():
			return nil
		}
	}
}

func (p *Source) onPush(_ string, m *push) {
	select {
	case p.pushes <- m:
	default: // the feed sees the gap, and asks
	}
}

// serveSubscription pushes stretches until the lease is over, or the subscriber has fallen behind.
func (p *Source) serveSubscription(ctx context.Context, s *subscription) (*rpc.None, error) {
	for began := time.Now(); time.Since(began) < timing.FeedLease; {
		stretch, err := p.serveFeed(ctx, &s.feedRequest)
		if err != nil {
			return nil, err
		}
		if !p.RPC.NotifyWith(transport.Now, s.address, rpc.Push, &push{*stretch, s.id}) || stretch.More {
			break
		}
		s.after += uint64(len(stretch.Entries))
		if s.every > 0 {
			wait.For(ctx, s.every)
		}
	}
	return &rpc.None{}, nil
}
