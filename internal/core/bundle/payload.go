package bundle

import (
	"cmp"
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// A Payload is what one operation asks to have in the log, as its gateway made it.
// A bundle is payloads one after the other, so two bundles are joined without a look at either.
type Payload struct {
	// Guess is the version that a read has found, unless its ruling names another.
	Guess readgate.Position
	// Events are as AppendEvents codes them. The leader copies them in one piece.
	Events []byte
}

// Fields implements wire.Message.
func (p *Payload) Fields(c *wire.Codec) {
	wire.Int(c, &p.Guess)
	c.Bytes(&p.Events)
}

// AppendEvents codes the kind, the owner and the body of each of some events.
func AppendEvents(buf []byte, events []event.Event) []byte {
	c := wire.Writer(buf)
	for i := range events {
		eventFields(&c, &events[i])
	}
	return c.Buffer()
}

func eventFields(c *wire.Codec, e *event.Event) {
	wire.Int(c, &e.Kind)
	c.Array(e.Owner[:])
	c.Bytes(&e.Body)
}

// dropAllButLast leaves only the last event.
func (p *Payload) dropAllButLast() {
	var e event.Event
	for c := wire.Reader(p.Events); len(c.Buffer()) > 0; eventFields(&c, &e) {
		p.Events = c.Buffer()
	}
}

// A Ruling is what the sequencer did with a payload. The zero value says that it placed nothing.
type Ruling struct {
	Placed bool
	// Version, unless it is 0, is what a read found in place of its guess.
	Version readgate.Position
	// Convoy, unless it is 0, is the position of the first of the commits that this one was composed on; see ByRider.
	Convoy readgate.Position
	// Stale, unless it is empty, is the reads for which the commit was rejected, as AppendStale codes them.
	// Only the last event is then placed, as that rejection.
	Stale []byte
}

// A ruling opens with one of these. A code from foundCode up also says how long ago the version was made.
const notPlacedCode, placedCode, rejectedCode, rebasedCode, foundCode = 0, 1, 2, 3, 4

// fields codes the ruling of an operation that follows a position.
func (r *Ruling) fields(c *wire.Codec, after readgate.Position) {
	var code readgate.Position
	switch {
	case c.Reading(), !r.Placed:
	case len(r.Stale) > 0:
		code = rejectedCode
	case r.Convoy != 0:
		code = rebasedCode
	case r.Version != 0:
		code = foundCode + after - r.Version
	default:
		code = placedCode
	}
	if wire.Int(c, &code); c.Reading() {
		*r = Ruling{Placed: code != notPlacedCode}
	}
	switch {
	case code == rejectedCode:
		c.Bytes(&r.Stale)
	case code == rebasedCode:
		wire.Int(c, &r.Convoy)
	case code >= foundCode && c.Reading():
		r.Version = after - (code - foundCode)
	}
}

// Place returns the events that a ruling has placed at a position, without their partitions. They take the memory of room.
func (p Payload) Place(r *Ruling, at readgate.Position, room []event.Event) (events []event.Event, err error) {
	if len(r.Stale) > 0 {
		p.dropAllButLast()
	}
	c, events := wire.Reader(p.Events), room[:0]
	for len(c.Buffer()) > 0 {
		events = append(events, event.Event{Position: at, Version: cmp.Or(r.Version, p.Guess)})
		eventFields(&c, &events[len(events)-1])
	}
	switch {
	case c.Finish() != nil || len(events) == 0:
		err = wire.ErrMalformed
	case len(r.Stale) > 0:
		err = reject(&events[0], r.Stale)
	case r.Convoy != 0:
		err = rebase(events, r.Convoy)
	}
	return events, err
}

// ByRider returns what stands in a delta's base for the version that a rider of its convoy makes. The first is 0.
func ByRider(index int) readgate.Position {
	const beyondPositions = 1 << 53
	return beyondPositions + readgate.Position(index)
}

func rebase(events []event.Event, convoy readgate.Position) error {
	for i := range events {
		var revision event.Revision
		if e := &events[i]; e.Kind != event.KindRevision {
			continue
		} else if wire.Unmarshal(e.Body, &revision) != nil {
			return wire.ErrMalformed
		} else if revision.Base >= ByRider(0) {
			revision.Base = convoy + (revision.Base - ByRider(0))
			e.Body = wire.Marshal(&revision)
		}
	}
	return nil
}

// reject turns a decision into the rejection that its gateway would have made, had it known of some more stale reads.
func reject(e *event.Event, staleReads []byte) error {
	var decision event.Decision
	var outcome event.Outcome
	if e.Kind != event.KindDecision || wire.Unmarshal(e.Body, &decision) != nil || wire.Unmarshal(decision.Outcome, &outcome) != nil || outcome.Attached != nil {
		return wire.ErrMalformed
	}
	list := wire.Reader(staleReads)
	for len(list.Buffer()) > 0 {
		var stale readgate.Stale
		list.String(&stale.Name)
		list.String(&stale.By)
		staleFields(&list, &stale)
		// The gateway may have known of some stale reads, and of this one at an earlier version.
		i, known := slices.BinarySearchFunc(outcome.Stale, stale.Subject, func(a readgate.Stale, b readgate.Subject) int { return a.Compare(b) })
		if known {
			outcome.Stale[i] = stale
		} else {
			outcome.Stale = slices.Insert(outcome.Stale, i, stale)
		}
	}
	outcome.Verdict, outcome.Shards, outcome.Versions, outcome.Taken, outcome.Fact, outcome.Merged = readgate.StaleRead, nil, nil, "", nil, nil
	decision = event.Decision{Effect: event.Rejected, View: decision.View, Key: decision.Key, Outcome: wire.Marshal(&outcome), Echoed: decision.Echoed, Remembered: decision.Remembered, Version: decision.Version}
	e.Body = wire.Marshal(&decision)
	return list.Finish()
}

// AppendStale adds a stale read to a Ruling's list. Its shard and its writer are in names, as the body of a revision begins with them.
func AppendStale(list, names []byte, stale readgate.Stale) []byte {
	c := wire.Writer(append(list, names...))
	staleFields(&c, &stale)
	return c.Buffer()
}

func staleFields(c *wire.Codec, s *readgate.Stale) {
	wire.Int(c, &s.Version)
	c.Bool(&s.Carried)
	wire.Int(c, &s.Current)
}
