package maker

import (
	"context"
	"slices"
	"time"

	"readgate"
	"readgate/internal/core/judge"
	"readgate/internal/gateway/compose"
	"readgate/internal/gateway/quota"
)

// findRoom checks the composed writes against their folders' quotas.
//
// A write that rides has yet to be composed, so it is charged the most that it can add. Failing that it is charged what it
// plainly adds, and its convoy holds it to that. Failing that too it is set down, since only a composed write is charged exactly.
func (m *Maker) findRoom(ctx context.Context, permits []judge.Permit) (err error) {
	f := m.Facts
	f.NoRoom, err = m.checkQuotas(ctx, func(w *write) int {
		return compose.MostAdded(Terms(m.Intent, w.Write, m.subject(w), permits[w.index]), &w.base.Document, w.base.Size())
	})
	if m.stored.Tight = f.NoRoom != nil && slices.ContainsFunc(f.Subjects, func(s judge.Subject) bool { return s.Rides }); m.stored.Tight {
		f.NoRoom, err = m.checkQuotas(ctx, func(w *write) int { return compose.PlainlyAdded(w.Write) })
	}
	if f.NoRoom != nil && f.SetDown() {
		f.NoRoom, f.Met = nil, f.Met&^judge.NeedRoom
		return m.makeContent(ctx, permits)
	}
	return err
}

func (m *Maker) checkQuotas(ctx context.Context, addedByRider func(*write) int) (*readgate.Refusal, error) {
	changes := make([]quota.Change, 0, 4)
	for i := range m.writes {
		w := &m.writes[i]
		change := quota.Change{Shard: w.Shard}
		switch change.Bytes = int64(len(w.made.Content) - w.base.Size()); {
		case m.subject(w).Rides:
			change.Bytes = int64(addedByRider(w))
		case w.Kind == readgate.Delete && w.base.Exists:
			change.Shards = -1
		case w.Kind != readgate.Delete && !w.base.Exists:
			change.Shards = 1
		}
		changes = append(changes, change)
	}
	since := m.QuotaSince
	if since.IsZero() {
		since = time.Now()
	}
	return m.node.Space.Check(ctx, m.Facts.Rules.Quotas, changes, since, m.BeforeWaiting)
}
