package gateway

import (
	"context"
	"errors"

	"readgate"
	"readgate/internal/base/pure"
	"readgate/internal/gateway/admission"
	"readgate/internal/gateway/content"
)

// This file says what each step of a request costs. A step is charged before it is taken, to
// the pass that the request's context carries: see package admission.

const (
	// A listing asks every partition, whatever it finds.
	listingWork = 128 << 10
	// An inspection of a session goes through its reads, whose number may not be known beforehand.
	inspectionWork = 128 << 10
)

func charge(ctx context.Context, cost int) error { return admission.From(ctx).Work(ctx, cost, nil) }

// content returns a version of a shard for an answer. A large one is loaded only once the
// request has been given the memory for it. It takes over held, which is any version.
func (g *Gateway) content(ctx context.Context, shard readgate.ID, version readgate.Position, held content.Document) (content.Document, error) {
	defer held.Release()
	doc, err := g.cache.VersionFrom(ctx, shard, version, admission.SmallBytes, &held)
	if err != nil || doc.Small() {
		return doc, err
	}
	bytes, cached := doc.Bytes(), !doc.Withheld()
	if cached {
		held.Replace(doc)
	}
	if !held.CheapToKeep() { // it is not to take memory during a wait
		held.Replace(content.Document{})
	}
	if err := admission.From(ctx).Hold(ctx, bytes, nil); err != nil {
		return content.Document{}, err
	}
	if !cached {
		if err := charge(ctx, bytes); err != nil {
			return content.Document{}, err
		}
	}
	return g.cache.VersionFrom(ctx, shard, version, content.AnySize, &held)
}

// chargeForWhole charges for large content that is to be encoded or compared.
func chargeForWhole(ctx context.Context, doc *content.Document) error {
	const passesPerWrite = 2 // in cost, for each byte
	return charge(ctx, doc.Bytes()/passesPerWrite)
}

// A bill is the work of a commit, as far as that is known.
type bill struct {
	pass          *admission.Pass
	reads         int // a number, beyond admission.FreeReads
	writes, parts int
	search        int // of a take, or of checking searches
	made          int // by its maker
	copies        int // of a fork or a join
	// resent is set if the commit may be in the log without the gateway having heard.
	resent bool
}

// WorkOf returns what a commit is charged for its writes.
func WorkOf(writes []readgate.Write) int {
	work := admission.CommitWork
	for i := range writes {
		work += writes[i].Bytes() + min(i, 1)*admission.EventWork
	}
	return work
}

// admit returns when a request with some writes may begin.
func (k *keyed) admit(ctx context.Context, writes []readgate.Write) error {
	b := &k.bill
	b.pass, b.writes = admission.From(ctx), WorkOf(writes)
	b.pass.Committing()
	if b.pass.Reads() > 0 || b.pass.Owes() || !b.mayStay(b.writes) {
		k.goAlone()
	}
	if err := b.pass.Reserve(ctx, b.pass.Reads()*admission.ReadBytes); err != nil {
		return err
	}
	if err := b.pass.AwaitDebt(ctx, k.beforeWaiting); err != nil {
		return err
	}
	if len(writes) >= minBulkWrites {
		k.awaitReplicas(ctx)
	}
	return b.pass.WorkWithReads(ctx, b.writes, func() {
		k.beforeWaiting()
		if b.writes > admission.SmallBytes { // its wait may outlast the replicas' memory of its arrival
			k.barrier.Hold(k.name)
		}
	})
}

// pay returns when the request may do all the work on its bill.
func (k *keyed) pay(ctx context.Context) error {
	b := &k.bill
	work := admission.WithReads(b.writes+b.parts+b.search+b.made+b.copies, b.reads)
	if b.mayStay(work) {
		return nil
	}
	k.goAlone()
	return b.refusal(b.pass.Work(ctx, work, k.beforeWaiting))
}

// quickWork is the most that a commit does on a goroutine that it shares. It is enough to change a small shard.
const quickWork = admission.CommitWork + 2*admission.SmallBytes

// mayStay reports whether some work is quick, and has been admitted at once.
func (b *bill) mayStay(work int) bool { return work <= quickWork && b.pass.TryWork(work) }

// payForReads charges for the reads in the commit's view, if there are more than before.
func (w *witness) payForReads(ctx context.Context) error {
	if w.view.Outcome != nil {
		w.bill.pass.NoteReads(max(0, len(w.view.Reads)-admission.FreeReads))
		return nil
	}
	return payForSoMany(ctx, w, len(w.view.Reads))
}

// payForUnpacking comes before the commit's first view, which may take thousands of reads out of a pack.
func payForUnpacking(ctx context.Context, w *witness) error {
	if reads := w.g.sessions.Unpacks(w.session, admission.FreeReads); reads > 0 {
		return payForSoMany(ctx, w, reads)
	}
	return nil
}

func payForSoMany(ctx context.Context, w *witness, reads int) error {
	b := &w.bill
	b.pass.NoteReads(max(0, reads-admission.FreeReads))
	more := reads - admission.FreeReads - b.reads
	if more <= 0 {
		return nil
	}
	b.reads += more
	if err := b.pass.Keep(more * admission.ReadBytes); err != nil {
		return b.refusal(err)
	}
	return w.pay(ctx)
}

// refusal keeps a commit that may have been applied from being told that nothing was done.
func (b *bill) refusal(err error) error {
	if b.resent && (errors.Is(err, admission.ErrOverloaded) || errors.Is(err, pure.ErrPanicked)) {
		return errUnavailable
	}
	return err
}
