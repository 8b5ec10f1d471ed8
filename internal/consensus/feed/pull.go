package feed

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/net/rpc"
)

const (
	// answerWithin is how soon a source on a fast link answers, if only that nothing is new.
	answerWithin = timing.FeedTimeout + timing.FeedHedgeAfter
	// A stretch of largeBytes that takes slowAfter to arrive shows that the link is slow.
	largeBytes, slowAfter = 64 << 10, 4 * timing.FeedHedgeAfter
	// maxPulls is more than a stream has sources.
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

func (p *pulls) ask(endpoint *rpc.Endpoint, source string, request *Request) {
	if p.open == nil {
		p.open, p.replies = map[string]openPull{}, make(chan rpc.Reply, maxPulls)
	}
	if _, asked := p.open[source]; !asked && len(p.open) < maxPulls {
		p.open[source] = openPull{endpoint.Go(source, rpc.Feed, request, p.replies), time.Now()}
	}
}

// watch has the endpoint probe the calls that are late, so that any which has been lost fails.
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
	*p = pulls{}
}

// pull asks one source, and the next as well if the first has failed or is overdue.
// It gives up once that is so of all, but a later pull still takes their answers.
func (s *stream) pull(ctx context.Context) error {
	p, sources, calls := s.local, s.sources(), &s.asked
	if len(sources) == 0 {
		return errNoSource
	}
	calls.ask(p.RPC, sources[0], &s.request)
	review := s.beginReview()
	defer review.Stop()
	unasked, asked := sources[1:], time.Now()
	for err := error(nil); ; {
		select {
		case reply := <-calls.replies:
			if err = s.takeReply(reply, review.owedSince); err != nil || reply.From != sources[0] {
				s.passOver(sources[0])
			}
			// A holder speaks of the cut that the leader has ordered, and a member only of its own log.
			if err == nil || len(unasked)+len(calls.open) == 0 || s.group != 0 && errors.Is(err, ErrCut) {
				return err
			}
		case <-review.C:
			calls.watch(p.RPC)
			if len(unasked) == 0 && time.Since(asked) > answerWithin {
				return cmp.Or[error](err, rpc.ErrUnreachable)
			}
			if !review.overdue(s, asked) {
				continue
			}
		case <-ctx.Done():
			return ctx.Err()
		}
		if len(unasked) > 0 {
			calls.ask(p.RPC, unasked[0], &s.request)
			unasked, asked = unasked[1:], time.Now()
		}
	}
}

// takeReply makes the stream ready, if the reply is a stretch.
func (s *stream) takeReply(reply rpc.Reply, owedSince time.Time) error {
	stretch, took := new(Stretch), time.Since(s.asked.open[reply.From].at)
	delete(s.asked.open, reply.From)
	switch err := reply.Into(stretch); {
	case errors.Is(err, ErrLacking) && !slices.Contains(s.lacking, reply.From):
		s.lacking = append(s.lacking, reply.From)
		return err
	case err != nil, len(stretch.Entries) == 0:
		return cmp.Or[error](err, ErrNothingNew)
	}
	s.asked.forget(s.local.RPC)
	if s.learnPace(stretch, took); !owedSince.IsZero() {
		s.learnTrip(min(took, time.Since(owedSince)))
	} else if took < s.trip {
		s.learnTrip(took) // which may include a wait for the entry
	}
	s.subscribe(reply.From, stretch)
	s.receive(stretch)
	return nil
}

func (s *stream) learnPace(stretch *Stretch, took time.Duration) {
	bytes := 0
	for i := range stretch.Entries {
		bytes += stretch.Entries[i].bytes()
	}
	if s.patience /= 2; bytes >= largeBytes && took > slowAfter {
		s.patience = max(s.patience, 2*took)
	}
}
