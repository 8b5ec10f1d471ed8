package gateway

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"

	"readgate/internal/core/event"
	"readgate/internal/core/judge"
	"readgate/internal/core/sequencer"
	"readgate/internal/net/transport"
	"readgate/internal/net/wire"
	"readgate/internal/replica"
)

// maxLoggedNameBytes is the most that the names in an outcome may come to in the log. See event.Attachment.
const maxLoggedNameBytes = 32 << 10

// An attachment that fits in no frame cannot be staged. The rest of its message needs room too.
const _ = uint(transport.MaxFrameBytes/4*3 - judge.MaxOutcomeBytes)

func nameBytes(o *event.Outcome) (bytes int) {
	for i := range o.Stale {
		bytes += len(o.Stale[i].Name) + len(o.Stale[i].By)
	}
	for _, shard := range o.Shards {
		bytes += len(shard)
	}
	return bytes
}

// attachIfLong stages the lists of an outcome on the replicas of its session, if they are too long for the log.
func (o *orderer) attachIfLong(ctx context.Context, outcome *event.Outcome) error {
	w := o.request
	if nameBytes(outcome) <= cmp.Or(w.g.MaxLoggedNameBytes, maxLoggedNameBytes) {
		return nil
	}
	lists := wire.Marshal(&event.Outcome{Stale: outcome.Stale, Shards: outcome.Shards, Versions: outcome.Versions})
	o.stored.Attached = event.Attachment{Blob: event.BlobID{Shard: w.session, Born: w.born, Nonce: event.NewBorrowedNonce(rand.Uint64())}, Bytes: int64(len(lists))}
	w.beforeWaiting()
	incarnations, err := w.g.Partitions.Stager().StageAsIs(ctx, o.stored.Attached.Blob, lists)
	o.stored.Staged = append(o.stored.Staged, sequencer.Staged{Shard: w.session, Incarnations: incarnations})
	return err
}

// fetchAttached fills in the names of a stored outcome, if they were too long for the log and went into a blob.
func (t *teller) fetchAttached(ctx context.Context, held *event.Outcome) error {
	if held.Attached == nil {
		return nil
	}
	//sim:probe attachment replayed
	lists, err := t.g.Partitions.Attachment(ctx, *held.Attached, t.request.view.Decided)
	if errors.Is(err, replica.ErrGone) {
		return errKeyExpired
	}
	if err == nil {
		held.Stale, held.Shards, held.Versions = lists.Stale, lists.Shards, lists.Versions
	}
	return err
}
