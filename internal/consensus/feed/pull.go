package feed

import (
	"cmp"
	"context"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/net/rpc"
)

const (
	// answerWithin is how soon a source on a fast link answers, if only that nothing is new.
	answerWithin = timing.FeedTimeout + timing.FeedHedgeAfter
	// A stretch of largeBytes that takes slowAfter to arrive shows that the link is slow.
	largeBytes, slowAfter = 64 << 10, 4 * timing.FeedHedgeAfter
	// maxPulls is more than there are members.
	maxPulls = 16
)

// pulls are the unanswered calls for one stretch, one for each source. They stay open
// however long they take, so a stretch is on its way from a source only once.
type pulls struct {
	replies chan rpc.Reply
	open    map[string]openPull // by source
}

type openPull struct {
	call uint64
	at   time.Time
}

func (p *pulls) ask(endpoint *rpc.Endpoint, source string, request *feedRequest) {
	if p.open == nil {
		p.open, p.replies = map[string]openPull{}, make(chan rpc.Reply, maxPulls)
	}
	if _, asked := p.open[source]; !asked && len(p.open) < maxPulls {
		p.open[source] = openPull{endpoint.Go(source, rpc.Feed, request, p.replies), time.Now()}
	}
}

// watch has those that are late fail, if they have been lost.
func (p *pulls) watch(endpoint *rpc.Endpoint) {
	for _, o := range p.open {
		if time.Since(o.at) > answerWithin {
			endpoint.Watch(o.call)
		}
	}
}

func (p *pulls) forget(endpoint *rpc.Endpoint) {
	for _, o := range p.open {
		endpoint.Forget(o.call)
	}
}

// pull asks one member, and the next as well if the first has failed or is overdue.
// It gives up once that is so of all, but a later pull still takes their answers.
func (f *Feed) pull(ctx context.Context, request *feedRequest, calls *pulls) (*Stretch, error) {
	p, sources := f.local, f.sources()
	if len(sources) == 0 {
		return nil, errNoSource
	}
	calls.ask(p.RPC, sources[0], request)
	review := time.NewTicker(timing.FeedHedgeAfter)
	defer review.Stop()
	unasked, asked, owed := sources[1:], time.Now(), false
	for err := error(nil); ; {
		select {
		case reply := <-calls.replies:
			stretch, took := new(Stretch), time.Since(calls.open[reply.From].at)
			delete(calls.open, reply.From)
			if err = reply.Into(stretch); err != nil || reply.From != sources[0] {
				f.failed, f.failedAt = sources[0], time.Now()
			}
			if err == nil {
				f.learnPace(stretch, took)
				f.subscribe(reply.From, *request, stretch)
			}
			if err == nil || len(unasked)+len(calls.open) == 0 {
				return stretch, err
			}
		case <-review.C:
			calls.watch(p.RPC)
			if len(unasked) == 0 && time.Since(asked) > answerWithin {
				return nil, cmp.Or[error](err, rpc.ErrUnreachable)
			}
			overdue := f.overdue(asked, owed)
			if owed = f.owed(); !overdue {
				continue
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if len(unasked) > 0 {
			calls.ask(p.RPC, unasked[0], request)
			unasked, asked = unasked[1:], time.Now()
		}
	}
}

// overdue reports whether a source should have sent a stretch by now. owed is what Feed.owed said at the last review.
func (f *Feed) overdue(asked time.Time, owed bool) bool {
	waited := time.Since(asked)
	return waited >= f.patience && (owed || waited > answerWithin)
}

func (f *Feed) learnPace(stretch *Stretch, took time.Duration) {
	bytes := 0
	for _, e := range stretch.Entries {
		bytes += len(e.Batch)
	}
	if f.patience /= 2; bytes >= largeBytes && took > slowAfter {
		f.patience = max(f.patience, 2*took)
	}
}
