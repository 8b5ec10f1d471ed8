package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"

	"readgate/internal/core/event"
	"readgate/internal/core/record"
	"readgate/internal/net/wire"
	"readgate/internal/storage/blob"
	"readgate/internal/storage/delta"
	"readgate/internal/storage/paged"
	"readgate/internal/storage/pebbledb"
)

// redactOutcomes rewrites those that quote a purged shard.
func (r redactor) redactOutcomes(ctx context.Context) error {
	var pages []uint64
	var attached []heldAttachment
	table := &r.pages.outcomes
	err := r.scanSaved(pebbledb.Span{Lower: table.PageKey(0), Upper: table.PageKey(math.MaxUint64), Visit: func(key, page []byte) bool {
		for held := range paged.Page(page).Records() {
			if r.redactedOutcome(held) != nil {
				pages = append(pages, paged.NumberOf(key))
				break
			}
		}
		return ctx.Err() == nil
	}}, pebbledb.Span{Lower: r.key(attachments), Upper: r.key(attachments + 1), Visit: func(_, value []byte) bool {
		if held := new(heldAttachment); wire.Unmarshal(value, held) == nil {
			attached = append(attached, *held)
		}
		return true
	}})
	for _, number := range pages {
		err = cmp.Or(err, r.with(func() { table.Rewrite(number, r.redactedOutcome) }))
	}
	for i := 0; i < len(attached) && err == nil; i++ {
		err = r.redactAttachment(&attached[i])
	}
	return cmp.Or(err, ctx.Err())
}

// redactedOutcome returns what is to take the place of a heldOutcome, or nil if it may stay.
func (r redactor) redactedOutcome(stored paged.Record) []byte {
	var held heldOutcome
	var outcome event.Outcome
	if wire.Unmarshal(stored.Value, &held) != nil || wire.Unmarshal(held.outcome, &outcome) != nil || !outcome.Redact(held.Position, r.purgedAt) {
		return nil
	}
	held.outcome = wire.Marshal(&outcome)
	return wire.Marshal(&held)
}

// redactAttachment drops one that quotes a purged shard, since a blob cannot be changed. Its key is then answered like one that has expired.
func (r redactor) redactAttachment(held *heldAttachment) error {
	var lists event.Outcome
	data, err := r.store.blobs.Get(held.Blob)
	switch {
	case errors.Is(err, blob.ErrNotFound): // it has just expired, or is still to be fetched from a replica that may have yet to drop it
	case err != nil:
		return err
	case wire.Unmarshal(data, &lists) == nil && !lists.Redact(held.decided.Position, r.purgedAt):
		return nil
	}
	WiperOf(r.store).suspect(held.Blob.Born)
	return r.with(func() { r.dropAttachment(held.Blob) })
}

// redactReadSets overwrites the questions that the record of commits has about purged shards.
func (r redactor) redactReadSets(ctx context.Context) error {
	var failure error
	err := r.scanSaved(pebbledb.Span{
		Lower: appendSheetKey(nil, r.number, record.ReadSets, 0), Upper: appendSheetKey(nil, r.number, record.ReadSets, afterAll),
		Visit: func(key, value []byte) bool {
			sheet := record.Sheet(bytes.Clone(value))
			if sheet.Redact(func(shard string) bool { return r.purgedAt(shard) != 0 }, r.expand) {
				failure = r.with(func() {
					if sheetEndOf(key).Position > r.logbook.dropped[record.ReadSets] {
						r.set(key, sheet)
					}
				})
			}
			return failure == nil && ctx.Err() == nil
		},
	})
	return cmp.Or(err, failure, ctx.Err())
}

// expand returns the read set that a difference stands for, or nil if its baseline has gone or has been redacted.
func (r redactor) expand(d record.Difference) (whole []byte) {
	lower, upper := appendSheetKey(nil, r.number, record.ReadSets, d.Baseline), appendSheetKey(nil, r.number, record.ReadSets, afterAll)
	_ = pebbledb.Scan(r.store.db, lower, upper, func(_, sheet []byte) bool { // a failure of the disk has been reported
		baseline := record.Sheet(sheet).BodyAt(d.Baseline)
		if whole = make([]byte, d.Bytes); baseline == nil || delta.Apply(whole, baseline, d.Delta) != nil {
			whole = nil
		}
		return false
	})
	return whole
}
