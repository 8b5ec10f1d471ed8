package sequencer

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
)

// A swarm makes random operations of every shape, by a few sessions on a few shards, so that they often meet.
type swarm struct {
	*rand.Rand
	position readgate.Position // that their claims are a little behind
	seat     uint64
}

func newSwarm(seed uint64) *swarm { return &swarm{Rand: rand.New(rand.NewPCG(seed, 1))} }

func sevenPartitions() *cluster.Map {
	m := threeNodes()
	m.Partitions = slices.Repeat(m.Partitions, 7)
	return m
}

func (w *swarm) rarely() bool { return w.IntN(12) == 0 }

func (w *swarm) lately() readgate.Position {
	if w.IntN(3) > 0 {
		return w.position + 8 // for others of its submission come first
	}
	return w.position - min(w.position, readgate.Position(w.IntN(40)))
}

func (w *swarm) session() readgate.ID { return readgate.SessionID(fmt.Sprint(w.IntN(20))) }

func (w *swarm) fetch() event.RequestID { return event.RequestID(1 + w.IntN(10)) }

func (w *swarm) sentSet() event.SentSet {
	l := event.SentSet{First: 1}
	for range w.IntN(30) {
		l.Add(w.fetch())
	}
	return l
}

func (w *swarm) op() *Op {
	shard := fmt.Sprint(w.IntN(12))
	receipt := event.Receipt{Subject: readgate.Subject{Name: shard}, RequestID: w.fetch()}
	switch kind := w.IntN(20); {
	case kind < 7:
		read := &Read{Check{readgate.ShardID(shard), w.lately()}, w.lately() / 2}
		return &Op{Read: read, Events: []event.Event{event.New(event.KindRead, w.session(), &event.Read{Receipt: receipt})}}
	case kind < 16:
		return w.commit()
	case kind < 18:
		if w.IntN(2) == 0 {
			receipt.Again = &event.Again{First: 1}
		}
		kinds := []event.Kind{event.KindRead, event.KindDelivered, event.KindBroken, event.KindWithdrawn, event.KindLate, event.KindCancel}
		return &Op{Events: []event.Event{event.New(kinds[w.IntN(len(kinds))], w.session(), &receipt)}}
	case kind < 19:
		kinds := []event.Kind{event.KindPrune, event.KindSpent, event.KindObserved}
		return &Op{Events: []event.Event{event.New(kinds[w.IntN(len(kinds))], w.session(), &event.Prune{})}}
	default:
		return &Op{}
	}
}

func (w *swarm) commit() *Op {
	session := w.session()
	c := &Commit{
		Session: Check{session, w.lately()}, Key: Check{readgate.KeyID(session, fmt.Sprint(w.IntN(5))), w.lately()},
		Fenced: w.rarely(), Retires: w.IntN(2) == 0, Divides: w.rarely(), Insists: w.rarely(),
	}
	op, outcome := &Op{Commit: c}, event.Outcome{Verdict: readgate.Accepted, RequestID: w.fetch(), Taken: "taken"}
	for _, n := range w.Perm(12)[:1+w.IntN(4)] {
		name := fmt.Sprint(n)
		c.Checks = append(c.Checks, Check{readgate.ShardID(name), w.lately()})
		if len(c.Seen) == len(c.Checks)-1 && !w.rarely() {
			c.Seen = append(c.Seen, Seen{w.lately() / 2 * readgate.Position(w.IntN(3)), w.rarely()})
		}
		switch {
		case w.rarely():
			op.Events = append(op.Events, event.New(event.KindTouch, readgate.ShardID(name), &event.Touch{}))
		case len(op.Events) == 0 || w.rarely():
			revision := event.Revision{Shard: name, Session: fmt.Sprint(session[0]), Form: event.Delta, Data: make([]byte, w.IntN(200))}
			op.Events = append(op.Events, event.New(event.KindRevision, readgate.ShardID(name), &revision))
		case len(outcome.Stale) == 0:
			outcome.Stale = []readgate.Stale{{Read: readgate.Read{Subject: readgate.Subject{Name: name}}, By: "another"}}
		}
	}
	w.addRareClaims(op)
	if w.rarely() {
		outcome.Attached = new(event.BlobID)
		op.Events = append(op.Events, event.New(event.KindAttachment, session, new(event.Attachment)))
	}
	decision := event.Decision{Effect: event.Accepted, View: c.Session.AsOf, Written: []string{"w"}, Key: c.Key.Subject, Outcome: event.New(0, session, &outcome).Body}
	if op.Events = append(op.Events, event.New(event.KindDecision, session, &decision)); w.rarely() {
		op.Events = nil
	}
	return op
}

func (w *swarm) addRareClaims(op *Op) {
	c := op.Commit
	switch w.IntN(24) {
	case 0:
		c.Began = -1 << 40
	case 1:
		c.Rules = uint64(1 + w.IntN(2))
	case 2, 3:
		c.Right = Right{Check{id(w.IntN(2)), w.lately()}, int64(w.IntN(3))}
	case 4:
		c.Revokes = []Token{Token(id(w.IntN(2)))}
	case 5:
		c.Staged = []Staged{{id(1), []uint64{10, uint64(11 + w.IntN(3))}}}
	case 6:
		c.ReadSet = NewReadSet(w.lately(), 1)
		c.ReadSet.Add(id(w.IntN(12)))
	case 7, 8, 9, 10:
		c.Fetches = []Fetch{{[]event.RequestID{w.fetch()}}, {[]event.RequestID{w.fetch(), w.fetch()}}}
	case 11, 12, 13, 14, 15, 16:
		if len(op.Events) > 0 && op.Events[0].Kind == event.KindRevision {
			c.Follows = w.seat * uint64(w.IntN(2))
			w.seat++
			c.Seat = w.seat
		}
	}
}
