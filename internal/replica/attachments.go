package replica

import (
	"context"
	"errors"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
	"readgate/internal/replica/route"
	"readgate/internal/storage/blob"
)

// A heldAttachment is the record that keeps the blob of an event.Attachment from the sweep, and has it repaired.
type heldAttachment struct {
	decided cluster.Stamp
	event.Attachment
}

func (h *heldAttachment) Fields(c *wire.Codec) {
	h.decided.Fields(c)
	h.Attachment.Fields(c)
}

// asMissing describes the blob for repair.
func (h *heldAttachment) asMissing() missingBlob {
	return missingBlob{id: h.Blob, version: h.decided.Position, ended: h.decided.Position, attachment: true, bytes: h.Bytes, due: time.Now().Add(repairAfter)}
}

func (r *replica) attachmentKey(id blob.ID) []byte { return r.key(attachments, wire.Marshal(&id)...) }

func (r *replica) attach(h *event.Header, e *event.Event) {
	held := heldAttachment{decided: cluster.Stamp{Position: e.Position, Time: h.Time}}
	if r.decode(e.Body, &held.Attachment) {
		r.set(r.attachmentKey(held.Blob), wire.Marshal(&held))
		r.needAttachment(&held)
	}
}

func (r *replica) needAttachment(held *heldAttachment) {
	if !r.has(held.Blob) {
		r.miss(held.asMissing())
	}
}

// needAttachments notes the missing blobs of the attachments that the database has.
func (r *replica) needAttachments() {
	var held heldAttachment
	r.scan(r.store.db, r.key(attachments), r.key(attachments+1), func(_, value []byte) bool {
		if r.decode(value, &held) {
			r.needAttachment(&held)
		}
		return r.err == nil
	})
}

// findAttachments adds those of some blobs that are kept as attachments to found.
func (r *replica) findAttachments(ids []blob.ID, found map[blob.ID]missingBlob) {
	var held heldAttachment
	for _, id := range ids {
		if r.get(r.attachmentKey(id), &held) {
			found[id] = held.asMissing()
		}
	}
}

// expireAttachments deletes the attachments of the outcomes that were decided before a log time.
func (s *Store) expireAttachments(r *replica, before time.Duration) error {
	return each(s, r.key(attachments), r.key(attachments+1), func(_ []byte, held *heldAttachment) bool {
		return held.decided.Time >= before || r.with(func() {
			//sim:probe attachment expired
			r.dropAttachment(held.Blob)
		}) == nil
	})
}

// giveUpAttachment drops an attachment that the replica's sources lack, if it is lost or they may have
// expired it, and reports whether it did. Its key is then answered like any other that has expired.
func (r *replica) giveUpAttachment(id blob.ID, lost bool) bool {
	var held heldAttachment
	retention := r.store.keyRetention()
	expired := r.get(r.attachmentKey(id), &held) && retention != 0 && held.decided.Time < r.logTime()-retention
	if lost || expired {
		r.dropAttachment(id)
	}
	return lost || expired
}

func (r *replica) dropAttachment(id blob.ID) {
	r.delete(r.attachmentKey(id))
	r.doWithout(id)
	r.store.blobs.Delete(id)
}

// Attachment returns the lists of an outcome that was decided at a position. It fails with ErrGone once they have expired.
func (s *Store) Attachment(ctx context.Context, id blob.ID, decided readgate.Position) (*event.Outcome, error) {
	return ask[event.Outcome](ctx, s, rpc.Attachment, &attachmentQuery{s.target(id.Shard, decided), id})
}

type attachmentQuery struct {
	target
	id blob.ID
}

func (q *attachmentQuery) Fields(c *wire.Codec) {
	q.target.Fields(c)
	q.id.Fields(c)
}

func (q *attachmentQuery) answer(r *replica) (*event.Outcome, error) {
	data, err := r.store.blobs.Get(q.id)
	if err == nil {
		lists := new(event.Outcome)
		return lists, wire.Unmarshal(data, lists)
	}
	if !errors.Is(err, blob.ErrNotFound) {
		return nil, err
	}
	kept := false
	if err := r.with(func() { kept = r.get(r.attachmentKey(q.id), new(heldAttachment)) }); err != nil {
		return nil, err
	}
	if kept {
		return nil, route.ErrBehind // it is still to be fetched
	}
	return nil, ErrGone
}
