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

func (c *commit) takeOccasion() *occasion {
	id := folder(c.Take.From).ID()
	return &occasion{request: string(id[:])}
}

// revealOfTake is reveal for an answer to a take that has looked at its folder.
func (c *commit) revealOfTake(ctx context.Context, news []event.Fact, asOf readgate.Position, implied bool) error {
	glimpse := &event.Glimpse{AsOf: asOf, Refusal: true, OfTake: true, Ends: c.taking.named, Implied: implied}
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
func (c *commit) setAsideNamed() {
	type naming struct {
		shard string
		asOf  readgate.Position
	}
	marked, own := map[naming]bool{}, c.takeOccasion()
	for i := range c.view.Reads {
		if r := &c.view.Reads[i]; isRefusals(r) && occasionOf(r) == *own && (strings.HasPrefix(r.Name, c.Take.From) || strings.HasPrefix(r.Name, c.Take.To)) {
			marked[naming{r.Name, r.AsOf}] = true
		}
	}
	stays := map[readgate.Subject]bool{}
	c.view.Reads = slices.DeleteFunc(slices.Clone(c.view.Reads), func(r session.Counted) bool {
		if !isRefusals(&r) {
			return false
		} else if !marked[naming{r.Name, r.AsOf}] {
			stays[r.Subject] = true
			return false
		}
		c.taking.named = append(c.taking.named, event.Told{Subject: r.Subject, AsOf: r.AsOf})
		return true
	})
	for _, told := range c.taking.named {
		// An accept would end every refusal's read of the subject. And a read of the whole that stays needs its mark.
		if !stays[told.Subject] && !stays[readgate.Subject{Name: told.Subject.Name}] {
			c.repeated = slices.Compact(append(c.repeated, told.Subject))
		}
	}
}

// ofChosen reports whether a read is a refusal's, of one of the two shards that the take has chosen to write.
func (c *commit) ofChosen(r session.Counted) bool {
	return isRefusals(&r) && slices.ContainsFunc(c.Writes, func(w readgate.Write) bool { return w.Shard == r.Name })
}

// setAsideChosen takes such reads out of a take's view, and puts back those of its earlier choice.
func (c *commit) setAsideChosen() {
	if c.Take != nil && c.taking.reads != nil {
		c.view.Reads = slices.DeleteFunc(slices.Clone(c.taking.reads), c.ofChosen)
		c.unsearched = slices.DeleteFunc(slices.Clone(c.view.Reads), func(r session.Counted) bool { return r.IsSearch() })
	}
}

// appendChosen adds the subjects of those reads, which an accept ends.
func (c *commit) appendChosen(ends []readgate.Subject) []readgate.Subject {
	if c.Take == nil {
		return ends
	}
	for _, r := range c.taking.reads {
		if c.ofChosen(r) && !slices.Contains(ends, r.Subject) {
			ends = append(ends, r.Subject)
		}
	}
	return ends
}
