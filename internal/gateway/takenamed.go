package gateway

// A take's refusal names one shard. That read does not count for a later take from the folder, whose answer replaces it.
// So the read says which folder's take made it, in the occasion of a read of the shard's existence.
// A read of the whole has no answer to say so in, and is recorded beside such a one, at the same position.

import (
	"context"
	"slices"
	"strings"

	"readgate/internal/core/judge"
	"readgate/internal/gateway/part"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
	"readgate/internal/net/wire"
)

func (w *witness) takeOccasion() *occasion {
	id := folder(w.intent.Take.From).ID()
	return &occasion{request: string(id[:])}
}

// revealOfTake is reveal for an answer to a take that has looked at its folder.
func (t *teller) revealOfTake(ctx context.Context, news []event.Fact, asOf readgate.Position, implied bool) error {
	glimpse := &event.Glimpse{AsOf: asOf, Refusal: true, OfTake: true, Ends: t.request.toldOf, Implied: implied}
	for _, told := range news {
		if told.Subject.Question == "" {
			glimpse.Shown = append(glimpse.Shown, told)
		}
		if !told.Subject.Listing {
			mark := part.Existence(told.Subject.Name, told.Version)
			mark.Answer += readgate.Digest(wire.Marshal(t.request.takeOccasion()))
			glimpse.Shown = append(glimpse.Shown, mark)
		}
	}
	return t.recordRefusal(ctx, glimpse)
}

// setAsideNamed takes out of a take's view the reads of the shards that its earlier refusals have named.
func (w *witness) setAsideNamed() {
	type naming struct {
		shard string
		asOf  readgate.Position
	}
	marked, own := map[naming]bool{}, w.takeOccasion()
	for i := range w.view.Reads {
		if r := &w.view.Reads[i]; isRefusals(r) && occasionOf(r) == *own && (strings.HasPrefix(r.Name, w.intent.Take.From) || strings.HasPrefix(r.Name, w.intent.Take.To)) {
			marked[naming{r.Name, r.AsOf}] = true
		}
	}
	stays := map[readgate.Subject]bool{}
	w.view.Reads = slices.DeleteFunc(slices.Clone(w.view.Reads), func(r session.Counted) bool {
		if !isRefusals(&r) {
			return false
		} else if !marked[naming{r.Name, r.AsOf}] {
			stays[r.Subject] = true
			return false
		}
		w.toldOf = append(w.toldOf, event.Told{Subject: r.Subject, AsOf: r.AsOf})
		return true
	})
	for _, told := range w.toldOf {
		// An accept would end every refusal's read of the subject. And a read of the whole that stays needs its mark.
		if !stays[told.Subject] && !stays[readgate.Subject{Name: told.Subject.Name}] {
			w.repeated = slices.Compact(append(w.repeated, told.Subject))
		}
	}
}

// choose gives a take the writes that it has chosen, or none, and updates the facts.
func (w *witness) choose(writes []readgate.Write, f *judge.Facts) {
	w.intent.Writes = writes
	w.setAsideChosen(f)
}

// setAsideChosen takes out of a take's view what refusals have told of the two shards that it has chosen, which an accept
// ends. It puts back those reads of its earlier choice.
func (w *witness) setAsideChosen(f *judge.Facts) {
	if f.Repeated = slices.Clip(w.repeated); w.intent.Take == nil || w.beforeChoice == nil {
		return
	}
	w.view.Reads = slices.DeleteFunc(slices.Clone(w.beforeChoice), func(r session.Counted) bool {
		chosen := isRefusals(&r) && slices.ContainsFunc(w.intent.Writes, func(write readgate.Write) bool { return write.Shard == r.Name })
		if chosen && !slices.Contains(f.Repeated, r.Subject) {
			f.Repeated = append(f.Repeated, r.Subject)
		}
		return chosen
	})
}
