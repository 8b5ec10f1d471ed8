package sessioncache

import (
	"readgate/internal/core/event"
	"readgate/internal/core/record"
	"readgate/internal/core/session"
	"readgate/internal/replica"
)

// A past is a replica's, with its state made. That takes up to a millisecond, and so is done before its entry is locked.
type past struct {
	*replica.Past
	state session.Compact
	// If a fork is among its events, these are as in an entry that has applied that.
	fork      *fork
	baseline  *record.Baseline
	unchecked bool
}

// openPast returns nil if there is no answer, or that cannot be decoded.
func openPast(answer *replica.Past, forkOf func(event.PlainCopies) *fork) *past {
	if answer == nil {
		return nil
	}
	p := &past{Past: answer}
	if !answer.Empty() && (p.state.Decode(answer.State) != nil || p.replay(forkOf) != nil) {
		return nil
	}
	return p
}

func (p *past) replay(forkOf func(event.PlainCopies) *fork) error {
	var decoded session.Event
	return p.Replay(func(h *event.Header, e *event.Event) error {
		if err := decoded.Decode(e); err != nil {
			return err
		}
		var f *fork
		if handoff := decoded.Decision.Handoff; e.Kind == event.KindDecision && handoff != nil && handoff.IsBaseline && p.state.Empty() {
			f = forkOf(handoff.Plain)
			decoded.Pack = f.packFor(handoff)
		}
		if p.state.Apply(h, &decoded); f.isPackOf(&p.state) {
			//sim:probe moved fork kept its pack
			p.fork, p.baseline, p.unchecked = f, f.baseline(h, e.Position), !f.checked.Load().apply(&p.state)
		}
		return nil
	})
}
