package main

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/net/wire"
)

// An attempt is 7.5 reads, 1.2 deliveries and a commit, which writes the first shard that was read.
const (
	maxReads      = 8
	opsPerAttempt = 7.5 + 1.2 + 1
)

// A swarm is one relay's agents. Only they write their share of the shards, so it knows
// the true versions of those, and checks every read and commit that concerns one.
type swarm struct {
	*options
	*rand.Rand
	relay    int
	all      []agent
	next     int
	versions []readgate.Position // of its own shards; 0 until one is written
	horizon  readgate.Position

	// These are memory that is used again.
	op       sequencer.Op
	read     sequencer.Read
	commit   sequencer.Commit
	events   [2]event.Event
	revision []byte
}

type agent struct {
	session readgate.ID
	last    readgate.Position // of its events
	fetch   event.RequestID   // of its first read
	asked   event.RequestID   // of its latest
	reads   [maxReads]read
	// It makes toRead reads, then toDeliver deliveries, and then commits.
	done, toRead, toDeliver uint8
	waiting                 bool
}

type read struct {
	shard       int
	at, version readgate.Position
}

func newSwarm(o *options, relay int) swarm {
	w := swarm{
		options: o, Rand: rand.New(rand.NewPCG(rand.Uint64(), 0)), relay: relay, horizon: floor,
		all: make([]agent, o.agents/o.relays), versions: make([]readgate.Position, o.shards/o.relays),
		revision: wire.Marshal(&event.Revision{Shard: "swarm/docs/00123456", Session: "swarm-agents-0000123456"}),
	}
	for i := range w.all {
		// Their first attempts are cut short, so that they do not all commit at once.
		w.all[i] = agent{session: idOf(w.Uint64()), toRead: uint8(1 + w.IntN(maxReads)), toDeliver: uint8(w.IntN(3))}
	}
	return w
}

// idOf stands in for the SHA-256 of a name.
func idOf(n uint64) (id readgate.ID) {
	hash := rand.NewPCG(n, n*0x9e3779b97f4a7c15)
	binary.LittleEndian.PutUint64(id[:], hash.Uint64())
	binary.LittleEndian.PutUint64(id[8:], hash.Uint64())
	return id
}

// step gives some agents their turns, and returns those that have added an operation.
func (w *swarm) step(c *client, turns int, now cluster.Stamp) (agents []*agent) {
	agents = make([]*agent, 0, turns)
	for range turns {
		a := &w.all[w.next]
		if w.next = (w.next + 1) % len(w.all); a.waiting {
			continue
		}
		switch w.op = (sequencer.Op{Events: w.events[:1]}); {
		case a.done < a.toRead:
			w.addRead(a, c, now.Position)
		case a.done < a.toRead+a.toDeliver:
			w.events[0] = event.Event{Kind: event.KindDelivered, Owner: a.session}
		default:
			w.addCommit(a, now)
		}
		c.ops.Add(&w.op)
		a.waiting, agents = true, append(agents, a)
	}
	return agents
}

// addRead reads one of its own shards first. Half of the other reads have Zipf's skew, and half have none.
func (w *swarm) addRead(a *agent, c *client, now readgate.Position) {
	shards := len(w.versions) * w.relays
	shard := w.IntN(shards)
	if a.done == 0 {
		shard += w.relay - shard%w.relays
	} else if w.IntN(2) == 0 {
		shard = int(math.Pow(float64(shards), w.Float64())) - 1
	}
	// A gateway's guess is some seconds old, and the version in it some minutes.
	asOf := max(now-readgate.Position(w.IntN(1<<24)), min(now, w.horizon+1<<21))
	a.reads[a.done], a.asked = read{shard: shard, version: w.horizon - readgate.Position(w.IntN(1<<30))}, c.fetches
	c.fetches++
	w.read.Check, w.op.Read = sequencer.Check{Subject: idOf(uint64(shard)), AsOf: asOf}, &w.read
	w.events[0] = event.Event{Kind: event.KindRead, Owner: a.session}
}

func (w *swarm) addCommit(a *agent, now cluster.Stamp) {
	c := &w.commit
	*c = sequencer.Commit{
		Began: now.Time, Session: sequencer.Check{Subject: a.session, AsOf: a.last}, Key: sequencer.Check{Subject: idOf(w.Uint64()), AsOf: a.last},
		Checks: c.Checks[:0], Seen: c.Seen[:0], Fetches: []sequencer.Fetch{{RequestIDs: []event.RequestID{a.fetch}}}, Rules: 1, Retires: true,
	}
	for _, r := range a.reads[:a.toRead] {
		c.Checks, c.Seen = append(c.Checks, sequencer.Check{Subject: idOf(uint64(r.shard)), AsOf: r.at}), append(c.Seen, sequencer.Seen{Version: r.version})
	}
	w.events = [2]event.Event{{Kind: event.KindRevision, Owner: c.Checks[0].Subject, Body: w.revision}, {Kind: event.KindDecision, Owner: a.session}}
	w.op = sequencer.Op{Commit: c, Events: w.events[:]}
}

// version returns the true version of one of its own shards, or nil for any other.
func (w *swarm) version(shard int) *readgate.Position {
	if shard%w.relays != w.relay {
		return nil
	}
	return &w.versions[shard/w.relays]
}

// hear takes an agent's result. Results must come in the order of their positions.
func (w *swarm) hear(a *agent, c *client, r *sequencer.Result, t *tally) (err error) {
	a.waiting = false
	placed := r.Status == sequencer.Placed
	switch {
	case placed && r.Link.Previous < a.last:
		return fmt.Errorf("the event at %d follows one at %d, and is linked to %d", r.Position, a.last, r.Link.Previous)
	case a.done == a.toRead+a.toDeliver:
		err = w.hearOfCommit(a, r, t)
	case a.done < a.toRead:
		err = w.hearOfRead(a, c, r, t)
	default:
		a.done++
	}
	if placed {
		a.last = r.Position
	} else {
		t.sentBack++
	}
	return err
}

func (w *swarm) hearOfRead(a *agent, c *client, r *sequencer.Result, t *tally) error {
	if c.sentSet.Add(a.asked); r.Status != sequencer.Placed {
		return nil
	}
	read := &a.reads[a.done]
	if truth := w.version(read.shard); truth != nil {
		if t.checked++; r.Version != *truth && (r.Version != 0 || *truth > w.horizon) {
			return fmt.Errorf("the read at %d found version %d of a shard that has %d", r.Position, r.Version, *truth)
		}
	}
	if read.at, read.version = r.Position, max(read.version, r.Version); a.done == 0 {
		a.fetch = a.asked
	}
	a.done++
	return nil
}

// hearOfCommit starts the agent's next attempt. One that was sent back does not count.
func (w *swarm) hearOfCommit(a *agent, r *sequencer.Result, t *tally) error {
	reads := a.reads[:a.toRead]
	a.done, a.toRead, a.toDeliver = 0, uint8(maxReads-w.IntN(2)), uint8(1+w.IntN(5)/4)
	if r.Status != sequencer.Placed {
		return nil
	}
	if t.attempts++; r.Rejected() {
		return nil
	}
	for _, read := range reads {
		if truth := w.version(read.shard); truth != nil {
			if t.checked++; *truth > read.at {
				return fmt.Errorf("the commit at %d rests on a read at %d of a shard that was written at %d", r.Position, read.at, *truth)
			}
		}
	}
	t.accepts++
	*w.version(reads[0].shard) = r.Position
	return nil
}
