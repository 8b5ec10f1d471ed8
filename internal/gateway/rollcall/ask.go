package rollcall

import (
	"context"
	"slices"
	"sync"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/core/arrival"
	"readgate/internal/net/rpc"
)

// callGap, times the number of peers, lies between the starts of two calls. So a node asks at most 4,000 questions
// a second, in a cluster of any size. The commits that come meanwhile share the next call.
const callGap = 250 * time.Microsecond

// A call is one question to every other node.
type call struct {
	question
	done chan struct{} // closed once the fields below are final

	mu       sync.Mutex
	awaited  int
	answered []uint64 // the witnesses that have
	found    map[arrival.Tag][]arrival.Doubt
}

// Ask returns the doubts with some tags that any node had when it was called, except this node's own copies.
// It leaves out a node that takes over timing.RollCallWait, and fails only if ctx ends.
func (r *Roll) Ask(ctx context.Context, tags []arrival.Tag) ([]arrival.Doubt, error) {
	c := r.join(tags)
	select {
	case <-c.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	doubts := r.table.Heard(time.Now(), tags)
	for _, tag := range tags {
		doubts = append(doubts, c.found[tag]...)
	}
	// A witness's own word replaces what was heard of it. It has the exact date, or knows that the copy has had a final answer.
	return slices.DeleteFunc(doubts, func(d arrival.Doubt) bool {
		return d.Call == 0 && !d.Dated && slices.Contains(c.answered, d.Witness)
	}), nil
}

func (r *Roll) join(tags []arrival.Tag) *call {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.next == nil {
		r.next = &call{done: make(chan struct{}), answered: []uint64{r.witness}, found: map[arrival.Tag][]arrival.Doubt{}}
		go r.start(r.next, r.lastCall.Add(time.Duration(len(r.others()))*callGap))
	}
	r.next.tags = append(r.next.tags, tags...)
	return r.next
}

func (r *Roll) start(c *call, at time.Time) {
	if rest := time.Until(at); rest > 0 {
		wait.For(r.running, rest)
	}
	r.mu.Lock()
	r.next, r.lastCall = nil, time.Now()
	peers := r.others()
	awaited := make([]bool, len(peers))
	for i, p := range peers {
		if awaited[i] = !p.absent; awaited[i] {
			c.awaited++
		}
	}
	r.mu.Unlock()
	if c.awaited == 0 {
		close(c.done)
		return
	}
	for i, p := range peers {
		r.put(c, p, awaited[i])
	}
}

// put asks one peer.
func (r *Roll) put(c *call, p *peer, awaited bool) {
	asked := time.Now()
	r.endpoint.Ask(timing.RollCallWait, p.address, rpc.RollCall, &c.question, func(reply rpc.Reply) {
		var answer report
		took := time.Since(asked)
		switch {
		case reply.Into(&answer) == nil:
			// The question came at some time in the round trip. As in submit's dating the latest is taken, within a
			// bound, so that a commit which was sent to two nodes at once does not seem older than the fetch before it.
			c.take(&answer, r.table.Since(asked)+min(took, timing.MaxDatingError), awaited)
		case !awaited:
		case took > timing.RollCallWait+timing.MaxBlindSpell: // this node has stalled itself, and the answer may lie in its socket
			go r.put(c, p, true)
		default:
			r.mu.Lock()
			p.absent = true
			r.startTelling(p)
			r.mu.Unlock()
			c.take(&report{}, 0, true)
		}
	})
}

// take adds an answer whose times count from a given one, unless the call is over.
func (c *call) take(answer *report, from time.Duration, awaited bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.awaited == 0 {
		return
	}
	c.answered = append(c.answered, answer.witness)
	for _, d := range answer.doubts {
		d.FirstByte += from
		c.found[d.Tag] = append(c.found[d.Tag], d)
	}
	if awaited {
		if c.awaited--; c.awaited == 0 {
			close(c.done)
		}
	}
}

// answer passes on what the node has heard too, since the asker may be cut off from the witness, or have restarted since that died.
func (r *Roll) answer(ctx context.Context, q *question) (*report, error) {
	came := time.Now()
	r.table.AwaitEntered(ctx)
	return r.reportOf(append(r.copies(q.tags), r.table.Heard(came, q.tags)...), came), nil
}
