package maker

import (
	"context"
	"time"

	"readgate"
	"readgate/internal/core/judge"
	"readgate/internal/gateway/compose"
	"readgate/internal/gateway/quota"
)

// findRoom checks the composed writes against their folders' quotas.
//
// A write that rides has yet to be composed, so its convoy holds it to a charge. That is the most which it is likely to add, or failing
// that what it plainly adds. Failing that too it is set down, since only a composed write is charged exactly.
func (m *Maker) findRoom(ctx context.Context, permits []judge.Permit) (err error) {
	f := m.Facts
	f.NoRoom, err = m.checkQuotas(ctx, func(w *write) int {
		return compose.MostAdded(Terms(m.Intent, w.Write, m.subject(w), permits[w.index]), &w.base.Document, w.base.Size())
	})
	if f.NoRoom != nil && m.charged != nil {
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
	m.charged = nil
	for i := range m.writes {
		w := &m.writes[i]
		change := quota.Change{Shard: w.Shard}
		switch change.Bytes = int64(len(w.made.Content) - w.base.Size()); {
		case !m.node.Space.Limits(m.Facts.Rules.Quotas, w.Shard):
			continue
		case m.subject(w).Rides:
			if m.charged == nil {
				m.charged = map[int]int{}
			}
			m.charged[i] = addedByRider(w)
			change.Bytes = int64(m.charged[i])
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
