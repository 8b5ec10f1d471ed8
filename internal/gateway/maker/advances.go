package maker

// Rule 5 for parts: a session's read of a part moves on with its own write, even if it has not seen the whole result.

import (
	"context"
	"slices"

	"readgate"
	"readgate/internal/base/pure"
	"readgate/internal/core/event"
	"readgate/internal/core/judge"
	"readgate/internal/gateway/admission"
	"readgate/internal/gateway/compose"
	"readgate/internal/gateway/part"
)

// maxAdvanceWork is about a second's worth. A part that a commit cannot afford to ask, or has no time for, keeps its old answer.
const maxAdvanceWork = 512 << 20

// findAdvances gives some composed writes their advances.
func (m *Maker) findAdvances(ctx context.Context, writes []int) error {
	spent := 0
	for _, i := range writes {
		w := &m.writes[i]
		s := m.subject(w)
		if m.Facts.Targets[i].Advances = nil; s.Rides || !Affords(&spent, w.Write, s, &w.made) {
			continue
		}
		if m.bill.advances = spent; spent > admission.SmallBytes {
			m.BeforeWaiting()
			if err := m.pay(ctx); err != nil {
				return err
			}
		}
		m.Facts.Targets[i].Advances = Advances(ctx, s, &w.draft, &w.made)
	}
	return nil
}

// Affords reports whether a commit may ask its session's questions of a write's result, and if so adds that to what it has spent.
func Affords(spent *int, w *readgate.Write, s *judge.Subject, made *compose.Result) bool {
	work := 0
	if w.ChangesBase() || w.From != "" {
		work = part.WorkOn(made.Content, Questions(s)...)
	}
	if *spent+work > maxAdvanceWork {
		return false
	}
	*spent += work
	return true
}

// Advances returns the session's current parts of a shard whose answers the last write on a draft has changed.
func Advances(ctx context.Context, s *judge.Subject, d *compose.Draft, made *compose.Result) (advances []event.Advance) {
	questions := Questions(s)
	err := pure.Do(func() {
		for _, p := range s.CheckedParts() {
			if s.PartIsStale(&p) || p.Answer == "" || ctx.Err() != nil {
				continue
			}
			if digest := d.Text().Digest(p.Question(), questions); digest != p.Answer {
				advances = append(advances, event.Advance{Subject: p.Reads[0].Subject, Before: p.Answer, Answer: digest, Permits: slices.Contains(made.Intact, p.Question())})
			}
		}
	})
	if err != nil { // they all keep their old answers
		return nil
	}
	return advances
}
