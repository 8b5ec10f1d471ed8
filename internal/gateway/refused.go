package gateway

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/base/recent"
	"readgate/internal/core/arrival"
)

// A commit that gets 429, 503 or no answer in time is sent again with its key. Its plan is as old as its
// first copy, but its session may have fetched a newer version meanwhile. So a gateway does two things:
//
//   - It remembers when a key first came until a copy has ended otherwise, and dates every copy by that.
//   - After a 503 it goes on judging the commit, and stores the outcome if that is a rejection. That is
//     for a copy that goes to another node. It never applies the commit, whose client may have given up.
//
// Both are lost with the process, and the second may come too late.

const (
	// maxPursuedWrites bounds the refused commits that are still being judged, by their writes.
	maxPursuedWrites = 1 << 10
	// pursueFor is the longest outage that they wait for.
	pursueFor = 10 * time.Minute
)

// A firstArrival is when a key came with a commit that is in flight, or was refused.
type firstArrival struct {
	span    arrival.Span
	digest  [16]byte // zero if the body was not read
	pursued bool
}

// matches reports whether a request with a digest may be a copy of the one that arrived.
func (f *firstArrival) matches(digest [16]byte) bool {
	var unread [16]byte
	return f.digest == digest || f.digest == unread || digest == unread
}

// refusals is what a gateway knows of the commits that it has refused.
type refusals struct {
	keys    recent.Map[readgate.ID, firstArrival]
	pursued atomic.Int64 // writes
}

// add keeps the earliest of a commit's copies. It returns what was known of them before this one.
func (r *refusals) add(key readgate.ID, this firstArrival) (before firstArrival, known bool) {
	r.keys.Update(key, func(first firstArrival, found bool) firstArrival {
		if before, known = first, found && first.matches(this.digest); !known {
			return this
		}
		switch {
		case this.span.FirstByte() < first.span.FirstByte():
			first.span = this.span
		case this.span.FirstByte() == first.span.FirstByte() && this.span.From() > first.span.From():
			first.span = this.span
		}
		first.pursued = first.pursued || this.pursued
		return first
	})
	return before, known
}

// Refused notes that a commit with a key has been turned away, or held up, before it reached the gateway.
func (g *Gateway) Refused(session, key string, arrived time.Time) {
	span := arrival.Since(g.sinceStart(arrived))
	g.date(&span)
	g.refused.add(readgate.KeyID(readgate.SessionID(session), key), firstArrival{span: span})
}

// Withdrawn undoes Refused for a request that has turned out to be bad. Another with its key is no copy of it.
func (g *Gateway) Withdrawn(session, key string, arrived time.Time) {
	id := readgate.KeyID(readgate.SessionID(session), key)
	if first, found := g.refused.keys.Get(id); found && first.span.FirstByte() == g.sinceStart(arrived) {
		g.refused.keys.Delete(id)
	}
}

// hasCopies reports whether the commit's client may send it again.
func (c *commit) hasCopies() bool { return c.Key != "" && !c.reset && !c.Blind && !c.onlyRejects }

// recallFirstCopy dates the commit by an earlier copy, if there was one, and lets later ones be dated by it.
// It is called again when the span is fixed.
func (c *commit) recallFirstCopy() {
	if !c.hasCopies() {
		return
	}
	if first, known := c.refused.add(c.key, firstArrival{c.span, c.digest, false}); known && first.span.FirstByte() < c.span.FirstByte() {
		c.span.Backdate(first.span)
		c.dropBarrier() // its start, and the reads that it holds, are those of this copy
	}
}

// noteEnd takes the refusal with which the commit has ended, or nil.
func (c *commit) noteEnd(err error) {
	r, _ := errors.AsType[*readgate.Refusal](err)
	switch {
	case !c.hasCopies():
	case r != nil && (r.Code == readgate.Unavailable || r.Code == readgate.Overloaded):
		pursue := r.Code == readgate.Unavailable
		if before, known := c.refused.add(c.key, firstArrival{c.span, c.digest, pursue}); pursue && (!known || !before.pursued) {
			c.pursue()
		}
	default:
		c.refused.keys.Delete(c.key)
	}
}

// pursue goes on judging a commit that has got 503, if there is room. It does not wait.
func (c *commit) pursue() {
	g, writes := c.Gateway, int64(len(c.Writes))
	if g.refused.pursued.Add(writes) > maxPursuedWrites {
		g.refused.pursued.Add(-writes)
		return
	}
	request := CommitRequest{Session: strings.Clone(c.CommitRequest.Session), Named: c.Named, Observe: c.Observe, Arrived: c.firstByte(&c.span)}
	for _, w := range c.Writes {
		request.Writes = append(request.Writes, readgate.Write{Shard: strings.Clone(w.Shard), Kind: w.Kind})
	}
	again := g.newCommit(request, false)
	again.Key, again.key, again.digest, again.onlyRejects = strings.Clone(c.Key), c.key, c.digest, true
	again.span.Reached(c.span.From())
	go func() {
		defer g.refused.pursued.Add(-writes)
		ctx, cancel := context.WithTimeout(g.Sequencer.Running(), pursueFor)
		defer cancel()
		again.beforeWaiting()
		if again.err = again.barrier.Await(ctx); again.err == nil {
			again.err = again.begin(ctx)
		}
		_, _ = again.run(ctx) // a copy that comes later is told
	}()
}
