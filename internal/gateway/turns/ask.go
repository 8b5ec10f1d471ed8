package turns

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/gateway/admission"
	"readgate/internal/net/rpc"
)

const (
	// resumeWithin is how long a request that has lost its keeper looks for the next.
	resumeWithin = 2 * time.Second
	// halfCloseWithin is how soon after its request a client may close its sending side, and still want the answer.
	halfCloseWithin = 100 * time.Millisecond
)

// A Requester is a request whose client may wait past the deadline of its context.
// Its context is a Carrier, so that a request which is not held pays nothing for it.
type Requester interface {
	// Patience returns the latest deadline that the client would wait for, given the
	// cluster's patience, and a name for its token. Either may be zero.
	Patience(ofCluster time.Duration) (latest time.Time, token string)
	// Extend gives the context a later deadline.
	Extend(deadline time.Time)
	// AfterHangUp has f called, perhaps more than once, when the client closes its connection. f must not block.
	AfterHangUp(f func()) (stop func())
}

// A Carrier is a request's context, with the request in it. It needs no allocation of its own.
type Carrier struct {
	context.Context
	Requester Requester
}

type requesterKey struct{}

// Value implements context.Context.
func (c *Carrier) Value(key any) any {
	if key == (requesterKey{}) {
		return c.Requester
	}
	return c.Context.Value(key)
}

// ask waits for the keeper's answer. If the request's client is patient, that may take up to mostExtra longer than r.Timeout.
func (c *Client) ask(ctx context.Context, r Request, mostExtra time.Duration) Answer {
	requester, extra, token := c.patience(ctx)
	r.Extra, r.Token = min(extra, mostExtra), token
	end := fitHold(admission.From(ctx), &r)
	defer end()
	if r.Extra == 0 {
		answer, _ := c.call(&r, r.Timeout, ctx.Done(), nil)
		return answer
	}
	began := time.Now()
	deadline, _ := ctx.Deadline()
	// The keeper first says whether it holds the request. So one that does not answer delays nobody for longer than usual.
	answer, _ := c.call(&r, r.Timeout, ctx.Done(), nil)
	if answer.Pending {
		r.Ticket = answer.Ticket
		answer = c.stay(requester, &r, began)
		requester.Extend(deadline.Add(min(time.Since(began), extra)))
	}
	return answer
}

// fitHold shortens a request's hold to what the node has room for. Call end after the hold.
func fitHold(pass *admission.Pass, r *Request) (end func()) {
	hold := admission.NoHold
	if r.Extra > 0 {
		hold = admission.PatientHold
	} else if r.Timeout > 0 {
		hold = admission.UsualHold
	}
	if hold, end = pass.BeginTurnHold(hold); hold < admission.PatientHold {
		r.Extra = 0
	}
	if hold < admission.UsualHold {
		r.Timeout = 0
	}
	return end
}

// patience returns how long after the deadline of ctx the request's client still waits.
func (c *Client) patience(ctx context.Context) (_ Requester, extra time.Duration, token string) {
	requester, ok := ctx.Value(requesterKey{}).(Requester)
	deadline, limited := ctx.Deadline()
	if !ok || !limited {
		return nil, 0, ""
	}
	latest, token := requester.Patience(c.directory.Map().Settings.Rules.Patience)
	return requester, max(0, latest.Sub(deadline)), token
}

// stay waits out a long hold. If the keeper is lost, it takes its ticket to the next.
func (c *Client) stay(requester Requester, r *Request, began time.Time) Answer {
	left := make(chan struct{})
	defer requester.AfterHangUp(sync.OnceFunc(func() {
		if time.Since(began) > halfCloseWithin {
			close(left)
		}
	}))()
	r.Resumed, r.ID = true, cmp.Or(r.ID, rand.Uint64())
	for lost := began; ; {
		changed, asked := c.directory.Changed(), time.Now()
		r.Waited = asked.Sub(began)
		remaining := r.Timeout + r.Extra - r.Waited
		if remaining <= 0 || asked.Sub(lost) > resumeWithin || !c.holds() {
			return Answer{Ticket: r.Ticket}
		}
		if answer, ok := c.call(r, remaining, nil, left); ok {
			return answer
		}
		if time.Since(asked) > overdue {
			lost = time.Now()
		}
		select {
		case <-changed:
		case <-c.released:
		case <-time.After(min(reviewEvery, remaining-time.Since(asked))):
		}
	}
}

// holds reports whether requests may still be held.
func (c *Client) holds() bool {
	select {
	case <-c.released:
		return false
	default:
		rules := &c.directory.Map().Settings.Rules
		return !rules.NoTurns && !rules.Observe
	}
}

// call puts one question to the keeper, and waits for as long as its node leads.
func (c *Client) call(r *Request, timeout time.Duration, done, left <-chan struct{}) (answer Answer, ok bool) {
	changed := c.directory.Changed()
	leader, alive := c.directory.Leader()
	if !alive {
		return Answer{}, false
	}
	replies := make(chan rpc.Reply, 1)
	defer c.rpc.Forget(c.rpc.Go(leader.Address, rpc.Turn, r, replies))
	timer := time.NewTimer(timeout + overdue)
	defer timer.Stop()
	for {
		select {
		case reply := <-replies:
			if reply.Into(&answer) == nil {
				return answer, true
			}
		case <-changed:
			if changed = c.directory.Changed(); c.keeper() == leader.Node && c.holds() {
				continue
			}
		case <-left:
			c.tell(Request{Step: Left, Session: r.Session, ID: r.ID})
			return Answer{Abandoned: true}, true
		case <-timer.C:
		case <-c.released:
		case <-done:
		}
		return Answer{}, false
	}
}

func (c *Client) keeper() cluster.NodeID {
	leader, _ := c.directory.Leader()
	return leader.Node
}
