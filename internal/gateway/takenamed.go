package gateway

// A take's refusal names one shard. That read does not count for a later take from the folder, whose answer replaces it.
// So the read says which folder's take made it, in the occasion of a read of the shard's existence.
// A read of the whole has no answer to say so in, and is recorded beside such a one, at the same position.

import (
	"context"
	"slices"
	"strings"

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
func (c *commit) revealOfTake(ctx context.Context, news []event.Fact, asOf readgate.Position, implied bool) error {
	glimpse := &event.Glimpse{AsOf: asOf, Refusal: true, OfTake: true, Ends: c.toldOf, Implied: implied}
	for _, told := range news {
		if told.Subject.Question == "" {
			glimpse.Shown = append(glimpse.Shown, told)
		}
		if !told.Subject.Listing {
			mark := existence(told.Subject.Name, told.Version)
			mark.Answer += readgate.Digest(wire.Marshal(c.takeOccasion()))
			glimpse.Shown = append(glimpse.Shown, mark)
		}
	}
	return c.recordRefusal(ctx, glimpse)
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

// ofChosen reports whether a read is a refusal's, of one of the two shards that the take has chosen to write.
func (c *commit) ofChosen(r session.Counted) bool {
	return isRefusals(&r) && slices.ContainsFunc(c.Writes, func(w readgate.Write) bool { return w.Shard == r.Name })
}

// setAsideChosen takes such reads out of a take's view, and puts back those of its earlier choice.
func (c *commit) setAsideChosen() {
	if c.Take != nil && c.beforeChoice != nil {
		c.view.Reads = slices.DeleteFunc(slices.Clone(c.beforeChoice), c.ofChosen)
		c.unsearched = slices.DeleteFunc(slices.Clone(c.view.Reads), func(r session.Counted) bool { return r.IsSearch() })
	}
}

// appendChosen adds the subjects of those reads, which an accept ends.
func (c *commit) appendChosen(ends []readgate.Subject) []readgate.Subject {
	if c.Take == nil {
		return ends
	}
	for _, r := range c.beforeChoice {
		if c.ofChosen(r) && !slices.Contains(ends, r.Subject) {
			ends = append(ends, r.Subject)
		}
	}
	return ends
}
