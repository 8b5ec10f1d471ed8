package gateway

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"

	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/net/wire"
	"readgate/internal/replica"
)

// maxLoggedNameBytes is the most that the names in an outcome may come to in the log. See event.Attachment.
const maxLoggedNameBytes = 32 << 10

func nameBytes(o *event.Outcome) (bytes int) {
	for i := range o.Stale {
		bytes += len(o.Stale[i].Name) + len(o.Stale[i].By)
	}
	for _, shard := range o.Shards {
		bytes += len(shard)
	}
	return bytes
}

// attachIfLong stages the lists of a judgement's outcome on the replicas of its session, if they are too long for the log.
func (c *commit) attachIfLong(ctx context.Context, j *judgement) error {
	if nameBytes(&j.outcome) <= cmp.Or(c.MaxLoggedNameBytes, maxLoggedNameBytes) {
		return nil
	}
	lists := wire.Marshal(&event.Outcome{Stale: j.outcome.Stale, Shards: j.outcome.Shards, Versions: j.outcome.Versions})
	attachment := event.Attachment{Blob: event.BlobID{Shard: c.session, Born: c.born, Nonce: event.NewNonce(rand.Uint64(), false)}, Bytes: int64(len(lists))}
	c.beforeWaiting()
	incarnations, err := c.Partitions.Stage(ctx, attachment.Blob, lists)
	j.attached = attachment
	j.staged = append(j.staged, sequencer.Staged{Shard: c.session, Incarnations: incarnations})
	return err
}

// loggedOutcome encodes a judgement's outcome for the log.
func (j *judgement) loggedOutcome(r *room) []byte {
	if j.attached.Bytes == 0 {
		return r.marshal(&j.outcome)
	}
	short := j.outcome
	short.Stale, short.Shards, short.Versions, short.Attached = nil, nil, nil, &j.attached.Blob
	return r.marshal(&short)
}

// fetchAttached fills in the names of a stored outcome, if they were too long for the log and went into a blob.
func (c *commit) fetchAttached(ctx context.Context, held *event.Outcome) error {
	if held.Attached == nil {
		return nil
	}
	//sim:probe attachment replayed
	lists, err := c.Partitions.Attachment(ctx, *held.Attached, c.view.Decided)
	if errors.Is(err, replica.ErrGone) {
		return errKeyExpired
	}
	if err == nil {
		held.Stale, held.Shards, held.Versions = lists.Stale, lists.Shards, lists.Versions
	}
	return err
}
