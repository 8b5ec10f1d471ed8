package rollcall

// A request may do without a node that does not answer, since most members have been told of that node's doubts.
// But the fault may lie with the request's own node, and then it hears no member in time either. So while half of the members
// have not answered, its claim does not count them as asked. If the leader then names some node, it waits for the members.

import (
	"context"
	"slices"

	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/core/arrival"
	"readgate/internal/core/event"
)

// hearMembers completes findings that lack some node's word. It fails only if ctx ends.
func (r *Roll) hearMembers(ctx context.Context, q *Inquiry, found *Findings, beforeWaiting func()) error {
	unheard, members := r.unheardMembers(&q.Shortlist, found)
	if 2*len(unheard) < members {
		return nil
	} else if !q.Insists {
		q.Shortlist.unheard = unheard
		return nil
	}
	//sim:probe commit insisted on the members' word
	for beforeWaiting(); ; {
		if err := r.insist(ctx, q, unheard, len(unheard)-(members-1)/2, found); err != nil {
			return err
		}
		// One will do if the rest are out of reach. A witness that most members do not hear has told this node itself.
		unheard, members = r.unheardMembers(&q.Shortlist, found)
		if r.teller.isMember() && !slices.ContainsFunc(found.Doubts, isHeardCopy) { // its own ignorance is nobody's word
			members--
		}
		if len(unheard) < max(1, members) {
			return nil
		} else if !wait.For(ctx, timing.RetellEvery) {
			return ctx.Err()
		}
	}
}

func isHeardCopy(d arrival.Doubt) bool { return !d.Dated && d.Call == 0 && d.Sighting.Kind == 0 }

// unheardMembers returns those that a request has asked in vain, and the number of all.
func (r *Roll) unheardMembers(list *Shortlist, found *Findings) (unheard []event.Server, members int) {
	m := r.directory.Map()
	for i := range m.Nodes {
		if n := &m.Nodes[i]; n.MemberID != 0 {
			members++
			if server := event.ServerOf(n.ID); n.ID != r.self && list.Asks(server) && !slices.Contains(found.Servers, server) {
				unheard = append(unheard, server)
			}
		}
	}
	return unheard, members
}

// insist asks some nodes, and adds to the findings until so many have answered, or none is left to wait for.
func (r *Roll) insist(ctx context.Context, q *Inquiry, nodes []event.Server, wanted int, found *Findings) error {
	ended := make(chan *call, len(nodes))
	for _, server := range nodes {
		c := r.join(*q, server, insistent, nil)
		go func() {
			if c.done.await(r.running, func() {}) == nil {
				ended <- c
			}
		}()
	}
	for left := len(nodes); left > 0 && wanted > 0; left-- {
		select {
		case c := <-ended:
			c.mu.Lock()
			c.addTo(found, *q)
			wanted -= len(c.answered)
			c.mu.Unlock()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
