package feed

import (
	"context"
	"math/rand/v2"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
)

// A feed that has caught up subscribes to its source, which then sends each stretch unasked.
// That halves the feed's packets. A subscription is one call, which its source answers when
// it stops pushing. Whatever goes wrong, the feed forgets the subscription and asks as before,
// so there is nothing to repair and nothing to cancel.
//
// Few requests need what the last milliseconds have committed, and each push costs two wake-ups. So a busy
// node's replicas subscribe at leisure, and the first request that does wait for them hurries the source.
const (
	maxPushesWaiting = 256
	// stretchesAhead are on their way to a node that is behind: one each for its source, the link and the node to work on.
	stretchesAhead = 3
)

// pushEvery returns the time between the pushes of each of a feed's streams.
func pushEvery(tick time.Duration, groups int) time.Duration {
	return max(tick, min(tick+time.Duration(groups)*timing.MaxTick, timing.MaxAskedTick))
}

// pushed is a stream's end of a subscription.
type pushed struct {
	subscription // whose index is that of the last push
	source       string
	call         uint64
	pushes       chan *Stretch
	ended        chan rpc.Reply
}

// subscribe asks a source to push what follows a stretch that it has sent.
//
// A stream that is behind subscribes too, and thus reads ahead. The source's work, the link and the
// node's own work would otherwise take turns, and together they may be slower than the log.
func (s *stream) subscribe(source string, last *Stretch) {
	if s.pace == nil {
		return
	}
	every, leisure := s.pace()
	if last.More || time.Since(s.local.hurriedAt()) < timing.HurryEvery { // a request may still wait, and could not say so again
		leisure = 0
	}
	p := &pushed{
		subscription: subscription{s.request, rand.Uint64(), s.local.Self.Address, every, leisure, last.More},
		source:       source, pushes: make(chan *Stretch, maxPushesWaiting), ended: make(chan rpc.Reply, 1),
	}
	p.After = last.Entries[len(last.Entries)-1].Index
	s.local.subscribed.Store(p.id, p)
	p.call, s.pushed = s.local.RPC.Go(source, rpc.Subscribe, &p.subscription, p.ended), p
}

// Hurry has the node's leisurely feeds pushed to in each tick for a while. It does not block.
func (p *Source) Hurry() {
	if time.Since(p.hurriedAt()) < timing.HurryEvery {
		return
	}
	p.hurried.Store(time.Now())
	for _, s := range p.subscribed.Range {
		if s := s.(*pushed); s.leisure != 0 {
			//sim:probe feed hurried
			p.RPC.NotifyWith(transport.Now, s.source, rpc.Hurry, &hurry{s.id})
		}
	}
}

func (p *Source) hurriedAt() time.Time {
	at, _ := p.hurried.Load().(time.Time)
	return at
}

func (p *Source) onHurry(_ string, m *hurry) {
	if to, found := p.served.Load(m.id); found {
		select {
		case to.(chan struct{}) <- struct{}{}:
		default:
		}
	}
}

func (s *stream) unsubscribe() {
	if p := s.pushed; p != nil {
		s.local.RPC.Forget(p.call)
		s.local.subscribed.Delete(p.id)
		s.pushed = nil
	}
}

// accept takes a pushed stretch, if it follows the last and leads to what the stream wants. Otherwise it ends the subscription.
func (s *stream) accept(next *Stretch) bool {
	p := s.pushed
	if next == nil || len(next.Entries) == 0 || next.Entries[0].Index != p.After+1 || !p.leadsTo(s.request) {
		s.unsubscribe()
		return false
	}
	p.After += uint64(len(next.Entries))
	switch s.receive(next); {
	case next.More && p.behind:
		s.local.RPC.NotifyWith(transport.Now, p.source, rpc.Hurry, &hurry{p.id})
	case next.More:
		s.unsubscribe()
		s.subscribe(p.source, next)
	}
	return true
}

// awaitPush returns the subscription's next stretch, or nil if it has ended, is overdue or is of no use.
func (s *stream) awaitPush(ctx context.Context) *Stretch {
	p := s.pushed
	if !p.leadsTo(s.request) {
		return nil
	}
	review := s.beginReview()
	defer review.Stop()
	for began := time.Now(); ; {
		ended := p.ended
		if len(p.pushes) > 0 {
			ended = nil // those were sent before the end
		}
		select {
		case next := <-p.pushes:
			return next
		case reply := <-ended:
			if reply.Into(&rpc.None{}) != nil {
				s.passOver(p.source)
			}
			return nil
		case <-review.C:
			if len(p.pushes) == 0 && review.overdue(s, began) {
				s.passOver(p.source)
				return nil
			}
		case <-ctx.Done():
			return nil
		}
	}
}

func (p *Source) onPush(_ string, m *push) {
	if to, found := p.subscribed.Load(m.id); found {
		select {
		case to.(*pushed).pushes <- &m.Stretch:
		default: // the feed sees the gap, and asks
		}
	}
}

// serveSubscription pushes stretches until the lease is over, or a subscriber that had caught up has fallen behind.
func (p *Source) serveSubscription(ctx context.Context, s *subscription) (*rpc.None, error) {
	hurries := make(chan struct{}, stretchesAhead)
	p.served.Store(s.id, hurries)
	defer p.served.Delete(s.id)
	ends, ahead := time.Now().Add(timing.FeedLease), 0
	for hurried := (time.Time{}); time.Now().Before(ends); {
		stretch, err := p.serveFeed(ctx, &s.Request)
		if err != nil {
			return nil, err
		}
		if !p.RPC.NotifyWith(transport.Now, s.address, rpc.Push, &push{*stretch, s.id}) || stretch.More && !s.behind {
			break
		}
		s.After += uint64(len(stretch.Entries))
		pause := s.every
		switch now := time.Now(); {
		case stretch.More && ahead < stretchesAhead-1:
			ahead++
			continue
		case stretch.More:
			pause = ends.Sub(now)
		case now.Sub(hurried) >= timing.HurryFor:
			pause = max(pause, now.Truncate(s.leisure).Add(s.leisure).Sub(now)) // so that one wake-up serves all subscribers
		}
		select {
		case <-time.After(pause):
		case <-hurries:
			hurried = time.Now()
		case <-ctx.Done():
		}
	}
	return &rpc.None{}, nil
}
