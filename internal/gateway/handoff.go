package gateway

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/judge"
	"readgate/internal/core/session"
	"readgate/internal/gateway/admission"
	"readgate/internal/net/wire"
	"readgate/internal/replica"
)

// maxCopiedBytes bounds the event of a fork or a join. It holds the default limit of reads, with names of 90 bytes.
const maxCopiedBytes = 1 << 20

// A handoff is the order that copies another session's reads: a fork or a join.
type handoff struct {
	from   readgate.ID
	only   names
	source *replica.View // the other's reads, once they have been fetched
}

func (h *handoff) digestBy(by hasher) [16]byte { return h.only.digestBy(by, event.Copied, h.from) }

// Copy adds to a session the reads that count for another, with all that were answered before the call.
// A fork and a join differ only in which session is the parent.
func (g *Gateway) Copy(ctx context.Context, request CopyRequest) (readgate.Outcome, error) {
	admission.From(ctx).Copying()
	h := &handoff{from: readgate.SessionID(request.From), only: namesOf(request.Only)}
	b := g.newObeying(&request.ResetRequest, h)
	g.sessions.Foresee([]readgate.ID{b.session}) // or the copies would come back as its past
	g.cache.Prefetch(nil, nil)
	outcome, err := b.run(ctx)
	return outcome, refusal(err)
}

var errCopyInScopeCommit = &readgate.Refusal{
	Code:   readgate.BadRequest,
	Detail: `Nothing was copied, because in read scope "commit" a session's first accepted commit would end the copies: use scope "session".`,
}

func (h *handoff) judge(ctx context.Context, k *keyed) (r ruling, err error) {
	if err := k.checkRoom(); err != nil {
		return r, err
	} else if r.objection, err = k.objectToReads(ctx); r.objection != nil {
		return r, err
	} else if k.scope() != readgate.ScopeSession {
		return refused(errCopyInScopeCommit), nil
	}
	if h.source == nil {
		k.beforeWaiting()
		request := replica.ViewRequest{Session: h.from, ToCopy: true}
		if h.source, err = k.g.viewNow(ctx, request); err == nil && h.source.Quarantined { // the answer will say that it is pruned
			err = k.g.store(ctx, h.from)
		}
		if err != nil {
			return r, err
		}
		if h.reads() >= minBulkCopies && len(k.view.Reads) > 0 { // a fork's copies are stored as they come
			k.awaitReplicas(ctx)
		}
	}
	k.bill.copies = min(h.reads(), cmp.Or(len(h.only), math.MaxInt)) * admission.CopyWork
	if err := k.pay(ctx); err != nil {
		return r, err
	}
	if r = h.copyInto(&k.view.View, k.g.Directory.Map().Settings.MaxReads); r.objection != nil {
		return r, nil
	}
	if r.handoff.IsBaseline {
		k.g.sessions.ExpectFork(k.session, r.handoff.Plain)
	}
	var listings []readgate.Read
	for _, c := range r.handoff.Copies {
		if c.Subject.Listing && !hasReadBy(&k.view.View, c.Subject, c.Version) {
			listings = append(listings, readgate.Read{Subject: c.Subject, Version: c.Version})
		}
	}
	r.handoff.Inherited, err = k.findInherited(ctx, listings, max(h.source.At, k.view.At))
	return r, err
}

// hasReadBy reports whether a view has a read of a subject at some version or an earlier one.
func hasReadBy(v *session.View, subject readgate.Subject, version readgate.Position) bool {
	i, found := slices.BinarySearchFunc(v.Reads, subject, func(r session.Counted, s readgate.Subject) int { return r.Compare(s) })
	return found && v.Reads[i].Version <= version
}

var errUnknownSource = &readgate.Refusal{
	Code:   readgate.NotRead,
	Detail: `Nothing was copied, because nothing is known of the session in "from": check its name, or carry on if its agent has read nothing yet.`,
}

// subjectsWith counts the distinct reads that a session would have with some copies, which are in order.
func subjectsWith(v *session.View, copies []event.Copy) (n int) {
	for range judge.BySubject(v.Reads) {
		n++
	}
	for i, r := range copies {
		if (i == 0 || copies[i-1].Subject != r.Subject) && !hasReadBy(v, r.Subject, math.MaxInt64) {
			n++
		}
	}
	return n
}

// reads returns about how many the source has.
func (h *handoff) reads() int {
	if all := h.source.Handoff; all != nil {
		return all.Plain.Len() + len(all.Copies)
	}
	return len(h.source.Reads)
}

// choose returns the wanted copies. It leaves plain ones as they are if it can: a session with no reads has none of those.
func (h *handoff) choose(into *session.View) (plain event.PlainCopies, copies []event.Copy, _ *readgate.Refusal) {
	switch all := h.source.Handoff; {
	case all == nil:
		copies = h.source.Copies()
	case h.only == nil && len(into.Reads) == 0:
		return all.Plain, all.Copies, nil
	default:
		var ok bool
		if copies, ok = all.AllCopies(); !ok {
			return nil, nil, errPruned
		}
	}
	if refusal := refuseUnread(h.only, copies, func(r *event.Copy) readgate.Subject { return r.Subject }); refusal != nil && !h.source.Pruned {
		return nil, nil, refusal
	}
	return nil, slices.DeleteFunc(copies, func(r event.Copy) bool { return h.only != nil && !session.Names(h.only, r.Subject) }), nil
}

func (h *handoff) copyInto(into *session.View, maxReads int) ruling {
	if h.source.Changed == 0 && !h.source.Pruned {
		return refused(errUnknownSource)
	}
	plain, copies, refusal := h.choose(into)
	if refusal != nil {
		return refused(refusal)
	}
	e := &event.Handoff{Plain: plain, Copies: copies, Pruned: h.source.Pruned || plain.Len()+subjectsWith(into, copies) > maxReads}
	counted := plain.Len()
	for i := range copies {
		if copies[i].Reserve == nil {
			counted++
		}
	}
	if plain == nil {
		e.Plain, e.Copies = event.SplitCopies(copies)
	}
	e.IsBaseline = len(into.Reads) == 0 && session.IsWorthPacking(e.Plain.Len())
	if len(wire.Marshal(e))+len(e.Plain) > maxCopiedBytes {
		return refused(&readgate.Refusal{Code: readgate.TooLarge, Detail: fmt.Sprintf(
			`Nothing was copied, because those %d reads come to over %d bytes: send several requests, each with some of their names in "only".`, counted, maxCopiedBytes)})
	}
	return ruling{effect: event.Copied, handoff: e, copied: readgate.Copied{Reads: counted, Pruned: e.Pruned}}
}
