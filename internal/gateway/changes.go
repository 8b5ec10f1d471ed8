package gateway

import (
	"context"
	"slices"
	"time"

	"readgate"
	"readgate/internal/base/assert"
	"readgate/internal/core/event"
	"readgate/internal/core/record"
	"readgate/internal/gateway/admission"
)

// ReadChanges records that a session is shown a page of commits, which must have every write of its shards within its range.
// The last version of each shard on it is a read like a HEAD. They share one event, since a page may have thousands.
// The receipt takes the steps of any read's.
func (g *Gateway) ReadChanges(ctx context.Context, session string, named Named, page *record.Page) (Receipt, error) {
	assert.That(len(page.Commits) > 0, "an empty page is no read")
	glimpse := &event.Glimpse{AsOf: page.Through, Shown: make([]event.Fact, 0, len(page.Commits))}
	seen := make(map[string]bool, len(page.Commits))
	for _, c := range slices.Backward(page.Commits) {
		for _, w := range c.Writes {
			if !seen[w.Shard] {
				seen[w.Shard], glimpse.Shown = true, append(glimpse.Shown, event.Fact{Subject: readgate.Subject{Name: w.Shard}, Version: c.Position})
			}
		}
	}
	if err := charge(ctx, admission.ReadWork+len(seen)*admission.ItemWork); err != nil {
		return Receipt{}, refusal(err)
	}
	//sim:plant change-current-when-recorded insert glimpse.AsOf = g.Directory.Stamp().Position
	r := Reading{g: g, named: named, Receipt: Receipt{session: readgate.SessionID(session), glimpse: glimpse, alone: true}}
	submitted := time.Now()
	answer, err := g.Sequencer.Submit(ctx, r.op(event.KindGlimpse), nil)
	if r.hear(answer, err, submitted); r.err != nil {
		return Receipt{}, refusal(r.err)
	}
	// These reads replace nothing and permit no write, so the log need not hear of an answer that fails.
	glimpse.First, r.recorded = answer.Position, false
	return r.Receipt, nil
}
