package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/consensus/protocol"
	"readgate/internal/core/bundle"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
)

// A relay stands in for one, and for its gateways. It keeps to a timetable, and its agents
// take turns. One that still awaits a result when its turn comes is passed over.
type relay struct {
	*options
	*node
	number int
	rate   atomic.Int64 // of attempts a second, by all relays

	mu      sync.Mutex
	swarm   swarm
	clients []client
	bundles uint64
	sent    []sentParcel // oldest first
	tally   tally
	failure error
}

// A client is one gateway.
type client struct {
	protocol.Stream
	dated   readgate.Position
	sentSet event.SentSet
	fetches event.RequestID
	ops     sequencer.Split
}

type sentParcel struct {
	due         time.Time
	submissions []sentSubmission
}

type sentSubmission struct {
	protocol.Stream
	from   *client
	agents []*agent
}

func newRelay(o *options, n *node, number int) *relay {
	r := &relay{options: o, node: n, number: number, swarm: newSwarm(o, number), clients: make([]client, o.gateways)}
	for i := range r.clients {
		first := event.RequestID(1 + rand.Uint64()/2)
		r.clients[i] = client{Stream: protocol.Stream{Client: rand.Uint64()}, sentSet: event.SentSet{First: first}, fetches: first}
	}
	rpc.OnNotice(n.endpoint, rpc.Returned, func(_ string, m *protocol.Returned) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.failure == nil {
			r.failure = r.hear(m.Verdicts)
		}
	})
	return r
}

// run sends a parcel at each tick, until something is wrong or ctx ends.
func (r *relay) run(ctx context.Context) error {
	leader, _ := r.directory.Leader()
	var owed float64
	for due, turn := time.Now().Truncate(r.tick), 0; ctx.Err() == nil; turn++ {
		due = due.Add(r.tick)
		wait.For(ctx, time.Until(due))
		if now, _ := r.directory.Leader(); now != leader {
			return errors.New("the load caused an election")
		}
		owed += float64(r.rate.Load()) / float64(r.relays) * opsPerAttempt * r.tick.Seconds()
		parcel, err := r.gather(leader.Term, turn, int(owed), due)
		if owed -= float64(int(owed)); err != nil {
			return err
		}
		if len(parcel.Submissions) == 0 {
			continue
		}
		r.endpoint.NotifyWith(transport.Now, leader.Address, rpc.Parcel, parcel)
		for _, n := range r.directory.Map().Nodes[:members] {
			if r.copies && n.ID != leader.Node {
				r.endpoint.NotifyWith(transport.Gathered, n.Address, rpc.Parcel, parcel)
			}
		}
	}
	return nil
}

// gather returns a parcel of up to some operations, from every other gateway.
func (r *relay) gather(term uint64, turn, ops int, due time.Time) (*protocol.Parcel, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.bundles++
	self, stamp := cluster.NodeID(members+r.number), r.directory.Stamp()
	p := &protocol.Parcel{
		Bundle: bundle.Name{Group: cluster.GroupID(1 + r.number), Relay: incarnation(self), Number: r.bundles, Born: stamp.Time, Bytes: 100 * ops, Checksum: rand.Uint64()},
	}
	for _, holder := range r.directory.Map().Group(p.Bundle.Group).Holders() {
		p.Incarnations = append(p.Incarnations, incarnation(holder))
	}
	sent := sentParcel{due: due}
	for i := turn % 2; i < len(r.clients); i += 2 {
		c, share := &r.clients[i], ops/((len(r.clients)-i+1)/2)
		ops -= share
		c.ops.Reset()
		agents := r.swarm.step(c, share, stamp)
		if len(agents) == 0 {
			continue
		}
		c.Term, c.Number = term, c.Number+1
		claims := sequencer.Split{Count: c.ops.Count, Claims: c.ops.Claims}
		p.Submissions, p.SentSets = append(p.Submissions, protocol.Submission{Stream: c.Stream, Ops: claims, Dated: c.dated}), append(p.SentSets, c.sentSet.Clone())
		sent.submissions = append(sent.submissions, sentSubmission{c.Stream, c, agents})
	}
	if len(sent.submissions) > 0 {
		r.sent = append(r.sent, sent)
	}
	return p, r.failure
}

// hear takes the answer to the oldest parcel.
func (r *relay) hear(all []protocol.Verdicts) error {
	if len(r.sent) == 0 || len(all) != len(r.sent[0].submissions) {
		return errors.New("a parcel or its answer was lost")
	}
	sent := r.sent[0]
	r.sent, r.tally.waits = r.sent[1:], append(r.tally.waits, time.Since(sent.due))
	for i, s := range sent.submissions {
		v := &all[i]
		results, err := sequencer.DecodeResults(v.Results, nil)
		if err != nil || v.Stream != s.Stream || len(results) != len(s.agents) {
			return fmt.Errorf("submission %v got %d results as %v: %w", s.Stream, len(results), v.Stream, err)
		}
		r.directory.Learn(v.Stamp, nil)
		r.swarm.horizon, s.from.dated = v.Horizon, max(s.from.dated, v.Timeline.End())
		for j, a := range s.agents {
			if err := r.swarm.hear(a, s.from, &results[j], &r.tally); err != nil {
				return err
			}
		}
	}
	return nil
}

// takeTally returns what has been counted since the last call.
func (r *relay) takeTally() (t tally) {
	r.mu.Lock()
	defer r.mu.Unlock()
	t, r.tally = r.tally, tally{}
	return t
}
