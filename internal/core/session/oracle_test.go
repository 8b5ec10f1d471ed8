package session

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/session/oracle"
	"readgate/internal/net/wire"
)

var (
	histories    = flag.Uint64("histories", 300, "to compare with the oracle")
	firstHistory = flag.Uint64("first-history", 0, "its seed")
)

// A pair is the same session in this package and in the one that it replaces.
type pair struct {
	*rand.Rand
	flat     State
	old      oracle.State
	decoded  Event
	header   event.Header
	now      readgate.Position
	subjects []readgate.Subject
	reads    []event.Receipt
	offer    event.OfferID
	weights  [8]int
}

func pick[T any](p *pair, from ...T) T { return from[p.IntN(len(from))] }

func (p *pair) rarely() bool { return p.IntN(6) == 0 }

func (p *pair) recent() readgate.Position {
	return p.now - min(p.now, pick[readgate.Position](p, 0, 0, 0, 0, 1, 2, 3, 5, 9, 30))
}

func (p *pair) subject() readgate.Subject { return pick(p, p.subjects...) }

func (p *pair) version() readgate.Position { return p.recent() / 4 * 4 }

func (p *pair) answer() readgate.Digest { return pick(p, "", "x", "x", "y", readgate.NoLineToTake) }

func (p *pair) call() event.Call {
	return event.Call{ID: pick[event.CallID](p, 0, 0, 1, 2, 3, 4, 5, 6), After: p.recent()}
}

func (p *pair) reach(s readgate.Subject) *event.Reach {
	if !s.Listing || p.IntN(3) == 0 {
		return nil
	}
	return &event.Reach{After: pick(p, "", "", "c", "f"), Through: pick(p, "", "c", "f", "k"), Shallow: p.rarely()}
}

func (p *pair) fact() event.Fact {
	return event.Fact{Subject: p.subject(), Version: p.version(), Answer: p.answer()}
}

func (p *pair) receipt(again bool) *event.Receipt {
	r := p.reads[max(0, len(p.reads)-pick(p, 1, 1, 1, 1, 2, 2, 3, 4, 7, 12))]
	r.Reach, r.Answer, r.Overtaken, r.Began = p.reach(r.Subject), p.answer(), p.rarely(), p.recent()
	if !again {
		r.Again = nil
	}
	return &r
}

func (p *pair) decision() *event.Decision {
	d := &event.Decision{
		Effect: pick(p, event.Rejected, event.Rejected, event.Rejected, event.Accepted, event.Accepted, event.Copied),
		View:   p.recent(), Straddles: p.rarely(), Echoed: pick(p, 0, p.offer), Handoff: &event.Handoff{Pruned: p.IntN(40) == 0},
	}
	if p.IntN(20) < p.weights[7] {
		d.Effect = pick(p, event.AcceptedOnly, event.AcceptedOnly, event.Reset, event.Compacted)
		d.Dated = d.Effect != event.AcceptedOnly && !p.rarely()
	}
	if p.rarely() {
		d.Doubted, d.Refetched, d.Handoff.Inherited = p.recent(), 1<<p.IntN(8), p.recent()
	}
	if p.IntN(3) == 0 {
		d.Blind = &event.Blind{Undecided: p.IntN(2) == 0, Ends: []readgate.Subject{p.subject()}, Sequels: []event.Sequel{{Shard: p.subject().Name, Base: p.flat.accepted}}}
	}
	for range p.IntN(3) {
		s := p.subject()
		if s.Question != "" && !p.rarely() {
			d.Advanced = append(d.Advanced, event.Advance{Subject: s, Before: p.answer(), Answer: p.answer(), Permits: !p.rarely()})
		} else if d.Written = append(d.Written, s.Name); p.rarely() {
			d.Interrupted = append(d.Interrupted, s.Name)
		}
		d.Handoff.Kept = append(d.Handoff.Kept, readgate.Subject{Name: s.Name, Listing: s.Listing})
		d.Handoff.Copies = append(d.Handoff.Copies, event.Copy{Subject: s, Version: p.version(), AsOf: p.version(), Answer: p.answer(), Empty: s.Listing && p.rarely()})
	}
	slices.SortFunc(d.Handoff.Kept, readgate.Subject.Compare)
	return d
}

func (p *pair) draw() (event.Kind, wire.Message) {
	for {
		switch i := p.IntN(7); {
		case p.IntN(10) >= p.weights[i]:
		case i == 0 || len(p.reads) == 0:
			s := p.subject()
			r := &event.Read{Receipt: event.Receipt{Subject: s, RequestID: event.RequestID(p.now + 1), Reach: p.reach(s)}, Fetch: !p.rarely(), Call: p.call()}
			if p.IntN(20) == 0 && len(p.reads) > 0 {
				r.Receipt = *p.receipt(false)
			}
			if p.IntN(12) == 0 {
				r.Fact, r.Outcome, r.Inherited = new(p.fact()), p.recent(), p.recent()
			}
			r.Again = &event.Again{First: p.now + 1, Version: p.version(), Fetch: r.Fetch, Call: r.Call}
			p.reads = append(p.reads, r.Receipt)
			return event.KindRead, r
		case i == 1:
			return event.KindDelivered, p.receipt(false)
		case i == 2:
			return event.KindDecision, p.decision()
		case i == 3:
			return pick(p, event.KindBroken, event.KindBroken, event.KindWithdrawn), p.receipt(p.IntN(2) == 0)
		case i == 4:
			return event.KindLate, p.receipt(!p.rarely())
		case i == 5:
			return event.KindCancel, &event.Notice{Call: 1 + p.call().ID, Spent: pick(p, 0, 0, p.header.Time)}
		default:
			p.offer++
			return event.KindOffer, &event.Offer{ID: p.offer, Rejection: p.recent(), Shown: []event.Fact{p.fact(), p.fact()}[:1+p.IntN(2)]}
		}
	}
}

func (p *pair) step(t *testing.T) {
	kind, body := p.draw()
	e := event.New(kind, readgate.ID{}, body)
	p.header.Barrier, e.Version = p.recent(), p.version()
	p.header.Time += pick(p, 0, time.Millisecond, 50*time.Millisecond, 300*time.Millisecond)
	if p.IntN(100) == 0 {
		p.header.Time += time.Hour
	}
	p.now++
	e.Position = p.now
	var decoded oracle.Event
	if p.decoded.Decode(&e) != nil || decoded.Decode(&e) != nil {
		t.Fatal("an event does not decode")
	}
	p.flat.Apply(&p.header, &p.decoded)
	p.old.Apply(&p.header, &decoded)
	clear(e.Body)

	switch idle := p.recent(); p.IntN(400) {
	case 0:
		p.flat.Prune(idle)
		p.old.Prune(idle)
	case 1:
		p.flat.Skip(p.now)
		p.old.Skip(p.now)
	case 2:
		p.flat.Clear()
		p.old.Clear()
	case 3, 4, 5, 6, 7, 8, 9, 10:
		stored := wire.Marshal(&p.old)
		if p.flat, p.old = (State{}), (oracle.State{}); wire.Unmarshal(stored, &p.flat) != nil || wire.Unmarshal(stored, &p.old) != nil {
			t.Fatal("a state does not decode")
		}
		clear(stored)
	}
}

func TestSessionsAgreeWithTheOracle(t *testing.T) {
	for seed := *firstHistory; seed < *firstHistory+*histories; seed++ {
		p := &pair{Rand: rand.New(rand.NewPCG(seed, 0))}
		p.header.MaxReads, p.weights = pick(p, 3, 10000, 10000, 10000), [8]int{10, 1 + p.IntN(10), 1 + p.IntN(6), p.IntN(3), p.IntN(3), p.IntN(3), p.IntN(3), p.IntN(8)}
		steps, subjects := pick(p, 20, 40, 90), 1+p.IntN(5)
		if seed%5000 == 0 {
			steps, subjects, p.weights[7], p.header.MaxReads = 1500, 400, 0, pick(p, 200, 10000)
		}
		for range subjects {
			s := readgate.Subject{Name: fmt.Sprint(strings.Repeat("n", int(seed%3*150)), p.IntN(1+subjects/2))}
			if s.Listing = p.IntN(4) == 0; !s.Listing && p.IntN(3) == 0 {
				s.Question = pick(p, readgate.Bounds.Of("/a"), readgate.Lines.Of("x"))
			}
			p.subjects = append(p.subjects, s)
		}
		var held View
		heldAs, looks := wire.Marshal(&held), pick(p, 1, 1, 30)
		for step := range steps {
			p.step(t)
			same := func(what string, a, b []byte) {
				if !bytes.Equal(a, b) {
					t.Fatalf("history %d, step %d: the %s differ", seed, step, what)
				}
			}
			same("states", wire.Marshal(&p.flat), wire.Marshal(&p.old))
			same("old view and its copy", wire.Marshal(&held), heldAs)
			receipt, at := p.receipt(false), p.recent()
			same("stakes", wire.Marshal(new(p.flat.StakeOf(receipt, at))), wire.Marshal(new(p.old.StakeOf(receipt, at))))
			if p.flat.StoredFloor() != p.old.StoredFloor() || p.flat.Room(100) != p.old.Room(100) || p.flat.Empty() != p.old.Empty() {
				t.Fatalf("history %d, step %d: the floors or sizes differ", seed, step)
			}
			if p.IntN(looks) > 0 {
				continue
			}
			from := min(at, p.recent())
			got, gotOK := p.flat.Between(from, at)
			want, wantOK := p.old.Between(from, at)
			same("views", wire.Marshal(&got), wire.Marshal(&want))
			if gotOK != wantOK || slices.ContainsFunc(got.Reads, func(c Counted) bool { return c.id != readgate.ID{} && c.id != c.Subject.ID() }) {
				t.Fatalf("history %d, step %d: a view's standing or an ID differs", seed, step)
			}
			if p.IntN(20) == 0 {
				held, heldAs = got, wire.Marshal(&got)
			}
		}
	}
}
