package former

import (
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// A gateway seldom knows that a read is stale before the sequencer says so. It would then ask the
// shard's replica who moved it, and come back with a rejection. The sequencer spares it both where
// it can write that same rejection itself, and otherwise answers Moved.

// Seen describes the oldest read that counts of a check's subject.
type Seen struct {
	Version readgate.Position
	Carried bool
}

// Fields implements wire.Message.
func (s *Seen) Fields(c *wire.Codec) {
	wire.Int(c, &s.Version)
	c.Bool(&s.Carried)
}

// reject turns a commit whose checks have failed into its rejection, and returns the body
// of the new decision. It returns nil, and changes nothing, unless all is certain.
func (s *Sequencer) reject(op *Op, moved []int) []byte {
	c := op.Commit
	// If the session has been active, its own parallel commit may have made a write, which rule 12 excuses.
	if c.ReadSet != nil || len(op.Events) == 0 || slices.Max(moved) >= len(c.Seen) || !s.undisturbed(c.Session) {
		return nil
	}
	e := &op.Events[len(op.Events)-1]
	var decision event.Decision
	var outcome event.Outcome
	if e.Kind != event.KindDecision || wire.Unmarshal(e.Body, &decision) != nil || wire.Unmarshal(decision.Outcome, &outcome) != nil {
		return nil
	}
	if outcome.Attached != nil { // the stale reads that the gateway knew of are not here
		return nil
	}
	for _, i := range moved {
		stale, ok := s.staleRead(c.Checks[i].Subject, c.Seen[i])
		if !ok {
			return nil
		}
		// The gateway may have known of some stale reads, and of this one at an earlier version.
		j, known := slices.BinarySearchFunc(outcome.Stale, stale.Subject, func(a readgate.Stale, b readgate.Subject) int { return a.Compare(b) })
		if known {
			outcome.Stale[j] = stale
		} else {
			outcome.Stale = slices.Insert(outcome.Stale, j, stale)
		}
	}
	outcome.Verdict, outcome.Shards, outcome.Taken, outcome.Fact = readgate.StaleRead, nil, "", nil
	decision = event.Decision{Effect: event.Rejected, View: decision.View, Key: decision.Key, Outcome: wire.Marshal(&outcome), Echoed: decision.Echoed}
	e.Body, c.Retires = wire.Marshal(&decision), false
	op.Events[0], op.Events = *e, op.Events[:1]
	return op.Events[0].Body
}

// staleRead describes a read of a shard whose latest write is recent. It reports false for a listing.
func (s *Sequencer) staleRead(shard readgate.ID, seen Seen) (stale readgate.Stale, ok bool) {
	stale.Version, stale.Carried = seen.Version, seen.Carried
	stale.Current, _ = s.writes.last(shard)
	if stale.Current > seen.Version {
		stale.Name, stale.By, ok = s.recent.names(shard, stale.Current)
	}
	return stale, ok
}
